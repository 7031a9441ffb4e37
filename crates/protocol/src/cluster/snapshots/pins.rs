//! A holder's part in a snapshot.
//!
//! Its store *pins* all rows between two batches, when none has a write as late as the snapshot's time will be. The writes that follow
//! are watched, until the replica has every one below that time. The pinned rows and those writes are then the cut (V2). Keys
//! whose rows are cleared or replaced are given up (V3).

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rangemap::{RangeMap, RangeSet};
use tessera_model::{Age, Instant, Key, NodeId, Position, RangeId, Span, Timestamp};

use super::overlay::Overlay;
use super::tell;
use crate::context::Context;
use crate::format::disk::{Headroom, StoreEdit, StoreWork};
use crate::format::snapshot::{AboutSnapshot, Correction, LIFETIME_MAX, PinId, Selection, SnapshotId};
use crate::replica::{Replica, Replicas};

/// Half of them are what one caller can have.
const PLACES_MAX: usize = 128;
/// So many sendings of one opening share a place.
const TWINS_MAX: usize = 4;
/// So many closed families are remembered, to refuse a sending of theirs that comes late.
const CLOSED_MAX: usize = 4096;
/// So many ranges are fenced in one turn, so that no transaction waits behind all of a node's.
const FENCES_MAX: usize = 32;

#[derive(Default)]
pub(super) struct Pins {
    all: BTreeMap<SnapshotId, Pin>,
    closed: VecDeque<SnapshotId>,
    last: PinId,
    next_at: Instant,
    /// The last turn has fenced as many ranges as it may.
    has_more_to_fence: bool,
}

struct Pin {
    opener: NodeId,
    spans: RangeSet<Key>,
    since: Instant,
    lifetime: Duration,
    /// The turn in which the other holders were probed for the opener, and the ranges that have yet to hear a quorum.
    probe: Option<(u64, Vec<RangeId>)>,
    /// `None` while it waits for its moment.
    rows: Option<PinnedRows>,
}

