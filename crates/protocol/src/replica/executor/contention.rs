//! Whether attempts wait for each other. Word of one that holds up nobody need not hurry.

use super::{Execution, Executor};
use crate::context::Context;

impl Executor {
    /// Whether some attempt has to wait for another on one of this attempt's cells.
    pub fn is_contended(&self, context: &Context, execution: &Execution) -> bool {
        let outlook = self.outlook(context, execution);
        outlook.contested_cells().any(|(slot, touch)| {
            slot.queue.last_rival().is_some_and(|last| !slot.is_calm(last))
                || touch.writes && outlook.scans_of(slot).next().is_some()
        }) || execution.has_scans()
            || self.younger_reader(context, execution).is_some()
    }

    /// A replica takes a tally for stuck, and so keeps its queue short, only once a much later one has passed it there.
    pub fn shows_a_tally_stuck(&self, context: &Context, execution: &Execution) -> bool {
        let long_ago = execution.place.map(|place| place.at - context.timing.tally_patience());
        self.outlook(context, execution)
            .contested_cells()
            .filter_map(|(slot, _)| slot.first_tally(true))
            .any(|at| Some(at) < long_ago)
    }
}
