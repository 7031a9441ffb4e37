//! Adding up what callers, keys and spans have used, over a node's periods and over a cluster's nodes alike.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Mul};

use bytes::Bytes;

use crate::pb::{Measure, TopEntry, Usage};

/// A longer key is counted under its beginning, with one byte more to show that it was cut.
pub const KEY_BYTES_SHOWN: usize = 128;
pub const ENTRIES_MAX: u32 = 400;
/// So many bytes weigh as much as a request or a row.
pub const UNIT_BYTES: usize = 256;

impl Usage {
    pub fn of(&self, measure: Measure) -> f64 {
        match measure {
            Measure::Unspecified | Measure::Rows => self.rows,
            Measure::Requests => self.requests,
            Measure::Bytes => self.bytes,
        }
    }

    /// One figure that is large if any measure is.
    pub fn weight(&self) -> f64 {
        self.requests + self.rows + self.bytes / UNIT_BYTES as f64
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.requests += other.requests;
        self.writes += other.writes;
        self.scans += other.scans;
        self.rows += other.rows;
        self.bytes += other.bytes;
    }
}

impl Mul<f64> for Usage {
    type Output = Self;

    fn mul(self, by: f64) -> Self {
        let Self { requests, writes, scans, rows, bytes } = self;
        Self {
            requests: requests * by,
            writes: writes * by,
            scans: scans * by,
            rows: rows * by,
            bytes: bytes * by,
        }
    }
}

/// Of two places at which scans began, the one that is further from the bound that they run towards.
pub fn furthest<T: Ord>(one: T, other: T, reverse: bool) -> T {
    if reverse { one.max(other) } else { one.min(other) }
}

/// Adds up the entries of each name, and returns the greatest first.
pub fn merge(entries: impl IntoIterator<Item = TopEntry>, order: Measure, limit: usize) -> Vec<TopEntry> {
    let mut sums = BTreeMap::<_, (Bytes, Usage, BTreeMap<String, f64>)>::new();
    for TopEntry { name, from, reverse, usage, source, source_share } in entries {
        let (widest, sum, sources) =
            sums.entry((name, reverse)).or_insert_with(|| (from.clone(), Usage::default(), BTreeMap::new()));
        *widest = furthest(std::mem::take(widest), from, reverse);
        *sum += usage.unwrap_or_default();
        *sources.entry(source).or_default() += source_share * usage.unwrap_or_default().weight();
    }
    let mut sums = Vec::from_iter(sums);
    sums.sort_by(|(_, (_, a, _)), (_, (_, b, _))| b.of(order).total_cmp(&a.of(order)));
    let entries = sums.into_iter().take(limit).map(|((name, reverse), (from, usage, sources))| {
        let (source, weight) = sources.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).unwrap_or_default();
        let source_share = if weight > 0.0 { weight / usage.weight() } else { 0.0 };
        TopEntry { name, from, reverse, usage: Some(usage), source, source_share }
    });
    entries.collect()
}
