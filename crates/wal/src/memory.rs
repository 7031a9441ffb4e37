//! A folder in memory that is as unkind as a real disk may be, in a way that a seed decides.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use crate::{File, Folder};

const SECTOR_BYTES: usize = 64;

/// Clones are handles on the same folder.
#[derive(Clone)]
pub struct MemoryFolder(Arc<Mutex<Disk>>);

pub struct MemoryFile {
    folder: MemoryFolder,
    name: String,
}

#[derive(Clone)]
struct Disk {
    random: fastrand::Rng,
    files: BTreeMap<String, Contents>,
    operations_left: Option<usize>,
}

#[derive(Clone, Default)]
struct Contents {
    listed: bool,
    listed_durably: bool,
    durable: Vec<u8>,
    unsynced: Vec<(usize, Vec<u8>)>,
}

impl MemoryFolder {
    pub fn new(seed: u64) -> Self {
        let random = fastrand::Rng::with_seed(seed);
        Self(Arc::new(Mutex::new(Disk { random, files: BTreeMap::new(), operations_left: None })))
    }

    /// An independent copy, to roll back to.
    #[must_use]
    pub fn fork(&self) -> Self {
        Self(Arc::new(Mutex::new(self.disk().clone())))
    }

    /// Lets this many more changes or syncs succeed and fails the rest, until `crash` or `mend`.
    /// `fail_after(1)`, `Journal::sync`, `crash` is a power cut in the middle of a sync.
    pub fn fail_after(&self, operations: usize) {
        self.disk().operations_left = Some(operations);
    }

    /// Ends the failures and loses nothing, as when only the process died.
    pub fn mend(&self) {
        self.disk().operations_left = None;
    }

    /// Cuts the power: each unsynced sector, creation and removal is kept or lost.
    pub fn crash(&self) {
        let Disk { random, files, operations_left } = &mut *self.disk();
        *operations_left = None;
        let percent_kept = [0, 10, 50, 90, 100][random.u8(..5) as usize];
        files.retain(|_, file| {
            let mut writes = std::mem::take(&mut file.unsynced);
            // `Rng::shuffle` draws differently on 32-bit machines.
            writes.sort_by_cached_key(|_| random.u32(..));
            for (offset, bytes) in writes {
                for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                    if random.u8(..100) < percent_kept {
                        file.persist(offset + index * SECTOR_BYTES, sector);
                    }
                }
            }
            file.listed = if random.bool() { file.listed } else { file.listed_durably };
            file.listed_durably = file.listed;
            file.listed
        });
    }

    /// Flips one durable bit, if there is any.
    pub fn flip_bit(&self) {
        let Disk { random, files, .. } = &mut *self.disk();
        let bytes: usize = files.values().map(|file| file.durable.len()).sum();
        let index = random.u64(..bytes.max(1) as u64) as usize;
        if let Some(byte) = files.values_mut().flat_map(|file| &mut file.durable).nth(index) {
            *byte ^= 1 << random.u8(..8);
        }
    }

    fn disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().expect("nothing panics while it holds the disk")
    }

    fn disk_to_change(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.disk();
        if let Some(left) = &mut disk.operations_left {
            *left = left.checked_sub(1).ok_or_else(|| io::Error::other("simulated failure"))?;
        }
        Ok(disk)
    }
}

impl Disk {
    fn file(&mut self, name: &str) -> io::Result<&mut Contents> {
        self.files.get_mut(name).filter(|file| file.listed).ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl Contents {
    fn persist(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.durable.resize(self.durable.len().max(end), 0);
        self.durable[offset..end].copy_from_slice(bytes);
    }

    fn size(&self) -> usize {
        self.unsynced.iter().map(|(offset, bytes)| offset + bytes.len()).fold(self.durable.len(), usize::max)
    }
}

impl Folder for MemoryFolder {
    type File = MemoryFile;

    const PAGE_BYTES: usize = 4 * SECTOR_BYTES;

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.disk().files.iter().filter(|(_, file)| file.listed).map(|(name, _)| name.clone()).collect())
    }

    fn create(&self, name: &str) -> io::Result<MemoryFile> {
        let mut disk = self.disk_to_change()?;
        if disk.files.contains_key(name) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        disk.files.insert(name.into(), Contents { listed: true, ..Contents::default() });
        Ok(MemoryFile { folder: self.clone(), name: name.into() })
    }

    fn open_file(&self, name: &str) -> io::Result<MemoryFile> {
        self.disk().file(name)?;
        Ok(MemoryFile { folder: self.clone(), name: name.into() })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk_to_change()?.file(name)?.listed = false;
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.disk_to_change()?.files.retain(|_, file| {
            file.listed_durably = file.listed;
            file.listed
        });
        Ok(())
    }
}

impl File for MemoryFile {
    /// A copy of the folder is like a snapshot of a block device.
    fn identity(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.folder.disk().file(&self.name)?.size() as u64)
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut disk = self.folder.disk();
        let file = disk.file(&self.name)?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        if end > file.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        bytes.fill(0);
        let unsynced = file.unsynced.iter().map(|(at, layer)| (*at, layer));
        for (at, layer) in std::iter::once((0, &file.durable)).chain(unsynced) {
            let (from, to) = (start.max(at), end.min(at + layer.len()));
            if from < to {
                bytes[from - start..to - start].copy_from_slice(&layer[from - at..to - at]);
            }
        }
        Ok(())
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.folder.disk_to_change()?.file(&self.name)?.unsynced.push((offset as usize, bytes.to_vec()));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let mut disk = self.folder.disk_to_change()?;
        let file = disk.file(&self.name)?;
        for (offset, bytes) in std::mem::take(&mut file.unsynced) {
            file.persist(offset, &bytes);
        }
        Ok(())
    }
}
