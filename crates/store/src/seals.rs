//! Sums of the rows' hashes, by which a store can tell that it has given a wrong, stale or lost row.
//!
//! Each family's keys are cut into *stretches*, and a stretch's *seal* is what the hashes of its rows **in the tables** should
//! add up to. A buffered write carries the hash of the row that it [replaced](crate::rows::Replaced), and the drain that brings
//! it to the tables takes that out of the seal and puts the new row in. One wrong read that was written over thus leaves a
//! gap for good, and the stretch is *broken*.
//!
//! Whatever else changes the tables goes through [`Rows::replace`](crate::rows::Rows::replace), which leaves the stretches that
//! it touches *unsealed*. They are seeded again from their rows. That leaves three things to take care of:
//!
//! - **A crash within a drain.** The seals are stored before its tables are adopted, with a position of their own. A replay
//!   up to there leaves them alone.
//! - **Expiry.** Outcomes, and values with lifetimes, have a sum for each period. Compaction drops only those that the stored seals no longer count.
//! - **Repairs,** which change only rows that they record as lost. A stretch with such a hole is neither proved nor seeded.
//!
//! `journal/decisions/seals-in-the-store.md` has the reasons.
//!
//! ```text
//! sums       what one seal holds
//! suffixes   tells that most new keys are new
//! stretches  the seals of one family, in key order
//! file       keeps them through a restart
//! tally      a drain's changes to them
//! pass       reads a stretch with the writes that lie above it
//! proof      tells whether stretches add up
//! fit        finds the rows of another store that would make them
//! upkeep     seeds, cuts and joins stretches in the background
//! ```

mod file;
mod fit;
mod pass;
mod proof;
mod stretches;
mod suffixes;
mod sums;
mod tally;
mod upkeep;

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tessera_format::disk::{StoreEdit, Write, Writes};
use tessera_model::{Position, Span, Timestamp};

use self::file::Stored;
pub use self::file::is_file_of_seals;
pub use self::proof::{Proof, chunk_proof, prove_edges};
use self::stretches::{Stretches, bounds_of};
pub use self::sums::hash_of;
pub use self::tally::{Draft, Tally};
use crate::Error;
use crate::cell::{Family, RowView};
use crate::damage::Losses;
use crate::tables::Tables;

/// How many stretches of the node's ranges are in each state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealCounts {
    pub sealed: u64,
    /// They have yet to be seeded, or have lost rows.
    pub unsealed: u64,
    /// Their last proof has failed.
    pub broken: u64,
}

/// The writes of an edit, each with the hash that it takes out of its seal unless it is blind.
pub fn with_met<'a>(
    edit: &'a StoreEdit,
    writes: &'a Writes,
) -> impl Iterator<Item = (Write<'a>, Option<u64>)> {
    writes.iter().enumerate().map(move |(index, write)| match edit {
        StoreEdit::Rewrite(_, met) => (write, met[index].hash()),
        // A record cannot say which period to take a hash out of.
        StoreEdit::WriteBack(_) if !write.expiry.is_set() => {
            (write, Some(RowView::written_by(write).map_or(0, |row| row.hash(write.cell))))
        }
        _ => (write, None),
    })
}

pub struct Seals {
    file: PathBuf,
    /// The reach at the start. The tables may be ahead of a replay until it has come so far.
    first_reach: Position,
    /// The seals have the writes up to here, although the tables may lack some.
    ahead_until: Mutex<Option<Position>>,
    /// No outcome or expiry from before this counts, since the horizon of some span has passed it.
    counted_from: Mutex<Timestamp>,
    /// It may be held for milliseconds, so ordinary writes never ask for it.
    state: Mutex<State>,
}

struct State {
    families: [Stretches; Family::ALL.len()],
    /// Up to this batch, what a write has replaced need not be what the tables have. So nothing is seeded before it is drained.
    unsettled_until: Position,
    /// The spans of the node's ranges, once it has named them.
    held: Option<Vec<Span>>,
    /// For each family, keys that have been proved alone, as the sums of a busy account often are, and lay in a large stretch.
    singled_out: [BTreeSet<Vec<u8>>; Family::ALL.len()],
    /// Something has happened that may call for upkeep.
    has_changed: bool,
    /// Stretches that were found broken although nobody had asked.
    unreported: Vec<Span>,
}

