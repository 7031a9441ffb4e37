//! Snapshots: reads of any size at one *cut*, which is every transaction below a time.
//!
//! A snapshot is no attempt, and stands in no queue. Nothing about it is durable, and after its opening no node is in charge of it.
//!
//! - `opening` has the holders pin their rows, and then finds the time (V1);
//! - `pins` is a holder's part. It keeps the pinned rows, and knows for which keys they give the cut (V2, V3);
//! - `overlay` gathers the writes that belong to the cut, but came after the pin;
//! - `pages` has the store read a pin, at the pace of the budgets;
//! - `reading` asks two replicas for a page, and compares them (V4), and `window` keeps pages from filling a narrow link;
//! - `closing` has a quorum release their pins, and by `polls` the other holders learn of that (V6).
//!
//! In the overlay a tally counts with its delta, since its sum may have a later one. A pin that came too late to be below
//! the time is dropped.

mod closing;
mod opening;
mod overlay;
mod pages;
mod pins;
mod polls;
mod reading;
mod window;

use std::collections::BTreeSet;
use std::time::Duration;

use tessera_map::{Generation, Map};
use tessera_model::{Instant, Key, NodeId, Span, Ticket};

use self::{closing::Closings, opening::Openings, pages::Pages, pins::Pins, polls::Polls, reading::Readings};
use crate::Limits;
use crate::context::{Context, Timer};
use crate::format::disk::{ReadId, StoreWork};
use crate::format::message::Message;
use crate::format::snapshot::{
    AboutSnapshot, PinId, PinnedPage, Selection, SnapshotFailure, SnapshotId, SnapshotRequest,
};
use crate::replica::Replicas;

impl Limits {
    /// Of the writes that a node keeps beside one pin. Beyond this it gives up the keys that are not ready.
    fn overlay_bytes(&self) -> usize {
        (self.tail_bytes / 2).max(1 << 20)
    }
}

#[derive(Default)]
pub(crate) struct Snapshots {
    openings: Openings,
    pins: Pins,
    pages: Pages,
    readings: Readings,
    closings: Closings,
    polls: Polls,
    due_at: Option<Instant>,
}

impl Snapshots {
    pub fn submit(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        id: SnapshotId,
        request: SnapshotRequest,
    ) {
        if !context.map.version().has_snapshots() {
            return context.output.snapshots.push((ticket, Err(SnapshotFailure::OldVersion)));
        }
        match request {
            SnapshotRequest::Open { spans, lifetime, is_named } => {
                self.openings.begin(context, ticket, id, spans, lifetime, is_named)
            }
            SnapshotRequest::Read(selection) => self.readings.begin(context, ticket, id, selection),
            SnapshotRequest::Close(spans) => {
                self.openings.fail(context, id.family(), SnapshotFailure::Closed);
                // A holder of release 0.10.0 knows no families.
                self.closings.begin(context, ticket, vec![id, id.family()], &spans)
            }
            SnapshotRequest::Abandon(spans) => {
                self.openings.fail(context, id, SnapshotFailure::Closed);
                self.closings.begin(context, ticket, vec![id], &spans)
            }
        }
        self.set_timer(context);
    }

    pub fn on_message(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        from: NodeId,
        id: SnapshotId,
        message: AboutSnapshot,
    ) {
        let Self { openings, pins, pages, readings, closings, polls, .. } = self;
        match message {
            AboutSnapshot::Pin(spans, millis) => {
                pins.on_request(context, from, id, &spans, Duration::from_millis(millis.into()))
            }
            AboutSnapshot::Cut(time, age) => pins.on_cut(context, from, id, time, age),
            AboutSnapshot::Release => {
                pins.release(context, id);
                openings.fail(context, id, SnapshotFailure::Closed)
            }
            AboutSnapshot::Read(nonce, selection) => {
                pages.on_request(context, replicas, pins, (from, id, nonce), selection)
            }
            AboutSnapshot::Pinned(heard, time) => openings.on_pinned(context, from, id, &heard, time),
            AboutSnapshot::TooMany => openings.fail(context, id, SnapshotFailure::TooMany),
            AboutSnapshot::DiskShort => openings.on_disk_short(context, from, id),
            AboutSnapshot::Ready(spans) => openings.on_ready(context, from, id, &spans),
            AboutSnapshot::Page(nonce, page, is_witness) => {
                readings.on_word(context, from, nonce, reading::Word::Page(page, is_witness))
            }
            AboutSnapshot::NotYet(nonce) => readings.on_word(context, from, nonce, reading::Word::NotYet),
            AboutSnapshot::Lacks(nonce) => {
                closings.on_lacks(context, from, nonce);
                polls.on_lacks(context, pins, from, id, nonce);
                readings.on_word(context, from, nonce, reading::Word::Lacks)
            }
        }
        self.set_timer(context);
    }

    pub fn on_pinned(&mut self, pin: PinId) {
        self.pins.on_stored(pin);
    }

    pub fn on_page(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        id: ReadId,
        page: Option<PinnedPage>,
    ) {
        self.pages.on_read(context, replicas, &self.pins, id, page);
    }

    /// Show it all that the store is given, in that order.
    #[inline]
    pub fn watch(&mut self, context: &Context, work: &[StoreWork]) {
        self.pins.watch(context, work);
    }

    pub fn on_timer(&mut self, context: &mut Context, replicas: &mut Replicas) {
        if self.due_at.take_if(|at| *at <= context.now()).is_some() {
            self.pins.tend(context, replicas);
            self.openings.note_rivals(context, &self.pins);
            self.openings.tend(context);
            self.readings.tend(context);
            self.closings.tend(context);
            self.polls.tend(context, &self.pins);
            self.set_timer(context);
        }
    }

    fn set_timer(&mut self, context: &mut Context) {
        let pauses = [
            self.pins.pause(context),
            self.openings.pause(context),
            self.readings.pause(context),
            self.closings.pause(context),
        ];
        let due = pauses.into_iter().flatten().min().map(|pause| context.now() + pause);
        if let Some(due) = due.filter(|&due| self.due_at.is_none_or(|at| due < at)) {
            context.agenda.wake(*self.due_at.insert(due), Timer::Snapshots);
        }
    }
}

fn tell(context: &mut Context, node: NodeId, id: SnapshotId, message: AboutSnapshot) {
    context.send(node, Message::Snapshot(id, Box::new(message)));
}

/// Asks for the span's first key. Only a node that will never have it answers [`AboutSnapshot::Lacks`].
fn ask_whether_it_lacks(context: &mut Context, node: NodeId, id: SnapshotId, nonce: u64, span: &Span) {
    let span = Span::from(span.start.clone()..Key::new([&span.start[..], &[0]].concat()));
    let selection = Selection { span, reverse: false, suffix: Key::default(), rows_max: 1 };
    tell(context, node, id, AboutSnapshot::Read(nonce, selection));
}

fn holders(map: &Map, spans: &[Span]) -> BTreeSet<NodeId> {
    let spans = spans.iter().filter(|span| !span.is_empty());
    spans.flat_map(|span| map.ranges_over(span)).flat_map(|range| range.holders()).collect()
}

/// The current ones that have any of these keys, in their order.
fn generations<'a>(map: &'a Map, span: &'a Span) -> impl DoubleEndedIterator<Item = &'a Generation> {
    map.ranges_over(span).flat_map(|range| &range.current).filter(|open| open.span.overlaps(span))
}
