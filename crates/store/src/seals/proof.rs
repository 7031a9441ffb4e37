//! Whether stretches add up to their seals.

use tessera_budget::Work;
use tessera_model::{Cell, Span};

use super::pass::Pass;
use super::stretches::{bounds_of, span_of};
use super::sums::{Sums, Term};
use crate::cell::{self, Bounds, Family, SHORT_KEY_BYTES_MAX};
use crate::damage::Losses;
use crate::rows::Rows;
use crate::{Error, Store};

/// One call stops after the stretch in which it has read so much. Finding a stretch in all tables costs about as much as
/// reading the smallest.
const PROOF_BYTES: u64 = 1 << 20;
const STRETCH_BYTES_MIN: u64 = 16 << 10;
/// A key that is proved alone gets a stretch of its own if it lies in a larger one than this. Those of the keys that are forgotten
/// are joined again.
const SHARED_BYTES_MAX: u64 = 512 << 10;
const SINGLED_OUT_MAX: usize = 4 << 10;
/// All writes wait for the proof of a stretch at the edge of a clear or an install, and so much takes about 25 ms.
const EDGE_BYTES_MAX: u64 = 4 << 20;

/// Each span is one of values, or a [listing](Span::listing) of outcomes.
#[derive(Debug, Default)]
pub struct Proof {
    /// The stretches that do not add up.
    pub broken: Vec<Span>,
    /// Those that have no seal yet, or have lost rows. Nothing is known of them.
    pub unsealed: Vec<Span>,
    /// What is left to be proved.
    pub rest: Vec<Span>,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Sound,
    Broken,
    Unsealed,
}

impl Proof {
    /// Proves the stretch that has this key, and returns its keys and its size.
    fn add(&mut self, rows: &Rows, family: Family, key: &[u8]) -> Result<(Bounds, u64), Error> {
        let (verdict, keys, bytes) = prove(rows, family, key)?;
        match verdict {
            Verdict::Sound => {}
            Verdict::Broken => self.broken.push(span_of(family, &keys)),
            Verdict::Unsealed => self.unsealed.push(span_of(family, &keys)),
        }
        Ok((keys, bytes))
    }
}

impl Store {
    /// Proves the first stretches that overlap these spans, with all writes so far. It holds up no other work.
    pub fn prove(&self, spans: Vec<Span>) -> Result<Proof, Error> {
        self.prove_up_to(spans, usize::MAX)
    }

    /// The same, but without the family of long keys unless one of so many bytes belongs to it.
    pub(crate) fn prove_up_to(&self, mut spans: Vec<Span>, longest_key: usize) -> Result<Proof, Error> {
        let (mut proof, mut bytes) = (Proof::default(), 0);
        let mut proved = Family::ALL.map(|_| Bounds::default());
        spans.reverse();
        while bytes < PROOF_BYTES
            && let Some(span) = spans.pop()
        {
            // The stretch that ends first goes first. One of the other family that reaches beyond it overlaps the rest.
            let mut parts = bounds_of(&span);
            parts.retain(|(family, _)| *family != Family::Long || longest_key > SHORT_KEY_BYTES_MAX);
            let end_of = |(family, keys): &(Family, Bounds)| {
                let stretches = &self.rows.seals.state.lock().families[*family as usize];
                stretches.end(stretches.index_of(&keys.start)).min(&keys.end).to_vec()
            };
            let ends: Vec<_> = parts.iter().map(end_of).collect();
            let Some(end) = ends.iter().min().filter(|_| !span.is_empty()) else { continue };
            for ((family, keys), _) in parts.iter().zip(&ends).filter(|(_, other)| *other == end) {
                let (proved, mut key) = (&mut proved[*family as usize], keys.start.clone());
                while key < *end {
                    if !proved.contains(&key) {
                        let (keys, more) = proof.add(&self.rows, *family, &key)?;
                        if more > SHARED_BYTES_MAX && span == Span::only(&span.start) {
                            single_out(&self.rows, *family, &key);
                        }
                        (*proved, bytes) = (keys, bytes + more.max(STRETCH_BYTES_MIN));
                    }
                    key.clone_from(&proved.end);
                }
            }
            let (family, keys) = &parts[0];
            if *end < keys.end {
                spans.push(Span { start: span_of(*family, &(end.clone()..end.clone())).start, ..span });
            }
        }
        spans.reverse();
        Ok(Proof { rest: spans, ..proof })
    }

    /// Proves what a read of [cells](tessera_format::disk::ReadWork::Cells) has gone through, as if it were a chunk of a
    /// copy. Returns the stretches that do not add up.
    pub fn prove_cells(
        &self,
        span: &Span,
        first: Option<&Cell>,
        next: Option<&Cell>,
    ) -> Result<Vec<Span>, Error> {
        let (mut broken, are_outcomes) = (vec![], matches!(first, Some(Cell::Outcome(_))));
        let next = next.filter(|next| matches!(next, Cell::Outcome(_)) == are_outcomes);
        for &family in if are_outcomes { &[Family::Outcomes][..] } else { &Family::VALUES } {
            let whole = family.bounds(span);
            // The cursor before the first outcome is no row's.
            let first = first.filter(
                |it| !matches!(it, Cell::Outcome(id) if id.home == span.start && id.uuid.0 == [0; 16]),
            );
            let key = |cell: Option<&Cell>, or: &Vec<u8>| {
                cell.map_or_else(|| or.clone(), |cell| cell::key(cell.view()))
            };
            let read = key(first, &whole.start)..key(next, &whole.end);
            broken.extend(chunk_proof(&self.rows, family, &read, &whole)?.broken);
        }
        Ok(broken)
    }
}

