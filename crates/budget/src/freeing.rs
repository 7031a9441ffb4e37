//! Frees the blocks of deleted files in steps.
//!
//! A compaction deletes hundreds of megabytes at once, and a disk that is told of freed blocks syncs no journal
//! until it has dealt with them. A file keeps its blocks for as long as it is open. So a large file is opened
//! before it loses its last name, and a thread truncates it. A step frees more than any piece writes, and has
//! an equal turn, so freeing keeps up whatever the rate.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use crate::{DiskBudget, Work};

/// The least that a step frees. A file no larger than this is freed at once.
const STEP_BYTES: u64 = 2 << 20;
const STEP_COST_BYTES: u64 = 128 << 10;
/// However fast a disk writes, it may be slow to discard.
const STEP_EVERY: Duration = Duration::from_millis(10);
/// A step frees at least one part in this many of what waits, so that neither urgent work nor a fast disk can outrun it.
const STEP_PARTS: u64 = 512;

#[derive(Debug, Default)]
pub struct Deleted {
    /// Each with the bytes that it had.
    files: VecDeque<(File, u64)>,
    /// Includes what is left of the file that is being freed.
    bytes: u64,
    has_thread: bool,
}

impl DiskBudget {
    /// The name goes at once. The blocks go later, unless the file has another name.
    pub fn remove_file(&self, path: &Path) -> io::Result<()> {
        let file = File::options().write(true).open(path);
        fs::remove_file(path)?;
        if let Ok(file) = file
            && let Ok(metadata) = file.metadata()
            && metadata.nlink() == 0
            && metadata.len() > STEP_BYTES
        {
            self.free_later(file, metadata.len());
        }
        Ok(())
    }

    /// For a folder of plain files. One that is missing is no error.
    pub fn remove_folder(&self, path: &Path) -> io::Result<()> {
        if !path.try_exists()? {
            return Ok(());
        }
        fs::read_dir(path)?.try_for_each(|entry| self.remove_file(&entry?.path()))?;
        fs::remove_dir(path)
    }

    pub(crate) fn bytes_to_free(&self) -> u64 {
        self.0.deleted.lock().bytes
    }

    /// Without a thread, the file is closed here and so freed at once, which costs only time.
    fn free_later(&self, file: File, bytes: u64) {
        let mut deleted = self.0.deleted.lock();
        if !deleted.has_thread {
            let (budget, thread) = (self.clone(), thread::Builder::new().name("freeing".into()));
            deleted.has_thread = thread.spawn(move || budget.free_all()).is_ok();
        }
        if deleted.has_thread {
            deleted.files.push_back((file, bytes));
            deleted.bytes += bytes;
        }
    }

    fn free_all(&self) {
        while let Some((file, mut bytes)) = self.next_to_free() {
            while bytes > 0 {
                bytes -= self.free_some(&file, bytes);
            }
        }
    }

    fn next_to_free(&self) -> Option<(File, u64)> {
        let mut deleted = self.0.deleted.lock();
        deleted.has_thread = !deleted.files.is_empty();
        deleted.files.pop_front()
    }

    /// Returns how many of the file's bytes it has freed.
    fn free_some(&self, file: &File, bytes: u64) -> u64 {
        let next_step = Instant::now() + STEP_EVERY;
        let freed_bytes = bytes.min(STEP_BYTES.max(self.bytes_to_free() / STEP_PARTS));
        // If this fails, the blocks go when the file is closed.
        self.piece(Work::Freeing, STEP_COST_BYTES, || file.set_len(bytes - freed_bytes)).ok();
        self.0.deleted.lock().bytes -= freed_bytes;
        self.wait_until(Work::Freeing, next_step);
        freed_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait_for(condition: impl Fn() -> bool) {
        assert!((0..60_000).any(|_| {
            thread::sleep(Duration::from_millis(1));
            condition()
        }));
    }

    #[test]
    fn a_file_shrinks_in_steps_once_it_has_no_name_and_at_once_when_that_is_urgent() {
        const BYTES: u64 = 1 << 40;
        let (folder, budget) = (tempfile::tempdir().unwrap(), DiskBudget::default());
        let [table, link] = ["table", "backup"].map(|name| folder.path().join(name));
        let file = File::create(&table).unwrap();
        let bytes = || file.metadata().unwrap().len();
        file.set_len(BYTES).unwrap();
        fs::hard_link(&table, &link).unwrap();

        budget.remove_file(&table).unwrap();
        assert_eq!((budget.bytes_to_free(), bytes()), (0, BYTES));

        budget.remove_folder(folder.path()).unwrap();
        wait_for(|| bytes() < BYTES);
        assert!(bytes() > 0 && budget.bytes_to_free() > 0 && !link.exists());

        let _urgency = budget.urge(Work::Freeing);
        wait_for(|| !budget.0.deleted.lock().has_thread);
        assert_eq!((budget.bytes_to_free(), bytes()), (0, 0));
    }
}
