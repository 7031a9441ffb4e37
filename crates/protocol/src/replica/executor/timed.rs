//! Timing what a committed attempt waits for, for its [trace](crate::context::trace).

use std::time::Duration;

use super::Execution;
use crate::context::Context;
use crate::context::trace::{Cause, HoldUp, Note};
use crate::format::attempt::ShareId;

/// A wait that ends sooner after the commit is not mentioned.
const HOLD_UP_MIN: Duration = Duration::from_millis(1);

/// With the number of the cell, if that is a queue's and fits. Its two bytes make no record larger.
pub(super) type Awaited = Option<(Cause, u8)>;
const NO_CELL: u8 = u8::MAX;

impl Execution {
    /// `None` ends its waits.
    #[inline]
    pub(super) fn waits_for(&mut self, context: &mut Context, share: ShareId, cause: Option<Cause>) {
        if self.awaited.map(|(cause, _)| cause) == cause {
            return;
        }
        let cell = if cause == Some(Cause::Queue) { self.blocked_cell(context) } else { None };
        let begun = cause.map(|cause| (cause, cell.unwrap_or(NO_CELL)));
        let Some((cause, cell)) = std::mem::replace(&mut self.awaited, begun) else { return };
        let since =
            self.decided_at().map(|at| Duration::from_nanos(context.clock.time().0.saturating_sub(at.0)));
        if let Some(until) = since.filter(|&since| since >= HOLD_UP_MIN) {
            let touch = self.footprint.touches.get(usize::from(cell)).filter(|_| cell != NO_CELL);
            let key = touch.map(|touch| context.slots[touch.slot].cell.key().clone());
            context.output.notes.push(Note::HeldUp(Box::new(HoldUp { share, cause, key, until })));
        }
    }

    fn blocked_cell(&self, context: &Context) -> Option<u8> {
        let place = self.place?;
        (0..NO_CELL).zip(&self.footprint.touches).find_map(|(cell, touch)| {
            let slot = context.slots.crowded(touch.slot)?;
            (slot.queue.ahead(place, touch.writes).is_some() && !slot.is_calm(place)).then_some(cell)
        })
    }
}