struct PinnedRows {
    id: PinId,
    /// The store has been given the pin, and has made it.
    is_given: bool,
    is_stored: bool,
    /// They have no write this late.
    unwritten: Timestamp,
    /// The snapshot's age. Until that is known, it is the least for which the store still has all rows.
    age: Age,
    /// The snapshot's time, and when to fence it.
    cut: Option<(Timestamp, Instant)>,
    /// The keys whose writes are watched, and those that can be read.
    unready: RangeMap<Key, Unready>,
    ready: RangeMap<Key, Standing>,
    overlay: Overlay,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Unready {
    standing: Standing,
    /// The batch after which no write belongs to the snapshot, once that is known.
    last_batch: Option<Position>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Standing {
    pub is_witness: bool,
}

pub(super) enum Unreadable {
    Yet,
    ForGood,
}

/// What a store needs for a page.
pub(super) struct Readable {
    pub pin: PinId,
    pub selection: Selection,
    pub age: Age,
    pub corrections: Vec<(Key, Correction)>,
    pub standing: Standing,
}

impl Pins {
    pub fn on_request(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: SnapshotId,
        spans: &[Span],
        lifetime: Duration,
    ) {
        if self.closed.contains(&id.family()) {
            return tell(context, from, id, AboutSnapshot::Release);
        } else if context.node.headroom < Headroom::Ample {
            return tell(context, from, id, AboutSnapshot::DiskShort);
        } else if !self.all.contains_key(&id) && !self.has_room_for(id) {
            return tell(context, from, id, AboutSnapshot::TooMany);
        }
        let pin = self.all.entry(id).or_insert_with(|| Pin {
            opener: from,
            spans: spans.iter().map(Span::keys).collect(),
            since: context.now(),
            lifetime: lifetime.min(LIFETIME_MAX),
            probe: None,
            rows: None,
        });
        if pin.time().is_none() {
            pin.probe(context);
        }
    }

    /// A caller gets another only while it has fewer than are free. So it takes at most half of what the others leave.
    fn has_room_for(&self, id: SnapshotId) -> bool {
        let ids = Vec::from_iter(self.ids());
        let families = ids.chunk_by(|one, other| one.family() == other.family());
        let places = Vec::from_iter(families.flat_map(|family| family.chunks(TWINS_MAX)));
        let own = places.iter().filter(|place| place[0].caller() == id.caller()).count();
        own < PLACES_MAX - places.len()
            || places.iter().any(|place| place[0].family() == id.family() && place.len() < TWINS_MAX)
    }

    pub fn on_cut(&mut self, context: &mut Context, from: NodeId, id: SnapshotId, time: Timestamp, age: Age) {
        context.clock.observe(time);
        let pin = self.all.get_mut(&id);
        let rows = pin.and_then(|pin| pin.rows.as_mut().inspect(|_| pin.probe = None));
        let Some(rows) = rows.filter(|rows| rows.unwritten <= time && rows.age <= age) else {
            self.end(context, |other| other == id);
            return tell(context, from, id, AboutSnapshot::Ready(vec![]));
        };
        if rows.cut.is_none() {
            rows.age = age;
            rows.cut = Some((time, context.now() + context.timing.cut_grace()));
            rows.overlay.sort(time, |key| rows.unready.contains_key(&Key::new(key)));
        }
        let ready = rows.ready.iter().map(|(keys, _)| Span::from(keys.clone()));
        tell(context, from, id, AboutSnapshot::Ready(ready.collect()));
    }

    pub fn release(&mut self, context: &mut Context, which: SnapshotId) {
        self.end(context, |id| which.covers(id));
        if which == which.family() && !self.closed.contains(&which) {
            self.closed.truncate(CLOSED_MAX - 1);
            self.closed.push_front(which);
        }
    }

    fn end(&mut self, context: &mut Context, is_meant: impl Fn(SnapshotId) -> bool) {
        let rows = self.all.extract_if(.., |&id, _| is_meant(id)).filter_map(|(_, pin)| pin.rows);
        context.output.store.extend(rows.map(|rows| StoreWork::Unpin(rows.id)));
    }

    pub fn ids(&self) -> impl Iterator<Item = SnapshotId> {
        self.all.keys().copied()
    }

    /// The openers of the pins that are not ready, and may be other sendings of the same opening as this one.
    pub fn rivals(&self, id: SnapshotId) -> impl Iterator<Item = NodeId> {
        let own = self.all.get(&id);
        let is_alike =
            move |pin: &Pin| own.is_some_and(|own| (&own.spans, own.lifetime) == (&pin.spans, pin.lifetime));
        let is_opening = |pin: &Pin| pin.rows.as_ref().is_none_or(|rows| rows.ready.is_empty());
        let callers = self.all.iter().filter(move |(other, _)| other.caller() == id.caller());
        callers.map(|(_, pin)| pin).filter(move |pin| is_opening(pin) && is_alike(pin)).map(|pin| pin.opener)
    }

    /// Some keys that the pin still has, once it knows its time.
    pub fn first_keys(&self, id: SnapshotId) -> Option<Span> {
        let rows = self.all.get(&id)?.rows.as_ref().filter(|rows| rows.cut.is_some())?;
        let keys = rows.ready.iter().map(|it| it.0).chain(rows.unready.iter().map(|it| it.0)).next()?;
        Some(keys.clone().into())
    }

    pub fn give_up(&mut self, id: SnapshotId, span: &Span) {
        self.all.get_mut(&id).into_iter().flat_map(|pin| &mut pin.rows).for_each(|rows| rows.give_up(span));
    }

    pub fn on_stored(&mut self, id: PinId) {
        self.pinned_rows().filter(|rows| rows.id == id).for_each(|rows| rows.is_stored = true);
    }

    fn pinned_rows(&mut self) -> impl Iterator<Item = &mut PinnedRows> {
        self.all.values_mut().flat_map(|pin| &mut pin.rows)
    }

    #[inline]
    pub fn watch(&mut self, context: &Context, work: &[StoreWork]) {
        for rows in self.pinned_rows() {
            for work in work {
                match work {
                    StoreWork::Pin(id, _) => rows.is_given |= *id == rows.id,
                    StoreWork::Write(batch) if rows.is_given => {
                        batch.edits.iter().for_each(|edit| rows.watch(edit))
                    }
                    _ => {}
                }
            }
            if rows.overlay.bytes() > context.limits.overlay_bytes() {
                rows.unready.clear();
            }
        }
    }

    pub fn tend(&mut self, context: &mut Context, replicas: &mut Replicas) {
        let ended = Vec::from_iter(self.ids().filter(|id| self.all[id].has_ended(context)));
        self.end(context, |id| ended.contains(&id));
        let (may_pin, mut fences_left) = (self.next_at <= context.now(), FENCES_MAX);
        for (&id, pin) in &mut self.all {
            let is_new = may_pin && pin.rows.is_none();
            if is_new {
                (self.last.0, self.next_at) = (self.last.0 + 1, context.now() + context.timing.pin_spacing());
                pin.rows = Some(PinnedRows::take(context, replicas, self.last, &pin.spans));
            }
            pin.answer_probe(context, replicas, id, is_new);
            let ready =
                pin.rows.as_mut().map_or(vec![], |rows| rows.resolve(context, replicas, &mut fences_left));
            if !ready.is_empty() {
                tell(context, pin.opener, id, AboutSnapshot::Ready(ready));
            }
        }
        self.has_more_to_fence = fences_left == 0;
    }

    pub fn pause(&self, context: &Context) -> Option<Duration> {
        let pause = |pin: &Pin| {
            let age = if self.has_more_to_fence { Duration::ZERO } else { context.now() - pin.since };
            match &pin.rows {
                Some(rows) if rows.cut.is_some() && rows.unready.is_empty() => context.timing.fence,
                _ => context.timing.snapshot_pause(age),
            }
        };
        self.all.values().map(pause).min()
    }

    /// It narrows the selection to what it can give in one piece.
    pub fn open(&self, id: SnapshotId, selection: &Selection) -> Result<Readable, Unreadable> {
        let rows = self.all.get(&id).and_then(|pin| pin.rows.as_ref()).ok_or(Unreadable::ForGood)?;
        let Some((mut selection, &standing)) = first_piece(&rows.ready, selection) else {
            return Err(
                first_piece(&rows.unready, selection).map_or(Unreadable::ForGood, |_| Unreadable::Yet)
            );
        };
        let corrections = rows.overlay.corrections_for(&mut selection);
        Ok(Readable { pin: rows.id, selection, age: rows.age, corrections, standing })
    }

    /// Whether the store has had nothing since the pin that could have taken rows of the span from under it.
    pub fn is_intact(&self, id: SnapshotId, pin: PinId, span: &Span) -> bool {
        let rows = self.all.get(&id).and_then(|pin| pin.rows.as_ref());
        rows.is_some_and(|rows| rows.id == pin && rows.ready.gaps(&span.keys()).next().is_none())
    }
}

/// The start of the selection, if the map has it.
fn first_piece<'a, T>(map: &'a RangeMap<Key, T>, selection: &Selection) -> Option<(Selection, &'a T)> {
    let (keys, value) = selection.first_of(map.overlapping(selection.span.keys()))?;
    let is_first =
        if selection.reverse { selection.span.end <= keys.end } else { keys.start <= selection.span.start };
    is_first.then(|| (selection.within(&Span::from(keys.clone())), value))
}

impl Pin {
    fn time(&self) -> Option<Timestamp> {
        Some(self.rows.as_ref()?.cut?.0)
    }

