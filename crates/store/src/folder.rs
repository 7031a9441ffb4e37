//! Syncing and removing folders, and the room that is left on their disk.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use tessera_budget::{DiskBudget, Work};
pub use tessera_durable::sync_folder as sync;

/// Deep enough for a disk that was set aside, and no deeper, in case of a loop.
const DEPTH_MAX: usize = 8;
/// The unit in which a file's status gives its room, on any file system.
const BLOCK_BYTES: u64 = 512;

/// The most that a folder may take, with all that is in it. It then counts as a disk of that size.
#[derive(Clone, Debug)]
pub struct Quota {
    pub folder: PathBuf,
    pub bytes: u64,
}

/// As `df` counts it: space that is reserved for others is neither used nor free.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    pub size_bytes: u64,
    pub free_bytes: u64,
}

impl Space {
    pub fn of(folder: &Path, quota: Option<&Quota>) -> io::Result<Self> {
        let disk = rustix::fs::statvfs(folder)?;
        let size_bytes = (disk.f_blocks.saturating_sub(disk.f_bfree) + disk.f_bavail) * disk.f_frsize;
        let free_bytes = disk.f_bavail * disk.f_frsize;
        let Some(Quota { folder, bytes }) = quota else { return Ok(Self { size_bytes, free_bytes }) };
        let unused = bytes.saturating_sub(bytes_under(folder));
        Ok(Self { size_bytes: size_bytes.min(*bytes), free_bytes: free_bytes.min(unused) })
    }

    pub(crate) fn free_percent(self) -> u8 {
        (self.free_bytes * 100).checked_div(self.size_bytes).map_or(100, |percent| percent as u8)
    }
}

/// A file with several names counts once, and the holes of a table do not count. Files come and go during the walk,
/// so one that cannot be read counts as empty.
pub fn bytes_under(folder: &Path) -> u64 {
    fn walk(folder: &Path, depth: usize, linked: &mut HashSet<(u64, u64)>) -> u64 {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        let sizes = entries.map(|entry| match entry.metadata() {
            Ok(file) if file.is_dir() && depth > 0 => walk(&entry.path(), depth - 1, linked),
            Ok(file) if file.nlink() == 1 || linked.insert((file.dev(), file.ino())) => {
                let is_table = entry.path().extension() == Some("sst".as_ref());
                if is_table { file.len().min(file.blocks() * BLOCK_BYTES) } else { file.len() }
            }
            _ => 0,
        });
        sizes.sum()
    }
    walk(folder, DEPTH_MAX, &mut HashSet::new())
}

/// Gives a file new contents, durably and all at once. Other links to it keep the old.
pub fn replace(file: &Path, bytes: &[u8]) -> io::Result<()> {
    // A draft that has filled the disk would keep it full.
    tessera_durable::write(file, bytes).inspect_err(|_| _ = fs::remove_file(tessera_durable::draft_of(file)))
}

/// In the order of their names. A folder that is missing has none.
pub fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    if !folder.try_exists()? {
        return Ok(vec![]);
    }
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    // The store makes no hidden entry, but some storage systems put one in every folder.
    paths.retain(|path| !path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b".")));
    paths.sort();
    Ok(paths)
}

/// Adds to a file that is seldom synced. Left alone, the kernel would write half a minute of it in one burst. So each
/// small part is sent on once it is full.
pub fn trickle(budget: &DiskBudget, work: Work, file: &File, length: u64, bytes: &[u8]) -> io::Result<()> {
    const PART_BYTES: u64 = 256 << 10;
    file.write_all_at(bytes, length)?;
    let [start, end] = [length, length + bytes.len() as u64].map(|offset| offset - offset % PART_BYTES);
    budget.write_back(work, file, start..end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_that_does_not_fit_gives_its_room_back() {
        let temporary = tempfile::tempdir().unwrap();
        let file = temporary.path().join("table");
        replace(&file, b"old").unwrap();
        std::os::unix::fs::symlink("/dev/full", file.with_extension("new")).unwrap();
        assert_eq!(replace(&file, b"new").unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(fs::read(&file).unwrap(), b"old");
        assert_eq!(list(temporary.path()).unwrap(), [file]);
    }
}
