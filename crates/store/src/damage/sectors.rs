//! Reading a table around the sectors that its disk cannot read.
//!
//! A disk reports a bad sector just as it reports an outage of itself or its path. An outage passes, and may strike the
//! peers too, so no row is given up for one. A sector counts as bad only if few are, and if it keeps failing among many
//! other reads that the disk all answers.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;

use crate::{Error, folder};

const SECTOR_BYTES: usize = 4096;
const BAD_SECTORS_MAX: usize = 16;
/// A path that flaps fails reads by chance. Whatever their share, under one sector in a million then passes for bad.
/// The retries are few because a disk may take seconds to fail one.
const RETRIES: usize = 3;
const PROBES: usize = 32;

/// What cannot be read is left as zeros, which fail the checksums of their blocks.
pub fn read_around_the_bad(table: &Path) -> Result<Vec<u8>, Error> {
    let file = File::open(table)?;
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    let mut others = folder::list(table.parent().expect("a table is in a folder"))?;
    others.retain(|other| other != table && other.extension() == table.extension());
    let answers = |sound: Option<u64>| match sound {
        Some(offset) => is_on_disk(&file, offset),
        None => others.iter().any(|other| File::open(other).is_ok_and(|other| is_on_disk(&other, 0))),
    };
    fill(&mut bytes, |sector, offset| file.read_exact_at(sector, offset), answers).map_err(|error| {
        Error::Io(format!(
            "{} cannot be read: {error}. If that lasts while the rest of the disk works, move the file away, \
             and the node copies all its rows from its peers",
            table.display()
        ))
    })?;
    Ok(bytes)
}

/// The page cache answers during an outage too, so it is emptied first.
fn is_on_disk(file: &File, offset: u64) -> bool {
    fadvise(file, 0, None, Advice::DontNeed).is_ok() && file.read_exact_at(&mut [0], offset).is_ok()
}

/// `disk_answers` is given a sector of the table that was read, if there is one.
fn fill(
    bytes: &mut [u8],
    read: impl Fn(&mut [u8], u64) -> io::Result<()>,
    disk_answers: impl Fn(Option<u64>) -> bool,
) -> io::Result<()> {
    let is_bad = |error: &io::Error| Errno::from_io_error(error) == Some(Errno::IO);
    let (mut bad, mut sound) = (Vec::new(), None);
    for (sector, offset) in bytes.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES)) {
        match read(sector, offset) {
            Ok(()) => sound = sound.or(Some(offset)),
            Err(error) if is_bad(&error) && bad.len() < BAD_SECTORS_MAX => bad.push((sector, offset)),
            Err(error) => return Err(error),
        }
    }
    let is_steady = || (0..PROBES).all(|_| disk_answers(sound));
    'sectors: for (sector, offset) in bad {
        let was_steady = is_steady();
        for _ in 0..RETRIES {
            match read(sector, offset) {
                Ok(()) => continue 'sectors,
                Err(error) if is_bad(&error) && was_steady && is_steady() => {}
                Err(error) => return Err(error),
            }
        }
        sector.fill(0);
    }
    Ok(())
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
        fill(&mut bytes, read, |_| is_up()).ok()?;
        Some((0..sectors).filter(|number| bytes[number * SECTOR_BYTES] != 1).collect())
    }

    #[test]
    fn a_few_bad_sectors_cost_only_themselves_even_if_they_are_the_whole_table() {
        assert_eq!(given_up(100, 40..42, 0..0, 0..0), Some(vec![40, 41]));
        assert_eq!(given_up(1, 0..1, 0..0, 0..0), Some(vec![0]));
        assert_eq!(given_up(100, 40..57, 0..0, 0..0), None);
    }

    #[test]
    fn reads_that_fail_by_chance_cost_no_sector() {
        for (seed, one_in) in (0..2_000).flat_map(|seed| [2, 5, 20].map(|one_in| (seed, one_in))) {
            let (mut bytes, random) = (vec![7; 6 * SECTOR_BYTES], RefCell::new(Rng::with_seed(seed)));
            let is_up = || random.borrow_mut().u32(..one_in) > 0;
            let read = |sector: &mut [u8], _| is_up().then(|| sector.fill(1)).ok_or(Errno::IO.into());
            let is_read = fill(&mut bytes, read, |_| is_up()).is_ok();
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
