//! Reading a file around the sectors that its disk cannot read.
//!
//! A disk reports a bad sector just as it reports an outage of itself or its path. An outage passes, and may strike the
//! peers too, so no row is given up for one. A sector counts as bad only if it keeps failing among many other reads that
//! the disk all answers. An outage may also hide just a part of a disk, so what would cost much must go on failing for a while.
//! And a cache may answer for a few sectors, so most of what lies around the file must be readable too.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use crate::{Error, folder, tables};

const SECTOR_BYTES: usize = 4096;
/// As in ext4.
const INODES_IN_SECTOR: usize = 16;
/// So many of a table are given up without a pause.
const FEW_SECTORS: usize = 16;
/// A path that flaps fails reads by chance. Whatever their share, under one sector in a million then passes for bad.
/// The retries are few because a disk may take seconds to fail one.
const RETRIES: usize = 3;
const PROBES: usize = 32;
/// Of this many sectors across other files, a few may be bad as well.
const SAMPLES: usize = 64;
/// Before each retry of more than a few sectors, or of a file that is no table.
const PAUSE: Duration = Duration::from_secs(7);

/// A file as far as it can be read.
pub struct Salvage {
    /// Bad sectors are left as zeros.
    pub bytes: Vec<u8>,
    pub is_whole: bool,
}

/// The file must be on the same disk as the store. This may take half a minute, and it fails if the disk does.
pub fn read_around_the_bad(path: &Path, store: &Path) -> Result<Salvage, Error> {
    let file = File::open(path)?;
    // What is dirty would stay in the page cache, and answer for the disk.
    file.sync_data()?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    let others = tables_beside(path, store)?;
    let answers = |sound: Option<u64>| match sound {
        Some(offset) => is_on_disk(&file, offset),
        None => others.iter().any(|other| is_readable(other, 0)),
    };
    // A table alone can be done without. But the journal may be one file, and have a volume of its own.
    let mut siblings = folder::list(path.parent().expect("a file is in a folder"))?;
    siblings.retain(|other| !is_table(other) && other.extension() == path.extension());
    let may_retry = |bad_sectors| {
        if bad_sectors > FEW_SECTORS || !is_table(path) {
            thread::sleep(PAUSE);
        }
        are_mostly_readable(&others) && are_mostly_readable(&siblings)
    };
    let read = |sector: &mut [u8], offset| file.read_exact_at(sector, offset);
    let is_whole = fill(&mut bytes, read, answers, may_retry)
        .map_err(|error| Error::Io(format!("{} cannot be read: {error}", path.display())))?;
    Ok(Salvage { bytes, is_whole })
}

/// Whether the sector with the file's inode is bad, by the same rules. It has only a few others. This too may take half a
/// minute, and it fails if the disk does.
pub fn stays_unopenable(path: &Path, store: &Path) -> Result<bool, Error> {
    let fails = |path: &Path| {
        File::open(path).and_then(|file| file.metadata()).is_err_and(|error| is_bad_sector(&error))
    };
    if !fails(path) {
        return Ok(false);
    }
    let others = tables_beside(path, store)?;
    let is_steady = || {
        let sound = others.iter().find(|other| is_readable(other, 0));
        sound.is_some_and(|sound| (0..PROBES).all(|_| is_readable(sound, 0)))
            && others.iter().filter(|other| fails(other)).nth(INODES_IN_SECTOR).is_none()
            && are_mostly_readable(&others)
    };
    for _ in 0..RETRIES {
        thread::sleep(PAUSE);
        let was_steady = is_steady();
        if !fails(path) {
            return Ok(false);
        }
        if !was_steady || !is_steady() {
            return Err(Error::Io(format!("{} cannot be opened, and other tables fail too", path.display())));
        }
    }
    Ok(true)
}

fn tables_beside(path: &Path, store: &Path) -> io::Result<Vec<PathBuf>> {
    let mut others = folder::list(&store.join(tables::FOLDER))?;
    others.retain(|other| other != path && is_table(other));
    Ok(others)
}

fn is_table(file: &Path) -> bool {
    file.extension() == Some("sst".as_ref())
}

fn is_readable(path: &Path, offset: u64) -> bool {
    File::open(path).is_ok_and(|file| is_on_disk(&file, offset))
}

/// Through the page cache, Linux says EIO for all of them. A direct read gets ENODATA for a medium error, and EILSEQ for a
/// sector that fails the device's own checksum.
pub fn is_bad_sector(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::NODATA | Errno::ILSEQ))
}

/// The page cache answers during an outage too, so it is emptied first.
fn is_on_disk(file: &File, offset: u64) -> bool {
    fadvise(file, 0, None, Advice::DontNeed).is_ok() && file.read_exact_at(&mut [0], offset).is_ok()
}

/// Judges by sectors that are spread evenly over the files.
fn are_mostly_readable(files: &[PathBuf]) -> bool {
    let sectors = || {
        files.iter().flat_map(|path| {
            let bytes = path.metadata().ok().filter(|file| file.is_file()).map_or(0, |file| file.len());
            (0..bytes).step_by(SECTOR_BYTES).map(move |offset| (path, offset))
        })
    };
    let samples = sectors().step_by(sectors().count() / SAMPLES + 1);
    samples.filter(|(path, offset)| !is_readable(path, *offset)).nth(FEW_SECTORS).is_none()
}

