//! C2: while an archive is set, fences also follow the clock.
//!
//! Each holder fences its ranges at the last whole tick that is as old as a busy range's attempts are when they are fenced. All come
//! to the same bound, so none is elected. A fence is for ever, so it goes by the median of the clocks, and never by the node's own.
//!
//! After most clocks were set back, timestamps lead them for long, and ticks go by those. A node learns of that from its replicas,
//! or else from any peer, since the holders of an idle range may have seen no such timestamp (`journal/decisions/ticks.md`).

use tessera_model::{Instant, Span, Timestamp};

use super::held;
use crate::context::{Context, Timer};
use crate::message::Message;
use crate::replica::Replicas;

/// So many ranges are fenced in one turn, so that no transaction waits behind all of a node's.
const FENCES_MAX: usize = 8;
/// But a pass over all takes at most so many turns.
const TURNS_MAX: usize = 256;

#[derive(Default)]
pub(crate) struct Ticks {
    due_at: Option<Instant>,
    /// Someone waits for the cut at this time, which the clocks will not reach soon.
    wanted: Option<Timestamp>,
    /// The bound of the pass that is under way. If each tick began a new one, a long pass would never end.
    pass: Option<Timestamp>,
}

impl Ticks {
    pub fn want(&mut self, cut: Option<Timestamp>) {
        self.wanted = self.wanted.max(cut);
    }

    /// Sets the timer for the next of the few steps into which a tick is divided.
    pub(super) fn keep_going(&mut self, context: &mut Context) {
        if let Some(archive) = context.map.archive().filter(|_| self.due_at.is_none()) {
            let step = archive.destination.tick.min(context.timing.fence);
            // Timestamps that lead run slower than the timer, so the steps always go by the clocks.
            let time =
                context.clock.report().map_or(Timestamp(0), |clocks| clocks.median - context.timing.fence);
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
        let pass = self.pass.take();
        let Some(tick) = context.map.archive().map(|archive| archive.destination.tick) else { return false };
        let bound = ripe_time(context).map(|time| time.round_down(tick)).max(self.wanted);
        let Some(bound) = pass.or(bound).filter(|_| !context.disk_has_stalled()) else { return true };
        let most = FENCES_MAX.max(context.map.held_by(context.me).count().div_ceil(TURNS_MAX));
        let is_done = replicas.fence_some(context, bound, most) < most;
        if !is_done {
            self.pass = Some(bound);
            self.wake(context, context.now() + context.timing.lazy_sync);
        }
        is_done
    }
}

/// Attempts that began before this have nearly all had their votes.
fn ripe_time(context: &Context) -> Option<Timestamp> {
    Some(context.clock.common_time().filter(|_| !context.clock.is_adrift())? - context.timing.fence)
}

/// Only times that have passed are observed and passed on, and none is rounded up, so this drags no time ahead.
pub(super) fn follow_timestamps(context: &mut Context, replicas: &Replicas) {
    let knew = context.clock.timestamps_lead();
    for replica in held(context).iter().filter_map(|range| replicas.find(range.id)) {
        context.clock.observe(replica.unwritten());
    }
    if !context.clock.timestamps_lead() {
        return;
    }
    let members = context.map.members().map(|member| member.id);
    let mut peers = Vec::from_iter(members.filter(|&node| node != context.me && context.map.may_speak(node)));
    // A node that has just found out tells all before it fences, since an attempt below a floor may end as unknown.
    if knew {
        peers = Vec::from_iter(context.random.choice(peers));
    }
    for peer in peers {
        // It speaks for no keys, and so answers no question.
        let (no_keys, time) = (Span::from(Span::data().start..Span::data().start), context.clock.time());
        context.send(peer, Message::Now(0, Box::new(no_keys), time));
    }
}
