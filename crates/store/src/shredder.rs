//! Frees the blocks of deleted files a little at a time.
//!
//! A compaction or a full backlog deletes tens or hundreds of megabytes at once, and a disk that is told of
//! freed blocks syncs no journal until it has dealt with them. A file keeps its blocks for as long as it is
//! open. So while a folder is changing, a thread holds its files open, and slowly truncates those that have
//! lost their last name. A file that it misses is freed all at once, which costs only time.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const STEP_EVERY: Duration = Duration::from_millis(10);
const STEP_BYTES_MIN: u64 = 2 << 20;
/// A step takes at least this share of what waits, so that no pace of deleting can outrun it.
const STEP_SHARE: u64 = 512;
const LOOK_EVERY: Duration = Duration::from_millis(500);
const IDLE_MAX: Duration = Duration::from_secs(30);

/// When the thread was last needed, or `None` if there is no thread.
type Needed = Mutex<Option<Instant>>;

pub struct Shredder {
    folder: PathBuf,
    extension: &'static str,
    needed: Arc<Needed>,
}

impl Shredder {
    /// For the files in the folder that have this extension.
    pub fn new(folder: PathBuf, extension: &'static str) -> Self {
        Self { folder, extension, needed: Arc::default() }
    }

    /// Call it before whatever may lead to files being deleted.
    pub fn watch(&self) {
        let mut needed = self.needed.lock();
        if needed.is_none() {
            let (mut files, shared) =
                (Files::new(self.folder.clone(), self.extension), Arc::downgrade(&self.needed));
            let thread = thread::Builder::new().name("store-shred".into());
            if !files.look() || thread.spawn(move || run(files, &shared)).is_err() {
                return;
            }
        }
        *needed = Some(Instant::now());
    }
}

fn run(mut files: Files, needed: &Weak<Needed>) {
    loop {
        let next_look = Instant::now() + LOOK_EVERY;
        while Instant::now() < next_look && files.step() {
            thread::sleep(STEP_EVERY);
        }
        thread::sleep(next_look.saturating_duration_since(Instant::now()));
        let Some(needed) = needed.upgrade() else { return };
        if files.look() || !files.deleted.is_empty() {
            *needed.lock() = Some(Instant::now());
        } else if needed.lock().take_if(|needed| needed.elapsed() > IDLE_MAX).is_some() {
            return;
        }
    }
}

struct Files {
    folder: PathBuf,
    extension: &'static str,
    /// By inode, since a name may be given to another file.
    named: HashMap<u64, File>,
    /// Each with the bytes that it still has.
    deleted: VecDeque<(File, u64)>,
}

impl Files {
    fn new(folder: PathBuf, extension: &'static str) -> Self {
        Self { folder, extension, named: HashMap::new(), deleted: VecDeque::new() }
    }

    /// Returns whether it found a new file that is too large for one step.
    fn look(&mut self) -> bool {
        let (mut unlisted, mut found) = (std::mem::take(&mut self.named), false);
        for entry in fs::read_dir(&self.folder).into_iter().flatten().flatten() {
            let (path, inode) = (entry.path(), entry.ino());
            if let Some(file) = unlisted.remove(&inode) {
                self.named.insert(inode, file);
            } else if path.extension().is_some_and(|extension| extension == self.extension)
                && entry.metadata().is_ok_and(|metadata| metadata.len() > STEP_BYTES_MIN)
                && let Ok(file) = File::options().write(true).open(&path)
            {
                self.named.insert(inode, file);
                found = true;
            }
        }
        for (inode, file) in unlisted {
            match file.metadata() {
                Ok(metadata) if metadata.nlink() == 0 => self.deleted.push_back((file, metadata.len())),
                // It has another name, in a staged copy or in somebody's backup.
                Ok(_) => _ = self.named.insert(inode, file),
                Err(_) => {}
            }
        }
        found
    }

    /// Returns whether there was anything to free.
    fn step(&mut self) -> bool {
        let waiting_bytes: u64 = self.deleted.iter().map(|(_, bytes)| bytes).sum();
        let Some((file, bytes)) = self.deleted.front_mut() else { return false };
        *bytes = bytes.saturating_sub(STEP_BYTES_MIN.max(waiting_bytes / STEP_SHARE));
        if *bytes == 0 || file.set_len(*bytes).is_err() {
            self.deleted.pop_front();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_table_shrinks_only_once_it_has_no_name() {
        let folder = tempfile::tempdir().unwrap();
        let [table, link] = ["1.sst", "backup"].map(|name| folder.path().join(name));
        let file = File::create(&table).unwrap();
        let bytes = || file.metadata().unwrap().len();
        file.set_len(3 * STEP_BYTES_MIN).unwrap();
        fs::hard_link(&table, &link).unwrap();
        let mut files = Files::new(folder.path().into(), "sst");
        assert!(files.look() && !files.step());

        fs::remove_file(table).unwrap();
        assert!(!files.look() && !files.step());
        assert_eq!(bytes(), 3 * STEP_BYTES_MIN);

        fs::remove_file(link).unwrap();
        assert!(!files.look() && files.step());
        assert_eq!(bytes(), 2 * STEP_BYTES_MIN);
        assert!(files.step() && files.step() && !files.step());
    }
}