/// Returns whether every sector was read. `disk_answers` is given a sector of the file that was, if there is one.
/// `may_retry` is given the number of those that are about to be tried again, and may pause.
fn fill(
    bytes: &mut [u8],
    read: impl Fn(&mut [u8], u64) -> io::Result<()>,
    disk_answers: impl Fn(Option<u64>) -> bool,
    may_retry: impl Fn(usize) -> bool,
) -> io::Result<bool> {
    let is_steady = |sound| (0..PROBES).all(|_| disk_answers(sound));
    let (mut bad, mut sound) = (Vec::new(), None);
    for (sector, offset) in bytes.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES)) {
        match read(sector, offset) {
            Ok(()) => sound = sound.or(Some(offset)),
            // During an outage it does not try the whole file.
            Err(error) if is_bad_sector(&error) && (bad.len() < FEW_SECTORS || disk_answers(sound)) => {
                bad.push((sector, offset))
            }
            Err(error) => return Err(error),
        }
    }
    for _ in 0..RETRIES {
        if bad.is_empty() {
            break;
        }
        let was_steady = may_retry(bad.len()) && is_steady(sound);
        for (sector, offset) in std::mem::take(&mut bad) {
            match read(sector, offset) {
                Ok(()) => {}
                Err(error) if is_bad_sector(&error) && was_steady && is_steady(sound) => {
                    bad.push((sector, offset))
                }
                Err(error) => return Err(error),
            }
        }
    }
    bad.iter_mut().for_each(|(sector, _)| sector.fill(0));
    Ok(bad.is_empty())
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::ops::Range;

    use fastrand::Rng;

    use super::*;

    /// The sectors that are given up, of a table of so many. During the `outage`, which is counted in reads, only
    /// those that are `cached` can be read.
    fn given_up(
        sectors: usize,
        bad: Range<u64>,
        cached: Range<u64>,
        outage: Range<u32>,
    ) -> Option<Vec<usize>> {
        let (mut bytes, reads) = (vec![7; sectors * SECTOR_BYTES], Cell::new(0));
        let is_up = || !outage.contains(&reads.replace(reads.get() + 1));
        let read = |sector: &mut [u8], offset| {
            let number = offset / SECTOR_BYTES as u64;
            let is_read = (is_up() || cached.contains(&number)) && !bad.contains(&number);
            is_read.then(|| sector.fill(1)).ok_or(Errno::IO.into())
        };
        fill(&mut bytes, read, |_| is_up(), |_| true).ok()?;
        Some((0..sectors).filter(|number| bytes[number * SECTOR_BYTES] != 1).collect())
    }

    #[test]
    fn bad_sectors_cost_only_themselves_even_if_they_are_the_whole_table() {
        assert_eq!(given_up(100, 40..42, 0..0, 0..0), Some(vec![40, 41]));
        assert_eq!(given_up(1, 0..1, 0..0, 0..0), Some(vec![0]));
        assert_eq!(given_up(100, 40..57, 0..0, 0..0), Some((40..57).collect()));
        assert_eq!(given_up(100, 0..100, 0..0, 0..0), Some((0..100).collect()));
    }

    #[test]
    fn a_part_of_a_disk_that_returns_during_any_pause_costs_nothing() {
        for returns_after in 1..=RETRIES {
            let (mut bytes, pauses) = (vec![7; 100 * SECTOR_BYTES], Cell::new(0));
            let read = |sector: &mut [u8], offset| {
                let is_read = offset < 50 * SECTOR_BYTES as u64 || pauses.get() >= returns_after;
                is_read.then(|| sector.fill(1)).ok_or(Errno::IO.into())
            };
            let pause = |_| {
                pauses.set(pauses.get() + 1);
                true
            };
            assert!(fill(&mut bytes, read, |_| true, pause).unwrap());
            assert!(bytes.iter().all(|&byte| byte == 1));
        }
    }

    #[test]
    fn reads_that_fail_by_chance_cost_no_sector() {
        for (seed, one_in) in (0..2_000).flat_map(|seed| [2, 5, 20].map(|one_in| (seed, one_in))) {
            let (mut bytes, random) = (vec![7; 6 * SECTOR_BYTES], RefCell::new(Rng::with_seed(seed)));
            let is_up = || random.borrow_mut().u32(..one_in) > 0;
            let read = |sector: &mut [u8], _| is_up().then(|| sector.fill(1)).ok_or(Errno::IO.into());
            let is_read = fill(&mut bytes, read, |_| is_up(), |_| true).is_ok();
            assert!(!is_read || bytes.iter().step_by(SECTOR_BYTES).all(|&byte| byte == 1), "seed {seed}");
        }
    }

    #[test]
    fn no_outage_costs_a_sector_whenever_it_begins_and_ends() {
        for (sectors, cached) in [(1, 0..0), (6, 0..0), (6, 0..5), (40, 0..0), (40, 0..37)] {
            for (start, end) in (0..200).flat_map(|start| (start..200).map(move |end| (start, end))) {
                let lost = given_up(sectors, 0..0, cached.clone(), start..end);
                assert!(lost.is_none_or(|lost| lost.is_empty()), "{sectors} sectors, reads {start}..{end}");
            }
        }
    }
}
