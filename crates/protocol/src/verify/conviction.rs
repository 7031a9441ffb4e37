//! W12: a replica is *convicted* while some of its stretches have failed a proof, and its rows have yet to decide.
//!
//! A failure shows that a row or a seal is wrong, but not which. A mistake in the keeping of seals would strike every replica,
//! so none gives up its rows on a seal's word alone. It compares those stretches with its fellows (W3), and seals them anew
//! if they are equal. Otherwise a dispute follows, which it loses to any current fellow whose rows add up there.
//!
//! That fellow must pass a proof of the broken stretches and of the disputed keys. Without a current fellow the replica
//! executes nothing, and halts after 2 s. Its packets say that it is convicted, so what it found before is not believed
//! while all others abstain or are absent (W7). A conviction outlasts restarts, splits and merges.

use std::collections::BTreeMap;

use tessera_model::{Instant, NodeId, Span, Spans};

use crate::context::Context;
use crate::format::message::{Opinion, ToRange};

#[derive(Default)]
pub(crate) struct Conviction {
    /// Of values and of listed outcomes.
    broken: Vec<Span>,
    /// The parts of those that have yet to be found equal to a witness's.
    uncompared: Vec<Span>,
    /// What its fellows are asked to prove, under which nonce, and what each has last said to that.
    question: (u64, Vec<Span>),
    opinions: BTreeMap<NodeId, Opinion>,
    ask_at: Instant,
    /// The current fellow that has answered last.
    fellow: Option<NodeId>,
    /// When it did, or else when the conviction began.
    heard_at: Instant,
}

fn without(spans: &[Span], other: &Span) -> Vec<Span> {
    spans.iter().flat_map(|span| span.without(other)).collect()
}

impl Conviction {
    pub fn stands(&self) -> bool {
        !self.broken.is_empty()
    }

    pub fn broken(&self) -> &[Span] {
        &self.broken
    }

    /// Returns whether any of it is news.
    pub fn add(&mut self, now: Instant, broken: impl IntoIterator<Item = Span>) -> bool {
        let all = Spans::from_iter(broken).iter().cloned().collect();
        let new = self.broken.iter().fold(all, |rest: Vec<_>, known| without(&rest, known));
        if !self.stands() {
            *self = Self { heard_at: now, ..Self::default() };
        }
        self.broken.extend(new.iter().cloned());
        self.uncompared.extend(new.iter().cloned());
        !new.is_empty()
    }

    /// A copy has replaced the rows of these keys.
    pub fn on_replaced(&mut self, keys: &Span) {
        for span in [keys, &keys.listing()] {
            self.broken = without(&self.broken, span);
        }
        self.uncompared.clone_from(&self.broken);
    }

    pub fn next_to_compare(&self) -> Option<&Span> {
        self.uncompared.last()
    }

    /// Two witnesses have had the same rows on this page.
    pub fn on_equal(&mut self, page: &Span) {
        self.uncompared = without(&self.uncompared, page);
    }

    /// Its rows are right, and it knows whether a fellow's seals are any better.
    pub fn is_refuted(&self) -> bool {
        self.uncompared.is_empty()
            && self.opinions.values().any(|it| matches!(it, Opinion::Passed | Opinion::Failed))
    }

    /// What to send each fellow, if it is time. They prove the keys in dispute too.
    pub fn ask(&mut self, context: &mut Context, disputed: impl Iterator<Item = Span>) -> Option<ToRange> {
        let spans = Vec::from_iter(self.broken.iter().cloned().chain(disputed));
        if spans != self.question.1 {
            (self.question, self.opinions) = ((context.random.u64(..), spans), BTreeMap::new());
        } else if context.now() < self.ask_at {
            return None;
        }
        self.ask_at = context.now() + context.timing.fence;
        Some(ToRange::WantProof(self.question.0, self.question.1.clone().into()))
    }

    pub fn hear(&mut self, now: Instant, from: NodeId, nonce: u64, opinion: Opinion) {
        if opinion == Opinion::NotCurrent {
            self.fellow.take_if(|fellow| *fellow == from);
        } else {
            (self.fellow, self.heard_at) = (Some(from), now);
        }
        self.opinions.extend((nonce == self.question.0).then_some((from, opinion)));
    }

    /// The current fellows whose rows add up where these do not.
    pub fn sound_fellows(&self) -> impl Iterator<Item = NodeId> {
        self.opinions.iter().filter(|(_, it)| **it == Opinion::Passed).map(|(node, _)| *node)
    }

    /// Nobody would contradict what it finds, so it must execute nothing.
    pub fn stops_it(&self, context: &Context) -> bool {
        self.stands() && (self.fellow.is_none_or(|node| context.is_absent(node)) || self.halts_it(context))
    }

    /// That has lasted, so an operator is needed unless a fellow returns.
    pub fn halts_it(&self, context: &Context) -> bool {
        self.stands() && context.now() - self.heard_at >= context.timing.stranded_after()
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::Key;

    use super::*;

    fn span(start: &str, end: &str) -> Span {
        (Key::new(start)..Key::new(end)).into()
    }

    #[test]
    fn it_ends_only_once_all_that_is_broken_has_been_equal_and_a_repeat_undoes_no_page() {
        let (mut conviction, now) = (Conviction::default(), Instant::default());
        assert!(conviction.add(now, [span("a", "d")]));
        conviction.hear(now, NodeId(2), 0, Opinion::Failed);
        conviction.on_equal(&span("a", "c"));
        assert!(!conviction.add(now, [span("a", "d")]));
        assert!(conviction.add(now, [span("b", "e")]));
        for page in [span("c", "d"), span("d", "z")] {
            assert!(!conviction.is_refuted());
            conviction.on_equal(&page);
        }
        assert!(conviction.is_refuted());
    }
}
