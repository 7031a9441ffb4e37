//! Keeping the store as it is for the scans that are reading it.
//!
//! A scan must see the rows at its place in the order. The store trails the journal anyway, and the
//! slots have whatever it lacks. So later writers need not wait for a scan: only their edits do, on
//! their way to the store.

use std::collections::VecDeque;

use crate::disk::{ReadId, StoreWork};

/// The store is held back for as long as a scan waits for a thread, so only this many may.
const OPEN_MAX: usize = 64;

/// Oldest first, each scan with the work that came after it and before the next.
#[derive(Default)]
pub(crate) struct Snapshots {
    open: VecDeque<(ReadId, Vec<StoreWork>)>,
    released: Vec<StoreWork>,
}

impl Snapshots {
    pub fn has_room(&self) -> bool {
        self.open.len() < OPEN_MAX
    }

    pub fn open(&mut self, scan: ReadId) {
        self.open.push_back((scan, Vec::new()));
    }

    pub fn close(&mut self, scan: ReadId) {
        let index = self.open.iter().position(|(open, _)| *open == scan).expect("a scan ends once");
        let (_, held) = self.open.remove(index).expect("just found");
        index.checked_sub(1).map_or(&mut self.released, |older| &mut self.open[older].1).extend(held);
    }

    /// Takes in a turn's work for the store, and leaves in its place what no scan holds back.
    pub fn pass(&mut self, work: &mut Vec<StoreWork>) {
        if let Some((_, held)) = self.open.back_mut() {
            held.append(work);
        }
        work.splice(..0, self.released.drain(..));
    }
}
