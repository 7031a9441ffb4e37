//! Syncing and removing folders, and the room that is left on their disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Copies leave one part in this many of a disk free, up to a limit.
const RESERVE_PARTS: u64 = 20;
const RESERVE_BYTES_MAX: u64 = 2 << 30;

pub fn sync(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

pub fn remove(folder: &Path) -> io::Result<()> {
    if folder.try_exists()? { fs::remove_dir_all(folder) } else { Ok(()) }
}

/// Gives a file new contents, durably and all at once. Other links to it keep the old.
pub fn replace(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = file.with_extension("new");
    let mut written = File::create(&draft)?;
    written.write_all(bytes)?;
    written.sync_all()?;
    fs::rename(draft, file)?;
    sync(file.parent().expect("a file is in a folder"))
}

/// In the order of their names. A folder that is missing has none.
pub fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    if !folder.try_exists()? {
        return Ok(vec![]);
    }
    let mut paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
    paths.sort();
    Ok(paths)
}

pub fn free_percent(folder: &Path) -> io::Result<u8> {
    let (free, usable) = free_and_usable_bytes(folder)?;
    Ok((free * 100).checked_div(usable).map_or(100, |percent| percent as u8))
}

/// What copies may take of the disk.
pub fn room_bytes(folder: &Path) -> io::Result<u64> {
    let (free, usable) = free_and_usable_bytes(folder)?;
    Ok(free.saturating_sub((usable / RESERVE_PARTS).min(RESERVE_BYTES_MAX)))
}

/// As `df` counts it: space that is reserved for others is neither used nor free.
fn free_and_usable_bytes(folder: &Path) -> io::Result<(u64, u64)> {
    let disk = rustix::fs::statvfs(folder)?;
    let usable = disk.f_blocks.saturating_sub(disk.f_bfree) + disk.f_bavail;
    Ok((disk.f_bavail * disk.f_frsize, usable * disk.f_frsize))
}