    /// V5: old rows cannot be compacted away while they are pinned, so a pin makes way for writes.
    fn has_ended(&self, context: &Context) -> bool {
        let age = context.now() - self.since;
        let lasts = match self.rows.as_ref().filter(|rows| rows.cut.is_some()) {
            None => context.timing.cut_patience(),
            // Its opener may be waiting for it, however short its lifetime is.
            Some(rows) if !rows.unready.is_empty() => self.lifetime.max(context.timing.request),
            Some(rows) if rows.ready.is_empty() => Duration::ZERO,
            Some(_) => self.lifetime,
        };
        age >= lasts || context.node.headroom < Headroom::Ample
    }

    /// As for any cut (C3).
    fn probe(&mut self, context: &mut Context) {
        let map = context.map.clone();
        let ranges =
            Vec::from_iter(map.held_by(context.me).filter(|range| self.spans.overlaps(&range.span.keys())));
        ranges.iter().flat_map(|range| range.holders()).for_each(|node| context.probe(node));
        self.probe = Some((context.turn(), ranges.iter().map(|range| range.id).collect()));
    }

    fn answer_probe(&mut self, context: &mut Context, replicas: &Replicas, id: SnapshotId, is_new: bool) {
        let (Some(rows), Some((turn, ranges))) = (&self.rows, &mut self.probe) else { return };
        let (mut heard, mut time) = (vec![], rows.unwritten);
        ranges.retain(|&range| {
            let Some(replica) = replicas.find(range) else { return false };
            let has_heard = replica.has_heard_a_quorum(context, *turn);
            if has_heard {
                heard.push(replica.range().span.clone());
                time = time.max(replica.unwritten());
            }
            !has_heard
        });
        if is_new || !heard.is_empty() {
            tell(context, self.opener, id, AboutSnapshot::Pinned(heard, time));
        }
    }
}

impl PinnedRows {
    fn take(context: &mut Context, replicas: &Replicas, id: PinId, spans: &RangeSet<Key>) -> Self {
        let (mut unready, mut unwritten) = (RangeMap::new(), Timestamp::default());
        let mut age = Age(context.map.horizon());
        let held = context.map.held_by(context.me).map(|range| replicas.get(range.id));
        for replica in held.filter(|replica| replica.is_filled() && !replica.range().is_system()) {
            let span = &replica.range().span;
            for keys in spans.overlapping(span.keys()) {
                let standing = Standing { is_witness: replica.is_witness() };
                unready.insert(
                    span.intersect(&keys.clone().into()).keys(),
                    Unready { standing, last_batch: None },
                );
                unwritten = unwritten.max(replica.unwritten());
                age = age.max(replica.least_age());
            }
        }
        context.output.store.push(StoreWork::Pin(id, age));
        let (ready, overlay) = Default::default();
        Self { id, is_given: false, is_stored: false, unwritten, age, cut: None, unready, ready, overlay }
    }

