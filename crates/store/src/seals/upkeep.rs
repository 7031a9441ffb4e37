//! Seeds the stretches that have no seal, cuts those that have grown or lie across a range's edge, and joins small ones.
//!
//! Each step keeps drains out, so the tables under a stretch change meanwhile only if it is unsealed, which voids the step.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use tessera_budget::Work;
use tessera_model::{Position, Span};

use super::pass::Pass;
use super::stretches::{Stretch, Stretches, span_of};
use super::suffixes::Suffixes;
use super::sums::{Seal, Sums};
use crate::cell::{Bounds, Family};
use crate::damage::Losses;
use crate::rows::Rows;
use crate::{Error, Store};

/// A family is cut into about so many stretches, within the sizes below. Their size then grows with the family's, so rows that
/// pile up evenly are never read again for a cut.
const STRETCHES: u64 = 8 << 10;
const STRETCH_BYTES_MIN: u64 = 64 << 10;
const STRETCH_BYTES_MAX: u64 = 8 << 20;
/// A stretch is cut once it has so many times that size, or the bytes below. Each cut reads it again, and short keys are proved
/// far more often than what piles up.
const GROWTH_MAX: [u64; Family::ALL.len()] = [8, 32, 32];
const GROWN_BYTES_MAX: u64 = 64 << 20;
/// A store with a small buffer has small stretches too.
const STRETCHES_PER_BUFFER: u64 = 32;
/// One step seeds about this much, or else one stretch.
const SEEDED_BYTES: u64 = 1 << 20;

enum Task {
    /// An unsealed stretch has lost rows, which must not keep the rest of it from being seeded.
    Part(Bounds),
    Read,
    Join,
}

/// One round over one family.
struct Round<'a> {
    rows: &'a Rows,
    family: Family,
    stretch_bytes: u64,
    /// Of the node's ranges. `None` until it has named them.
    edges: Option<BTreeSet<Vec<u8>>>,
    /// Around the keys that are to have stretches of their own.
    fine_edges: BTreeSet<Vec<u8>>,
    /// It has done something that a crash had better not undo, which a cut that only makes proofs shorter is not.
    has_news: bool,
}

impl Store {
    /// It costs nothing, and is false while the store is idle.
    pub fn seals_need_tending(&self) -> bool {
        self.rows.seals.state.lock().has_changed
    }

    /// Does all that the seals need, for as long as `goes_on` says so. Returns the stretches that it has found broken.
    /// One thread at a time.
    pub fn tend_seals(&self, goes_on: impl Fn() -> bool) -> Result<Vec<Span>, Error> {
        let rows = &*self.rows;
        let unsettled_until = rows.seals.state.lock().unsettled_until;
        if rows.newest().applied_position() < unsettled_until
            || !std::mem::take(&mut rows.seals.state.lock().has_changed)
        {
            return Ok(vec![]);
        }
        let tended = self.tend_all_families(unsettled_until, &goes_on);
        rows.seals.state.lock().has_changed |= tended.is_err() || !goes_on();
        tended.map(|()| std::mem::take(&mut rows.seals.state.lock().unreported))
    }

    fn tend_all_families(&self, unsettled_until: Position, goes_on: impl Fn() -> bool) -> Result<(), Error> {
        let rows = &*self.rows;
        if rows.tables.applied_position()? < unsettled_until {
            rows.drain()?;
        }
        let mut has_news = false;
        let least_bytes = STRETCH_BYTES_MIN.min(rows.buffer_bytes as u64 / STRETCHES_PER_BUFFER).max(1);
        for family in Family::ALL {
            let ends =
                |span: &Span| [family.bounds(span)].into_iter().flat_map(|keys| [keys.start, keys.end]);
            let edges =
                rows.seals.state.lock().held.as_ref().map(|held| held.iter().flat_map(ends).collect());
            let singled_out = rows.seals.state.lock().singled_out[family as usize].clone();
            let fine_edges =
                singled_out.into_iter().flat_map(|key| [[&key[..], &[0]].concat(), key]).collect();
            let stretch_bytes =
                (rows.tables.family_bytes(family) / STRETCHES).clamp(least_bytes, STRETCH_BYTES_MAX);
            let (mut round, mut next) =
                (Round { rows, family, stretch_bytes, edges, fine_edges, has_news }, Some(vec![]));
            while let Some(key) = next.take().filter(|_| goes_on()) {
                next = round.step(&key)?;
            }
            has_news = round.has_news;
        }
        if has_news {
            rows.store_seals()?;
        }
        Ok(())
    }
}

