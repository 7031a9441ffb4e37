//! V2: the writes that belong to a snapshot, but came to the store after its pin.

use std::collections::BTreeMap;

use tessera_model::{CellView, Key, OVERHEAD_BYTES, Span, Timestamp};

use crate::format::disk::Writes;
use crate::format::snapshot::{Correction, Selection};

/// A page goes no further than so many, so that no turn copies them all.
const CORRECTIONS_MAX: usize = 512;

#[derive(Default)]
pub(super) struct Overlay {
    /// All writes since the pin, until the snapshot's time is known.
    unsorted: Vec<Writes>,
    corrections: BTreeMap<Key, Correction>,
    bytes: usize,
}

impl Overlay {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn keep(&mut self, writes: &Writes) {
        self.bytes += writes.weight();
        self.unsorted.push(writes.clone());
    }

    /// Call it once, when the time has become known.
    pub fn sort(&mut self, time: Timestamp, is_wanted: impl Fn(&[u8]) -> bool) {
        self.bytes = 0;
        std::mem::take(&mut self.unsorted).iter().for_each(|writes| self.add(writes, time, &is_wanted));
    }

    /// A later tally may have passed an earlier one and be in its sum, so only its delta counts (Q4).
    pub fn add(&mut self, writes: &Writes, time: Timestamp, is_wanted: impl Fn(&[u8]) -> bool) {
        for (version, write) in writes.by_transaction().filter(|(version, _)| version.at < time) {
            let CellView::Value(key) = write.cell else { continue };
            if !is_wanted(key) {
                continue;
            }
            let correction = match (write.delta.map(i128::from), self.corrections.remove(key)) {
                (None, _) => Correction::Put(write.row()),
                (Some(delta), None) => Correction::Add(delta, version),
                (Some(delta), Some(Correction::Add(sum, last))) => {
                    Correction::Add(sum + delta, version.max(last))
                }
                (Some(delta), Some(Correction::Put(row))) => {
                    Correction::Put(Correction::Add(delta, version).applied_to(row))
                }
            };
            self.bytes += key.len() + write.value.map_or(0, <[u8]>::len) + OVERHEAD_BYTES;
            self.corrections.insert(Key::new(key), correction);
        }
    }

    /// Those for one page, in the order of the scan. It narrows the selection if they would be too many.
    pub fn corrections_for(&self, selection: &mut Selection) -> Vec<(Key, Correction)> {
        let mut all = self.corrections.range(selection.span.keys());
        let first = std::iter::from_fn(|| selection.first_of(&mut all)).take(CORRECTIONS_MAX);
        let first = Vec::from_iter(first.map(|(key, correction)| (key.clone(), correction.clone())));
        match selection.first_of(all) {
            Some((next, _)) if selection.reverse => selection.span.start = Span::only(next).end,
            Some((next, _)) => selection.span.end = next.clone(),
            None => {}
        }
        first
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{Cell, Value, Version};

    use super::*;

    #[test]
    fn a_page_ends_before_the_first_correction_that_it_is_not_given() {
        let key = |number: usize| Key::new(format!("{number:04}"));
        let rows = (0..2 * CORRECTIONS_MAX).map(|number| (Cell::Value(key(number)), Some(Value::new("1"))));
        let mut overlay = Overlay::default();
        overlay.add(&Writes::of(Version::default(), rows), Timestamp(1), |_| true);
        for reverse in [false, true] {
            let mut selection =
                Selection { span: Span::data(), reverse, suffix: Key::default(), rows_max: 1 };
            let given = overlay.corrections_for(&mut selection);
            let mut selected =
                Vec::from_iter(overlay.corrections.range(selection.span.keys()).map(|it| it.0));
            if reverse {
                selected.reverse();
            }
            assert_eq!(selected.len(), CORRECTIONS_MAX);
            assert!(given.iter().map(|(key, _)| key).eq(selected));
        }
    }
}
