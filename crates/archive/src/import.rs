//! Sorts rows from elsewhere into a new archive, whose one base is the cut just above their versions.
//!
//! The cluster's id is a hash of the rows, so an import that was stopped can be run again, and no other lands on top of it.

use std::sync::Arc;

use tessera_model::{Cell, CellView, ClusterId, Epoch, Key, NodeId, Row, Span, Timestamp, Uuid, Version};

use crate::format::block::{Digest, WriteView};
use crate::read::sort::Sorter;
use crate::{Archive, Error, Options, Origin, PartEnd, PartWriter, Result, Write, cells_of};

/// A restore can end ranges only where parts end.
const PART_BYTES: u64 = 32 << 20;

pub struct Import {
    options: Arc<Options>,
    sorter: Sorter,
    digest: Digest,
    newest: Timestamp,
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
        }
    }

    /// Takes rows in any order.
    pub fn push(&mut self, line: u64, key: &[u8], value: &[u8], version: Version) -> Result<()> {
        let write = WriteView { version, cell: CellView::Value(key), value: Some(value) };
        self.digest.add(write);
        self.newest = self.newest.max(version.at);
        self.sorter
            .push(WriteView { cell: CellView::Outcome(key, Uuid(u128::from(line).to_be_bytes())), ..write })
    }

    /// Returns the time of the cut. It has no outcomes, so ids from before `now` count as expired in it.
    /// Nothing is stored if a key came twice. `progress` is told of each row that is written.
    pub fn finish(self, url: &str, now: Timestamp, mut progress: impl FnMut()) -> Result<Timestamp> {
        let mut rows = self.sorter.finish()?.checked(&self.options, |first, second| {
            let [(key, first), (next_key, second)] = [first, second].map(key_and_line);
            if key == next_key { Err(Error::RepeatedKey { first, second }) } else { Ok(()) }
        })?;
        let archive = Archive::create(url, ClusterId(self.digest.sum as u64 | 1), (*self.options).clone())?;
        let at = self.newest.next();
        let begin = |start| {
            archive.part_writer(Origin { writer: NodeId(0), epoch: Epoch(0), map_hash: 0 }, start, at)
        };
        let store = |part: PartWriter, cell| {
            archive.put(&mut part.finish(PartEnd {
                cell,
                to: at,
                resumed: Timestamp(0),
                horizon: now.max(at),
            })?)
        };
        let [values, outcomes] = cells_of(&Span::data());
        let mut part = begin(values.start);
        while let Some(write) = rows.next_if(|_| true)? {
            let cell = Cell::Value(key_and_line(&write).0.clone());
            if part.bytes() >= PART_BYTES {
                store(std::mem::replace(&mut part, begin(cell.clone())), cell.clone())?;
            }
            part.push(cell, &Row { value: write.value.unwrap_or_default(), version: write.version })?;
            progress();
        }
        store(part, values.end)?;
        store(begin(outcomes.start), outcomes.end).map(|()| at)
    }
}
