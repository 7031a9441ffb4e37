//! Finds each cell's newest write, in the order of cells and in fixed memory. What does not fit goes to temporary files.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek, Write as _};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};
use std::thread::{self, JoinHandle};

use xxhash_rust::xxh3::xxh3_64;

use super::Source;
use super::merge::Merge;
use crate::format::block::{self, Decoder, Encoder};
use crate::{Options, Result, Write};

/// So many files of one size are merged into one.
const FILES_MAX: usize = 128;
/// The memory is divided among so many. One is filled while threads sort the others.
const BUFFERS: usize = 3;

fn order(a: &Write, b: &Write) -> Ordering {
    a.cell.cmp(&b.cell).then_with(|| b.version.cmp(&a.version))
}

enum Run {
    Memory(std::vec::IntoIter<Write>),
    File { file: File, blocks: u64, block: Decoder },
}

impl Run {
    fn spill(mut next: impl FnMut() -> Result<Option<Write>>, options: &Options) -> Result<Self> {
        let (mut file, mut blocks) = (tempfile::tempfile_in(&options.scratch)?, 0);
        let mut encoder = Encoder::default();
        while let Some(first) = next()? {
            encoder.push(first.view());
            while encoder.bytes() < options.block_bytes
                && let Some(write) = next()?
            {
                encoder.push(write.view());
            }
            let block = encoder.finish();
            file.write_all([block.len() as u64, xxh3_64(&block)].map(u64::to_le_bytes).as_flattened())?;
            file.write_all(&block)?;
            blocks += 1;
        }
        file.rewind()?;
        Ok(Self::File { file, blocks, block: Decoder::default() })
    }
}

impl Source for Run {
    fn next(&mut self) -> Result<Option<Write>> {
        let damaged = || io::Error::other("it does not hold what was written to it");
        match self {
            Self::Memory(writes) => Ok(writes.next()),
            Self::File { blocks: 0, block, .. } if block.is_done() => Ok(None),
            Self::File { file, blocks, block } => {
                if block.is_done() {
                    let mut front = [[0; 8]; 2];
                    file.read_exact(front.as_flattened_mut())?;
                    let [length, checksum] = front.map(u64::from_le_bytes);
                    let mut bytes = vec![0; (length as usize).min(block::BYTES_MAX)];
                    file.read_exact(&mut bytes)?;
                    let bytes = Some(bytes).filter(|bytes| xxh3_64(bytes) == checksum);
                    *block = bytes.and_then(|bytes| Decoder::new(&bytes)).ok_or_else(damaged)?;
                    *blocks -= 1;
                }
                Ok(Some(block.write().ok_or_else(damaged)?))
            }
        }
    }
}

/// A file that another thread is writing.
type Spill = JoinHandle<Result<Run>>;

fn spawn(work: impl FnOnce() -> Result<Run> + Send + 'static) -> Result<Spill> {
    Ok(thread::Builder::new().name("archive-sort".into()).spawn(work)?)
}

fn sort(writes: &mut Vec<Write>) {
    writes.sort_unstable_by(|a, b| a.cell.cmp(&b.cell));
    writes.dedup_by(|other, kept| {
        let is_same = other.cell == kept.cell;
        if is_same && other.version > kept.version {
            std::mem::swap(other, kept);
        }
        is_same
    });
}

pub struct Sorter {
    options: Arc<Options>,
    writes: Vec<Write>,
    bytes: usize,
    /// The buffers that are being sorted come back by these.
    lent: VecDeque<Receiver<Vec<Write>>>,
    /// Files, by how often they have been merged.
    levels: Vec<Vec<Spill>>,
}

impl Sorter {
    pub fn new(options: Arc<Options>) -> Self {
        Self { options, writes: Vec::new(), bytes: 0, lent: VecDeque::new(), levels: Vec::new() }
    }

    pub fn push(&mut self, write: Write) -> Result<()> {
        self.bytes +=
            size_of::<Write>() + write.cell.key().len() + write.value.as_ref().map_or(0, |it| it.len());
        self.writes.push(write);
        if self.bytes < self.options.sort_bytes / BUFFERS { Ok(()) } else { self.spill() }
    }

    fn spill(&mut self) -> Result<()> {
        let (mut writes, options) = (std::mem::take(&mut self.writes), self.options.clone());
        let (give_back, lent) = channel();
        let mut spill = spawn(move || {
            sort(&mut writes);
            let mut sorted = writes.drain(..);
            let run = Run::spill(move || Ok(sorted.next()), &options)?;
            let _ = give_back.send(writes);
            Ok(run)
        })?;
        for level in 0.. {
            self.levels.resize_with(self.levels.len().max(level + 1), Vec::new);
            self.levels[level].push(spill);
            if self.levels[level].len() < FILES_MAX {
                break;
            }
            let (files, options) = (std::mem::take(&mut self.levels[level]), self.options.clone());
            let mut sorted = Sorted::of(files, Vec::new())?;
            spill = spawn(move || Run::spill(|| sorted.next_if(|_| true), &options))?;
        }
        self.bytes = 0;
        self.lent.push_back(lent);
        if self.lent.len() == BUFFERS {
            // A spill that failed gives no buffer back. Its error comes when its file is merged.
            self.writes = self.lent.pop_front().and_then(|lent| lent.recv().ok()).unwrap_or_default();
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Sorted> {
        sort(&mut self.writes);
        Sorted::of(self.levels.into_iter().flatten(), self.writes)
    }
}

pub struct Sorted(Merge<Run>);

impl Sorted {
    fn of(files: impl IntoIterator<Item = Spill>, rest: Vec<Write>) -> Result<Self> {
        let mut merge = Merge::new(order);
        merge.add(Run::Memory(rest.into_iter()))?;
        for file in files {
            merge.add(file.join().expect("sorting does not panic")?)?;
        }
        Ok(Self(merge))
    }

    pub fn peek(&self) -> Option<&Write> {
        self.0.peek()
    }

    pub fn next_if(&mut self, is_wanted: impl FnOnce(&Write) -> bool) -> Result<Option<Write>> {
        let Some(newest) = self.0.next_if(is_wanted)? else { return Ok(None) };
        while self.0.next_if(|older| older.cell == newest.cell)?.is_some() {}
        Ok(Some(newest))
    }
}
