//! How many bytes of large pages a node may await at once.
//!
//! Pages share its links with the packets of transactions, which wait behind them. So the window shrinks when a page has
//! been long on its way, and grows again with each that has not. On a wide link it never binds.

use std::time::Duration;

use tessera_model::Instant;

use super::pages::SMALL_ROWS_MAX;
use crate::format::snapshot::PinnedPage;

const BYTES_MIN: usize = 16 << 10;
/// Beyond so much there is no limit.
const BYTES_MAX: usize = 16 << 20;

#[derive(Default)]
pub(super) struct Window {
    bytes: Option<usize>,
    /// Pages that were asked for before this say nothing about the present size.
    shrunk_at: Instant,
    /// In the last page that had rows.
    row_bytes: usize,
}

impl Window {
    /// If another page fits beside so many bytes: what it counts for, and the most rows that it may have. One always fits.
    pub fn room(&self, awaited: usize, page_bytes: usize) -> Option<(usize, u32)> {
        match self.bytes {
            Some(bytes) if awaited > 0 && awaited + page_bytes > bytes => None,
            Some(bytes) if bytes < page_bytes => {
                Some((bytes, ((bytes / self.row_bytes.max(1)) as u32).max(SMALL_ROWS_MAX + 1)))
            }
            _ => Some((page_bytes, u32::MAX)),
        }
    }

    /// A page has come that counted for so many bytes, and was not late.
    pub fn grow(&mut self, counted: usize) {
        self.bytes = self.bytes.map(|bytes| bytes + counted / 16).filter(|&bytes| bytes < BYTES_MAX);
    }

    /// A page that was asked for at `asked_at` has taken `took` on its way, where `limit` would have done no harm.
    pub fn shrink(
        &mut self,
        awaited: usize,
        (asked_at, now): (Instant, Instant),
        took: Duration,
        limit: Duration,
    ) {
        if asked_at >= self.shrunk_at {
            let share = limit.div_duration_f64(took * 2).max(1.0 / 16.0);
            self.bytes = Some(((awaited as f64 * share) as usize).max(BYTES_MIN));
            self.shrunk_at = now;
        }
    }

    pub fn measure(&mut self, page: &PinnedPage) {
        if self.bytes.is_some() {
            self.row_bytes = page.bytes().checked_div(page.rows().count()).unwrap_or(self.row_bytes);
        }
    }
}
