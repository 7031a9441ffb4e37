//! C3: "now" comes from quorums, and never from a clock.
//!
//! A holder of each range probes the others as for a read (R7), and then names a time above all that it knows of. The cut at the
//! highest of those has every transaction that was answered, or read, before the question was put.

use rangemap::RangeSet;
use tessera_model::{Instant, Key, NodeId, Span, Ticket, Timestamp};

use crate::context::{Context, Timer};
use crate::message::{Message, NowRequest};
use crate::replica::Replicas;

/// The end that asks.
#[derive(Default)]
pub(crate) struct Inquiries(Vec<Inquiry>);

struct Inquiry {
    ticket: Ticket,
    nonce: u64,
    since: Instant,
    ask_at: Instant,
    unanswered: RangeSet<Key>,
    cut: Timestamp,
    /// The cut is known, but ahead of the clocks. So all ranges are asked again, and told to fence there.
    is_fencing: bool,
}

impl Inquiries {
    pub fn begin(&mut self, context: &mut Context, ticket: Ticket) {
        self.0.push(Inquiry::begin(context, ticket, None));
    }

    pub fn on_answer(&mut self, context: &mut Context, nonce: u64, span: &Span, time: Timestamp) {
        context.clock.observe(time);
        let Some(place) = self.0.iter().position(|one| one.nonce == nonce && !span.is_empty()) else {
            return;
        };
        let inquiry = &mut self.0[place];
        inquiry.unanswered.remove(span.keys());
        if !inquiry.is_fencing {
            inquiry.cut = inquiry.cut.max(time);
        }
        if inquiry.unanswered.is_empty() {
            let Inquiry { ticket, cut, is_fencing, .. } = self.0.remove(place);
            let is_near = |median| cut <= median + context.timing.cut_lead();
            if is_fencing || context.clock.report().is_some_and(|clocks| is_near(clocks.median)) {
                context.output.nows.push((ticket, Ok(cut)));
            } else {
                self.0.push(Inquiry::begin(context, ticket, Some(cut)));
            }
        }
    }

    pub(super) fn on_timer(&mut self, context: &mut Context) {
        let (now, patience) = (context.now(), context.timing.cut_patience());
        for Inquiry { ticket, unanswered, .. } in self.0.extract_if(.., |one| now - one.since >= patience) {
            context.output.nows.push((ticket, Err(unanswered.into_iter().map(Span::from).collect())));
        }
        self.0.iter_mut().filter(|one| one.ask_at <= now).for_each(|one| one.ask(context));
    }
}

impl Inquiry {
    fn begin(context: &mut Context, ticket: Ticket, cut: Option<Timestamp>) -> Self {
        let (nonce, since, unanswered) =
            (context.random.u64(..), context.now(), [Span::data().keys()].into());
        let (cut, is_fencing) = (cut.unwrap_or_default(), cut.is_some());
        let mut inquiry = Self { ticket, nonce, since, ask_at: since, unanswered, cut, is_fencing };
        inquiry.ask(context);
        inquiry
    }

    /// One holder is enough for an answer. All are told to fence, since any may restart or lose the range.
    fn ask(&mut self, context: &mut Context) {
        let (map, nonce, fence) = (context.map.clone(), self.nonce, self.is_fencing.then_some(self.cut));
        for range in map.ranges().filter(|range| self.unanswered.overlaps(&range.span.keys())) {
            let mut holders = range.holders();
            context.random.shuffle(&mut holders);
            holders.sort_by_key(|&node| context.is_down(node));
            for node in holders.into_iter().take(if self.is_fencing { usize::MAX } else { 1 }) {
                context.send(node, Message::AskNow(Box::new(NowRequest { nonce, range: range.id, fence })));
                context.suspect(node);
            }
        }
        self.ask_at = context.now() + context.timing.cut_retry();
        context.agenda.wake(self.ask_at, Timer::Backup);
    }
}

/// The end that answers.
#[derive(Default)]
pub(crate) struct Probes(Vec<Probe>);

struct Probe {
    asker: NodeId,
    request: NowRequest,
    turn: u64,
    since: Instant,
}

impl Probes {
    pub fn begin(&mut self, context: &mut Context, asker: NodeId, request: NowRequest) {
        let holders = context.map.range(request.range).map(|range| range.holders()).unwrap_or_default();
        holders.into_iter().for_each(|node| context.probe(node));
        self.0.push(Probe { asker, request, turn: context.turn(), since: context.now() });
    }

    #[inline]
    pub(super) fn answer(&mut self, context: &mut Context, replicas: &Replicas) {
        self.0.retain(|&Probe { asker, request: NowRequest { nonce, range, .. }, turn, since }| {
            let Some(replica) = replicas.find(range) else { return false };
            if !replica.has_heard_a_quorum(context, turn) {
                return context.now() - since < context.timing.cut_patience();
            }
            context.send(
                asker,
                Message::Now(nonce, Box::new(replica.range().span.clone()), replica.unwritten()),
            );
            false
        });
    }
}
