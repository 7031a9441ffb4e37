//! The heaviest of any number of names, in bounded memory.
//!
//! It is the sketch of Misra and Gries, purged in batches: when the table is full, every entry pays the median's credit, and
//! those that have none left go. So a name stays if it has more than two parts in [`CAPACITY`] of all the weight, and no
//! figure is ever too high.

use std::sync::Arc;

use foldhash::HashMap;
use tessera_api::pb::{Measure, TopEntry, Usage};
use tessera_api::top::{KEY_BYTES_SHOWN, furthest};
use tessera_model::{Key, Scan};

const CAPACITY: usize = 4096;

#[derive(Default)]
pub struct Sketch(HashMap<(Key, bool), Entry>);

struct Entry {
    /// Since it last entered the table.
    usage: Usage,
    credit: f64,
    from: Key,
    /// By Boyer and Moore's vote, the source of most of the weight if there is one. It has had at least the lead.
    source: Arc<str>,
    lead: f64,
}

impl Sketch {
    pub fn add(&mut self, name: &[u8], usage: Usage, source: &Arc<str>) {
        self.add_to(cut(name), Key::default(), false, usage, source);
    }

    /// The pages of one long scan begin at different keys, so scans are told apart by the bound that they run towards.
    pub fn add_scan(&mut self, Scan { span, reverse, .. }: &Scan, usage: Usage, source: &Arc<str>) {
        let (from, to) = if *reverse { (&span.end, &span.start) } else { (&span.start, &span.end) };
        self.add_to(cut(to), cut(from), *reverse, usage, source);
    }

    fn add_to(&mut self, name: Key, from: Key, reverse: bool, usage: Usage, source: &Arc<str>) {
        if self.0.len() == CAPACITY {
            self.purge();
        }
        let entry = self.0.entry((name, reverse)).or_insert_with(|| Entry {
            usage: Usage::default(),
            credit: 0.0,
            from: from.clone(),
            source: source.clone(),
            lead: 0.0,
        });
        let weight = usage.weight();
        entry.usage += usage;
        entry.credit += weight;
        entry.from = furthest(std::mem::take(&mut entry.from), from, reverse);
        entry.lead += if entry.source == *source { weight } else { -weight };
        if entry.lead < 0.0 {
            (entry.source, entry.lead) = (source.clone(), -entry.lead);
        }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    fn purge(&mut self) {
        let mut credits = Vec::from_iter(self.0.values().map(|entry| entry.credit));
        let (_, &mut median, _) = credits.select_nth_unstable_by(CAPACITY / 2, f64::total_cmp);
        self.0.retain(|_, entry| {
            entry.credit -= median;
            entry.credit > 0.0
        });
    }

    /// In no order, and as rates over so many seconds.
    pub fn greatest(&self, order: Measure, limit: usize, seconds: f64) -> Vec<TopEntry> {
        let mut all = Vec::from_iter(self.0.iter().map(|(name, entry)| (entry.usage.of(order), name, entry)));
        if limit < all.len() {
            all.select_nth_unstable_by(limit, |a, b| b.0.total_cmp(&a.0));
        }
        let entries = all.into_iter().take(limit).map(|(_, (name, reverse), entry)| TopEntry {
            name: name.to_vec().into(),
            from: entry.from.to_vec().into(),
            reverse: *reverse,
            usage: Some(entry.usage * seconds.recip()),
            source: entry.source.to_string(),
            source_share: entry.lead / entry.usage.weight(),
        });
        entries.collect()
    }
}

fn cut(key: &[u8]) -> Key {
    Key::new(&key[..key.len().min(KEY_BYTES_SHOWN + 1)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_name_is_found_among_a_million_others_in_a_table_that_does_not_grow() {
        let (mut sketch, source, one) =
            (Sketch::default(), "a".into(), Usage { rows: 1.0, ..Usage::default() });
        for number in 0..1_000_000_u32 {
            sketch.add(&number.to_be_bytes(), one, &source);
            if number >= 500_000 && number % 500 == 0 {
                sketch.add(b"hot", one, &source);
            }
            assert!(sketch.0.len() <= CAPACITY);
        }
        let [hot] = &sketch.greatest(Measure::Rows, 1, 1.0)[..] else { panic!() };
        assert_eq!(hot.name, "hot");
        assert!((995.0..=1000.0).contains(&hot.usage.unwrap().rows), "{hot:?}");
    }
}
