//! Where a restored cluster's ranges begin: where the old one's did, since those suited the load, and further by size.

use std::collections::BTreeSet;

use tessera_model::{Key, Span};

/// With fewer, some nodes would load much more than others.
const RANGES_PER_NODE: u64 = 4;
/// Less is loaded in no time anyway.
const RANGE_BYTES_MIN: u64 = 16 << 20;

/// `parts` has the keys and the size of each part of the base. A range is cut only where one ends.
pub fn boundaries(
    mut parts: Vec<(Span, u64)>,
    mut starts: BTreeSet<Key>,
    nodes: usize,
    range_bytes_max: u64,
) -> BTreeSet<Key> {
    let share = parts.iter().map(|(_, bytes)| bytes).sum::<u64>() / (RANGES_PER_NODE * nodes as u64);
    let goal = share.max(RANGE_BYTES_MIN).min(range_bytes_max / 2);
    parts.sort_by(|a, b| a.0.end.cmp(&b.0.end));
    let (mut start, mut gathered) = (None, 0);
    for (Span { end, .. }, bytes) in parts {
        let ours = starts.range(..end.clone()).next_back().cloned();
        gathered = bytes + if ours == start { gathered } else { 0 };
        start = ours;
        if gathered >= goal && end < Span::data().end {
            starts.insert(end);
        }
    }
    starts
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cut(part_bytes: u64, old: &[u8], nodes: usize, range_bytes_max: u64) -> Vec<u8> {
        let parts = (0..24).map(|at| (Span { start: Key::new([at]), end: Key::new([at + 1]) }, part_bytes));
        let old = old.iter().map(|at| Key::new([*at])).collect();
        boundaries(parts.collect(), old, nodes, range_bytes_max).iter().map(|key| key[0]).collect()
    }

    #[test]
    fn old_ranges_stay_and_large_ones_are_cut_for_the_nodes_and_for_the_limit() {
        assert_eq!(cut(1000, &[5, 7], 9, 1 << 30), [5, 7]);
        assert_eq!(cut(32 << 20, &[], 1, 1 << 30), [6, 12, 18, 24]);
        assert_eq!(cut(32 << 20, &[5, 7], 1, 1 << 30), [5, 7, 13, 19]);
        assert_eq!(cut(32 << 20, &[], 1, 320 << 20), [5, 10, 15, 20]);
        assert_eq!(cut(32 << 20, &[], 9, 1 << 30).len(), 24);
    }
}