impl Round<'_> {
    /// Does the first task from this key on, and returns the key from which to look for the next.
    fn step(&mut self, from: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let (rows, family) = (self.rows, self.family as usize);
        let _no_drain = rows.hold_drains();
        let lost = Losses::noted_in(&rows.tables.db)?;
        let (applied_position, mut state) = (rows.tables.applied_position()?, rows.seals.state.lock());
        if applied_position < state.unsettled_until || rows.seals.ahead_until().is_some() {
            state.has_changed = true;
            return Ok(None);
        }
        let stretches = &mut state.families[family];
        let holes: Vec<_> = lost.iter().map(|span| self.family.bounds(span)).collect();
        let task = |index| Some((index, self.task(stretches, index, &holes)?));
        let Some((index, task)) = (stretches.index_of(from)..stretches.len()).find_map(task) else {
            return Ok(None);
        };
        let stretch = stretches[index].clone();
        match task {
            Task::Part(hole) => stretches.unseal(&hole),
            Task::Join => {
                let mut seal = Seal::default();
                stretches[index..index + 2].iter().flat_map(|it| &it.seal).for_each(|it| seal.merge(it));
                stretches.replace(index..index + 2, [Stretch::new(stretch.start.clone(), Some(seal))]);
            }
            Task::Read => {
                drop(state);
                return self.read(&stretch).map(Some);
            }
        }
        Ok(Some(stretch.start))
    }

    fn task(&self, stretches: &Stretches, index: usize, holes: &[Bounds]) -> Option<Task> {
        let hole_in = |index: usize| {
            holes.iter().find(|hole| *hole.start < *stretches.end(index) && stretches[index].start < hole.end)
        };
        let (stretch, end) = (&stretches[index], stretches.end(index));
        if stretch.is_broken {
            return None;
        } else if let Some(hole) = hole_in(index) {
            let within = stretches.keys_within(index, hole);
            return (stretch.seal.is_none() && within != stretches.keys(index)).then_some(Task::Part(within));
        }
        let Some(bytes) = stretch.seal.as_ref().map(|seal| seal.sums.bytes()) else {
            return Some(Task::Read);
        };
        let bytes_max = (GROWTH_MAX[self.family as usize] * self.stretch_bytes).min(GROWN_BYTES_MAX);
        if bytes > bytes_max.max(2 * stretch.first_bytes)
            || self.edge_after(&stretch.start).is_some_and(|edge| edge < end)
        {
            return Some(Task::Read);
        }
        let next = stretches.get(index + 1).filter(|next| !next.is_broken)?.seal.as_ref()?;
        let is_small = 2 * (bytes + next.sums.bytes()) < self.stretch_bytes;
        (is_small
            && !self.edges.as_ref()?.contains(end)
            && !self.fine_edges.contains(end)
            && hole_in(index + 1).is_none())
        .then_some(Task::Join)
    }

    fn edge_after(&self, key: &[u8]) -> Option<&[u8]> {
        self.edges.iter().chain([&self.fine_edges]).filter_map(|edges| first_after(edges, key)).min()
    }

    /// Seals the rows of a stretch in pieces: all of them if they add up to its seal, or the first ones if it has none.
    /// Returns where those end.
    fn read(&mut self, stretch: &Stretch) -> Result<Vec<u8>, Error> {
        let (rows, family) = (self.rows, self.family);
        let mut pass = Pass::begin(rows, family, &stretch.start);
        if pass.stretch.id != stretch.id {
            return Ok(stretch.start.clone());
        }
        let bytes_max = if stretch.seal.is_some() { u64::MAX } else { SEEDED_BYTES };
        let (pieces, unread) = self.cut(&mut pass, bytes_max)?;
        let keys = stretch.start.clone()..unread.clone().unwrap_or_else(|| pass.keys.end.clone());
        if stretch.seal.is_none() {
            // Or the rows that a changed key hides would be sealed as absent.
            rows.tables.budget.read(Work::Flush, || pass.check_order(&keys.end))?;
        }
        let mut found = Sums::default();
        pieces.iter().for_each(|(_, seal)| found.merge(&seal.sums));

        let mut state = rows.seals.state.lock();
        let is_sound =
            stretch.seal.as_ref().is_none_or(|it| it.sums.minus(&found).is_zero(rows.seals.counted_from()));
        let stretches = &mut state.families[family as usize];
        let Some(index) = stretches.find(stretch) else { return Ok(keys.start) };
        self.has_news |= !is_sound
            || stretch.seal.is_none()
            || self
                .edges
                .as_ref()
                .and_then(|edges| first_after(edges, &keys.start))
                .is_some_and(|it| *it < *keys.end);
        if is_sound {
            let pieces = pieces.into_iter().map(|(start, seal)| Stretch::new(start, Some(seal)));
            stretches.replace(index..index + 1, pieces.chain(unread.map(|start| Stretch::new(start, None))));
        } else {
            stretches.get_mut(index).is_broken = true;
            state.unreported.push(span_of(family, &keys));
        }
        Ok(keys.end)
    }

    /// Returns the start and the seal of each piece, and where it has stopped if that is before the stretch's end.
    #[expect(clippy::type_complexity, reason = "it has one caller")]
    fn cut(&self, pass: &mut Pass, bytes_max: u64) -> Result<(Vec<(Vec<u8>, Seal)>, Option<Vec<u8>>), Error> {
        let (family, end) = (self.family, pass.keys.end.clone());
        let counted_from = self.rows.seals.counted_from();
        let (mut pieces, mut unread) = (vec![(pass.keys.start.clone(), Seal::default())], None);
        let (mut edge, mut last) = (self.edge_after(&pass.keys.start), pass.keys.start.clone());
        let (mut piece_bytes, mut all_bytes) = (0, 0);
        // The pass counts as a flush, since a drain may be waiting for it.
        pass.read(Work::Flush, |key, row, bytes| {
            while let Some(passed) = edge.filter(|edge| *edge <= key) {
                pieces.push((passed.to_vec(), Seal::default()));
                (edge, piece_bytes) = (self.edge_after(passed), 0);
            }
            if piece_bytes > 0 && piece_bytes + bytes as u64 > self.stretch_bytes {
                let shared = last.iter().zip(key).take_while(|(one, other)| one == other).count();
                let start = key[..key.len().min(shared + 1)].to_vec();
                if all_bytes >= bytes_max {
                    unread = Some(start);
                    return false;
                }
                pieces.push((start, Seal::default()));
                piece_bytes = 0;
            }
            let seal = &mut pieces.last_mut().expect("there is a first").1;
            seal.note(family, row);
            if row.time >= counted_from {
                seal.sums.take_in(row, bytes as i64);
                seal.suffixes.add(Suffixes::of(family, key));
            }
            (piece_bytes, all_bytes) = (piece_bytes + bytes as u64, all_bytes + bytes as u64);
            key.clone_into(&mut last);
            true
        })?;
        while let Some(passed) = edge.filter(|edge| unread.is_none() && **edge < *end) {
            pieces.push((passed.to_vec(), Seal::default()));
            edge = self.edge_after(passed);
        }
        // A key that is out of order would put the stretches out of order.
        if !pieces.is_sorted_by(|one, next| one.0 < next.0)
            || unread.as_ref().is_some_and(|it| *it <= pieces[pieces.len() - 1].0)
        {
            return Err(Error::WrongRow(last));
        }
        Ok((pieces, unread))
    }
}

fn first_after<'a>(edges: &'a BTreeSet<Vec<u8>>, key: &[u8]) -> Option<&'a [u8]> {
    edges.range::<[u8], _>((Excluded(key), Unbounded)).next().map(|edge| &edge[..])
}
