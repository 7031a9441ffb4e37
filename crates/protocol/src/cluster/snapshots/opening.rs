//! V1: a snapshot's time is chosen after its pins are made, and comes from quorums as that of any cut does (C3).
//!
//! The opener answers once a quorum of each range is ready. Those have fenced the time, so whatever is sent later lies above it.
//!
//! The sendings of one opening wait for the same things, and would be answered together. So their openers answer in the order
//! of their ids, with a pause in which the caller can give up the others. One that names no opening cannot close those later.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rangemap::RangeSet;
use tessera_map::Map;
use tessera_model::{Age, Instant, Key, NodeId, Span, Ticket, Timestamp};

use super::pins::Pins;
use super::{generations, holders, tell};
use crate::context::Context;
use crate::format::snapshot::{AboutSnapshot, LIFETIME_MAX, SnapshotAnswer, SnapshotFailure, SnapshotId};

const OPENINGS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Openings(BTreeMap<SnapshotId, Opening>);

struct Opening {
    /// Until it is answered. It then goes on only to tell the last holders the time.
    ticket: Option<Ticket>,
    spans: Vec<Span>,
    lifetime: Duration,
    since: Instant,
    ask_at: Instant,
    /// Those that have been asked.
    nodes: BTreeSet<NodeId>,
    /// Those that have said nothing in this stage.
    awaited: BTreeSet<NodeId>,
    short_of_room: BTreeSet<NodeId>,
    /// Who has pinned which keys, and once the time is chosen, who is ready for which.
    done: BTreeMap<NodeId, RangeSet<Key>>,
    /// A quorum has yet to be seen to have done so for these keys. They are looked at from the end.
    undone: Vec<Span>,
    /// For these keys nobody has named a time yet.
    unheard: RangeSet<Key>,
    time: Timestamp,
    age: Age,
    is_chosen: bool,
    /// Its caller can close the other sendings later, so it waits for no rivals.
    is_named: bool,
    /// The nodes that are to answer first.
    rivals: BTreeSet<NodeId>,
    ready_at: Option<Instant>,
}

impl Openings {
    pub fn begin(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        id: SnapshotId,
        spans: Vec<Span>,
        lifetime: Duration,
        is_named: bool,
    ) {
        if self.0.len() >= OPENINGS_MAX {
            return context.output.snapshots.push((ticket, Err(SnapshotFailure::Overloaded)));
        }
        let spans = spans.iter().map(|span| span.intersect(&Span::data())).filter(|span| !span.is_empty());
        let unheard = RangeSet::from_iter(spans.map(|span| span.keys()));
        let spans = Vec::from_iter(unheard.iter().cloned().map(Span::from));
        let mut opening = Opening {
            ticket: Some(ticket),
            undone: spans.clone(),
            spans,
            lifetime: lifetime.min(LIFETIME_MAX),
            since: context.now(),
            ask_at: context.now(),
            nodes: BTreeSet::new(),
            awaited: BTreeSet::new(),
            short_of_room: BTreeSet::new(),
            done: BTreeMap::new(),
            unheard,
            time: Timestamp::default(),
            age: Age::default(),
            is_chosen: false,
            is_named,
            rivals: BTreeSet::new(),
            ready_at: None,
        };
        opening.ask(context, id);
        self.0.insert(id, opening);
    }

    pub fn on_pinned(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: SnapshotId,
        heard: &[Span],
        time: Timestamp,
    ) {
        context.clock.observe(time);
        let Some(opening) = self.0.get_mut(&id).filter(|it| !it.is_chosen) else { return };
        opening.time = opening.time.max(time);
        heard.iter().for_each(|span| opening.unheard.remove(span.keys()));
        opening.awaited.remove(&from);
        opening.done.insert(from, [Span::data().keys()].into());
        self.advance(context, id);
    }

    pub fn on_ready(&mut self, context: &mut Context, from: NodeId, id: SnapshotId, spans: &[Span]) {
        let Some(opening) = self.0.get_mut(&id).filter(|it| it.is_chosen) else { return };
        opening.awaited.remove(&from);
        opening.done.entry(from).or_default().extend(spans.iter().map(Span::keys));
        self.advance(context, id);
    }

    pub fn on_disk_short(&mut self, context: &mut Context, from: NodeId, id: SnapshotId) {
        let Some(Opening { spans, awaited, short_of_room, .. }) = self.0.get_mut(&id) else { return };
        awaited.remove(&from);
        short_of_room.insert(from);
        let mut all = spans.iter().flat_map(|span| generations(&context.map, span));
        let hopeless = all.find(|open| !open.quorum(|node| !short_of_room.contains(&node)));
        let hopeless = hopeless.map(|open| context.map.range_of(&open.span.start).id);
        drop(all);
        hopeless.into_iter().for_each(|range| self.fail(context, id, SnapshotFailure::DiskShort(range)));
    }

