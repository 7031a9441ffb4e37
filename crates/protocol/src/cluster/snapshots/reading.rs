//! V4: a page of a snapshot is answered as far as two witnesses agree on it, as that of a scan is (W7, W8).
//!
//! Any node can read any snapshot. It asks two of the voters that its own map names, and the others if those do not suffice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tessera_map::Electorate;
use tessera_model::{GenerationId, Instant, NodeId, Ticket};

use super::pages::is_small;
use super::window::Window;
use super::{generations, tell};
use crate::context::{Context, Task};
use crate::format::snapshot::{
    AboutSnapshot, PinnedPage, Selection, SnapshotAnswer, SnapshotFailure, SnapshotId, SnapshotReply,
};

const READINGS_MAX: usize = 256;

#[derive(Default)]
pub(super) struct Readings {
    /// By their nonces.
    all: BTreeMap<u64, Reading>,
    /// The large ones for which the window has no room yet.
    line: VecDeque<(Ticket, SnapshotId, Selection)>,
    window: Window,
}

struct Reading {
    ticket: Ticket,
    id: SnapshotId,
    /// Within one generation.
    selection: Selection,
    generation: GenerationId,
    electorate: Electorate,
    since: Instant,
    /// What it counts for in the window.
    bytes: usize,
    /// Those that have been asked.
    words: BTreeMap<NodeId, Word>,
}

pub(super) enum Word {
    /// It was last asked at this time.
    Awaited(Instant),
    /// With whether it is a witness's.
    Page(PinnedPage, bool),
    NotYet,
    Lacks,
}

impl Readings {
    pub fn begin(&mut self, context: &mut Context, ticket: Ticket, id: SnapshotId, selection: Selection) {
        if self.all.len() + self.line.len() >= READINGS_MAX {
            return context.output.snapshots.push((ticket, Err(SnapshotFailure::Overloaded)));
        }
        if is_small(&selection) {
            return self.add(context, ticket, id, &selection, context.now(), 0);
        }
        self.line.push_back((ticket, id, selection));
        self.admit(context);
    }

    fn admit(&mut self, context: &mut Context) {
        while let Some((bytes, rows_max)) =
            self.window.room(self.awaited(context), context.limits.chunk_bytes)
            && let Some((ticket, id, mut selection)) = self.line.pop_front()
        {
            selection.rows_max = selection.rows_max.min(rows_max);
            self.add(context, ticket, id, &selection, context.now(), bytes);
        }
    }

    /// A page that is overdue does not count, so that a range without a quorum holds up no other.
    fn awaited(&self, context: &Context) -> usize {
        let timely = self.all.values().filter(|it| context.now() - it.since < context.timing.straggler);
        timely.map(|reading| reading.bytes).sum()
    }

    fn note_page(&mut self, context: &Context, from: NodeId, nonce: u64, page: &PinnedPage) {
        let Some(&Reading { since, bytes: bytes @ 1.., .. }) = self.all.get(&nonce) else { return };
        let (took, limit) = (context.last_transit(from), context.timing.page_transit());
        if took > limit {
            self.window.shrink(self.awaited(context).max(bytes), (since, context.now()), took, limit);
        } else if from != context.me {
            self.window.grow(bytes);
        }
        self.window.measure(page);
    }

    fn add(
        &mut self,
        context: &mut Context,
        ticket: Ticket,
        id: SnapshotId,
        selection: &Selection,
        since: Instant,
        bytes: usize,
    ) {
        let first =
            selection.first_of(generations(&context.map, &selection.span)).expect("the span has keys");
        let (selection, generation) = (selection.within(&first.span), first.id);
        let electorate = *context.map.electorate(generation).expect("a current generation is open");
        let mut reading =
            Reading { ticket, id, selection, generation, electorate, since, bytes, words: BTreeMap::new() };
        let mut voters = Vec::from_iter(electorate.nodes(electorate.replicas()));
        context.random.shuffle(&mut voters);
        voters.sort_by_key(|&node| (context.is_quiet(node), context.is_far(node)));
        let nonce = context.random.u64(..);
        voters
            .into_iter()
            .take(needed(context, &electorate))
            .for_each(|node| reading.ask(context, nonce, node));
        self.all.insert(nonce, reading);
    }

    pub fn on_word(&mut self, context: &mut Context, from: NodeId, nonce: u64, word: Word) {
        if let Word::Page(page, _) = &word {
            self.note_page(context, from, nonce, page);
        }
        let Some(reading) = self.all.get_mut(&nonce) else { return };
        if !matches!(reading.words.get(&from), Some(Word::Awaited(_) | Word::NotYet)) {
            return;
        }
        if let Word::Page(page, _) = &word {
            // W9: if the rows still differ, this leads to a dispute.
            let selection = &reading.selection;
            let others = reading.pages().filter(|(_, other, _)| page.agreed_with(other, selection).is_none());
            for key in others.filter_map(|(_, other, _)| page.first_difference(other, selection)) {
                context.agenda.add(Task::Suspect(Box::new(key)));
            }
        }
        reading.words.insert(from, word);
        self.advance(context, nonce);
        self.admit(context);
    }

    pub fn tend(&mut self, context: &mut Context) {
        for nonce in Vec::from_iter(self.all.keys().copied()) {
            self.all.get_mut(&nonce).into_iter().for_each(|reading| reading.ask_again(context, nonce));
            self.advance(context, nonce);
        }
        self.admit(context);
    }

