//! Telling in a few instructions that a scan does not cover a cell.
//!
//! Each scan is compared with all the slots of its range, and each writer with all the scans. A wide range has thousands of
//! slots, and nearly all of those lie outside. The first bytes of their keys show that, unless those are the same for all.

use tessera_model::{CellView, Span, Spans};

const BYTES: usize = size_of::<u128>();

/// The start of a key, as a number that is in the order of the keys.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Head(u128);

/// Those of all the cells that some spans cover.
#[derive(Clone, Copy)]
pub(crate) struct Heads {
    low: Head,
    high: Head,
}

impl Head {
    /// Outcomes are listed above all keys.
    const OUTCOME: Self = Self(u128::MAX);

    #[inline(always)]
    pub fn of(cell: CellView) -> Self {
        if let CellView::Value(key) = cell { Self::of_key(key) } else { Self::OUTCOME }
    }

    #[inline(always)]
    fn of_key(key: &[u8]) -> Self {
        if let (Some(first), Some(last)) =
            (key.first_chunk::<8>(), key[..key.len().min(BYTES)].last_chunk::<8>())
        {
            // They overlap unless the key fills both.
            let missing = 8 * BYTES.saturating_sub(key.len());
            return Self(
                u128::from(u64::from_be_bytes(*first)) << 64
                    | u128::from(u64::from_be_bytes(*last)) << missing,
            );
        }
        Self(
            key.iter()
                .enumerate()
                .fold(0, |head, (index, &byte)| head | u128::from(byte) << (120 - 8 * index)),
        )
    }
}

impl Heads {
    pub fn of(spans: &Spans) -> Self {
        let nothing = Self { low: Head::OUTCOME, high: Head::default() };
        let join = |all: Self, one: Self| Self { low: all.low.min(one.low), high: all.high.max(one.high) };
        spans.iter().map(Self::of_span).fold(nothing, join)
    }

    pub fn of_span(span: &Span) -> Self {
        let high = if span.is_listing() { Head::OUTCOME } else { Head::of_key(&span.end) };
        Self { low: Head::of_key(&span.start), high }
    }

    #[inline(always)]
    pub fn include(self, head: Head) -> bool {
        self.low <= head && head <= self.high
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{Key, Uuid};

    use super::*;

    #[test]
    fn a_span_has_the_head_of_each_of_its_keys_and_of_no_other_short_one() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..50_000 {
            let common = vec![1; random.usize(..20)];
            let mut draw = |_| {
                let rest = Vec::from_iter((0..random.usize(..4)).map(|_| [0, 1, 0xFE][random.usize(..3)]));
                Key::new([&common[..], &rest].concat())
            };
            let [start, end, key] = std::array::from_fn(&mut draw);
            let is_told = |bound: &Key| bound.len() <= BYTES && bound.last() != Some(&0);
            let is_exact = [&start, &end, &key].into_iter().all(is_told) && key != end;
            let span = Span { start, end };
            let has_head = Heads::of_span(&span).include(Head::of(CellView::Value(&key)));
            assert!(if span.contains(&key) { has_head } else { !(has_head && is_exact) }, "{span:?} {key:?}");
        }
    }

    #[test]
    fn only_a_listing_has_the_head_of_an_outcome() {
        let has_head = |span| Heads::of_span(&span).include(Head::of(CellView::Outcome(b"a", Uuid([0; 16]))));
        assert_eq!([Span::data(), Span::data().listing()].map(has_head), [false, true]);
    }
}
