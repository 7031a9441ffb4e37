//! What a replica can say of its range's traffic, from the records that it keeps anyway.

use tessera_model::{AttemptId, Key};

use super::Records;

impl Records {
    pub fn newest_attempt(&self) -> AttemptId {
        self.table.keys().map(|id| id.attempt).max().unwrap_or_default()
    }

    /// The lowest and the highest key of each later attempt that is not yet forgotten.
    pub fn extents_after(&self, after: AttemptId) -> impl Iterator<Item = (Key, Key)> {
        self.iter().filter(move |(id, _)| id.attempt > after).filter_map(|(_, record)| {
            let keys: Vec<_> = match (&record.share, &record.applied) {
                (Some(share), _) => {
                    let used = share.operations.iter().filter_map(|(_, operation)| operation.key());
                    share.guards.iter().map(|(_, guard)| &guard.key).chain(used).collect()
                }
                (None, effect) => effect.as_ref()?.cells.iter().map(|(cell, _)| cell.key()).collect(),
            };
            Some((Key::clone(keys.iter().min()?), Key::clone(keys.iter().max()?)))
        })
    }
}