fn single_out(rows: &Rows, family: Family, key: &[u8]) {
    let mut state = rows.seals.state.lock();
    let keys = &mut state.singled_out[family as usize];
    if keys.len() >= SINGLED_OUT_MAX {
        keys.clear();
    }
    state.has_changed |= keys.insert(key.to_vec());
}

/// For a chunk that has read these of the keys of its `whole` copy. A stretch that takes many chunks is proved after its first
/// and after its last, and those between fail only if it is known to be broken.
pub fn chunk_proof(rows: &Rows, family: Family, read: &Bounds, whole: &Bounds) -> Result<Proof, Error> {
    let (mut proof, mut unproved) = (Proof::default(), read.clone());
    if whole.start < read.start && read.end < whole.end {
        let state = rows.seals.state.lock();
        let stretches = &state.families[family as usize];
        let index = stretches.index_of(&read.start);
        let stretch = &stretches[index];
        if stretch.start < read.start
            && *read.end < *stretches.end(index)
            && stretch.seal.is_some()
            && !stretch.is_broken
        {
            return Ok(proof);
        }
    }
    while !unproved.is_empty() {
        unproved.start = proof.add(rows, family, &unproved.start)?.0.end;
    }
    Ok(proof)
}

/// Call it before a span is replaced. What is left of a stretch that lies across its edge will be seeded as it is, so this is the
/// last chance to find that broken. Few do, since they are cut at the edges of ranges within a second or so.
pub fn prove_edges(rows: &Rows, span: &Span) {
    let _urgency = rows.tables.budget.urge(Work::Copy);
    for (family, keys) in Family::ALL.map(|family| (family, family.bounds(span))) {
        for edge in [&keys.start, &keys.end].into_iter().filter(|_| !keys.is_empty()) {
            let state = rows.seals.state.lock();
            let stretches = &state.families[family as usize];
            let index = stretches.index_of(edge);
            let (stretch, whole) = (stretches[index].clone(), stretches.keys(index));
            drop(state);
            let buffered = || {
                rows.buffers().iter().map(|buffer| buffer.bytes_within(family, &whole) as u64).sum::<u64>()
            };
            let is_due = whole.start != *edge
                && !stretch.is_broken
                && stretch.seal.is_some_and(|seal| seal.sums.bytes() + buffered() <= EDGE_BYTES_MAX);
            // Damage may be the very reason why the span is replaced.
            if is_due && let Ok((Verdict::Broken, whole, _)) = prove(rows, family, edge) {
                let rest = [whole.start..keys.start.clone(), keys.end.clone()..whole.end];
                let rest = rest.iter().filter(|keys| !keys.is_empty()).map(|keys| span_of(family, keys));
                rows.seals.state.lock().unreported.extend(rest);
            }
        }
    }
}

/// Returns the verdict on the stretch that has this key, with its keys and its size.
fn prove(rows: &Rows, family: Family, key: &[u8]) -> Result<(Verdict, Bounds, u64), Error> {
    loop {
        let is_replayed = rows.seals.is_replayed(rows.newest().applied_position());
        let mut pass = Pass::begin(rows, family, key);
        let can_tell = is_replayed && holes_in(rows, family, &pass.keys)?.is_empty();
        let Some(gap) = can_tell.then(|| gap_of(rows, &mut pass, |_, _| {})).transpose()?.flatten() else {
            return Ok((
                if pass.stretch.is_broken { Verdict::Broken } else { Verdict::Unsealed },
                pass.keys,
                0,
            ));
        };
        let mut state = rows.seals.state.lock();
        let (adds_up, stretches) =
            (gap.is_zero(rows.seals.counted_from()), &mut state.families[family as usize]);
        match stretches.find(&pass.stretch) {
            Some(index) => stretches.get_mut(index).is_broken = !adds_up,
            None if adds_up => {}
            // Some of its rows may have been taken out of the buffers meanwhile.
            None => continue,
        }
        let bytes = pass.stretch.seal.map_or(0, |seal| seal.sums.bytes());
        return Ok((if adds_up { Verdict::Sound } else { Verdict::Broken }, pass.keys, bytes));
    }
}

/// What the rows are short of their seal, if they have one. `note` is shown the hash of each row, and the last for a key counts.
pub fn gap_of(
    rows: &Rows,
    pass: &mut Pass,
    mut note: impl FnMut(&[u8], Term),
) -> Result<Option<Sums>, Error> {
    let Some(seal) = pass.stretch.seal.clone() else { return Ok(None) };
    let (family, counted_from) = (pass.family, rows.seals.counted_from());
    let (undrained, mut found) = (pass.undrained()?, seal.sums.emptied());
    // A write that has met a row counts it as it met it, whatever the tables have.
    let mut met =
        undrained.iter().filter(|(_, (replaced, _))| !replaced.is_blind).map(|(key, _)| key).peekable();
    pass.read(Work::Copy, |key, row, _| {
        while met.next_if(|other| other[..] < *key).is_some() {}
        if met.peek().is_none_or(|other| other[..] != *key) && row.time >= counted_from {
            found.take_in(row, 0);
        }
        note(key, row);
        true
    })?;
    for (key, (replaced, left)) in &undrained {
        found.take_in(Term::met(family, key, replaced.hash), 0);
        note(key, *left);
    }
    Ok(Some(seal.sums.minus(&found)))
}

/// The lost keys that overlap these.
pub fn holes_in(rows: &Rows, family: Family, keys: &Bounds) -> Result<Vec<Bounds>, Error> {
    let holes = Losses::noted_in(&rows.tables.db)?.into_iter().map(|span| family.bounds(&span));
    Ok(holes.filter(|hole| hole.start < keys.end && keys.start < hole.end).collect())
}
