//! Makes one object of the many small ones that a writer has stored in a period, since readers pay for each.
//!
//! Blocks stand alone and digests add up, so nothing is decoded. The small objects are deleted a period later, by when
//! few readers that have listed them are still at work.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use crate::bucket::Listed;
use crate::format::head::{Slice, Stored};
use crate::format::name;
use crate::read::section::ahead;
use crate::{Archive, Result, Sealed};

/// A request costs little beside the bytes of a larger object, which is not worth storing again.
const SMALL_BYTES: u64 = 1 << 20;
const JOINED_BYTES_MAX: u64 = 32 << 20;

/// Names an object of slices that was stored.
pub struct Receipt(Listed);

impl Sealed {
    pub fn receipt(&self) -> Receipt {
        Receipt(Listed { name: self.name().into(), bytes: self.bytes() })
    }
}

/// What it has not joined when it is dropped, or when a call fails, stays in the archive as it is.
#[derive(Default)]
pub struct Joiner {
    /// All of one period.
    small: Vec<Listed>,
    repeated: VecDeque<Repeated>,
}

/// Objects that a joined one repeats.
struct Repeated {
    since: Instant,
    joined: String,
    names: Vec<String>,
}

impl Joiner {
    /// Takes note of an object, and joins or deletes what is due.
    pub fn add(&mut self, archive: &Archive, Receipt(object): Receipt) -> Result<()> {
        let folder = |object: &Listed| object.name.rsplit_once('/').map(|(folder, _)| folder.to_owned());
        let is_due = self.small.last().is_some_and(|last| folder(last) != folder(&object))
            || self.small.iter().map(|small| small.bytes).sum::<u64>() + SMALL_BYTES > JOINED_BYTES_MAX;
        let due = if is_due { std::mem::take(&mut self.small) } else { Vec::new() };
        let is_small = object.bytes < SMALL_BYTES && !object.name.starts_with(name::IDLE);
        self.small.extend(is_small.then_some(object));
        self.repeated.extend(archive.join(due)?);
        while let Some(it) = self.repeated.pop_front_if(|it| it.since.elapsed() >= archive.period()) {
            // A recovery may have given this writer up. One that does so later finds the joined object, and keeps it.
            if !archive.fences()?.shut_out(&it.joined) {
                archive.wait(archive.bucket.delete(it.names))?;
            }
        }
        Ok(())
    }
}

impl Archive {
    /// Returns the objects whose slices are now all in a new one.
    fn join(&self, objects: Vec<Listed>) -> Result<Option<Repeated>> {
        let mut slices = self.slices(objects, &mut Err)?;
        let mut names: Vec<_> = slices.iter().map(|slice| slice.object.name.clone()).collect();
        names.sort_unstable();
        names.dedup();
        let Some(last) = slices.last().filter(|_| names.len() > 1) else { return Ok(None) };
        let mut joined = self.slice_writer(last.object.origin);

        slices.sort_by_cached_key(|it| {
            (it.region.span.start.clone(), it.region.span.end.clone(), it.region.times.start)
        });
        let continues = |a: &Arc<Stored<Slice>>, b: &Arc<Stored<Slice>>| {
            (&a.region.span, a.region.times.end, a.resumed)
                == (&b.region.span, b.region.times.start, b.resumed)
        };
        for run in slices.chunk_by(continues) {
            let mut region = run[0].region.clone();
            region.times.end = run[run.len() - 1].region.times.end;
            let digest = run.iter().fold(0, |sum: u128, slice| sum.wrapping_add(slice.digest));
            let filled = run.iter().filter(|slice| slice.section.start < slice.section.table_start);
            let readers = filled.map(|it| (it.section.bytes(), self.read_all(&it.object, it.section)));
            joined.copy(Slice { region, resumed: run[0].resumed, digest }, ahead(readers))?;
        }
        let mut joined = joined.finish()?;
        self.put(&mut joined)?;
        Ok(Some(Repeated { since: Instant::now(), joined: joined.name().into(), names }))
    }
}