    pub fn pause(&self, context: &Context) -> Option<Duration> {
        (!self.all.is_empty()).then(|| context.timing.tick())
    }

    fn advance(&mut self, context: &mut Context, nonce: u64) {
        let Some(reading) = self.all.get_mut(&nonce) else { return };
        let reply = reading.reply(context);
        // Under the new map others may have the rows.
        let has_moved =
            generations(&context.map, &reading.selection.span).all(|it| it.id != reading.generation);
        if has_moved && !matches!(reply, Some(Ok(_) | Err(SnapshotFailure::Unanswered(_)))) {
            let Reading { ticket, id, selection, since, bytes, .. } =
                self.all.remove(&nonce).expect("just found");
            self.add(context, ticket, id, &selection, since, bytes);
        } else if let Some(reply) = reply {
            context.output.snapshots.push((reading.ticket, reply));
            self.all.remove(&nonce);
        } else if reading.is_held_up(context) {
            let unasked = Vec::from_iter(reading.voters().filter(|node| !reading.words.contains_key(node)));
            unasked.into_iter().for_each(|node| reading.ask(context, nonce, node));
        }
    }
}

/// How many replicas must give a page.
fn needed(context: &Context, electorate: &Electorate) -> usize {
    let is_alone = electorate.nodes(electorate.voters()).any(|one| electorate.quorum(|node| node == one));
    if context.map.verifies_all_writes() && !is_alone { 2 } else { 1 }
}

impl Reading {
    fn voters(&self) -> impl Iterator<Item = NodeId> {
        self.electorate.nodes(self.electorate.voters())
    }

    fn pages(&self) -> impl Iterator<Item = (NodeId, &PinnedPage, bool)> {
        self.words.iter().filter_map(|(&node, word)| match word {
            Word::Page(page, is_witness) => Some((node, page, *is_witness)),
            Word::Awaited(_) | Word::NotYet | Word::Lacks => None,
        })
    }

    fn ask(&mut self, context: &mut Context, nonce: u64, node: NodeId) {
        tell(context, node, self.id, AboutSnapshot::Read(nonce, self.selection.clone()));
        self.words.insert(node, Word::Awaited(context.now()));
    }

    fn ask_again(&mut self, context: &mut Context, nonce: u64) {
        for node in Vec::from_iter(self.words.keys().copied()) {
            match self.words[&node] {
                Word::Awaited(at) if Self::may_yet_come(context, node, at) => context.suspect(node),
                Word::Awaited(_) | Word::NotYet => self.ask(context, nonce, node),
                Word::Page(..) | Word::Lacks => {}
            }
        }
    }

    /// A page that is asked for again while it crosses a narrow link would cross it twice.
    fn may_yet_come(context: &Context, node: NodeId, asked_at: Instant) -> bool {
        let patience = context.timing.straggler;
        context.now() - asked_at < patience || !context.is_drained_up_to(node, asked_at + patience / 2)
    }

    /// Those that have been asked will not soon give enough.
    fn is_held_up(&self, context: &Context) -> bool {
        let mut awaited = self.words.iter().filter(|(_, word)| !matches!(word, Word::Page(..))).peekable();
        awaited.peek().is_none()
            || awaited.any(|(&node, word)| !matches!(word, Word::Awaited(_)) || context.is_quiet(node))
            || context.now() - self.since >= context.timing.straggler
    }

    fn reply(&self, context: &Context) -> Option<SnapshotReply> {
        if let Some(page) = self.believed(context) {
            return Some(Ok(SnapshotAnswer::Page(page.clone())));
        }
        let lacking = self.words.values().filter(|word| matches!(word, Word::Lacks)).count();
        let (voters, range) = (self.voters().count(), self.electorate.range);
        Some(Err(if voters - lacking < needed(context, &self.electorate) {
            SnapshotFailure::Lost(range)
        } else if lacking + self.pages().count() == voters {
            SnapshotFailure::Unconfirmed(range)
        } else {
            (context.now() - self.since >= context.timing.request)
                .then_some(SnapshotFailure::Unanswered(range))?
        }))
    }

    fn believed(&self, context: &Context) -> Option<&PinnedPage> {
        let Self { selection, electorate, .. } = self;
        let (_, first, _) = self.pages().next()?;
        if needed(context, electorate) == 1 {
            return Some(first);
        }
        let witnesses = || self.pages().filter(|&(.., is_witness)| is_witness);
        let of_two_witnesses = witnesses().find_map(|(one, page, _)| {
            let mut fellows = witnesses().filter(|&(other, ..)| electorate.has_in_one_set(one, other));
            fellows.find_map(|(_, other, _)| page.agreed_with(other, selection))
        });
        // W7: no second witness can be had.
        of_two_witnesses.or_else(|| {
            let has_page = |node| self.pages().any(|(other, ..)| other == node);
            let is_absent =
                |node| self.words.contains_key(&node) && context.is_absent_since(node, self.since);
            (electorate.quorum(has_page) && self.voters().all(|node| has_page(node) || is_absent(node)))
                .then(|| {
                    self.pages().try_fold(first, |so_far, (_, page, _)| so_far.agreed_with(page, selection))
                })?
        })
    }
}
