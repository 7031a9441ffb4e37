//! A ring of blocks in scratch files, from which peers that were away catch up.
//!
//! Whoever misses a block takes a fresh copy of the range, so nothing here is synced and no failure
//! is an error: the block is simply gone. The files outlast the process, for when a copy will not do.
//!
//! The ring always has its least size. Blocks that a peer still lacks may take an [`Extension`] beyond that.
//!
//! ```text
//! file    blocks with consecutive ids, and named after the first
//! block   its length (u32), its bytes, their checksum
//! ```

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_budget::{DiskBudget, Work};
use tessera_format::disk::BlockId;

use crate::checksum;

/// The oldest blocks are dropped a file at a time, and a file holds about this share of the ring.
const FILES: u64 = 16;
const EXTENSION: &str = "blocks";
const LENGTH_BYTES: usize = size_of::<u32>();
/// Each incarnation has this many ids to itself, so that it need not read where the last one ended.
const IDS_PER_INCARNATION: u64 = 1 << 40;

pub struct Backlog {
    folder: PathBuf,
    least_bytes: u64,
    extension: Arc<Extension>,
    /// Oldest first.
    runs: VecDeque<Run>,
    cleared_below: BlockId,
    budget: DiskBudget,
}

/// What the ring has beyond its least size. Other threads use it while the ring waits for the disk.
#[derive(Default)]
pub struct Extension {
    bytes: AtomicU64,
    bytes_max: AtomicU64,
    needed_from: AtomicU64,
}

impl Extension {
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    pub fn allow(&self, bytes_max: u64) {
        self.bytes_max.store(bytes_max, Relaxed);
    }

    pub fn need_from(&self, first: BlockId) {
        self.needed_from.store(first.0, Relaxed);
    }
}

/// One file of blocks with consecutive numbers.
struct Run {
    file: File,
    first: BlockId,
    /// Where each block begins, and then where the last one ends. A file of an earlier incarnation has none until it is read.
    offsets: Vec<u64>,
    bytes: u64,
}

impl Run {
    fn open(path: &Path) -> Option<Self> {
        let first = BlockId(path.file_stem()?.to_str()?.parse().ok()?);
        let file = File::options().read(true).write(true).open(path).ok()?;
        Some(Self { bytes: file.metadata().ok()?.len(), file, first, offsets: vec![0] })
    }

    fn next(&self) -> BlockId {
        BlockId(self.first.0 + self.offsets.len() as u64 - 1)
    }
}

impl Backlog {
    pub fn open(folder: PathBuf, least_bytes: u64, budget: DiskBudget) -> io::Result<Self> {
        fs::create_dir_all(&folder)?;
        let mut runs: Vec<_> =
            crate::folder::list(&folder)?.iter().filter_map(|path| Run::open(path)).collect();
        runs.sort_by_key(|run| run.first);
        let (runs, extension) = (runs.into(), Arc::default());
        let mut backlog = Self { folder, least_bytes, extension, runs, cleared_below: BlockId(0), budget };
        // Each short incarnation leaves a small file.
        while backlog.bytes() > least_bytes || backlog.files() > 2 * FILES as usize {
            backlog.drop_oldest();
        }
        Ok(backlog)
    }

    pub fn extension(&self) -> Arc<Extension> {
        self.extension.clone()
    }

    pub fn files(&self) -> usize {
        self.runs.len()
    }

    pub fn next_incarnation(&self) -> BlockId {
        BlockId(
            self.runs
                .back()
                .map_or(0, |run| (run.first.0 / IDS_PER_INCARNATION + 1).wrapping_mul(IDS_PER_INCARNATION)),
        )
    }

    /// The blocks of a file of an earlier incarnation, up to the first that is damaged.
    pub fn read_former<T: DeserializeOwned>(&mut self, file: usize) -> Vec<(BlockId, T)> {
        let (run, mut blocks) = (&mut self.runs[file], Vec::new());
        let mut bytes = vec![0; run.bytes as usize];
        let mut unread = run.file.read_exact_at(&mut bytes, 0).map_or(&[][..], |()| &bytes);
        run.offsets = vec![0];
        while let Some(block) = take_block(&mut unread) {
            blocks.push((run.next(), block));
            run.offsets.push(run.bytes - unread.len() as u64);
        }
        blocks
    }

    fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes).sum()
    }

    pub fn spill(&mut self, id: BlockId, block: &impl Serialize) {
        if id < self.cleared_below {
            return;
        }
        let encoded = checksum::append(postcard::to_stdvec(block).expect("blocks can be encoded"));
        let length = u32::try_from(encoded.len()).unwrap_or_default().to_le_bytes();
        if self.append(id, &[&length[..], &encoded].concat()).is_err() {
            // The disk may be full, and the journal needs the room more, and at once.
            self.runs.iter().for_each(|run| _ = run.file.set_len(0));
            while self.drop_oldest() {}
        }
    }

    /// Drops all blocks, and those below `next` that have yet to arrive.
    pub fn clear(&mut self, next: BlockId) {
        self.cleared_below = next;
        while self.drop_oldest() {}
    }

    pub fn recall<T: DeserializeOwned>(&self, id: BlockId) -> Option<T> {
        let run = self.runs.iter().find(|run| (run.first..run.next()).contains(&id))?;
        let &[start, end] = run.offsets[(id.0 - run.first.0) as usize..].first_chunk()?;
        let mut encoded = vec![0; (end - start) as usize];
        self.budget.read(Work::Backlog, || run.file.read_exact_at(&mut encoded, start)).ok()?;
        take_block(&mut &encoded[..])
    }

    fn append(&mut self, id: BlockId, encoded: &[u8]) -> io::Result<()> {
        let bytes = encoded.len() as u64;
        if !self.make_room(bytes) {
            return Ok(());
        }
        let file_bytes = self.least_bytes.max(self.bytes()) / FILES;
        let run = match self.runs.back_mut() {
            Some(run)
                if run.next() == id && run.offsets.last() == Some(&run.bytes) && run.bytes < file_bytes =>
            {
                run
            }
            _ => {
                let file = File::create_new(self.path(id))?;
                self.runs.push_back_mut(Run { file, first: id, offsets: vec![0], bytes: 0 })
            }
        };
        crate::folder::trickle(&self.budget, Work::Backlog, &run.file, run.bytes, encoded)?;
        run.bytes += bytes;
        run.offsets.push(run.bytes);
        self.measure();
        Ok(())
    }

    /// Drops what may not stay beside so many new bytes. Returns false if they would not fit even alone.
    pub fn make_room(&mut self, bytes: u64) -> bool {
        let Extension { bytes_max, needed_from, .. } = &*self.extension;
        let (extra, needed_from) = (bytes_max.load(Relaxed), BlockId(needed_from.load(Relaxed)));
        loop {
            let is_needed = self.runs.front().is_none_or(|oldest| oldest.next() > needed_from);
            if self.bytes() + bytes <= self.least_bytes + if is_needed { extra } else { 0 } {
                return true;
            } else if !self.drop_oldest() {
                return false;
            }
        }
    }

    fn measure(&self) {
        self.extension.bytes.store(self.bytes().saturating_sub(self.least_bytes), Relaxed);
    }

    fn drop_oldest(&mut self) -> bool {
        let Some(run) = self.runs.pop_front() else { return false };
        self.budget.remove_file(&self.path(run.first)).ok();
        self.measure();
        true
    }

    fn path(&self, first: BlockId) -> PathBuf {
        self.folder.join(format!("{}.{EXTENSION}", first.0))
    }
}

