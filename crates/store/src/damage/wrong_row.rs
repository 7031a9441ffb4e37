//! The repair of rows that fail [their own checksums](crate::row_checksum), in blocks that pass theirs.
//!
//! The tables' files are read block by block, with nothing left in memory. The key of each wrong row is recorded as lost,
//! and deleted. No later read can give the right row, so there are no originals to keep, but only the rows as they were found.
//!
//! A key that has changed after its block was filled is out of order, or unknown to the table's filter. No search finds it and no
//! deletion hides it, so its block is emptied like a bad one. So is a block that is malformed.

use std::ops::Range;

use rocksdb::{DB, LiveFile, WriteBatch};
use tessera_model::Span;

use super::Repair;
use super::blocks::Outline;
use super::kept::Kept;
use crate::cell::Family;
use crate::tables::{self, Tables};
use crate::{Error, Options, all_keys, folder, row_checksum};

/// A block that has wrong rows or keys that are out of order, or is malformed.
struct WrongBlock {
    place: Range<usize>,
    /// What it may hold.
    span: Span,
    is_searchable: bool,
    rows: Vec<WrongRow>,
}

struct WrongRow {
    family: Family,
    key: Vec<u8>,
    stored: Vec<u8>,
}

impl WrongRow {
    /// Where it belongs, if its key has changed.
    fn missing_from(&self) -> Option<Span> {
        match row_checksum::true_key(&self.key, &self.stored) {
            Some(key) => (key != self.key).then(|| self.family.span_over(&key, &key)),
            None => Some(all_keys()),
        }
    }
}

impl Repair<'_> {
    /// Begins with the tables that span the key. Returns whether any had such a row.
    pub(super) fn drop_wrong_rows_around(&self, options: &Options, key: &[u8]) -> Result<bool, Error> {
        let spans_key =
            |table: &LiveFile| (table.start_key.as_deref()..=table.end_key.as_deref()).contains(&Some(key));
        let (near, others): (Vec<_>, Vec<_>) = tables::named_in(&self.rows)?.into_iter().partition(spans_key);
        Ok(self.drop_wrong_rows(options, &near)? || self.drop_wrong_rows(options, &others)?)
    }

    pub(super) fn drop_wrong_rows(&self, options: &Options, named: &[LiveFile]) -> Result<bool, Error> {
        let mut found: Vec<_> = named.iter().map(|table| (table, self.wrong_blocks_in(table))).collect();
        found.retain(|(_, blocks)| !blocks.is_empty());
        if found.is_empty() {
            return Ok(false);
        }
        let closed = tables::open_for_reading(&self.rows)?;
        let (mut deleted, mut emptied, mut missing, mut lost) = (vec![], vec![], vec![], vec![]);
        let mut record = String::new();
        for (table, blocks) in &found {
            let mut places = Vec::new();
            for block in blocks {
                let mut is_searchable = block.is_searchable;
                for row in &block.rows {
                    let missing_from = row.missing_from();
                    if is_found(&closed, row)? {
                        deleted.push(row);
                    } else if missing_from.is_some() {
                        is_searchable = false;
                    } else {
                        // A later write has replaced it.
                        continue;
                    }
                    missing.extend(missing_from);
                    lost.push(row.family.span_over(&row.key, &row.key));
                    record += &format!("{}\n{}\n", row.key.escape_ascii(), row.stored.escape_ascii());
                }
                if !is_searchable {
                    places.push(block.place.clone());
                    missing.push(block.span.clone());
                }
            }
            emptied.extend((!places.is_empty()).then_some((table, places)));
        }
        drop(closed);
        if lost.is_empty() && missing.is_empty() {
            return Ok(false);
        }

        // Rows that are taken back are not checked until they are read, and a missing one never is.
        Kept::all(self.store).try_for_each(|kept| kept.disown(&missing))?;
        self.losses.add_all(&[missing, lost].concat())?;
        folder::replace(&self.place_for("wrong-row")?, record.as_bytes())?;
        for (table, places) in emptied {
            self.mend_table(table, &places)?;
        }
        let tables = Tables::open(self.store, options, &Default::default())?;
        let mut deletions = WriteBatch::default();
        deleted.into_iter().for_each(|row| deletions.delete_cf(tables.family(row.family), &row.key));
        tables.write(deletions)?;
        tables.flush()?;
        Ok(true)
    }

    /// Blocks that cannot be read are left to the read that meets them.
    fn wrong_blocks_in(&self, table: &LiveFile) -> Vec<WrongBlock> {
        let (mut wrong, mut first) = (Vec::new(), tables::keys_of(table).start);
        let Some(family) = Family::named(&table.column_family_name) else { return wrong };
        let Some(mut outline) = Outline::of(&tables::path_of(table, &self.rows)) else { return wrong };
        for (last, place) in outline.blocks().unwrap_or_default() {
            let (mut previous, mut is_in_order, mut rows) = (first.clone(), true, Vec::new());
            let is_well_formed = outline.for_each(&place, |key, stored| {
                is_in_order &= (&previous[..]..=&last[..]).contains(&key);
                key.clone_into(&mut previous);
                let stored = stored.filter(|stored| !row_checksum::holds(key, stored));
                rows.extend(stored.map(|stored| WrongRow { family, key: key.into(), stored: stored.into() }));
            });
            let span = family.span_over(&first, &last);
            if is_well_formed == Some(false) {
                // RocksDB might fail a search for any of its rows.
                wrong.push(WrongBlock { place, span, is_searchable: false, rows: vec![] });
            } else if !is_in_order || !rows.is_empty() {
                wrong.push(WrongBlock { place, span, is_searchable: is_in_order, rows });
            }
            // A key may have versions in two blocks.
            first = last;
        }
        wrong
    }
}

/// Whether a search for its key gives this very row.
fn is_found(db: &DB, row: &WrongRow) -> Result<bool, Error> {
    let family = db.cf_handle(row.family.name()).expect("every family was opened");
    Ok(db.get_cf(family, &row.key)?.is_some_and(|stored| stored == row.stored))
}
