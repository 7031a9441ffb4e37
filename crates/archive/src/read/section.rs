//! Reads the wanted blocks of a slice or a part. A task fetches a little ahead, and the caller's thread checks and decodes.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tessera_model::Cell;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use xxhash_rust::xxh3::xxh3_64;

use crate::bucket::Bucket;
use crate::format::block::{Decoder, WriteView};
use crate::format::head::{Block, Object, Section};
use crate::{Archive, Error, Region, Result, Write};

/// How a section is fetched: the size of a request, and how many are under way.
#[derive(Clone, Copy)]
pub struct Pace(pub u64, pub usize);

impl Pace {
    pub const PART: Self = Self(2 << 20, 4);
    pub const SLICE: Self = Self(512 << 10, 4);
}

#[derive(Clone)]
pub enum Wanted {
    All,
    /// Of a slice.
    Region(Region),
    /// Of a part.
    Cells(Range<Cell>),
}

impl Wanted {
    fn has(&self, write: WriteView) -> bool {
        match self {
            Self::All => true,
            Self::Region(it) => it.times.contains(&write.version.at) && it.span.contains(write.cell.key()),
            Self::Cells(cells) => !write.is_before(&cells.start) && write.is_before(&cells.end),
        }
    }

    fn blocks(&self, table: &[Block]) -> Range<usize> {
        let [start, end] =
            match self {
                Self::All => [0, table.len()],
                Self::Region(Region { times, .. }) => [times.start, times.end]
                    .map(|time| table.partition_point(|block| block.first_time < time)),
                Self::Cells(cells) => [&cells.start, &cells.end]
                    .map(|cell| table.partition_point(|block| block.first_cell < *cell)),
            };
        start.saturating_sub(1)..end
    }
}

/// Neighbouring blocks, with their lines of the table.
#[derive(Default)]
struct Fetched(Bytes, VecDeque<Block>);

/// `None` ends the section. A channel that merely closes does not.
type Message = Result<Option<Fetched>>;

#[derive(Clone)]
struct Request {
    bucket: Arc<Bucket>,
    object: Arc<Object>,
    wanted: Wanted,
}

impl Request {
    fn damaged(&self, what: &'static str) -> Error {
        self.bucket.damaged(&self.object.name, what)
    }

    /// For bytes that have passed their checksum.
    fn unknown(&self, what: &'static str) -> Error {
        Error::UnknownForm { object: self.bucket.url_of(&self.object.name), what }
    }

    async fn get(&self, range: Range<u64>) -> Result<Bytes> {
        let Object { name, head_bytes, .. } = &*self.object;
        self.bucket.get_range(name, head_bytes + range.start..head_bytes + range.end).await
    }

    async fn fetch(&self, section: Section, Pace(bytes, at_once): Pace, to: &Sender<Message>) -> Result<()> {
        let Section { start, table_start, end, table_checksum } = section;
        let damaged = || self.damaged("a table of its blocks fails its checksum");
        // One request fetches all of a short section.
        let first = if end - start <= bytes { start } else { table_start };
        let mut blocks = self.get(first..end).await?;
        let table =
            Some(blocks.split_off((table_start - first) as usize)).filter(|it| xxh3_64(it) == table_checksum);
        let table: Vec<Block> =
            table.and_then(|table| postcard::from_bytes(&table).ok()).ok_or_else(damaged)?;

        let (wanted, mut offset) = (self.wanted.blocks(&table), start);
        let mut runs = Vec::<(Range<u64>, VecDeque<_>)>::new();
        for (index, line) in table.into_iter().enumerate() {
            let range = offset..offset + u64::from(line.bytes);
            offset = range.end;
            match runs.last_mut() {
                _ if !wanted.contains(&index) => {}
                Some((run, lines)) if range.end - run.start <= bytes => {
                    run.end = range.end;
                    lines.push_back(line);
                }
                _ => runs.push((range, [line].into())),
            }
        }
        if offset != table_start {
            return Err(damaged());
        }
        if first == start {
            if let Some((run, lines)) = runs.pop() {
                let _ = to.send(Ok(Some(Fetched(blocks.slice((run.start - start) as usize..), lines)))).await;
            }
            return Ok(());
        }
        // Each is a task, so that it ends, and gives up its turn, while this one waits for the reader.
        let runs = stream::iter(runs).map(|(run, lines)| {
            let request = self.clone();
            tokio::spawn(async move { request.get(run).await.map(|bytes| Fetched(bytes, lines)) })
        });
        let mut runs = runs.buffered(at_once);
        while let Ok(room) = to.reserve().await
            && let Some(run) = runs.next().await
        {
            // A task is cancelled only when the archive closes.
            room.send(Ok(Some(run.map_err(std::io::Error::from)??)));
        }
        Ok(())
    }
}

