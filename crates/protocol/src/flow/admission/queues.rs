//! What would wait for longer than it is worth gets no vote. It would hold up its other cells meanwhile, and be
//! executed long after its client had given up.
//!
//! One rule judges the queue of each cell, and another the chains that run from cell to cell, and through scans.
//! Neither counts the tallies that a tally can pass. A third keeps a queue calm while its first tally is stuck.

use std::collections::BTreeSet;

use tessera_map::Map;
use tessera_model::{Key, Timestamp, Version};

use crate::Timing;
use crate::context::slots::{Outlook, Queue, Served, Slot};
use crate::format::attempt::{Share, ShareId};

/// However slowly a queue moves, it has room for this many writers.
pub(super) const WRITERS_MIN: usize = 8;
/// A queue has served its count in a half to a whole second, and takes one part in this many of that.
const SERVED_PARTS: usize = 8;
/// Beyond this many scans in a range, even a new one counts as something old for a writer to wait behind.
const SCANS_MIN: usize = 64;

fn is_long(queue: &Queue) -> bool {
    queue.writers() > WRITERS_MIN + queue.served.count as usize / SERVED_PARTS
}

/// Whether an attempt that began at `time` would wait too long in the queue.
fn is_jammed(queue: &Queue, time: Timestamp, writes: bool, timing: &Timing) -> bool {
    let waits_for = |age| queue.ahead(Version { at: time - age, ..Version::default() }, writes).is_some();
    // Readers wait side by side. Refusing them too would starve any that reads many busy keys.
    // A queue that moves is kept short by its coordinators' windows. Replicas would each choose other writers to refuse.
    let long = writes && is_long(queue) && queue.served.last_at < time - timing.long_queue_wait();
    queue.len() > 1 && waits_for(if long { timing.long_queue_wait() } else { timing.queue_wait() })
}

/// Whether an attempt that began at `time` conflicts with a tally that may not leave the front of the queue for long.
/// Mere slowness would not let much later ones pass it, unless that is usual at this key.
fn has_stuck_tally(slot: &Slot, time: Timestamp, writes: bool, insists: bool, timing: &Timing) -> bool {
    slot.first_tally(writes).is_some_and(|at| {
        let patience = timing.tally_patience().max(slot.queue.served.usual_lateness(time, timing));
        let is_passed = slot.row().flatten().is_some_and(|row| at < row.version.at - patience);
        is_passed && at < time && !insists || at < time - timing.queue_wait()
    })
}

/// A comparison that has been refused before comes as an attempt that only reads, and yet cannot be withdrawn. A steady
/// stream of slow adds would otherwise keep its key from ever being compared.
pub(crate) fn insists(map: &Map, share: &Share) -> bool {
    !share.read_only
        && !share.body.is_bundle()
        && share.body.only_reads()
        && map.version_at(share.epoch).has_insistent_reads()
}

/// A scan over several ranges does not. While any link is bad, some tally in its span is always late, so it would starve.
pub(crate) fn yields_to_tallies(share: &Share) -> bool {
    share.route.len() == 1 || !share.body.has_scans()
}

/// The writers that were given a vote behind something old. Each may be one more link of a chain
/// that no single queue shows, so the range takes about as many as it has lately served.
#[derive(Default)]
pub(crate) struct Latecomers {
    waiting: BTreeSet<ShareId>,
    served: Served,
}

impl Latecomers {
    /// Lets an attempt have a vote, or refuses. It names the key only if all its requests would wait too long.
    pub fn admit(
        &mut self,
        share: &Share,
        insists: bool,
        outlook: Outlook,
        timing: &Timing,
    ) -> Result<(), Option<Key>> {
        if outlook.scans() == 0 && outlook.contested_cells().all(|(slot, _)| slot.queue.len() == 1) {
            return Ok(());
        }
        // A trial that cannot be withdrawn would stop all later adds, if one before it were left in doubt.
        if insists
            && share.route.len() == 1
            && outlook.contested_cells().any(|(slot, _)| slot.queue.has_adds())
        {
            return Err(None);
        }
        let (id, time) = (share.id, share.id.attempt.time);
        let place = Version { at: time, attempt: id.attempt };
        let mut behind_stuck = outlook
            .contested_cells()
            .filter(|(slot, touch)| has_stuck_tally(slot, time, touch.writes, insists, timing));
        if behind_stuck.any(|(slot, touch)| !touch.is_tally || !slot.could_pass(place))
            || yields_to_tallies(share)
                && outlook.scanned_cells().any(|slot| has_stuck_tally(slot, time, false, insists, timing))
        {
            return Err(None);
        }
        // Only what is old counts, since an exact use that is young will soon be gone.
        let lately = Version { at: time - timing.long_queue_wait(), ..Version::default() };
        let passes = |slot: &Slot, is_tally: bool| {
            let may_be_calm = slot.row().is_none() && slot.first_tally(true).is_some();
            is_tally && (may_be_calm || slot.is_calm(lately))
        };
        let mut jammed = outlook
            .contested_cells()
            .filter(|(slot, touch)| is_jammed(&slot.queue, time, touch.writes, timing));
        if let Some((slot, _)) = jammed.find(|(slot, touch)| !passes(slot, touch.is_tally)) {
            return Err(Some(slot.cell.key().clone()));
        }
        // A scan meets the worst of many queues, so it is refused only when there is no hope. While it
        // waited, it would hold up every later writer in its span, in all its ranges.
        let hopeless = |queue: &Queue| queue.first_writer_up_to(time - timing.request).is_some();
        if let Some(slot) = outlook.scanned_cells().find(|slot| hopeless(&slot.queue)) {
            return Err(Some(slot.cell.key().clone()));
        }
        let old = Version { at: time - timing.chain_age(), ..Version::default() };
        // Among many scans, a burst would make a long chain before any of it was old.
        let old_scan = if outlook.scans() > SCANS_MIN { Version { at: time, ..old } } else { old };
        let late = outlook.contested_cells().filter(|(_, touch)| touch.writes).find(|&(slot, touch)| {
            // A busy cell has earned its own room.
            let busy = slot.queue.served.lately(time, timing) > WRITERS_MIN;
            !busy && slot.queue.ahead(old, true).is_some() && !passes(slot, touch.is_tally)
                || outlook.scan_ahead(slot, old_scan).is_some()
        });
        if let Some((slot, _)) = late {
            let Self { waiting, served } = self;
            if waiting.len() >= WRITERS_MIN + served.lately(time, timing) {
                return Err(Some(slot.cell.key().clone()));
            }
            waiting.insert(id);
        }
        Ok(())
    }

    pub fn count_served(&mut self, id: ShareId, at: Timestamp, timing: &Timing) {
        if self.waiting.contains(&id) {
            self.served.add(at, timing);
        }
    }

    pub fn remove(&mut self, id: ShareId) {
        self.waiting.remove(&id);
    }
}
