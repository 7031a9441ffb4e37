//! What a replica can say of its range's traffic, from the records that it keeps anyway.

use tessera_model::{AttemptId, Key};

use super::{Record, Records};
use crate::context::journal::Journal;

impl Records {
    pub fn newest_attempt(&self) -> AttemptId {
        let brief = self.finished.iter().next_back().map(|entry| entry.id);
        self.in_full().map(|(id, _)| id).chain(brief).map(|id| id.attempt).max().unwrap_or_default()
    }

    /// The key of each tally in so many recent attempts.
    pub fn tallied_keys(&self, journal: &Journal, attempts: usize) -> Vec<Key> {
        let brief = self.finished.iter().rev().map(|entry| tallied(&entry.in_full(journal)));
        brief.chain(self.in_full().map(|(_, record)| tallied(record))).take(attempts).flatten().collect()
    }

    /// The lowest and the highest key of each rider of the later attempts that are not yet forgotten.
    pub fn extents_after(&self, journal: &Journal, after: AttemptId) -> impl Iterator<Item = (Key, Key)> {
        let brief = self.finished.iter().rev().take_while(move |entry| entry.id.attempt > after);
        let others = self.in_full().filter(move |(id, _)| id.attempt > after);
        brief
            .flat_map(|entry| extents(&entry.in_full(journal)))
            .chain(others.flat_map(|(_, record)| extents(record)))
    }
}

fn tallied(record: &Record) -> Vec<Key> {
    let Some(share) = &record.share else { return vec![] };
    let cells = share.body.cells().zip(share.body.tallies(share.body.cells().count()));
    cells.filter(|(_, tally)| tally.is_some()).map(|((cell, _), _)| Key::new(cell.key())).collect()
}

fn extents(record: &Record) -> Vec<(Key, Key)> {
    let ends = |keys: Vec<&[u8]>| Some((Key::new(keys.iter().min()?), Key::new(keys.iter().max()?)));
    if let Some(share) = &record.share {
        let keys = Vec::from_iter(share.body.keys());
        let steps = share.body.riders().map(|rider| rider.guards().chain(rider.operations()));
        steps
            .filter_map(|steps| ends(steps.filter_map(|step| Some(keys[usize::from(step.cell?)])).collect()))
            .collect()
    } else {
        let effect = record.effect();
        let writes = Vec::from_iter(effect.iter().flat_map(|effect| effect.writes.by_transaction()));
        let riders = writes.chunk_by(|(one, _), (other, _)| one == other);
        riders.filter_map(|writes| ends(writes.iter().map(|(_, write)| write.cell.key()).collect())).collect()
    }
}
