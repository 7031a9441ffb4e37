//! What the log asks of its folder, and a folder in memory for tests.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub trait Files {
    /// With their lengths.
    fn list(&self) -> io::Result<BTreeMap<String, u64>>;
    fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>>;
    /// Adds to a file of this length, and creates it if need be.
    fn append(&self, name: &str, length: u64, bytes: &[u8]) -> io::Result<()>;
    /// A file that is shorter gets zeros.
    fn truncate(&self, name: &str, length: u64) -> io::Result<()>;
    /// Its name too.
    fn sync(&self, name: &str) -> io::Result<()>;
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Gives a fault time to pass. Files in memory need none.
    fn wait(&self, _: Duration) {}
}

/// Clones share it.
#[derive(Clone, Default)]
pub struct MemoryFiles(Arc<Mutex<BTreeMap<String, MemoryFile>>>);

#[derive(Clone, Default)]
struct MemoryFile {
    bytes: Vec<u8>,
    synced: usize,
}

impl MemoryFiles {
    /// A copy that shares nothing.
    pub fn fork(&self) -> Self {
        Self(Arc::new(self.0.lock().clone().into()))
    }

    /// Lets a fault change each file, of which so many bytes were synced. What it leaves is durable.
    pub fn harm(&self, mut fault: impl FnMut(&mut Vec<u8>, usize)) {
        for file in self.0.lock().values_mut() {
            fault(&mut file.bytes, file.synced);
            file.synced = file.bytes.len();
        }
    }

    fn with<T>(&self, name: &str, act: impl FnOnce(&mut MemoryFile) -> T) -> io::Result<T> {
        self.0.lock().get_mut(name).map(act).ok_or(io::ErrorKind::NotFound.into())
    }
}

impl Files for MemoryFiles {
    fn list(&self) -> io::Result<BTreeMap<String, u64>> {
        Ok(self.0.lock().iter().map(|(name, file)| (name.clone(), file.bytes.len() as u64)).collect())
    }

    fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        self.with(name, |file| file.bytes.get(bytes.start as usize..bytes.end as usize).map(Vec::from))?
            .ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn append(&self, name: &str, length: u64, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.0.lock();
        let file = files.entry(name.into()).or_default();
        assert_eq!(file.bytes.len() as u64, length, "{name} is written at its end");
        file.bytes.extend(bytes);
        Ok(())
    }

    fn truncate(&self, name: &str, length: u64) -> io::Result<()> {
        self.with(name, |file| {
            file.bytes.resize(length as usize, 0);
            file.synced = file.synced.min(file.bytes.len());
        })
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        self.with(name, |file| file.synced = file.bytes.len())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.lock().remove(name);
        Ok(())
    }
}
