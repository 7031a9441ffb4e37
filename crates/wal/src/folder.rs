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
        create_durably(&path)?;
        Ok(Self { path, budget })
    }
}

fn create_durably(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent() else { return Ok(()) };
    if !parent.exists() {
        create_durably(parent)?;
    }
    fs::create_dir_all(folder)?;
    fs::File::open(parent)?.sync_all()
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

    /// Bypasses the page cache where the file system allows, so that after a failed sync a replay
    /// cannot read bytes that never reached the disk.
    fn open_file(&self, name: &str) -> io::Result<fs::File> {
        let path = self.path.join(name);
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
        fs::File::open(&self.path)?.sync_all()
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
