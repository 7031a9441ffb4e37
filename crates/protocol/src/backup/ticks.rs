//! C2: while an archive is set, fences also follow the clock.
//!
//! Each holder fences its ranges at the last whole tick that is as old as a busy range's attempts are when they are fenced. All come
//! to the same bound, so none is elected. A fence is for ever, so it goes by the median of the clocks, and never by the node's own.

use tessera_model::{Instant, Timestamp};

use crate::context::{Context, Timer};
use crate::replica::Replicas;

/// So many ranges are fenced in one turn, so that no transaction waits behind all of a node's.
const FENCES_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct Ticks {
    due_at: Option<Instant>,
    /// Someone waits for the cut just before this time, which the clocks will not reach soon.
    wanted: Option<Timestamp>,
}

impl Ticks {
    /// The fences go past the cut, since it may lie at the end of a gap, which only a later slice ends.
    pub fn want(&mut self, cut: Option<Timestamp>) {
        self.wanted = self.wanted.max(cut.map(Timestamp::next));
    }

    /// Sets the timer for the next of the few steps into which a tick is divided.
    pub(super) fn keep_going(&mut self, context: &mut Context) {
        if let Some(archive) = context.map.archive().filter(|_| self.due_at.is_none()) {
            let (step, time) =
                (archive.destination.tick.min(context.timing.fence), ripe_time(context).unwrap_or_default());
            self.wake(context, Instant(context.now().0 + (time.round_down(step) + step).0 - time.0));
        }
    }

    fn wake(&mut self, context: &mut Context, at: Instant) {
        context.agenda.wake(*self.due_at.insert(at), Timer::Backup);
    }

    pub(super) fn is_due(&mut self, context: &Context) -> bool {
        self.due_at.take_if(|at| *at <= context.now()).is_some()
    }

    /// Returns whether all ranges are fenced.
    pub(super) fn fence_some(&mut self, context: &mut Context, replicas: &mut Replicas) -> bool {
        let Some(tick) = context.map.archive().map(|archive| archive.destination.tick) else { return false };
        let bound = ripe_time(context).map(|time| time.round_down(tick)).max(self.wanted);
        let Some(bound) = bound.filter(|_| !context.disk_has_stalled()) else { return true };
        let is_done = replicas.fence_some(context, bound, FENCES_MAX) < FENCES_MAX;
        if !is_done {
            self.wake(context, context.now() + context.timing.lazy_sync);
        }
        is_done
    }
}

/// Attempts that began before this have nearly all had their votes.
fn ripe_time(context: &Context) -> Option<Timestamp> {
    Some(context.clock.report()?.median - context.timing.fence)
}
