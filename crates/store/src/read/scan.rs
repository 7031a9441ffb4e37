//! Pages of rows in key order, within their budgets.

use tessera_protocol::disk::{Page, ScanRead};
use tessera_protocol::{Key, Row};

use super::Walk;
use crate::Error;
use crate::cell::Family;
use crate::rows::Rows;

pub fn scan(rows: &Rows, scans: &[ScanRead]) -> Result<Vec<Page>, Error> {
    let mut shared_bytes_left = ScanRead::TOTAL_BYTES_MAX;
    scans.iter().map(|scan| page(rows, scan, &mut shared_bytes_left)).collect()
}

fn page(rows: &Rows, scan: &ScanRead, shared_bytes_left: &mut usize) -> Result<Page, Error> {
    let bytes_max = scan.bytes_max.min(*shared_bytes_left);
    let mut filler = Filler { scan, bytes_max, bytes: 0, page: Page::default() };
    let mut unstored = scan.unstored.iter().peekable();
    let keys = Family::Short.bounds(&scan.span);
    Walk { families: &Family::VALUES, keys, reverse: scan.reverse, fill_cache: true }.run(
        rows,
        |key, stored| {
            let is_due = |other: &[u8]| if scan.reverse { other >= key } else { other <= key };
            let mut replaced = false;
            while let Some((other, row)) = unstored.next_if(|(other, _)| is_due(other)) {
                replaced = **other == *key;
                row.iter().try_for_each(|row| filler.add(other, || Ok(row.clone())))?;
            }
            if !replaced {
                filler.add(key, || Family::Short.decode_row(stored))?;
            }
            Ok(!filler.is_full())
        },
    )?;
    for (key, row) in unstored {
        row.iter().try_for_each(|row| filler.add(key, || Ok(row.clone())))?;
    }
    *shared_bytes_left = shared_bytes_left.saturating_sub(filler.bytes);
    Ok(filler.page)
}

struct Filler<'a> {
    scan: &'a ScanRead,
    bytes_max: usize,
    bytes: usize,
    page: Page,
}

impl Filler<'_> {
    fn takes_rows(&self) -> bool {
        self.page.rows.len() < self.scan.rows_max && self.bytes < self.bytes_max
    }

    fn is_full(&self) -> bool {
        !self.takes_rows() && self.page.further.len() >= self.scan.further_max
    }

    fn add(&mut self, key: &[u8], row: impl FnOnce() -> Result<Row, Error>) -> Result<(), Error> {
        if self.takes_rows() {
            let row = row()?;
            self.bytes += key.len() + row.value.len();
            self.page.rows.push((Key::new(key), row));
        } else if !self.is_full() {
            self.page.further.push(Key::new(key));
        }
        Ok(())
    }
}
