//! A drain's changes to the seals. It makes them in a copy, which is stored before its tables are adopted.

use tessera_budget::Work;
use tessera_model::Position;

use super::Seals;
use super::file::Stored;
use super::stretches::Stretches;
use super::suffixes::Suffixes;
use super::sums::Term;
use crate::cell::Family;
use crate::rows::{Record, Replaced};
use crate::tables::Tables;
use crate::{Error, row_checksum};

/// Searches for keys that are in order share their blocks.
const SEARCHES_AT_ONCE: usize = 64;

pub struct Draft {
    stored: Stored,
}

impl Seals {
    /// For the writes up to this batch. `None` if the seals have them already. No span may be replaced during the call, and no
    /// stretch may be cut, joined or seeded until the draft is dropped.
    pub fn draft(&self, tables: &Tables, position: Position) -> Result<Option<Draft>, Error> {
        let reach = tables.reach()?;
        if self.ahead_until().is_some() {
            return Ok(None);
        }
        let (counted_from, mut state) = (self.counted_from(), self.state.lock());
        state
            .families
            .iter_mut()
            .flat_map(Stretches::seals_mut)
            .for_each(|seal| seal.sums.expire(counted_from));
        let stored = Stored { position, reach, counted_from, families: state.families.clone() };
        Ok(Some(Draft { stored }))
    }
}

impl Draft {
    pub fn tally<'a>(&'a mut self, tables: &'a Tables, family: Family) -> Tally<'a> {
        let stretches = &mut self.stored.families[family as usize];
        let before = stretches[0].seal.as_ref().map(|seal| seal.suffixes.clone()).unwrap_or_default();
        Tally { tables, family, stretches, index: 0, before, wanted: vec![] }
    }

    pub fn store(&mut self, seals: &Seals, tables: &Tables) -> Result<(), Error> {
        // A search may have met the rows of a later install.
        self.stored.reach = tables.reach()?;
        Ok(seals.store(tables, &self.stored)?)
    }

    /// Call it as the family's tables are adopted, so that no pass sees one without the other.
    pub fn adopt(&mut self, seals: &Seals, family: Family) {
        let drafted = std::mem::replace(&mut self.stored.families[family as usize], Stretches::new(false));
        let mut state = seals.state.lock();
        state.families[family as usize].take_seals(drafted);
        state.has_changed = true;
    }
}

/// Takes one family's records in key order.
pub struct Tally<'a> {
    tables: &'a Tables,
    family: Family,
    stretches: &'a mut Stretches,
    /// Of the last record's stretch.
    index: usize,
    /// That stretch's, without this drain's keys.
    before: Suffixes,
    /// Keys of blind writes that may replace a row, each with its stretch.
    wanted: Vec<(Vec<u8>, usize)>,
}

impl Tally<'_> {
    #[inline]
    pub fn add(&mut self, (key, stored): Record, replaced: Replaced) {
        if *key >= *self.stretches.end(self.index) {
            let is_next = self.index + 1 < self.stretches.len() && *key < *self.stretches.end(self.index + 1);
            self.index = if is_next { self.index + 1 } else { self.stretches.index_of(key) };
            self.before = self.stretches[self.index]
                .seal
                .as_ref()
                .map(|seal| seal.suffixes.clone())
                .unwrap_or_default();
        }
        let Some(seal) = &mut self.stretches.get_mut(self.index).seal else { return };
        let (family, suffix) = (self.family, Suffixes::of(self.family, key));
        let mut bytes = 0;
        if let Some(stored) = stored {
            seal.suffixes.add(suffix);
            // The size of a row that was met is unknown, and is taken to be the same.
            bytes = if replaced.hash == 0 { (key.len() + stored.len()) as i64 } else { 0 };
        }
        let (new, old) = (Term::of(family, key, stored), Term::met(family, key, replaced.hash));
        seal.note(family, new);
        seal.sums.take_in(new, bytes);
        seal.sums.take_in(old.negated(), 0);
        if replaced.is_blind && self.before.may_hold(suffix) {
            self.wanted.push((key.to_vec(), self.index));
            if self.wanted.len() >= SEARCHES_AT_ONCE {
                self.search();
            }
        }
    }

    pub fn finish(mut self) {
        self.search();
    }

    /// A row that cannot be read leaves its stretch unsealed. The drain goes on, as it would without seals.
    fn search(&mut self) {
        let (tables, family, wanted) = (self.tables, self.family, std::mem::take(&mut self.wanted));
        let keys = wanted.iter().map(|(key, _)| key);
        let search = || tables.db.batched_multi_get_cf(tables.family(family), keys, true);
        for ((key, index), found) in wanted.iter().zip(tables.budget.read(Work::Flush, search)) {
            let seal = &mut self.stretches.get_mut(*index).seal;
            match (found.as_ref().map(|found| found.as_deref()), seal.as_mut()) {
                (Ok(None), _) | (_, None) => {}
                (Ok(Some(stored)), Some(seal)) if row_checksum::holds(key, stored) => {
                    let (old, bytes) = (Term::of(family, key, Some(stored)), key.len() + stored.len());
                    seal.sums.take_in(old.negated(), -(bytes as i64));
                }
                _ => *seal = None,
            }
        }
    }
}
