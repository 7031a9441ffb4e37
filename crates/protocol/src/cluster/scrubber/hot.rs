//! Finding the keys that take the most tallies. Adds that always pass one another never show a wrong balance.
//!
//! It samples the records that replicas keep anyway, so nothing is added to a transaction's path.

use std::cmp::Reverse;

use tessera_model::{Key, Span};

use crate::context::Context;
use crate::replica::Replicas;

const RANGES_SAMPLED: usize = 8;
const RECORDS_SAMPLED: usize = 64;
const KEYS_MAX: usize = 8;

/// A span for each key, the hottest last.
pub(super) fn hottest(context: &Context, replicas: &Replicas) -> Vec<Span> {
    let held = context.map.held_by(context.me).map(|range| replicas.get(range.id).records());
    let mut busiest = Vec::from_iter(held.filter(|records| records.len() > 1));
    busiest.sort_by_key(|records| Reverse(records.len()));
    let mut rated = Vec::new();
    for records in busiest.into_iter().take(RANGES_SAMPLED) {
        let mut keys = records.tallied_keys(&context.journal, RECORDS_SAMPLED);
        keys.sort_unstable();
        let repeated = keys.chunk_by(Key::eq).filter(|uses| uses.len() > 1);
        rated.extend(repeated.map(|uses| (uses.len() * records.len().max(RECORDS_SAMPLED), uses[0].clone())));
    }
    rated.sort_unstable();
    let hottest = rated.split_off(rated.len().saturating_sub(KEYS_MAX));
    hottest
        .into_iter()
        .map(|(_, key)| Span { end: Key::new([&key[..], &[0]].concat()), start: key })
        .collect()
}
