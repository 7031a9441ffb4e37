//! How much more data the store's memory has room for.
//!
//! The tables' indexes and filters stay in memory, since reading them for each load would stall the node. So they grow with
//! the data, and the rest gives way. Once they have outgrown their own share, they take up to three quarters of the cache of
//! small values, and tables from before release 0.10.0, whose indexes and filters are five times as large, are rewritten.

use crate::Store;

/// The cache keeps one part in so many, and gives way in steps of half as much.
const CACHE_PARTS: u64 = 4;
/// Memory is short from so much of the limit, and until it is back at the second figure.
const SHORT_PERCENT: [u64; 2] = [80, 75];

#[derive(Clone, Copy, Debug, Default)]
pub struct Memory {
    /// What the tables' indexes, filters and summaries take.
    pub index_bytes: u64,
    /// Beyond this, they take memory that the node needs for its work.
    pub index_bytes_max: u64,
    /// The node should take no more ranges.
    pub is_short: bool,
}

impl Store {
    /// Call it about once a second, with the last result.
    pub fn measure_memory(&self, last: Memory) -> Memory {
        let (index_bytes, cache_bytes) = (self.rows.tables.index_bytes(), self.options.recent_bytes() as u64);
        let (lent_bytes_max, step_bytes) =
            (cache_bytes - cache_bytes / CACHE_PARTS, cache_bytes / CACHE_PARTS / 2);
        let excess_bytes = index_bytes.saturating_sub(self.options.index_bytes);
        let lent_bytes = excess_bytes.next_multiple_of(step_bytes.max(1)).min(lent_bytes_max);
        self.rows.limit_recent((cache_bytes - lent_bytes) as usize);
        self.rows.tables.tiers.renew_old_tables(excess_bytes > 0);

        let index_bytes_max = self.options.index_bytes.saturating_add(lent_bytes_max);
        let is_short = index_bytes >= index_bytes_max / 100 * SHORT_PERCENT[usize::from(last.is_short)];
        Memory { index_bytes, index_bytes_max, is_short }
    }
}
