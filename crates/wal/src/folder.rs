//! The little that the journal needs of a file system, and the real one.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use tessera_budget::{DiskBudget, Work};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Creations and removals may be lost in a crash, each by itself, until the folder is synced.
pub trait Folder: Clone {
    type File: File;

    /// Writing a page never disturbs another. Buffers, offsets and lengths are multiples of this.
    const PAGE_BYTES: usize;

    fn list(&self) -> io::Result<Vec<String>>;
    fn create(&self, name: &str) -> io::Result<Self::File>;
    fn open_file(&self, name: &str) -> io::Result<Self::File>;
    fn remove(&self, name: &str) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;

    /// A write that no append waits for.
    fn write_in_background(&self, file: &Self::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        file.write(offset, bytes)
    }
}

/// Any sector of a write may be lost in a crash until the file is synced.
pub trait File {
    /// Differs between a file and a copy of it.
    fn identity(&self) -> io::Result<u64>;
    fn size(&self) -> io::Result<u64>;
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// A folder on a real disk.
#[derive(Clone, Debug)]
pub struct DiskFolder {
    path: PathBuf,
    budget: DiskBudget,
}

impl DiskFolder {
    /// Creates the folder if it is missing.
    pub fn open(path: impl Into<PathBuf>, budget: DiskBudget) -> io::Result<Self> {
        let path = std::path::absolute(path.into())?;
        tessera_durable::create_folder(&path)?;
        Ok(Self { path, budget })
    }
}

/// It leaves those that have yet to be written, which the next sync writes or reports.
#[cfg(target_os = "linux")]
fn drop_cached_pages(path: &Path) -> io::Result<()> {
    Ok(rustix::fs::fadvise(fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?)
}

impl Folder for DiskFolder {
    type File = fs::File;

    const PAGE_BYTES: usize = 4096;

    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn create(&self, name: &str) -> io::Result<fs::File> {
        fs::File::create_new(self.path.join(name))?;
        self.open_file(name)
    }

    /// After a failed sync the page cache has bytes that never reached the disk, and a replay must not read them.
    /// So it is bypassed, and since not every file system can do that, it is emptied first.
    fn open_file(&self, name: &str) -> io::Result<fs::File> {
        let path = self.path.join(name);
        #[cfg(target_os = "linux")]
        drop_cached_pages(&path)?;
        let mut options = OpenOptions::new();
        options.read(true).write(true);
        #[cfg(target_os = "linux")]
        match std::os::unix::fs::OpenOptionsExt::custom_flags(&mut options.clone(), libc::O_DIRECT)
            .open(&path)
        {
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
            direct => return direct,
        }
        options.open(path)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.budget.remove_file(&self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        tessera_durable::sync_folder(&self.path)
    }

    fn write_in_background(&self, file: &fs::File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.budget.write(Work::SpareSegment, file, offset, bytes)
    }
}

impl File for fs::File {
    /// Numbers of inodes are used again, so the time of birth counts too where it is kept. Those of devices
    /// may change with a reboot.
    fn identity(&self) -> io::Result<u64> {
        let metadata = self.metadata()?;
        let born =
            metadata.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        Ok(xxh3_64_with_seed(&born.as_nanos().to_le_bytes(), metadata.ino()))
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(bytes, offset)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Whether an ordinary read of the file has to ask the disk.
    fn is_read_from_disk(path: &Path) -> bool {
        let fetched = || {
            let counts = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            counts.lines().find(|line| line.starts_with("read_bytes")).map(str::to_owned)
        };
        let before = fetched();
        fs::read(path).unwrap();
        fetched() != before
    }

    #[test]
    fn an_opened_file_has_nothing_left_in_the_page_cache() {
        let place = tempfile::tempdir().unwrap();
        let [control, segment] = ["control", "segment"].map(|name| place.path().join(name));
        for path in [&control, &segment] {
            fs::write(path, vec![1; 1 << 20]).unwrap();
            fs::File::open(path).unwrap().sync_all().unwrap();
        }
        rustix::fs::fadvise(fs::File::open(&control).unwrap(), 0, None, rustix::fs::Advice::DontNeed)
            .unwrap();
        DiskFolder::open(place.path(), DiskBudget::default()).unwrap().open_file("segment").unwrap();
        // A file system in memory has no disk to ask.
        assert!(!is_read_from_disk(&control) || is_read_from_disk(&segment));
    }
}
