//! What would wait for longer than it is worth gets no vote. Each queue sees to that for its own
//! cell, and the replica for the chains that run from cell to cell, and through scans.

use std::collections::BTreeSet;

use super::Queue;
use crate::attempt::{Share, ShareId};
use crate::replica::Replica;
use crate::replica::slots::{Slot, Touch};
use crate::{Key, Timestamp, Timing, Version};

/// However slowly a queue moves, it has room for this many writers.
const WRITERS_MIN: usize = 8;
/// However long they wait, a range has room for this many scans.
const SCANS_MIN: usize = 64;

/// About how many writers were let through lately, and when that was last halved.
#[derive(Default)]
pub(super) struct Served {
    count: usize,
    halved_at: Timestamp,
}

impl Served {
    fn add(&mut self, at: Timestamp, timing: &Timing) {
        if at > self.halved_at + timing.straggler / 2 {
            (self.count, self.halved_at) = (self.count / 2, at);
        }
        self.count += 1;
    }

    fn lately(&self, time: Timestamp, timing: &Timing) -> usize {
        if time > self.halved_at + timing.straggler { 0 } else { self.count }
    }
}

/// The writers that were given a vote behind something old. Each may be one more link of a chain
/// that no single queue shows, so the range takes about as many as it has lately served.
#[derive(Default)]
pub(in crate::replica) struct Latecomers {
    pub(super) waiting: BTreeSet<ShareId>,
    served: Served,
}

impl Latecomers {
    pub fn count_served(&mut self, id: ShareId, at: Timestamp, timing: &Timing) {
        if self.waiting.contains(&id) {
            self.served.add(at, timing);
        }
    }
}

impl Queue {
    pub fn count_served(&mut self, at: Timestamp, timing: &Timing) {
        self.served.add(at, timing);
    }

    /// Whether an attempt that began at `time` would wait here for longer than it is worth. It would
    /// hold up its other cells meanwhile, and be executed long after its client had given up.
    fn is_jammed(&self, time: Timestamp, writes: bool, timing: &Timing) -> bool {
        let waits_for = |age| self.ahead(Version { at: time - age, ..Version::default() }, writes).is_some();
        // Readers wait side by side. Refusing them too would starve any that reads many busy keys.
        let long = writes && self.writers > WRITERS_MIN + self.served.count;
        self.waiters.len() > 1 && waits_for(if long { timing.quiet * 2 } else { timing.straggler * 2 })
    }
}

impl Replica {
    /// Lets an attempt that is lined up have a vote, or names the key at which it would wait too long.
    pub(in crate::replica) fn admit(&mut self, share: &Share, timing: &Timing) -> Result<(), Key> {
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
        if crowded
            && let Some(slot) = share.scans().find_map(|scan| self.slots.within(&scan.span).find(hopeless))
        {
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
