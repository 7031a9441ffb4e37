//! Keeping the store as it is for the scans that are reading it.
//!
//! A scan must see the rows at its place in the order. The store trails the journal anyway, and the
//! slots have whatever it lacks. So later writers need not wait for a scan: only their edits do, on
//! their way to the store.

use std::collections::VecDeque;

use crate::attempt::ShareId;
use crate::disk::{ReadId, StoreWork};

/// The store is held back for as long as a scan waits for a thread, so only this many may.
const OPEN_MAX: usize = 64;

/// Oldest first, each scan with the work that came after it and before the next.
#[derive(Default)]
pub(crate) struct Snapshots {
    open: VecDeque<(ShareId, ReadId, Vec<StoreWork>)>,
    released: Vec<StoreWork>,
}

impl Snapshots {
    pub fn has_room(&self) -> bool {
        self.open.len() < OPEN_MAX
    }

    pub fn open(&mut self, share: ShareId, scan: ReadId) {
        self.open.push_back((share, scan, Vec::new()));
    }

    pub fn scan_of(&self, share: ShareId) -> Option<ReadId> {
        self.open.iter().find_map(|(other, scan, _)| (*other == share).then_some(*scan))
    }

    /// `None` if it was closed before, in which case the scan may have seen later writes.
    pub fn close(&mut self, scan: ReadId) -> Option<()> {
        let index = self.open.iter().position(|(_, other, _)| *other == scan)?;
        let (.., held) = self.open.remove(index)?;
        index.checked_sub(1).map_or(&mut self.released, |older| &mut self.open[older].2).extend(held);
        Some(())
    }

    /// Takes in a turn's work for the store, and leaves in its place what no scan holds back.
    pub fn pass(&mut self, work: &mut Vec<StoreWork>) {
        if let Some((.., held)) = self.open.back_mut() {
            held.append(work);
        }
        work.splice(..0, self.released.drain(..));
    }
}
