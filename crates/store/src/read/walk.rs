//! Reads a span in key order across the buffers and RocksDB. The newest record of a key wins.

use crate::cell::{Bounds, Family};
use crate::rows::{Cursor, Pin, Record, Rows, Snapshot};
use crate::tables::TablesIterator;
use crate::{Error, row_checksum};

pub struct Walk<'a> {
    /// Their keys must compare with each other, and no key may be in two.
    pub families: &'a [Family],
    pub keys: Bounds,
    pub reverse: bool,
}

impl Walk<'_> {
    /// Gives each key and stored row, checked, to `visit` until it returns false. Call it within [`Rows::steadily`].
    pub fn run(
        self,
        rows: &Rows,
        visit: impl FnMut(&[u8], &[u8]) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        self.run_at(rows, None, visit)
    }

    /// The same for the rows of a snapshot, if there is one. Only such a walk goes by the tables' summaries.
    pub fn run_at(
        self,
        rows: &Rows,
        snapshot: Option<&Snapshot>,
        visit: impl FnMut(&[u8], &[u8]) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let buffers = snapshot.map_or_else(|| rows.buffers(), |snapshot| snapshot.buffers.clone());
        let mut sources = Vec::new();
        for &family in self.families {
            let mut undo = snapshot.map(|snapshot| &*snapshot.undo);
            let cursors = buffers
                .iter()
                .map(|buffer| buffer.cursor(family, self.keys.clone(), self.reverse, undo.take()));
            sources.extend(cursors.map(Source::Buffer));
            let passed =
                snapshot.map_or(vec![], |_| rows.tables.summaries.tables_without(family, &self.keys));
            let (at, keys) = (snapshot.map(|snapshot| &snapshot.tables), (family, self.keys.clone()));
            let iterator = TablesIterator::open(&rows.tables, at, keys, self.reverse, passed)?;
            sources.push(Source::Tables(iterator));
        }
        self.merge(sources, visit)
    }

    /// The same for the rows of a pin. Keys that lack the suffix may be left out, or have rows that are outdated.
    pub fn run_pinned(
        self,
        rows: &Rows,
        pin: &Pin,
        suffix: &[u8],
        visit: impl FnMut(&[u8], &[u8]) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let mut sources = Vec::new();
        for &family in self.families {
            let cursors =
                pin.buffers.iter().map(|buffer| buffer.cursor(family, self.keys.clone(), self.reverse, None));
            sources.extend(cursors.map(Source::Buffer));
            let (mut passed, keys) =
                (rows.tables.summaries.tables_without(family, &self.keys), (family, self.keys.clone()));
            if family == Family::Long && !suffix.is_empty() {
                passed.extend(rows.tables.without_suffix(&self.keys, suffix));
            }
            sources.push(Source::Tables(TablesIterator::open(
                &rows.tables,
                Some(&pin.tables),
                keys,
                self.reverse,
                passed,
            )?));
        }
        self.merge(sources, visit)
    }

    /// Of two sources with one key, the first wins.
    fn merge(
        self,
        mut sources: Vec<Source>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        sources.retain(|source| source.record().is_some());

        let mut passed = Vec::new();
        loop {
            let records = sources.iter().filter_map(Source::record);
            let next = records.reduce(|first, other| {
                let is_ahead = if self.reverse { other.0 > first.0 } else { other.0 < first.0 };
                if is_ahead { other } else { first }
            });
            let Some((key, stored)) = next else { return Ok(()) };
            stored.map(|stored| row_checksum::check(key, stored)).transpose()?;
            if !stored.map_or(Ok(true), |stored| visit(key, stored))? {
                return Ok(());
            }
            key.clone_into(&mut passed);
            for source in &mut sources {
                if source.record().is_some_and(|(key, _)| key == passed) {
                    source.advance()?;
                }
            }
        }
    }
}

enum Source<'a> {
    Buffer(Cursor<'a>),
    Tables(TablesIterator<'a>),
}

impl Source<'_> {
    fn record(&self) -> Option<Record<'_>> {
        match self {
            Self::Buffer(cursor) => cursor.record(),
            Self::Tables(iterator) => iterator.item().map(|(key, stored)| (key, Some(stored))),
        }
    }

    fn advance(&mut self) -> Result<(), Error> {
        match self {
            Self::Buffer(cursor) => cursor.advance(),
            Self::Tables(iterator) => iterator.advance()?,
        }
        Ok(())
    }
}
