//! The work that makes tables smaller, although there are not too many runs. What a failure leaves of it is found again after
//! the next gathering.

use std::mem::take;
use std::time::Instant;

use rangemap::RangeSet;
use rocksdb::LiveFile;
use tessera_budget::Work;

use super::waste;
use crate::Error;
use crate::cell::Family;
use crate::damage::Outline;
use crate::tables::{Tables, id_filters, path_of};

/// Keys are swept once more than one of their bytes in so many is dead.
const DEAD_ONE_IN: u32 = 3;
const DEAD_ONE_IN_IF_SHORT: u32 = 16;
/// Runs of deletions may come with every drain, so their sweeps rest so many times as long as they have taken.
const REST_RATIO: u32 = 9;

/// Returns once the store closes.
pub fn run(tables: &Tables) {
    let (tiers, mut rested) = (&tables.tiers, Instant::now());
    let mut state = tiers.state.lock();
    while !state.is_stopped {
        let is_rested = Instant::now() >= rested;
        let Some(family) = Family::TIERED.into_iter().find(|it| state.needs_sweeping(*it, is_rested)) else {
            match is_rested {
                true => tiers.changed.wait(&mut state),
                false => _ = tiers.changed.wait_until(&mut state, rested),
            }
            continue;
        };
        let (renews, needs) = (state.renews, &mut state.families[family as usize]);
        let (has_gathered, buried) = (take(&mut needs.has_gathered), take(&mut needs.buried));
        let deleted = if is_rested { take(&mut needs.deleted) } else { RangeSet::new() };
        needs.is_renewed = renews;
        state.is_sweeping = true;
        drop(state);

        let sweep =
            |spans: RangeSet<_>| spans.into_iter().try_for_each(|it| tables.merge_down(family, 0, it, false));
        sweep(buried).ok();
        // Outcomes are not overwritten, and those that have expired are the reclaimer's.
        if has_gathered && family == Family::Long {
            tables.sweep_waste(DEAD_ONE_IN).ok();
        }
        if !deleted.is_empty() {
            let began = Instant::now();
            sweep(deleted).ok();
            rested = Instant::now() + began.elapsed() * REST_RATIO;
        }
        if renews {
            renew(tables, family).ok();
        }
        state = tiers.state.lock();
        state.is_sweeping = false;
    }
}

/// Rewrites the tables of the runs that have every key in their filters, until the indexes fit their share again.
fn renew(tables: &Tables, family: Family) -> Result<(), Error> {
    let listed = tables.db.live_files()?;
    let is_wanted = || {
        let state = tables.tiers.state.lock();
        state.renews && state.is_allowed && !state.is_stopped
    };
    let is_old = |table: &&LiveFile| {
        let policy = || {
            Some(Outline::of(&path_of(table, tables.db.path()))?.property(b"rocksdb.filter.policy")?.to_vec())
        };
        tables
            .budget
            .read(Work::Compaction, policy)
            .is_some_and(|name| name != id_filters::name_of(family).as_bytes())
    };
    for old in tables
        .tiers
        .layout(&listed, family)
        .runs
        .into_values()
        .flatten()
        .take_while(|_| is_wanted())
        .filter(is_old)
    {
        tables.take_turn(family, |turn, layout| turn.rewrite_if_listed(layout, old))?;
    }
    tables.note_new_files().map(drop)
}

impl Tables {
    /// For a disk that is short of room.
    pub fn sweep_all_waste(&self) -> Result<(), Error> {
        if self.tiers.has(Family::Long) { self.sweep_waste(DEAD_ONE_IN_IF_SHORT) } else { Ok(()) }
    }

    fn sweep_waste(&self, one_in: u32) -> Result<(), Error> {
        let (family, listed) = (Family::Long, self.db.live_files()?);
        let layout = self.tiers.layout(&listed, family);
        if let Some(keys) = waste::deleted_run(self, &layout) {
            self.tiers.note_deleted_run(family, keys);
        }
        let parts =
            waste::wasteful_parts(self, family, &layout, one_in).into_iter().filter(|it| !it.is_empty());
        RangeSet::from_iter(parts).into_iter().try_for_each(|keys| self.merge_down(family, 0, keys, false))
    }
}