fn take_block<T: DeserializeOwned>(unread: &mut &[u8]) -> Option<T> {
    let length = u32::from_le_bytes(unread.split_off(..LENGTH_BYTES)?.try_into().ok()?);
    postcard::from_bytes(checksum::strip(unread.split_off(..length as usize)?)?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_newest_whole_blocks_within_its_budget() {
        let directory = tempfile::tempdir().unwrap();
        let folder = directory.path().join("backlog");
        let block = |number: u64| vec![number as u8; 100];
        let mut backlog = Backlog::open(folder.clone(), 10_000, DiskBudget::default()).unwrap();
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

        Backlog::open(folder.clone(), 0, DiskBudget::default()).unwrap();
        assert_eq!(fs::read_dir(folder).unwrap().count(), 0);
    }

    #[test]
    fn only_blocks_that_are_needed_extend_the_ring_and_only_as_far_as_is_allowed() {
        let directory = tempfile::tempdir().unwrap();
        let mut backlog = Backlog::open(directory.path().into(), 10_000, DiskBudget::default()).unwrap();
        let extension = backlog.extension();
        extension.allow(1_000_000);
        (0..5_000).for_each(|number| backlog.spill(BlockId(number), &vec![0_u8; 100]));
        let mut first_kept = || {
            backlog.make_room(0);
            assert!(backlog.files() < 100, "{}", backlog.files());
            (0..5_000).find(|&number| backlog.recall::<Vec<u8>>(BlockId(number)).is_some()).unwrap()
        };
        assert!(first_kept() == 0 && extension.bytes() > 500_000);
        extension.need_from(BlockId(1_000));
        assert!((900..=1_000).contains(&first_kept()));
        extension.allow(200_000);
        assert!((3_000..3_500).contains(&first_kept()) && extension.bytes() <= 200_000);
        extension.need_from(BlockId(5_000));
        backlog.make_room(0);
        assert_eq!(extension.bytes(), 0);
    }

    #[test]
    fn the_sound_blocks_of_earlier_incarnations_can_be_read_back() {
        let directory = tempfile::tempdir().unwrap();
        let open =
            || Backlog::open(directory.path().join("backlog"), 1 << 20, DiskBudget::default()).unwrap();
        let mut kept = vec![];
        for incarnation in 0..3 * FILES {
            let mut backlog = open();
            let ids = [0, 1, 2].map(|number| BlockId(backlog.next_incarnation().0 + number));
            ids.iter().for_each(|&id| backlog.spill(id, &id.0));
            let torn = backlog.runs.back().unwrap();
            torn.file.set_len(torn.bytes - 1).unwrap();
            kept.extend(ids[..2].iter().map(|&id| (id, id.0)).filter(|_| incarnation >= FILES));
        }
        let mut backlog = open();
        assert_eq!(Vec::from_iter((0..backlog.files()).flat_map(|file| backlog.read_former(file))), kept);
        assert!(kept.iter().all(|&(id, block)| backlog.recall(id) == Some(block)));
    }

    #[test]
    fn a_block_that_was_on_its_way_does_not_outlast_a_clearing() {
        let directory = tempfile::tempdir().unwrap();
        let mut backlog = Backlog::open(directory.path().into(), 10_000, DiskBudget::default()).unwrap();
        backlog.spill(BlockId(0), &0_u64);
        backlog.clear(BlockId(2));
        (1..3_u64).for_each(|id| backlog.spill(BlockId(id), &id));
        assert_eq!([0, 1, 2].map(|id| backlog.recall::<u64>(BlockId(id))), [None, None, Some(2)]);
    }

    #[test]
    fn a_dropped_file_is_freed_in_steps() {
        const FILE_BYTES: u64 = 8 << 20;
        const SPARSE_BYTES: u64 = 1 << 40;
        let directory = tempfile::tempdir().unwrap();
        let mut backlog =
            Backlog::open(directory.path().join("backlog"), FILE_BYTES, DiskBudget::default()).unwrap();
        let block = vec![0; FILE_BYTES as usize];
        backlog.append(BlockId(0), &block).unwrap();
        let oldest = backlog.runs[0].file.try_clone().unwrap();
        // So long that the steps cannot all pass unseen.
        oldest.set_len(SPARSE_BYTES).unwrap();
        backlog.append(BlockId(1), &block).unwrap();
        let mut lengths = (0..6000).map(|_| {
            std::thread::sleep(std::time::Duration::from_millis(10));
            oldest.metadata().unwrap().len()
        });
        assert!(lengths.any(|bytes| (1..SPARSE_BYTES).contains(&bytes)));
    }
}
