//! What a replica remembers of one attempt.
//!
//! The acceptor, the streams and the executor each keep something for every attempt. That lies in the record,
//! so that one look-up finds it all, but in a type whose fields only its owner can change.

use std::sync::Arc;

use tessera_model::{Instant, Position, Timestamp};

use super::Siblings;
use crate::attempt::{Ballot, Decision, Effect, Route, Ruling, Share, ShareId};
use crate::context::Context;
use crate::journal::Fact;
use crate::message::Stance;
use crate::replica::acceptor::Votes;
use crate::replica::executor::Execution;
use crate::replica::streams::Witnesses;

#[derive(Default)]
pub(crate) struct Record {
    pub(in crate::replica) votes: Votes,
    pub decision: Option<Decision>,
    /// Messages about an attempt can overtake its body, and some replicas never need it.
    pub(super) share: Option<Arc<Share>>,
    pub(super) applied: Option<Effect>,
    /// `None` once it is *finished*: invalid, or applied here and on a quorum of its other ranges.
    pub(super) work: Option<Box<Work>>,
    /// The first batch of the journal that it depends on.
    pub(super) journaled: Option<Position>,
    /// What it counts for against `Limits::record_bytes`.
    pub(super) bytes: usize,
}

#[derive(Default)]
pub(in crate::replica) struct Work {
    pub witnesses: Witnesses,
    pub execution: Execution,
    pub siblings: Siblings,
    /// From a replica that has applied it.
    pub ruling: Option<Ruling>,
    pub since: Instant,
    pub ballot_since: Instant,
    /// When it is next worth asking for whatever the attempt lacks.
    pub retry_at: Instant,
}

impl Record {
    pub(super) fn begin(context: &mut Context) -> Box<Self> {
        let now = context.now();
        let work =
            Work { since: now, ballot_since: now, retry_at: now + context.timing.tick(), ..Work::default() };
        let mut record = Box::new(Record { work: Some(Box::new(work)), ..Record::default() });
        record.grow(context, size_of::<Record>() + size_of::<Share>());
        record
    }

    pub fn share(&self) -> Option<&Arc<Share>> {
        self.share.as_ref()
    }

    pub fn applied(&self) -> Option<&Effect> {
        self.applied.as_ref()
    }

    pub(in crate::replica) fn work(&self) -> Option<&Work> {
        self.work.as_deref()
    }

    pub(in crate::replica) fn work_mut(&mut self) -> Option<&mut Work> {
        self.work.as_deref_mut()
    }

    /// Its body and its work, if it is still to be applied.
    pub(in crate::replica) fn pending_mut(&mut self) -> Option<(&Share, &mut Work)> {
        self.share.as_deref().zip(self.work.as_deref_mut()).filter(|_| self.applied.is_none())
    }

    pub fn route(&self) -> Option<&Route> {
        self.share.as_ref().map(|share| &share.route).or(self.applied.as_ref().map(|applied| &applied.route))
    }

    /// Its keys are unknown, so it could conflict with anything.
    pub fn lacks_body(&self) -> bool {
        self.route().is_none() && self.decision != Some(Decision::Invalid)
    }

    pub fn committed_at(&self) -> Option<Timestamp> {
        match self.decision? {
            Decision::Commit(at) => Some(at),
            Decision::Invalid => None,
        }
    }

    pub fn ruling(&self) -> Option<Ruling> {
        self.applied.as_ref().map(|applied| applied.ruling).or_else(|| self.work.as_ref()?.ruling)
    }

    pub fn learn_ruling(&mut self, ruling: Option<Ruling>) {
        self.work.iter_mut().for_each(|work| work.ruling = work.ruling.or(ruling));
    }

    pub fn stance(&self) -> Stance {
        Stance {
            vote: self.votes.vote(),
            promised: self.votes.promised(),
            accepted: self.votes.accepted(),
            decision: self.decision,
            applied: self.applied.is_some(),
            ruling: self.ruling(),
        }
    }

    /// A fact about the attempt has gone into this batch of the journal.
    pub fn note_journaled(&mut self, position: Position) {
        self.journaled.get_or_insert(position);
    }

    /// The facts from which a replay would make it again.
    pub(super) fn facts(&self, id: ShareId) -> impl Iterator<Item = Fact> + use<> {
        let Stance { vote, promised, accepted, decision, ruling, .. } = self.stance();
        let facts = [
            self.share.clone().zip(vote).map(|(share, vote)| Fact::Voted(share, vote)),
            accepted.map(|(ballot, decision)| Fact::Accepted(id, ballot, decision)),
            (promised > Ballot::default()).then_some(Fact::Promised(id, promised)),
            (self.applied.clone().map(Fact::Remembered))
                .or(decision.map(|decision| Fact::Decided(id, decision, ruling))),
        ];
        facts.into_iter().flatten()
    }

    pub(super) fn grow(&mut self, context: &mut Context, bytes: usize) {
        self.bytes += bytes;
        context.memory.charge(bytes);
    }

    /// It no longer counts against the node's memory.
    pub fn waive_bytes(&mut self, context: &mut Context) {
        context.memory.refund(std::mem::take(&mut self.bytes));
    }
}
