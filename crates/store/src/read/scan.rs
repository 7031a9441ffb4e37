//! Pages of rows in key order, within their budgets.

use tessera_protocol::Key;
use tessera_protocol::disk::{Page, ScanRead};

use super::Walk;
use crate::Error;
use crate::cell::Family;
use crate::rows::Rows;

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