pub struct SectionReader {
    archive: Archive,
    request: Request,
    /// `None` after the end.
    messages: Option<Receiver<Message>>,
    fetched: Fetched,
    block: Decoder,
}

impl Archive {
    /// Begins to fetch at once.
    pub(crate) fn read(
        &self,
        object: &Arc<Object>,
        section: Section,
        wanted: Wanted,
        pace: Pace,
    ) -> SectionReader {
        let request = Request { bucket: self.bucket.clone(), object: object.clone(), wanted };
        let ((sender, messages), task) = (channel(1), request.clone());
        self.runtime().spawn(async move {
            let end = task.fetch(section, pace, &sender).await;
            let _ = sender.send(end.map(|()| None)).await;
        });
        let (fetched, block) = Default::default();
        SectionReader { archive: self.clone(), request, messages: Some(messages), fetched, block }
    }

    pub(crate) fn read_all(&self, object: &Arc<Object>, section: Section) -> SectionReader {
        self.read(object, section, Wanted::All, Pace::PART)
    }
}

impl SectionReader {
    pub fn format(&self) -> crate::Format {
        self.request.object.format
    }

    pub fn check(mut self) -> Result<()> {
        self.find_map(|_| None::<()>).map(drop)
    }

    pub fn next(&mut self) -> Result<Option<Write>> {
        self.find_map(|write| Some(write.to_write()))
    }

    pub fn for_each(mut self, mut take: impl FnMut(WriteView) -> Result<()>) -> Result<()> {
        self.find_map(|write| take(write).err())?.map_or(Ok(()), Err)
    }

    /// It must not be called again after an error.
    fn find_map<T>(&mut self, mut take: impl FnMut(WriteView) -> Option<T>) -> Result<Option<T>> {
        loop {
            while !self.block.is_done() {
                let write =
                    self.block.write().ok_or_else(|| self.request.unknown("a row cannot be decoded"))?;
                if !write.is_loadable(self.archive.options.is_outcome) {
                    return Err(self.request.unknown("an outcome cannot be decoded"));
                }
                if self.request.wanted.has(write)
                    && let Some(found) = take(write)
                {
                    return Ok(Some(found));
                }
            }
            let Some((_, block)) = self.next_block()? else { return Ok(None) };
            self.block =
                Decoder::new(&block).ok_or_else(|| self.request.unknown("a block cannot be decoded"))?;
        }
    }

    /// The next block as it is stored, once it has passed its checksum.
    pub fn next_block(&mut self) -> Result<Option<(Block, Bytes)>> {
        loop {
            if let Some(line) = self.fetched.1.pop_front() {
                let block = self.fetched.0.split_to(line.bytes as usize);
                if xxh3_64(&block) != line.checksum {
                    return Err(self.request.damaged("a block fails its checksum"));
                }
                return Ok(Some((line, block)));
            }
            let Some(messages) = &mut self.messages else { return Ok(None) };
            match messages.blocking_recv().expect("the task says how it ended")? {
                Some(fetched) => self.fetched = fetched,
                None => self.messages = None,
            }
        }
    }
}

/// Opens readers before their turn, going by their lengths, so that many short sections are fetched at once, or a few long ones.
pub fn ahead<T>(mut readers: impl Iterator<Item = (u64, T)>) -> impl Iterator<Item = T> {
    const BYTES: u64 = 8 << 20;
    let (mut open, mut bytes) = (VecDeque::new(), 0);
    std::iter::from_fn(move || {
        while bytes < BYTES
            && let Some((length, reader)) = readers.next()
        {
            let weight = length.clamp(BYTES / 128, BYTES / 4);
            bytes += weight;
            open.push_back((weight, reader));
        }
        let (weight, reader) = open.pop_front()?;
        bytes -= weight;
        Some(reader)
    })
}
