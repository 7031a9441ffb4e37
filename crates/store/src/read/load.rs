//! Finds single cells. Each layer is asked once, for all that the layers above it did not have.

use std::borrow::Cow;

use rocksdb::ReadOptions;
use tessera_protocol::disk::ReadId;
use tessera_protocol::{Cell, Row};

use crate::Error;
use crate::cell::{self, Family};
use crate::rows::Rows;

/// So many cells are looked up under one hold of a lock that the writer needs.
const LOADS_AT_ONCE: usize = 256;

/// A cell that has not been found yet, and the place for its row.
struct Wanted<'a> {
    family: Family,
    key: Cow<'a, [u8]>,
    row: &'a mut Option<Row>,
}

/// Answers in the order of asking.
pub fn load(rows: &Rows, cells: &[(ReadId, Cell)]) -> Result<Vec<(ReadId, Option<Row>)>, Error> {
    let mut loaded: Vec<_> = cells.iter().map(|(id, _)| (*id, None)).collect();
    let mut wanted: Vec<_> = (cells.iter().zip(&mut loaded))
        .map(|((_, cell), (_, row))| Wanted { family: Family::of(cell), key: cell::key(cell), row })
        .collect();

    wanted.chunks_mut(LOADS_AT_ONCE).try_for_each(|wanted| load_recent(rows, wanted))?;
    wanted.retain(|wanted| wanted.row.is_none());
    let mut wanted = load_buffered(rows, wanted)?;
    let times = rows.tables.times.read();
    wanted.retain(|wanted| times.may_hold(wanted.family, &wanted.key));
    drop(times);
    for family in Family::ALL {
        load_flushed(rows, family, wanted.extract_if(.., |wanted| wanted.family == family).collect())?;
    }
    Ok(loaded)
}

fn load_recent(rows: &Rows, wanted: &mut [Wanted]) -> Result<(), Error> {
    let is_short = |wanted: &&Wanted| wanted.family == Family::Short;
    let recent = rows.recent.read();
    recent.warm(wanted.iter().filter(is_short).map(|wanted| &*wanted.key));
    for Wanted { family, key, row } in wanted.iter_mut().filter(|wanted| wanted.family == Family::Short) {
        **row = recent.get(key).map(|stored| family.decode_row(stored)).transpose()?;
    }
    Ok(())
}

/// Returns the cells that no buffer has written or deleted.
fn load_buffered<'a>(rows: &Rows, wanted: Vec<Wanted<'a>>) -> Result<Vec<Wanted<'a>>, Error> {
    let (buffers, mut unwritten) = (rows.buffers(), Vec::with_capacity(wanted.len()));
    buffers.iter().for_each(|buffer| buffer.warm(wanted.iter().map(|wanted| &*wanted.key)));
    for wanted in wanted {
        let decode = |stored: &[u8]| wanted.family.decode_row(stored);
        match buffers.iter().find_map(|buffer| buffer.get(wanted.family, &wanted.key, decode)) {
            Some(row) => *wanted.row = row.transpose()?,
            None => unwritten.push(wanted),
        }
    }
    Ok(unwritten)
}

fn load_flushed(rows: &Rows, family: Family, wanted: Vec<Wanted>) -> Result<(), Error> {
    if wanted.is_empty() {
        return Ok(());
    }
    // Rows are cached above the store and files below it, so a block is seldom wanted twice.
    let mut options = ReadOptions::default();
    options.fill_cache(false);
    let keys = wanted.iter().map(|wanted| &wanted.key);
    let found = rows.tables.db.batched_multi_get_cf_opt(rows.tables.family(family), keys, false, &options);
    for (wanted, stored) in wanted.into_iter().zip(found) {
        *wanted.row = stored?.map(|stored| family.decode_row(&stored)).transpose()?;
    }
    Ok(())
}
