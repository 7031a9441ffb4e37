//! Objects that no longer count, since the ranges that they tell of were lost and recovered.
//!
//! A dead node's upload may land at any time, and the recovered slice would then contradict it. So a note names the objects of
//! the lost writers that count. Every reader looks for such notes *after* its own listing, and the recovery lists again after its
//! first note. Whatever a reader has used is therefore in that second listing, which a second note makes final.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, PoisonError};

use serde::{Deserialize, Serialize};
use tessera_model::{Key, NodeId, Span, Timestamp};

use crate::bucket::Listed;
use crate::format::head::Part;
use crate::format::name;
use crate::read::tiling::Piece;
use crate::region::span_of;
use crate::{Archive, NoteKind, Region, Result};

#[derive(Default, Serialize, Deserialize)]
struct Fence {
    /// Their objects that end after this time count only if some note has their names.
    writers: Vec<NodeId>,
    after: Timestamp,
    names: BTreeSet<String>,
    /// Its names are from a listing that followed another note.
    is_final: bool,
    /// The recovered slices. A part that reaches into one may have writes that it lacks.
    recovered: Vec<Region>,
    /// Some transaction of their times stands without its outcome.
    has_lost_outcomes: bool,
}

/// Those that have been read, by their hashes.
#[derive(Default)]
pub(crate) struct ReadFences(Mutex<BTreeMap<u128, Arc<Fence>>>);

pub(crate) struct Fences(Vec<Arc<Fence>>);

impl Fences {
    pub fn shut_out(&self, object: &str) -> bool {
        let Some(name::Parsed { to, writer: Some(writer), .. }) = name::parse(object) else { return false };
        self.0.iter().any(|fence| fence.writers.contains(&writer) && to > fence.after)
            && !self.0.iter().any(|fence| fence.names.contains(object))
    }

    /// The cut at this time may have transactions of older ids without their outcomes.
    pub fn horizon(&self, at: Timestamp) -> Timestamp {
        let lossy = self.0.iter().filter(|fence| fence.has_lost_outcomes).flat_map(|fence| &fence.recovered);
        lossy
            .filter(|region| region.times.start < at)
            .map(|region| region.times.end)
            .max()
            .unwrap_or_default()
    }

    pub fn void(&self, part: &Part) -> bool {
        self.0.iter().flat_map(|fence| &fence.recovered).any(|Region { span, times }| {
            times.start < part.to && part.from < times.end && span.overlaps(&span_of(&part.cells))
        })
    }
}

impl Archive {
    /// Call it after the listing that it is to sift.
    pub(crate) fn fences(&self) -> Result<Fences> {
        let known = || self.read_fences.0.lock().unwrap_or_else(PoisonError::into_inner);
        let fences = self.notes(NoteKind::Fence)?.into_iter().map(|note| {
            if let Some(fence) = known().get(&note.hash) {
                return Ok(fence.clone());
            }
            let fence = Arc::new(self.decoded_note(note, |content| postcard::from_bytes(content).ok())?);
            Ok(known().entry(note.hash).or_insert(fence).clone())
        });
        fences.collect::<Result<_>>().map(Fences)
    }

    /// What is left of the pieces without those keys and times for which a recovery has stored slices of its own. The
    /// listing of their slices has read the notes.
    pub(crate) fn without_replaced(&self, mut pieces: Vec<Piece>) -> Vec<Piece> {
        let fences = self.read_fences.0.lock().unwrap_or_else(PoisonError::into_inner);
        for recovered in fences.values().flat_map(|fence| &fence.recovered) {
            let is_replaced = |it: &mut Piece| {
                it.slice.object.origin.writer != NodeId(0) && !it.region.intersect(recovered).is_empty()
            };
            for Piece { slice, region } in Vec::from_iter(pieces.extract_if(.., is_replaced)) {
                pieces.extend(region.without(recovered).map(|region| Piece { slice: slice.clone(), region }));
            }
        }
        pieces
    }

    /// From now on, no new object of these nodes counts if it ends after this time. It can be stopped and called again.
    pub fn fence(&self, writers: &[NodeId], after: Timestamp) -> Result<()> {
        for is_final in [false, true] {
            let is_theirs = |object: &Listed| {
                name::parse(&object.name).is_some_and(|it| it.writer.is_some_and(|it| writers.contains(&it)))
            };
            let mut names =
                BTreeSet::from_iter(self.list_after(after)?.into_iter().filter(is_theirs).map(|it| it.name));
            let Fences(mut earlier) = self.fences()?;
            earlier.retain(|fence| fence.is_final);
            let earlier = Fences(earlier);
            names.retain(|name| !earlier.shut_out(name));
            self.put_fence(&Fence { writers: writers.to_vec(), after, names, is_final, ..Fence::default() })?;
        }
        Ok(())
    }

    pub(crate) fn note_recovered(&self, recovered: Vec<Region>, has_lost_outcomes: bool) -> Result<()> {
        self.put_fence(&Fence { recovered, has_lost_outcomes, ..Fence::default() })
    }

    /// The transactions that have lost their outcomes in these regions may have had ids up to this time, which is beyond them.
    pub fn note_lost_ids(&self, recovered: &[Region], until: Timestamp) -> Result<()> {
        let ahead = recovered.iter().filter(|region| region.times.end < until);
        let Some(start) = ahead.map(|region| region.times.start).min() else { return Ok(()) };
        // It names no keys, so it only raises the horizon.
        let span = Span { start: Key::default(), end: Key::default() };
        self.note_recovered(vec![Region { span, times: start..until }], true)
    }

    fn put_fence(&self, fence: &Fence) -> Result<()> {
        self.put_note(NoteKind::Fence, 0, &postcard::to_stdvec(fence).expect("it can be encoded")).map(drop)
    }

    /// All slices and parts that end after this time, whether or not they count.
    fn list_after(&self, time: Timestamp) -> Result<Vec<Listed>> {
        let (first, mut all) = (name::number(time.0.saturating_add(1)), Vec::new());
        let periods = self.periods(time..Timestamp::MAX)?.into_iter().map(|it| name::period(it.start));
        for folder in periods.chain([name::IDLE, name::BASES].map(String::from)) {
            all.extend(self.wait(self.bucket.list(&folder, &first))?);
        }
        Ok(all)
    }

    /// Deletes what does not count, and what a recovery has noted, of the times up to this.
    pub(crate) fn prune_recoveries(&self, before: Timestamp) -> Result<()> {
        let fences = self.fences()?;
        let times = fences.0.iter().flat_map(|it| it.recovered.iter().map(|it| it.times.start));
        let afters = fences.0.iter().filter(|it| !it.writers.is_empty()).map(|it| it.after);
        let Some(oldest) = times.chain(afters).min() else { return Ok(()) };
        let mut void = Vec::new();
        for object in self.list_after(oldest)? {
            let (name, is_base) = (object.name.clone(), object.name.starts_with(name::BASES));
            if name::parse(&name).is_some_and(|it| it.to <= before)
                && (fences.shut_out(&name)
                    || is_base && self.listed_parts(vec![object], &mut Err)?.is_empty())
            {
                void.push(name);
            }
        }
        self.wait(self.bucket.delete(void))?;
        let notes = self.notes(NoteKind::Recovery)?;
        self.delete_notes(&notes[..notes.partition_point(|note| note.number < before.0)])
    }
}
