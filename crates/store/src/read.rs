//! Loads, scans and estimates of size.

use rocksdb::ReadOptions;
use tessera_protocol::disk::{Page, ReadId, ScanRead};
use tessera_protocol::{Cell, Key, Row, Span};

use crate::Error;
use crate::cell::{self, Bounds, Family};
use crate::merge::Walk;
use crate::rows::Rows;

/// Estimates are coarse and include overwritten rows, so a span is counted row by row up to this size.
const COUNTED_BYTES_MAX: u64 = 64 << 10;
/// So many cells are looked up under one hold of a lock that the writer needs.
const LOADS_AT_ONCE: usize = 256;

/// Answers in the order of asking.
pub fn load(rows: &Rows, cells: &[(ReadId, Cell)]) -> Result<Vec<(ReadId, Option<Row>)>, Error> {
    let mut loaded = Vec::with_capacity(cells.len());
    for cells in cells.chunks(LOADS_AT_ONCE) {
        let recent = rows.recent.read();
        recent.warm(cells.iter().map(|(_, cell)| cell));
        for (id, cell) in cells {
            let stored = if Family::of(cell) == Family::Short { recent.get(cell.key()) } else { None };
            loaded.push((*id, stored.map(|stored| Family::Short.decode_row(stored)).transpose()?));
        }
    }

    let buffers = rows.buffers();
    let mut wanted = Family::ALL.map(|_| (Vec::new(), Vec::new()));
    for (index, (_, cell)) in cells.iter().enumerate() {
        if loaded[index].1.is_some() {
            continue;
        }
        let (family, key) = (Family::of(cell), cell::key(cell));
        match buffers.iter().find_map(|buffer| buffer.get(family, &key, |stored| family.decode_row(stored))) {
            Some(row) => loaded[index].1 = row.transpose()?,
            None if matches!(cell, Cell::Outcome(id) if !rows.tables.times.read().may_hold(id.uuid.time())) =>
                {}
            None => {
                let (indexes, keys) = &mut wanted[family as usize];
                indexes.push(index);
                keys.push(key);
            }
        }
    }
    for (family, (indexes, keys)) in Family::ALL.into_iter().zip(wanted) {
        if keys.is_empty() {
            continue;
        }
        // Rows are cached above the store and files below it, so a block is seldom wanted twice.
        let mut options = ReadOptions::default();
        options.fill_cache(false);
        let found =
            rows.tables.db.batched_multi_get_cf_opt(rows.tables.family(family), &keys, false, &options);
        for (index, stored) in indexes.into_iter().zip(found) {
            loaded[index].1 = stored?.map(|stored| family.decode_row(&stored)).transpose()?;
        }
    }
    Ok(loaded)
}

pub fn scan(rows: &Rows, scans: &[ScanRead]) -> Result<Vec<Page>, Error> {
    let mut shared_bytes_left = ScanRead::TOTAL_BYTES_MAX;
    scans.iter().map(|scan| page(rows, scan, &mut shared_bytes_left)).collect()
}

fn page(rows: &Rows, scan: &ScanRead, shared_bytes_left: &mut usize) -> Result<Page, Error> {
    let (mut page, mut bytes) = (Page::default(), 0);
    let keys = Family::Short.bounds(&scan.span);
    Walk { families: &Family::VALUES, keys, reverse: scan.reverse, fill_cache: true }.run(
        rows,
        |key, stored| {
            if page.rows.len() < scan.rows_max && bytes < scan.bytes_max.min(*shared_bytes_left) {
                let row = Family::Short.decode_row(stored)?;
                bytes += key.len() + row.value.len();
                page.rows.push((Key::new(key), row));
            } else if page.further.len() < scan.further_max {
                page.further.push(Key::new(key));
            } else {
                return Ok(false);
            }
            Ok(true)
        },
    )?;
    *shared_bytes_left = shared_bytes_left.saturating_sub(bytes);
    Ok(page)
}

pub fn measure(rows: &Rows, span: &Span) -> Result<u64, Error> {
    Family::ALL.into_iter().map(|family| measure_family(rows, family, span)).sum()
}

fn measure_family(rows: &Rows, family: Family, span: &Span) -> Result<u64, Error> {
    let (keys, mut counted) = (family.bounds(span), 0);
    Walk { families: &[family], keys: keys.clone(), reverse: false, fill_cache: false }.run(
        rows,
        |key, stored| {
            counted += (key.len() + stored.len()) as u64;
            Ok(counted <= COUNTED_BYTES_MAX)
        },
    )?;
    Ok(if counted <= COUNTED_BYTES_MAX { counted } else { estimate(rows, family, &keys).max(counted) })
}

pub fn estimate(rows: &Rows, family: Family, keys: &Bounds) -> u64 {
    let buffered: usize = rows.buffers().iter().map(|buffer| buffer.bytes_within(family, keys)).sum();
    buffered as u64 + rows.tables.estimate(family, keys)
}
