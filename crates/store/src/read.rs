//! Loads, scans and estimates of size.

use rocksdb::ReadOptions;
use tessera_protocol::disk::{Page, ReadId, ScanRead};
use tessera_protocol::{Cell, Key, Row, Span};

use crate::Error;
use crate::cell::{self, Bounds, Family};
use crate::rows::Rows;

/// RocksDB's estimates leave out unflushed rows, so a span is counted row by row up to this size.
const COUNTED_BYTES_MAX: u64 = 64 << 10;

/// Answers in the order of asking.
pub fn load(rows: &Rows, cells: &[(ReadId, Cell)]) -> Result<Vec<(ReadId, Option<Row>)>, Error> {
    let mut loaded = Vec::with_capacity(cells.len());
    let mut wanted = Family::ALL.map(|_| (Vec::new(), Vec::new()));
    for (index, (id, cell)) in cells.iter().enumerate() {
        let recent = match cell {
            Cell::Value(key) => {
                rows.recent.get(key, |stored| Family::Values.decode_row(stored)).transpose()?
            }
            Cell::Outcome(_) => None,
        };
        if recent.is_none() {
            let (indexes, keys) = &mut wanted[Family::of(cell) as usize];
            indexes.push(index);
            keys.push(cell::key(cell));
        }
        loaded.push((*id, recent));
    }
    for (family, (indexes, keys)) in Family::ALL.into_iter().zip(wanted) {
        if keys.is_empty() {
            continue;
        }
        let found = rows.db.batched_multi_get_cf(rows.family(family), &keys, false);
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
    let mut iterator =
        rows.iterator(Family::Values, Family::Values.bounds(&scan.span), ReadOptions::default());
    if scan.reverse {
        iterator.seek_to_last()
    } else {
        iterator.seek_to_first()
    }
    let (mut page, mut bytes) = (Page::default(), 0);
    while let Some((key, stored)) = iterator.item() {
        if page.rows.len() < scan.rows_max && bytes < scan.bytes_max.min(*shared_bytes_left) {
            let row = Family::Values.decode_row(stored)?;
            bytes += key.len() + row.value.len();
            page.rows.push((Key::new(key), row));
        } else if page.further.len() < scan.further_max {
            page.further.push(Key::new(key));
        } else {
            break;
        }
        if scan.reverse { iterator.prev() } else { iterator.next() }
    }
    iterator.status()?;
    *shared_bytes_left = shared_bytes_left.saturating_sub(bytes);
    Ok(page)
}

pub fn measure(rows: &Rows, span: &Span) -> Result<u64, Error> {
    Family::ALL.into_iter().map(|family| measure_family(rows, family, span)).sum()
}

/// Of the rows that have been flushed.
pub fn estimate(rows: &Rows, family: Family, bounds: &Bounds) -> u64 {
    rows.db.get_approximate_sizes_cf(rows.family(family), &[rocksdb::Range::new(&bounds.start, &bounds.end)])
        [0]
}

fn measure_family(rows: &Rows, family: Family, span: &Span) -> Result<u64, Error> {
    let bounds = family.bounds(span);
    let mut iterator = rows.iterator(family, bounds.clone(), ReadOptions::default());
    iterator.seek_to_first();
    let mut counted = 0;
    while let Some((key, stored)) = iterator.item() {
        counted += (key.len() + stored.len()) as u64;
        if counted > COUNTED_BYTES_MAX {
            return Ok(estimate(rows, family, &bounds).max(counted));
        }
        iterator.next();
    }
    iterator.status()?;
    Ok(counted)
}