    fn give_up(&mut self, span: &Span) {
        self.unready.remove(span.keys());
        self.ready.remove(span.keys());
    }

    fn watch(&mut self, edit: &StoreEdit) {
        if let StoreEdit::Clear(span) | StoreEdit::Install(_, span) = edit
            && !span.is_empty()
        {
            self.give_up(span);
        }
        match (edit.writes().filter(|_| !self.unready.is_empty()), self.cut) {
            (Some(writes), Some((time, _))) => {
                self.overlay.add(writes, time, |key| self.unready.contains_key(&Key::new(key)))
            }
            (Some(writes), None) => self.overlay.keep(writes),
            (None, _) => {}
        }
    }

    /// Returns the keys that have become ready.
    fn resolve(
        &mut self,
        context: &mut Context,
        replicas: &mut Replicas,
        fences_left: &mut usize,
    ) -> Vec<Span> {
        let Some((time, fence_at)) = self.cut else { return vec![] };
        let (map, mut ready) = (context.map.clone(), vec![]);
        for (keys, Unready { standing, last_batch }) in self.unready.clone() {
            let span = Span::from(keys);
            if let Some(last_batch) = last_batch {
                if self.is_stored && last_batch <= context.journal.stored() {
                    self.unready.remove(span.keys());
                    self.ready.insert(span.keys(), standing);
                    ready.push(span);
                }
                continue;
            }
            for range in map.ranges_over(&span) {
                let keys = range.span.intersect(&span).keys();
                match replicas.find(range.id) {
                    None => self.unready.remove(keys),
                    Some(replica) if replica.has_all_before(time) => {
                        self.unready.insert(keys, Unready::resolved(standing, replica));
                        // Otherwise the last batch might wait long for a sync, and then for the store.
                        context.journal.hurry();
                    }
                    Some(_) if *fences_left > 0 && fence_at <= context.now() => {
                        *fences_left -= usize::from(replicas.fence_one(context, range.id, time))
                    }
                    Some(_) => {}
                }
            }
        }
        ready
    }
}

impl Unready {
    fn resolved(pinned: Standing, replica: &Replica) -> Self {
        let standing = Standing { is_witness: pinned.is_witness && replica.is_witness() };
        Self { standing, last_batch: Some(replica.last_edit()) }
    }
}
