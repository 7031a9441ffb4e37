//! Finds each cell's newest write, in the order of cells and in fixed memory. What does not fit goes to temporary files.

mod record;
mod run;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use record::Records;
use run::{Merge, Run, RunWriter};

use crate::format::block::WriteView;
use crate::{Options, Result, Write};

/// So many files of one size are merged into one.
const FILES_MAX: usize = 128;
/// The memory is divided among so many. One is filled while threads sort the others.
const BUFFERS: usize = 3;

fn sort(records: &mut Records, mut run: RunWriter) -> io::Result<Run> {
    records.newest().try_for_each(|record| run.push(record))?;
    records.clear();
    run.finish()
}

pub struct Sorter {
    options: Arc<Options>,
    records: Records,
    sorting: VecDeque<JoinHandle<(io::Result<Run>, Records)>>,
    /// Files, by how often they have been merged.
    levels: Vec<Vec<Run>>,
}

impl Sorter {
    pub fn new(options: Arc<Options>) -> Self {
        Self { options, records: Records::default(), sorting: VecDeque::new(), levels: Vec::new() }
    }

    pub fn push(&mut self, write: WriteView) -> Result<()> {
        if self.records.bytes() == 0 {
            self.records.reserve(self.options.sort_bytes / BUFFERS);
        }
        self.records.push(write);
        if self.records.bytes() >= self.options.sort_bytes / BUFFERS {
            let (mut records, run) = (std::mem::take(&mut self.records), RunWriter::new(&self.options, 0));
            let thread = thread::Builder::new().name("archive-sort".into());
            self.sorting.push_back(thread.spawn(move || (sort(&mut records, run), records))?);
            self.collect(BUFFERS - 1)?;
        }
        Ok(())
    }

    /// Takes the files of all but so many threads, and one of their buffers.
    fn collect(&mut self, left: usize) -> io::Result<()> {
        while self.sorting.len() > left
            && let Some(thread) = self.sorting.pop_front()
        {
            let run;
            (run, self.records) = thread.join().expect("sorting does not panic");
            self.keep(run?)?;
        }
        Ok(())
    }

    fn keep(&mut self, mut run: Run) -> io::Result<()> {
        for level in &mut self.levels {
            level.push(run);
            if level.len() < FILES_MAX {
                return Ok(());
            }
            let (mut merge, mut merged) =
                (Merge::new(level.drain(..).map(Ok))?, RunWriter::new(&self.options, 0));
            while let Some(record) = merge.first() {
                merged.push(record)?;
                merge.advance()?;
            }
            run = merged.finish()?;
        }
        self.levels.push(vec![run]);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Sorted> {
        let last = sort(&mut self.records, RunWriter::new(&self.options, usize::MAX));
        self.collect(0)?;
        let merge = Merge::new(self.levels.into_iter().flatten().map(Ok).chain([last]))?;
        Ok(Sorted::of(merge))
    }
}

pub struct Sorted {
    merge: Merge,
    next: Option<Write>,
}

impl Sorted {
    /// The same writes, once each and its successor have passed the check.
    pub fn checked(
        mut self,
        options: &Options,
        check: impl Fn(&Write, &Write) -> Result<()>,
    ) -> Result<Self> {
        let mut copy = RunWriter::new(options, options.sort_bytes / BUFFERS);
        while let Some(record) = self.merge.first() {
            copy.push(record)?;
            let write = self.next_if(|_| true)?;
            write.iter().zip(self.peek()).try_for_each(|(write, next)| check(write, next))?;
        }
        Ok(Self::of(Merge::new([copy.finish()])?))
    }

    fn of(merge: Merge) -> Self {
        Self { next: merge.first().map(|record| record.to_write()), merge }
    }

    pub fn peek(&self) -> Option<&Write> {
        self.next.as_ref()
    }

    #[inline]
    pub fn next_if(&mut self, is_wanted: impl FnOnce(&Write) -> bool) -> Result<Option<Write>> {
        if !self.peek().is_some_and(is_wanted) {
            return Ok(None);
        }
        self.merge.advance()?;
        Ok(std::mem::replace(&mut self.next, self.merge.first().map(|record| record.to_write())))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tessera_model::{Cell, Key, RequestId, Timestamp, Uuid, Version};

    use super::*;

    #[test]
    fn each_cells_newest_write_comes_in_order_from_memory_from_files_and_from_merged_files() {
        let mut rng = fastrand::Rng::with_seed(1);
        let writes = (0..5000).map(|at| {
            // Keys are alike for long, and many are others' prefixes.
            let key: Vec<_> =
                (0..rng.usize(..24)).map(|_| if rng.u8(..12) == 0 { 0xFE } else { 0 }).collect();
            let (home, uuid) = (Key::new(key), Uuid([rng.u8(..2) * 0xFF; 16]));
            let cell = if rng.bool() { Cell::Value(home) } else { Cell::Outcome(RequestId { home, uuid }) };
            let version = Version { at: Timestamp(at), ..Version::default() };
            Write { version, cell, value: rng.bool().then(|| rng.i64(..).into()), expiry: Default::default() }
        });
        let mut writes: Vec<_> = writes.collect();
        let newest: BTreeMap<_, _> = writes.iter().map(|write| (write.cell.clone(), write.clone())).collect();
        rng.shuffle(&mut writes);
        for sort_bytes in [1 << 30, 100_000, 2000] {
            let mut sorter =
                Sorter::new(Options { sort_bytes, block_bytes: 300, ..Options::new(|_| true) }.into());
            writes.iter().for_each(|write| sorter.push(write.view()).unwrap());
            assert_eq!(sorter.levels.len() == 2, sort_bytes == 2000);
            let mut sorted = sorter.finish().unwrap();
            assert!(std::iter::from_fn(|| sorted.next_if(|_| true).unwrap()).eq(newest.values().cloned()));
        }
    }
}
