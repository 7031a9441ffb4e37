//! A ring of blocks in scratch files, from which peers that were away catch up.
//!
//! Whoever misses a block takes a fresh copy of the range, so nothing here is synced and no failure
//! is an error: the block is simply gone.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_protocol::disk::BlockId;

use crate::{checksum, folder};

/// The oldest blocks are dropped a file at a time, and a file holds about this share of the budget.
const FILES: u64 = 16;

pub struct Backlog {
    folder: PathBuf,
    budget_bytes: u64,
    /// Oldest first.
    runs: VecDeque<Run>,
}

/// One file of blocks with consecutive numbers.
struct Run {
    file: File,
    first: BlockId,
    /// Where each block begins, and then where the last one ends.
    offsets: Vec<u64>,
}

impl Run {
    fn bytes(&self) -> u64 {
        self.offsets[self.offsets.len() - 1]
    }

    fn next(&self) -> BlockId {
        BlockId(self.first.0 + self.offsets.len() as u64 - 1)
    }
}

impl Backlog {
    pub fn open(folder: PathBuf, budget_bytes: u64) -> io::Result<Self> {
        folder::remove(&folder)?;
        fs::create_dir(&folder)?;
        Ok(Self { folder, budget_bytes, runs: VecDeque::new() })
    }

    fn bytes(&self) -> u64 {
        self.runs.iter().map(Run::bytes).sum()
    }

    pub fn spill(&mut self, id: BlockId, block: &impl Serialize) {
        let encoded = checksum::append(postcard::to_stdvec(block).expect("blocks can be encoded"));
        if self.append(id, &encoded).is_err() {
            // The disk may be full, and the journal needs the room more.
            while self.drop_oldest() {}
        }
    }

    pub fn recall<T: DeserializeOwned>(&self, id: BlockId) -> Option<T> {
        let run = self.runs.iter().find(|run| (run.first..run.next()).contains(&id))?;
        let &[start, end] = run.offsets[(id.0 - run.first.0) as usize..].first_chunk()?;
        let mut encoded = vec![0; (end - start) as usize];
        run.file.read_exact_at(&mut encoded, start).ok()?;
        postcard::from_bytes(checksum::strip(&encoded)?).ok()
    }

    fn append(&mut self, id: BlockId, encoded: &[u8]) -> io::Result<()> {
        let bytes = encoded.len() as u64;
        while self.bytes() + bytes > self.budget_bytes {
            if !self.drop_oldest() {
                return Ok(());
            }
        }
        let run = match self.runs.back_mut() {
            Some(run) if run.next() == id && run.bytes() < self.budget_bytes / FILES => run,
            _ => {
                let file = File::create_new(self.path(id))?;
                self.runs.push_back_mut(Run { file, first: id, offsets: vec![0] })
            }
        };
        run.file.write_all_at(encoded, run.bytes())?;
        run.offsets.push(run.bytes() + bytes);
        Ok(())
    }

    fn drop_oldest(&mut self) -> bool {
        let Some(run) = self.runs.pop_front() else { return false };
        fs::remove_file(self.path(run.first)).ok();
        true
    }

    fn path(&self, first: BlockId) -> PathBuf {
        self.folder.join(first.0.to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_newest_whole_blocks_within_its_budget() {
        let directory = tempfile::tempdir().unwrap();
        let folder = directory.path().join("backlog");
        let block = |number: u64| vec![number as u8; 100];
        let mut backlog = Backlog::open(folder.clone(), 10_000).unwrap();
        for number in 0..1_000 {
            backlog.spill(BlockId(number), &block(number));
            assert!(backlog.bytes() <= 10_000);
        }
        let recall = |number| backlog.recall::<Vec<u8>>(BlockId(number));
        assert!((920..1_000).all(|number| recall(number) == Some(block(number))));
        assert!((0..900).chain([1_000]).all(|number| recall(number).is_none()));

        let oldest = &backlog.runs[0];
        oldest.file.write_all_at(&[0], 50).unwrap();
        assert_eq!(recall(oldest.first.0), None);

        Backlog::open(folder.clone(), 10_000).unwrap();
        assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
    }
}
