//! Sorts rows from elsewhere into a new archive, whose one base is the cut just above their versions.
//!
//! The cluster's id is a hash of the rows, the outcomes and the settings, so an import that is run again finds the parts that it had stored, and no other lands on top of it.

use std::ops::Range;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use rangemap::RangeSet;
use tessera_model::{
    AttemptId, Cell, CellView, ClusterId, Epoch, Expiry, IncarnationId, Key, NodeId, RequestId, Row, Span,
    Timestamp, Uuid, Version,
};

use crate::error::require;
use crate::format::block::{Digest, WriteView};
use crate::format::head::{Part, Stored};
use crate::format::name;
use crate::read::sort::{Sorted, Sorter};
use crate::{
    Archive, Error, Format, NoteKind, Options, Origin, PartEnd, PartWriter, Result, Sealed, Write, cells_of,
};

/// A restore can end ranges only where parts end.
const PART_BYTES: u64 = 32 << 20;
/// No node has this number.
const WRITER: NodeId = NodeId(0);
/// An import has no map. Its parts name this epoch, and not 0, if it has the outcome of every id from their horizon on.
const HAS_OUTCOMES: Epoch = Epoch(1);

pub struct Import {
    options: Arc<Options>,
    sorter: Sorter,
    outcomes: Sorter,
    outcomes_since: Option<Timestamp>,
    digest: Digest,
    at: Timestamp,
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
    /// For a row that has never been in a cluster.
    pub const FIRST_VERSION: Version = Version {
        at: Timestamp(1),
        attempt: AttemptId { time: Timestamp(0), coordinator: NodeId(0), incarnation: IncarnationId(0) },
    };

    pub fn new(options: Options) -> Self {
        let options = Arc::new(options);
        Self {
            sorter: Sorter::new(options.clone()),
            outcomes: Sorter::new(options.clone()),
            outcomes_since: None,
            options,
            digest: Digest::default(),
            at: Timestamp(1),
            ascending: Some(Vec::new()),
            settings: None,
        }
    }

    /// Takes rows in any order.
    pub fn push(
        &mut self,
        line: u64,
        key: &[u8],
        value: &[u8],
        version: Version,
        expiry: Expiry,
    ) -> Result<()> {
        let write = WriteView { version, cell: CellView::Value(key), value: Some(value), expiry };
        self.digest.add(write);
        self.reach(version.at.next());
        match &mut self.ascending {
            Some(last) if last[..] < *key => key.clone_into(last),
            _ => self.ascending = None,
        }
        self.sorter
            .push(WriteView { cell: CellView::Outcome(key, Uuid(u128::from(line).to_be_bytes())), ..write })
    }

    /// Takes outcomes in any order, and repeats too.
    pub fn push_outcome(&mut self, id: &RequestId, record: &[u8]) -> Result<()> {
        let cell = CellView::Outcome(&id.home, id.uuid);
        let write =
            WriteView { version: Version::default(), cell, value: Some(record), expiry: Expiry::NEVER };
        require(write.is_loadable(self.options.is_outcome), "an outcome cannot be decoded")?;
        self.digest.add(write);
        self.outcomes.push(write)
    }

    /// Says that it is given the outcome of every id from this time on.
    pub fn has_outcomes_since(&mut self, since: Timestamp) {
        self.outcomes_since = Some(since);
    }

    pub fn has_outcomes(&self) -> bool {
        self.outcomes_since.is_some()
    }

    /// The cut is at this time or later.
    pub fn reach(&mut self, at: Timestamp) {
        self.at = self.at.max(at);
    }

    /// The number and content of a note of settings. It is stored first, so that no row can be restored without it.
    pub fn set_settings(&mut self, number: u64, content: Vec<u8>) {
        self.settings = Some((number, content));
    }

    /// Returns the time of the cut. Without its outcomes, ids from before `now` count as expired in it.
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
        let epoch = self.outcomes_since.map_or(Epoch(0), |_| HAS_OUTCOMES);
        let cluster = ClusterId((self.digest.sum as u64 ^ settings as u64 ^ epoch.0 << 1) | 1);
        let archive = Archive::create(url, cluster, (*self.options).clone())?.writing(Format::NEWEST);
        if let Some((number, content)) = &self.settings {
            archive.put_note(NoteKind::Settings, *number, content)?;
        }
        let (at, horizon) = (self.at, self.outcomes_since.unwrap_or(now));
        let [mut values, outcomes] = cells_of(&Span::data());
        let stored = RangeSet::from_iter(
            archive.parts(at, &mut Err)?.iter().filter(|part| part.to == at).map(|part| part.cells.clone()),
        );
        if let Some(done) = stored.get(&values.start) {
            values.start = done.end.clone();
        }
        let origin = Origin { writer: WRITER, epoch, map_hash: 0 };
        let mut base = Base { archive, origin, at, horizon, upload: Upload(None) };
        base.store(values, rows, |write| {
            progress();
            Cell::Value(key_and_line(write).0.clone())
        })?;
        // Nothing can be restored until the last of these is there.
        base.store(outcomes, self.outcomes.finish()?, |write| write.cell.clone())?;
        base.upload.wait().map(|()| at)
    }
}

impl Archive {
    /// Whether an import wrote it, and no cluster.
    pub fn is_import(&self) -> Result<bool> {
        let listed = self.wait(self.bucket.list(name::BASES, "0"))?;
        Ok(listed.iter().filter_map(|it| name::parse(&it.name)).any(|name| name.writer == Some(WRITER)))
    }

    /// Whether it is an import that was not given its outcomes.
    pub fn lacks_outcomes(&self) -> Result<bool> {
        let lacks = |part: &Arc<Stored<Part>>| part.object.origin.epoch != HAS_OUTCOMES;
        Ok(self.is_import()? && self.parts(Timestamp::MAX, &mut Err)?.iter().any(lacks))
    }
}

/// The base that an import writes.
struct Base {
    archive: Archive,
    origin: Origin,
    at: Timestamp,
    horizon: Timestamp,
    upload: Upload,
}

impl Base {
    /// Stores those of the writes that are in the cells.
    fn store(
        &mut self,
        cells: Range<Cell>,
        mut writes: Sorted,
        mut cell_of: impl FnMut(&Write) -> Cell,
    ) -> Result<()> {
        let mut part = self.begin(cells.start.clone());
        while let Some(write) = writes.next_if(|_| true)? {
            let cell = cell_of(&write);
            if part.bytes() >= PART_BYTES {
                let full = std::mem::replace(&mut part, self.begin(cell.clone()));
                self.end(full, cell.clone())?;
            }
            if cell >= cells.start {
                part.push(
                    cell,
                    &Row {
                        value: write.value.unwrap_or_default(),
                        version: write.version,
                        expiry: write.expiry,
                    },
                )?;
            }
        }
        if cells.is_empty() { Ok(()) } else { self.end(part, cells.end) }
    }

    fn begin(&self, start: Cell) -> PartWriter {
        self.archive.part_writer(self.origin, start, self.at)
    }

    fn end(&mut self, part: PartWriter, cell: Cell) -> Result<()> {
        let end = PartEnd { cell, to: self.at, resumed: Timestamp(0), horizon: self.horizon };
        self.upload.begin(&self.archive, part.finish(end)?)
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
