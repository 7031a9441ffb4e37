//! A replica's one timer.

use tessera_model::{Instant, RangeId};

use crate::context::{Context, Timer};

#[derive(Default)]
pub(super) struct Ticker {
    due_at: Option<Instant>,
    /// The time of the last timer that `tick_by` set. A replica asks for the same again whenever it falls idle.
    latest: Instant,
    /// A tick is due then even if another comes first.
    also_at: Option<Instant>,
}

impl Ticker {
    /// Has the replica tick at this time, or sooner.
    pub fn tick_by(&mut self, context: &mut Context, range: RangeId, at: Instant) {
        let is_set = at == self.latest && context.now() < at;
        if self.bring_forward(at) && !is_set {
            self.latest = at;
            context.agenda.wake(at, Timer::Replica(range));
        }
    }

    /// The same, for what a sooner tick would find not yet due, and then leave until the next usual one.
    pub fn tick_at(&mut self, context: &mut Context, range: RangeId, at: Instant) {
        self.tick_by(context, range, at);
        if self.also_at < Some(at) {
            self.also_at = Some(at);
            context.agenda.wake(at, Timer::Replica(range));
        }
    }

    /// Has it tick as often as a replica that waits for something.
    #[inline]
    pub fn tick_soon(&mut self, context: &mut Context, range: RangeId) {
        if self.bring_forward(context.soon()) {
            context.agenda.wake_in_order(context.soon(), Timer::Replica(range));
        }
    }

    /// Returns false if a tick is already due by then.
    fn bring_forward(&mut self, at: Instant) -> bool {
        let is_sooner = self.due_at.is_none_or(|due| at < due);
        if is_sooner {
            self.due_at = Some(at);
        }
        is_sooner
    }

    /// Returns whether a tick is due. The node may still hold timers that an earlier tick has overtaken.
    pub fn fire(&mut self, now: Instant) -> bool {
        self.due_at.take_if(|at| *at <= now).is_some() | self.also_at.take_if(|at| *at <= now).is_some()
    }
}
