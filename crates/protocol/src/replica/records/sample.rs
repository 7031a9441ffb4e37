//! What a replica can say of its range's traffic, from the records that it keeps anyway.

use tessera_model::{AttemptId, Key};

use super::{Record, Records};
use crate::journal::Journal;

impl Records {
    pub fn newest_attempt(&self) -> AttemptId {
        let archived = self.archive.iter().next_back().map(|entry| entry.id);
        self.in_full().map(|(id, _)| id).chain(archived).map(|id| id.attempt).max().unwrap_or_default()
    }

    /// The lowest and the highest key of each later attempt that is not yet forgotten.
    pub fn extents_after(&self, journal: &Journal, after: AttemptId) -> impl Iterator<Item = (Key, Key)> {
        let archived = self.archive.iter().rev().take_while(move |entry| entry.id.attempt > after);
        let others = self.in_full().filter(move |(id, _)| id.attempt > after);
        archived
            .filter_map(|entry| extent(&entry.in_full(journal)))
            .chain(others.filter_map(|(_, record)| extent(record)))
    }
}

fn extent(record: &Record) -> Option<(Key, Key)> {
    let ends = |keys: Vec<&[u8]>| Some((Key::new(keys.iter().min()?), Key::new(keys.iter().max()?)));
    match &record.share {
        Some(share) => ends(share.body.keys().collect()),
        None => ends(record.effect()?.writes.iter().map(|write| write.cell.key()).collect()),
    }
}
