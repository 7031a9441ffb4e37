//! V6: a snapshot is closed once a quorum of each of its ranges says that it lacks it. `polls` then tells the other holders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessera_model::{Instant, NodeId, Span, Ticket};

use super::{ask_whether_it_lacks, generations, holders, tell};
use crate::context::Context;
use crate::format::snapshot::{AboutSnapshot, LIFETIME_MAX, SnapshotAnswer, SnapshotId};

/// Beyond so many, the oldest is given up.
const CLOSINGS_MAX: usize = 1024;

/// By their nonces.
#[derive(Default)]
pub(super) struct Closings(BTreeMap<u64, Closing>);

struct Closing {
    /// Until it is answered, which does not end it.
    ticket: Option<Ticket>,
    /// What each holder is to release.
    ids: Vec<SnapshotId>,
    /// A quorum has yet to be seen to lack these keys. They are looked at from the end.
    undone: Vec<Span>,
    lacking: BTreeSet<NodeId>,
    since: Instant,
    ask_at: Instant,
}

impl Closings {
    pub fn begin(&mut self, context: &mut Context, ticket: Ticket, ids: Vec<SnapshotId>, spans: &[Span]) {
        if self.0.len() >= CLOSINGS_MAX
            && let Some((&oldest, _)) = self.0.iter().min_by_key(|(_, closing)| closing.since)
        {
            self.0.remove(&oldest).into_iter().for_each(|mut closing| closing.answer(context));
        }
        let undone = spans.iter().map(|span| span.intersect(&Span::data())).filter(|span| !span.is_empty());
        let (nonce, now) = (context.random.u64(..), context.now());
        let mut closing = Closing {
            ticket: Some(ticket),
            ids,
            undone: undone.collect(),
            lacking: BTreeSet::new(),
            since: now,
            ask_at: now,
        };
        if closing.advance(context, nonce) {
            self.0.insert(nonce, closing);
        }
    }

    pub fn on_lacks(&mut self, context: &mut Context, from: NodeId, nonce: u64) {
        let Some(closing) = self.0.get_mut(&nonce) else { return };
        closing.lacking.insert(from);
        if !closing.advance(context, nonce) {
            self.0.remove(&nonce);
        }
    }

    pub fn tend(&mut self, context: &mut Context) {
        self.0.retain(|&nonce, closing| closing.advance(context, nonce));
    }

    pub fn pause(&self, context: &Context) -> Option<Duration> {
        (!self.0.is_empty()).then(|| context.timing.cut_retry())
    }
}

impl Closing {
    /// Returns whether it goes on.
    fn advance(&mut self, context: &mut Context, nonce: u64) -> bool {
        while let Some(span) = self.undone.last_mut() {
            let last = generations(&context.map, span).next_back().expect("the map has every key");
            if !last.quorum(|node| self.lacking.contains(&node)) {
                break;
            }
            span.end = last.span.intersect(span).start;
            self.undone.pop_if(|span| span.is_empty());
        }
        let age = context.now() - self.since;
        let goes_on = !self.undone.is_empty() && age < LIFETIME_MAX;
        if !goes_on || age >= context.timing.closing_patience() {
            self.answer(context);
        }
        if goes_on && self.ask_at <= context.now() {
            self.ask_at = context.now() + context.timing.closing_retry(age);
            for node in &holders(&context.map, &self.undone) - &self.lacking {
                self.ids.iter().for_each(|&id| tell(context, node, id, AboutSnapshot::Release));
                // The question travels behind those, and a node of any release answers it.
                ask_whether_it_lacks(context, node, self.ids[0], nonce, &self.undone[0]);
            }
        }
        goes_on
    }

    fn answer(&mut self, context: &mut Context) {
        context
            .output
            .snapshots
            .extend(self.ticket.take().map(|ticket| (ticket, Ok(SnapshotAnswer::Closed))));
    }
}
