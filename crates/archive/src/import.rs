//! Sorts rows from elsewhere into a new archive, whose one base is the cut just above their versions.
//!
//! The cluster's id is a hash of the rows and the settings, so an import that is run again finds the parts that it had stored, and no other lands on top of it.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use rangemap::RangeSet;
use tessera_model::{Cell, CellView, ClusterId, Epoch, Key, NodeId, Row, Span, Timestamp, Uuid, Version};

use crate::format::block::{Digest, WriteView};
use crate::format::name;
use crate::read::sort::Sorter;
use crate::{
    Archive, Error, NoteKind, Options, Origin, PartEnd, PartWriter, Result, Sealed, Write, cells_of,
};

/// A restore can end ranges only where parts end.
const PART_BYTES: u64 = 32 << 20;
/// No node has this number.
const WRITER: NodeId = NodeId(0);

pub struct Import {
    options: Arc<Options>,
    sorter: Sorter,
    digest: Digest,
    newest: Timestamp,
    /// The last key, while all have come in order, as an export's do. None can then be a repeat.
    ascending: Option<Vec<u8>>,
    settings: Option<(u64, Vec<u8>)>,
}

/// A row is sorted as an outcome whose UUID is its line, so that two with one key both come out, with their lines.
fn key_and_line(write: &Write) -> (&Key, u64) {
    let Cell::Outcome(id) = &write.cell else { unreachable!("every row is sorted as an outcome") };
    (&id.home, u128::from_be_bytes(id.uuid.0) as u64)
}

impl Import {
    pub fn new(options: Options) -> Self {
        let options = Arc::new(options);
        Self {
            sorter: Sorter::new(options.clone()),
            options,
            digest: Digest::default(),
            newest: Timestamp(0),
            ascending: Some(Vec::new()),
            settings: None,
        }
    }

    /// Takes rows in any order.
    pub fn push(&mut self, line: u64, key: &[u8], value: &[u8], version: Version) -> Result<()> {
        let write = WriteView { version, cell: CellView::Value(key), value: Some(value) };
        self.digest.add(write);
        self.newest = self.newest.max(version.at);
        match &mut self.ascending {
            Some(last) if last[..] < *key => key.clone_into(last),
            _ => self.ascending = None,
        }
        self.sorter
            .push(WriteView { cell: CellView::Outcome(key, Uuid(u128::from(line).to_be_bytes())), ..write })
    }

    /// The number and content of a note of settings. It is stored first, so that no row can be restored without it.
    pub fn set_settings(&mut self, number: u64, content: Vec<u8>) {
        self.settings = Some((number, content));
    }

    /// Returns the time of the cut. It has no outcomes, so ids from before `now` count as expired in it.
    /// Nothing is stored if a key came twice. `progress` is told of each row that is written.
    pub fn finish(self, url: &str, now: Timestamp, mut progress: impl FnMut()) -> Result<Timestamp> {
        let mut rows = self.sorter.finish()?;
        if self.ascending.is_none() {
            rows = rows.checked(&self.options, |first, second| {
                let [(key, first), (next_key, second)] = [first, second].map(key_and_line);
                if key == next_key { Err(Error::RepeatedKey { first, second }) } else { Ok(()) }
            })?;
        }
        let settings = self.settings.as_ref().map_or(0, |(_, content)| name::hash(content));
        let cluster = ClusterId((self.digest.sum as u64 ^ settings as u64) | 1);
        let archive = Archive::create(url, cluster, (*self.options).clone())?;
        if let Some((number, content)) = &self.settings {
            archive.put_note(NoteKind::Settings, *number, content)?;
        }
        let at = self.newest.next();
        let begin =
            |start| archive.part_writer(Origin { writer: WRITER, epoch: Epoch(0), map_hash: 0 }, start, at);
        let seal = |part: PartWriter, cell| {
            part.finish(PartEnd { cell, to: at, resumed: Timestamp(0), horizon: now })
        };
        let [mut values, outcomes] = cells_of(&Span::data());
        let stored = RangeSet::from_iter(archive.parts(at, &mut Err)?.iter().map(|part| part.cells.clone()));
        if let Some(done) = stored.get(&values.start) {
            values.start = done.end.clone();
        }
        let (mut part, mut upload) = (begin(values.start.clone()), Upload(None));
        while let Some(write) = rows.next_if(|_| true)? {
            let cell = Cell::Value(key_and_line(&write).0.clone());
            if part.bytes() >= PART_BYTES {
                let full = std::mem::replace(&mut part, begin(cell.clone()));
                upload.begin(&archive, seal(full, cell.clone())?)?;
            }
            if cell >= values.start {
                part.push(cell, &Row { value: write.value.unwrap_or_default(), version: write.version })?;
            }
            progress();
        }
        if !values.is_empty() {
            upload.begin(&archive, seal(part, values.end)?)?;
        }
        // Nothing can be restored until this is there.
        upload.begin(&archive, seal(begin(outcomes.start), outcomes.end)?)?;
        upload.wait().map(|()| at)
    }
}

impl Archive {
    /// Whether an import wrote it, and no cluster.
    pub fn is_import(&self) -> Result<bool> {
        let listed = self.wait(self.bucket.list(name::BASES, "0"))?;
        Ok(listed.iter().filter_map(|it| name::parse(&it.name)).any(|name| name.writer == Some(WRITER)))
    }
}

/// Stores one part while the next is built.
struct Upload(Option<JoinHandle<Result<()>>>);

impl Upload {
    fn begin(&mut self, archive: &Archive, mut part: Sealed) -> Result<()> {
        self.wait()?;
        let (archive, thread) = (archive.clone(), thread::Builder::new().name("archive-put".into()));
        self.0 = Some(thread.spawn(move || archive.put(&mut part))?);
        Ok(())
    }

    fn wait(&mut self) -> Result<()> {
        self.0.take().map_or(Ok(()), |thread| thread.join().expect("storing does not panic"))
    }
}
