//! A replica's one timer.

use tessera_model::{Instant, RangeId};

use crate::context::{Context, Timer};

#[derive(Default)]
pub(super) struct Ticker {
    due_at: Option<Instant>,
}

impl Ticker {
    /// Has the replica tick at this time, or sooner.
    pub fn tick_by(&mut self, context: &mut Context, range: RangeId, at: Instant) {
        if self.due_at.is_none_or(|due| at < due) {
            self.due_at = Some(at);
            context.agenda.wake(at, Timer::Replica(range));
        }
    }

    /// Has it tick as often as a replica that waits for something.
    pub fn tick_soon(&mut self, context: &mut Context, range: RangeId) {
        self.tick_by(context, range, context.soon());
    }

    /// Returns whether a tick is due. The node may still hold timers that an earlier tick has overtaken.
    pub fn fire(&mut self, now: Instant) -> bool {
        self.due_at.take_if(|at| *at <= now).is_some()
    }
}
