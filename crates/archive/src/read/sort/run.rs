//! Sorted records in a temporary file, and the merge of such files.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io::{self, Read, Seek, Write};
use std::ops::Range;

use tempfile::SpooledTempFile;
use xxhash_rust::xxh3::xxh3_64;

use super::record::Record;
use crate::Options;
use crate::format::block;

pub struct RunWriter {
    run: Run,
    block_bytes: usize,
}

impl RunWriter {
    /// A run of up to `memory_bytes` stays in memory.
    pub fn new(options: &Options, memory_bytes: usize) -> Self {
        let file = tempfile::spooled_tempfile_in(memory_bytes, &options.scratch);
        let run = Run { file, blocks: 0, block: Vec::new(), record: 0..0, key: 0..0 };
        Self { run, block_bytes: options.block_bytes }
    }

    pub fn push(&mut self, record: Record) -> io::Result<()> {
        self.run.block.extend_from_slice(record.whole);
        if self.run.block.len() < self.block_bytes { Ok(()) } else { self.end_block() }
    }

    fn end_block(&mut self) -> io::Result<()> {
        let Run { file, blocks, block, .. } = &mut self.run;
        let bytes = lz4_flex::block::compress_prepend_size(block);
        block.clear();
        *blocks += 1;
        file.write_all([bytes.len() as u64, xxh3_64(&bytes)].map(u64::to_le_bytes).as_flattened())?;
        file.write_all(&bytes)
    }

    pub fn finish(mut self) -> io::Result<Run> {
        if !self.run.block.is_empty() {
            self.end_block()?;
        }
        self.run.file.rewind()?;
        Ok(Run { block: Vec::new(), ..self.run })
    }
}

pub struct Run {
    file: SpooledTempFile,
    /// How many are yet to be read.
    blocks: u64,
    block: Vec<u8>,
    /// Where the present record and its key are in the block.
    record: Range<usize>,
    key: Range<usize>,
}

impl Run {
    fn record(&self) -> Record<'_> {
        Record::at(&self.block[self.record.start..])
    }

    fn key(&self) -> &[u8] {
        &self.block[self.key.clone()]
    }

    /// `false` at the end.
    fn advance(&mut self) -> io::Result<bool> {
        let mut start = self.record.end;
        if start == self.block.len() {
            let Some(left) = self.blocks.checked_sub(1) else { return Ok(false) };
            (self.block, self.blocks, start) = (self.read_block()?, left, 0);
        }
        let Record { key, whole, .. } = Record::at(&self.block[start..]);
        let key_start = key.as_ptr().addr() - self.block.as_ptr().addr();
        (self.record, self.key) = (start..start + whole.len(), key_start..key_start + key.len());
        Ok(true)
    }

    fn read_block(&mut self) -> io::Result<Vec<u8>> {
        let mut front = [[0; 8]; 2];
        self.file.read_exact(front.as_flattened_mut())?;
        let [length, checksum] = front.map(u64::from_le_bytes);
        let mut bytes = vec![0; (length as usize).min(2 * block::BYTES_MAX)];
        self.file.read_exact(&mut bytes)?;
        if xxh3_64(&bytes) != checksum {
            return Err(io::Error::other("it does not hold what was written to it"));
        }
        lz4_flex::block::decompress_size_prepended(&bytes).map_err(io::Error::other)
    }
}

/// The greatest has the first key, and of that the newest record.
impl Ord for Run {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key().cmp(self.key()).then_with(|| self.record().rest.cmp(other.record().rest))
    }
}

crate::read::ordered_by_cmp!(Run);

pub struct Merge {
    runs: BinaryHeap<Box<Run>>,
    key: Vec<u8>,
}

impl Merge {
    pub fn new(all: impl IntoIterator<Item = io::Result<Run>>) -> io::Result<Self> {
        let mut runs = BinaryHeap::new();
        for run in all {
            let mut run = Box::new(run?);
            if run.advance()? {
                runs.push(run);
            }
        }
        Ok(Self { runs, key: Vec::new() })
    }

    /// The newest record of the first key.
    pub fn first(&self) -> Option<Record<'_>> {
        self.runs.peek().map(|run| run.record())
    }

    /// Goes on to the next key.
    pub fn advance(&mut self) -> io::Result<()> {
        let Some(first) = self.runs.peek() else { return Ok(()) };
        first.key().clone_into(&mut self.key);
        while let Some(mut run) = self.runs.peek_mut().filter(|run| run.key() == self.key) {
            if !run.advance()? {
                PeekMut::pop(run);
            }
        }
        Ok(())
    }
}