impl Seals {
    /// `folder` is that of the drains, which a build without seals empties as it starts.
    pub fn open(folder: &Path, tables: &Tables) -> Result<Self, Error> {
        let (file, applied_position, reach) =
            (file::path_in(folder), tables.applied_position()?, tables.reach()?);
        let stored = Stored::read(&file).filter(|it| applied_position <= it.position && it.reach <= reach);
        let stored = match stored {
            Some(stored) => stored,
            None => {
                // They might pass for current once the positions have moved on.
                file::remove(&file)?;
                let is_new = |family| reach == Position(0) && !tables.has_files(family);
                let families = Family::ALL.map(|family| Stretches::new(is_new(family)));
                Stored { position: applied_position, reach, counted_from: Timestamp::default(), families }
            }
        };
        // A drain that has rows raises the reach first, so the batches beyond that had none.
        let last_write = stored.position.min(stored.reach);
        let state = State {
            families: stored.families,
            unsettled_until: reach,
            held: None,
            singled_out: Default::default(),
            has_changed: true,
            unreported: vec![],
        };
        tables.expiry.lock().limit = stored.counted_from;
        Ok(Self {
            file,
            first_reach: reach,
            ahead_until: (applied_position < last_write).then_some(last_write).into(),
            counted_from: stored.counted_from.into(),
            state: state.into(),
        })
    }

    /// The replayed batches up to this one must be drained apart from later ones. Then call [`Seals::end_replay`].
    pub fn ahead_until(&self) -> Option<Position> {
        *self.ahead_until.lock()
    }

    pub fn end_replay(&self) {
        *self.ahead_until.lock() = None;
    }

    fn is_replayed(&self, applied_position: Position) -> bool {
        applied_position >= self.first_reach && self.ahead_until().is_none()
    }

    fn counted_from(&self) -> Timestamp {
        *self.counted_from.lock()
    }

    /// Call it before the span's rows change. What is left of a stretch that reaches beyond it is unsealed too, and stays broken.
    pub fn unseal(&self, span: &Span) {
        let mut state = self.state.lock();
        state.has_changed = true;
        Family::ALL
            .into_iter()
            .for_each(|family| state.families[family as usize].unseal(&family.bounds(span)));
    }

    /// No stretch is seeded until this batch is drained.
    pub fn seed_nothing_before(&self, position: Position) {
        let mut state = self.state.lock();
        state.unsettled_until = state.unsettled_until.max(position);
    }

    /// Takes the rows of the broken stretches as right, within a span or a listing. Call [`Self::seed_nothing_before`] first.
    pub fn reseal(&self, span: &Span) {
        let mut state = self.state.lock();
        state.has_changed = true;
        for (family, keys) in bounds_of(span) {
            let stretches = &mut state.families[family as usize];
            for index in stretches.overlapping(&keys).rev() {
                if stretches[index].is_broken {
                    stretches.unseal(&stretches.keys_within(index, &keys));
                }
            }
        }
    }

    pub fn expire(&self, before: Timestamp) {
        let mut counted_from = self.counted_from.lock();
        *counted_from = before.max(*counted_from);
    }

    /// Whether compaction could drop more outcomes if the seals were stored.
    pub fn hold_back_expiry(&self, tables: &Tables) -> bool {
        let counted_from = self.counted_from();
        tables.expiry.lock().limit < counted_from
    }

    /// Whether any of its sealed stretches has had a row with a lifetime.
    pub fn has_lifetimes(&self, family: Family) -> bool {
        self.state.lock().families[family as usize]
            .iter()
            .flat_map(|it| &it.seal)
            .any(|seal| seal.has_lifetimes)
    }

    pub fn set_held(&self, spans: &[&Span]) {
        let mut state = self.state.lock();
        (state.held, state.has_changed) = (Some(spans.iter().copied().cloned().collect()), true);
    }

    pub fn counts(&self, tables: &Tables) -> Result<SealCounts, Error> {
        let (lost, state, mut counts) =
            (Losses::noted_in(&tables.db)?, self.state.lock(), SealCounts::default());
        for (family, stretches) in Family::ALL.into_iter().zip(&state.families) {
            let holed = stretches.marks(family, &lost);
            let held = state.held.as_ref().map(|held| stretches.marks(family, held));
            for (index, stretch) in stretches.iter().enumerate() {
                *match stretch {
                    _ if held.as_ref().is_some_and(|held| !held[index]) => continue,
                    _ if stretch.is_broken => &mut counts.broken,
                    _ if stretch.seal.is_none() || holed[index] => &mut counts.unsealed,
                    _ => &mut counts.sealed,
                } += 1;
            }
        }
        Ok(counts)
    }

    /// Makes them durable, and only then lets compaction drop the outcomes that they no longer count.
    fn store(&self, tables: &Tables, stored: &Stored) -> io::Result<()> {
        stored.write(&self.file, &tables.budget)?;
        tables.expiry.lock().limit = stored.counted_from;
        Ok(())
    }
}
