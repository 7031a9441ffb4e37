//! L7: a row's going is a write that nobody makes. So whoever may find it gone waits, as a writer would, for the earlier
//! readers that may still find it.

use tessera_model::Version;

use super::{Execution, Executor};
use crate::context::Context;
use crate::context::slots::{Slot, Waiter};
use crate::format::attempt::ShareId;

impl Executor {
    /// An attempt ahead of this one that may find a row which this one will not.
    #[inline]
    pub(super) fn younger_reader(&self, context: &Context, execution: &Execution) -> Option<ShareId> {
        let (place, footprint, outlook) =
            (execution.place?, &execution.footprint, self.outlook(context, execution));
        // Waiters carry no age. Unless this attempt is stalled, those at its own tick have its age.
        let own_tick =
            if footprint.is_stalled { place } else { Version { at: footprint.age.0, ..Version::default() } };
        let scans = || self.scans.iter().filter(|scan| scan.waiter.place < place && scan.age < footprint.age);
        let in_queue =
            |slot: &Slot| slot.queue.first().filter(|first| first.place < own_tick).map(Waiter::id);
        let on_cell = |slot: &Slot| {
            in_queue(slot).or_else(|| scans().find(|scan| scan.has(slot)).map(|scan| scan.waiter.id()))
        };
        let may_have_gone = |slot: &&Slot| slot.may_have_gone(footprint.age);
        let read = outlook.contested_cells().filter(|(_, touch)| !touch.writes).map(|(slot, _)| slot);
        let in_spans = || {
            let scan = scans().find(|scan| scan.overlaps(&footprint.spans)).map(|scan| scan.waiter.id());
            scan.or_else(|| outlook.scanned_cells().filter(may_have_gone).find_map(in_queue))
        };
        read.filter(may_have_gone).find_map(on_cell).or_else(|| execution.has_scans().then(in_spans)?)
    }

    /// No queue wakes a reader for another reader's sake, so call this whenever an attempt leaves its place.
    #[inline]
    pub(super) fn wake_older_readers(&mut self) {
        if !self.older_readers.is_empty() {
            self.runnable.extend(std::mem::take(&mut self.older_readers));
        }
    }
}
