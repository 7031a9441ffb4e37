//! Choosing where to split a range, from the keys that its transactions use together.
//!
//! Nothing here knows what a key means. A cut is good if few transactions have keys on both sides of
//! it, and it is worth making only if each side takes a real part of the bytes or of the load.

use tessera_model::Key;

use crate::format::disk::SplitPoint;

/// The smaller side of a split takes at least one part in this many.
const SMALLER_SIDE: usize = 8;
/// A cut that parts every transaction is made only if its smaller side has one part in this many of the
/// bytes. One that parts fewer may be more lopsided in proportion.
const SMALLER_SIDE_IF_ALL_CROSS: f64 = 3.0;

/// The lowest and the highest key, within one range, of each of some recent transactions.
#[derive(Default)]
pub(super) struct Sample(pub Vec<(Key, Key)>);

impl Sample {
    /// How many transactions lie wholly below the cut, and how many wholly above.
    fn sides(&self, cut: &Key) -> (usize, usize) {
        let below = self.0.iter().filter(|(_, last)| last < cut).count();
        (below, self.0.iter().filter(|(first, _)| first >= cut).count())
    }

    fn crossing_share(&self, cut: &Key) -> f64 {
        let (below, above) = self.sides(cut);
        (self.0.len() - below - above) as f64 / self.0.len().max(1) as f64
    }

    fn quieter_share(&self, cut: &Key) -> f64 {
        let (below, above) = self.sides(cut);
        below.min(above) as f64 / self.0.len().max(1) as f64
    }
}

/// Of the store's cuts, the one that parts the fewest transactions for the bytes that it separates.
///
/// This is the *ratio cut* of graph partitioning. Transactions between unrelated keys cross a cut in
/// proportion to the product of its sides, so they favour none. Keys that are always written together
/// stand out.
pub(super) fn by_bytes(cuts: &[SplitPoint], sample: &Sample) -> Option<Key> {
    // One transaction that was not seen stands for the rest, so an idle range is cut evenly.
    let unseen = 1.0 / (sample.0.len() + 1) as f64;
    let costs = cuts.iter().filter_map(|SplitPoint { key, below, above }| {
        let smaller = *below.min(above) as f64 / (below + above).max(1) as f64;
        let crossing = sample.crossing_share(key);
        let worth_it =
            smaller * SMALLER_SIDE as f64 >= 1.0 && smaller * SMALLER_SIDE_IF_ALL_CROSS >= crossing;
        worth_it.then(|| ((crossing + unseen) / (smaller * (1.0 - smaller)), key))
    });
    costs.min_by(|(one, _), (other, _)| one.total_cmp(other)).map(|(_, key)| key.clone())
}

/// The cut that leaves the most transactions wholly on its quieter side, in both of two samples that were
/// taken apart. Keys that only grow have passed any cut by the time of the second, so none is found for them.
///
/// Each candidate is the shortest key between two transactions' first keys.
pub(super) fn by_load(earlier: &Sample, later: &Sample) -> Option<Key> {
    let mut firsts: Vec<_> = earlier.0.iter().chain(&later.0).map(|(first, _)| first).collect();
    firsts.sort_unstable();
    firsts.dedup();
    let cuts = firsts.array_windows().map(|[low, high]| {
        let cut = Key::new(&high[..=low.iter().zip(high.iter()).take_while(|(a, b)| a == b).count()]);
        (earlier.quieter_share(&cut).min(later.quieter_share(&cut)), cut)
    });
    let (quieter, cut) = cuts.max_by(|(one, _), (other, _)| one.total_cmp(other))?;
    (quieter * SMALLER_SIDE as f64 >= 1.0).then_some(cut)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample(extents: &[(&str, &str)]) -> Sample {
        Sample(extents.iter().map(|(first, last)| (Key::new(first), Key::new(last))).collect())
    }

    fn cut(extents: &[(&str, &str)]) -> Option<Key> {
        by_load(&sample(extents), &sample(extents))
    }

    fn rows(keys: &[&str]) -> Sample {
        Sample(keys.iter().map(|key| (Key::new(key), Key::new(key))).collect())
    }

    /// Each cut comes with the percentage of the bytes that is below it.
    fn choice(cuts: &[(&str, u64)], extents: &[(&str, &str)]) -> Option<Key> {
        let cut = |&(key, below): &(&str, u64)| SplitPoint { key: Key::new(key), below, above: 100 - below };
        by_bytes(&Vec::from_iter(cuts.iter().map(cut)), &sample(extents))
    }

    #[test]
    fn a_cut_is_short_and_falls_between_accounts() {
        let accounts =
            [("a/100", "a/100/x"), ("a/150", "a/150/y"), ("a/270", "a/270/z"), ("a/290", "a/290/w")];
        assert_eq!(cut(&accounts), Some(Key::new("a/2")));
    }

    #[test]
    fn a_hot_account_is_not_cut_from_its_ledger() {
        assert_eq!(cut(&[("a/7", "a/7/x"), ("a/7", "a/7/y"), ("a/7", "a/7/z"), ("a/1", "a/7/w")]), None);
    }

    #[test]
    fn keys_that_only_grow_are_cut_only_between_their_prefixes() {
        assert_eq!(by_load(&rows(&["j/10", "j/11", "j/12"]), &rows(&["j/20", "j/21", "j/22"])), None);
        let (earlier, later) =
            (rows(&["a/10", "a/11", "a/12", "b/10"]), rows(&["a/20", "a/21", "a/22", "b/20"]));
        assert_eq!(by_load(&earlier, &later), Some(Key::new("b")));
    }

    #[test]
    fn an_uneven_cut_is_taken_to_keep_a_balance_with_its_newest_rows() {
        let cuts = [("a/7", 30), ("a/7/5", 50)];
        assert_eq!(choice(&cuts, &[]), Some(Key::new("a/7/5")));
        assert_eq!(choice(&cuts, &[("a/7", "a/7/1")]), Some(Key::new("a/7/5")));
        assert_eq!(choice(&cuts, &[("a/7", "a/7/9")]), Some(Key::new("a/7")));
    }

    #[test]
    fn a_ledger_that_fills_its_range_is_halved_whatever_that_parts() {
        assert_eq!(choice(&[("a/7/5", 45)], &[("a/7", "a/7/9")]), Some(Key::new("a/7/5")));
    }

    #[test]
    fn slivers_are_not_cut_from_a_key_that_has_most_of_the_bytes() {
        assert_eq!(choice(&[("a/7", 5), ("a/8", 95)], &[]), None);
        assert_eq!(choice(&[("a/7/", 80)], &[("a/7", "a/7/1")]), None);
    }
}
