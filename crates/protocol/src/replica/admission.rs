//! What would wait for longer than it is worth gets no vote. Each queue sees to that for its own
//! cell, and the replica for the chains that run from cell to cell, and through scans.

use std::collections::BTreeSet;

use super::Replica;
use super::queue::{Served, WRITERS_MIN};
use super::slots::{Slot, Touch};
use crate::attempt::{Share, ShareId};
use crate::{Key, Timestamp, Timing, Version};

/// However long they wait, a range has room for this many scans.
const SCANS_MIN: usize = 64;

/// The writers that were given a vote behind something old. Each may be one more link of a chain
/// that no single queue shows, so the range takes about as many as it has lately served.
#[derive(Default)]
pub(super) struct Latecomers {
    pub waiting: BTreeSet<ShareId>,
    served: Served,
}

impl Latecomers {
    pub fn count_served(&mut self, id: ShareId, at: Timestamp, timing: &Timing) {
        if self.waiting.contains(&id) {
            self.served.add(at, timing);
        }
    }
}

impl Replica {
    /// Lets an attempt that is lined up have a vote, or names the key at which it would wait too long.
    pub(super) fn admit(&mut self, share: &Share, timing: &Timing) -> Result<(), Key> {
        let id = share.id;
        let work = self.records[&id].work.as_ref().expect("an undecided attempt is unfinished");
        let (touches, time) = (&work.footprint.touches, id.attempt.time);
        let queue = |touch: &Touch| &self.slots[touch.slot].queue;
        if let Some(touch) = touches.iter().find(|touch| queue(touch).is_jammed(time, touch.writes, timing)) {
            return Err(self.slots[touch.slot].cell.key().clone());
        }
        // A scan meets the worst of many queues, so it is refused only when there is no hope.
        let hopeless = |slot: &&Slot| slot.queue.has_writer_up_to(time - timing.request);
        let crowded = self.scans.len() > SCANS_MIN;
        if crowded && let Some(slot) = self.slots.within(&work.footprint.spans).find(hopeless) {
            return Err(slot.cell.key().clone());
        }
        let old = Version { at: time - timing.quiet * 4, ..Version::default() };
        // Among many scans, a burst would make a long chain before any of it was old.
        let old_scan = if crowded { Version { at: time, ..old } } else { old };
        let late = touches.iter().filter(|touch| touch.writes).find(|touch| {
            // A busy cell has earned its own room.
            let busy = queue(touch).served.lately(time, timing) > WRITERS_MIN;
            !busy && queue(touch).ahead(old, true).is_some() || self.scan_ahead(touch, old_scan).is_some()
        });
        if let Some(touch) = late {
            let Latecomers { waiting, served } = &mut self.latecomers;
            if waiting.len() >= WRITERS_MIN + served.lately(time, timing) {
                return Err(self.slots[touch.slot].cell.key().clone());
            }
            waiting.insert(id);
        }
        Ok(())
    }
}
