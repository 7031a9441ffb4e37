//! Whether attempts wait for each other. Word of one that holds up nobody need not hurry.

use super::{Execution, Executor};
use crate::context::Context;
use crate::slots::Slot;

impl Executor {
    /// Whether some attempt has to wait for another on one of this attempt's cells.
    pub fn is_contended(&self, context: &Context, execution: &Execution) -> bool {
        let is_scanned = |slot: &Slot| self.scans.iter().any(|(_, spans)| slot.is_in(spans));
        self.outlook(context, execution).cells().any(|(slot, touch)| {
            slot.queue.last_rival().is_some_and(|last| !slot.is_calm(last))
                || touch.writes && is_scanned(slot)
        }) || execution.has_scans()
    }
}
