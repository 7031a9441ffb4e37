//! The change log's files, within the disk's budget.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use tessera_budget::{DiskBudget, Work};
use tessera_changelog::Files;

use crate::folder;

pub type Changelog = tessera_changelog::Changelog<LogFolder>;

/// It exists only once an archive has been set.
pub struct LogFolder {
    pub(crate) path: PathBuf,
    pub(crate) budget: DiskBudget,
}

impl Files for LogFolder {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        if !self.path.try_exists()? {
            return Ok(BTreeMap::new());
        }
        let measure =
            |entry: fs::DirEntry| Ok((entry.file_name().to_string_lossy().into(), entry.metadata()?.len()));
        fs::read_dir(&self.path)?.map(|entry| measure(entry?)).collect()
    }

    fn read(&self, name: &str, place: Range<u64>) -> io::Result<Vec<u8>> {
        let (file, mut bytes) =
            (File::open(self.path.join(name))?, vec![0; (place.end - place.start) as usize]);
        self.budget.read(Work::Changelog, || file.read_exact_at(&mut bytes, place.start))?;
        Ok(bytes)
    }

    fn append(&self, name: &str, length: u64, bytes: &[u8]) -> io::Result<()> {
        if length == 0 && !self.path.try_exists()? {
            fs::create_dir(&self.path)?;
            self.path.parent().into_iter().try_for_each(folder::sync)?;
        }
        let file = File::options()
            .write(true)
            .create(length == 0)
            .truncate(length == 0)
            .open(self.path.join(name))?;
        folder::trickle(&self.budget, Work::Changelog, &file, length, bytes)
    }

    fn truncate(&self, name: &str, length: u64) -> io::Result<()> {
        File::options().write(true).open(self.path.join(name))?.set_len(length)
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        File::open(self.path.join(name))?.sync_data()?;
        folder::sync(&self.path)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.budget.remove_file(&self.path.join(name))
    }

    fn wait(&self, pause: std::time::Duration) {
        std::thread::sleep(pause)
    }
}