    /// Fails all that the id covers, except those that have been answered.
    pub fn fail(&mut self, context: &mut Context, which: SnapshotId, failure: SnapshotFailure) {
        for (id, opening) in self.0.extract_if(.., |&id, it| which.covers(id) && it.ticket.is_some()) {
            context.output.snapshots.extend(opening.ticket.map(|ticket| (ticket, Err(failure.clone()))));
            opening.nodes.into_iter().for_each(|node| tell(context, node, id, AboutSnapshot::Release));
        }
    }

    pub fn note_rivals(&mut self, context: &Context, pins: &Pins) {
        for (&id, opening) in self.0.iter_mut().filter(|(_, it)| !it.is_named && it.ready_at.is_none()) {
            opening.rivals.extend(pins.rivals(id).filter(|&node| node < context.me));
        }
    }

    pub fn tend(&mut self, context: &mut Context) {
        for id in Vec::from_iter(self.0.keys().copied()) {
            self.advance(context, id);
            let Some(opening) = self.0.get_mut(&id) else { continue };
            if context.now() - opening.since >= context.timing.request {
                let lacking = opening.unheard.first().map(|keys| keys.start.clone());
                let lacking = lacking.or_else(|| opening.first_undone(&context.map)).unwrap_or_default();
                self.fail(context, id, SnapshotFailure::Unanswered(context.map.range_of(&lacking).id));
                self.0.remove(&id);
            } else if opening.ask_at <= context.now() {
                opening.ask(context, id);
            }
        }
    }

    pub fn pause(&self, context: &Context) -> Option<Duration> {
        self.0.values().map(|opening| context.timing.snapshot_pause(context.now() - opening.since)).min()
    }

    fn advance(&mut self, context: &mut Context, id: SnapshotId) {
        let Some(opening) = self.0.get_mut(&id) else { return };
        if !opening.unheard.is_empty() || opening.first_undone(&context.map).is_some() {
            return;
        }
        if opening.is_chosen {
            let pause = context.timing.rival_pause() * opening.rivals.len() as u32;
            if context.now() < *opening.ready_at.get_or_insert(context.now()) + pause {
                return;
            }
            let opened = Ok(SnapshotAnswer::Opened(opening.time, opening.age));
            context.output.snapshots.extend(opening.ticket.take().map(|ticket| (ticket, opened)));
            if opening.awaited.is_empty() {
                self.0.remove(&id);
            }
        // A node that pins its rows after the time was chosen is of no use, and the snapshot would outlast no failure.
        } else if opening.awaited.iter().all(|&node| context.is_absent(node))
            || context.now() - opening.since >= context.timing.pin_patience()
        {
            (opening.time, opening.is_chosen) = (opening.time.max(context.clock.time()), true);
            opening.age = context.map.age_at(opening.time);
            opening.awaited = &opening.nodes - &opening.short_of_room;
            opening.done.clear();
            opening.undone.clone_from(&opening.spans);
            opening.ask(context, id);
        }
    }
}

impl Opening {
    /// Asks those that have not answered, and the holders of whatever is still lacking.
    fn ask(&mut self, context: &mut Context, id: SnapshotId) {
        let lacking = self.unheard.iter().cloned().map(Span::from).chain(self.undone.iter().cloned());
        let mut nodes = &holders(&context.map, &Vec::from_iter(lacking)) - &self.short_of_room;
        if !self.is_chosen {
            self.awaited.extend(nodes.iter().filter(|&&node| self.nodes.insert(node)));
        }
        nodes.extend(&self.awaited);
        for node in nodes {
            let message = match self.is_chosen {
                true => AboutSnapshot::Cut(self.time, self.age),
                false => AboutSnapshot::Pin(self.spans.clone(), self.lifetime.as_millis() as u32),
            };
            tell(context, node, id, message);
            context.suspect(node);
        }
        self.ask_at = context.now() + context.timing.cut_retry();
    }

    /// A key that lacks its quorum. Each range is passed only once, however many answers come.
    fn first_undone(&mut self, map: &Map) -> Option<Key> {
        while let Some(span) = self.undone.last_mut() {
            let last = generations(map, span).next_back().expect("the map has every key");
            let keys = last.span.intersect(span).keys();
            let has_done = |node| self.done.get(&node).is_some_and(|done| done.gaps(&keys).next().is_none());
            if !last.quorum(has_done) {
                return Some(keys.start);
            }
            span.end = keys.start;
            self.undone.pop_if(|span| span.is_empty());
        }
        None
    }
}
