//! A replica's state in the journal, and what lets the journal and the outcomes be trimmed.

use super::Replica;
use super::recollect::Recollection;
use crate::Position;
use crate::attempt::{Ballot, Decision};
use crate::context::Context;
use crate::disk::StoreEdit;
use crate::journal::{Durable, Fact};
use crate::marks::{Legacy, Marks};
use crate::report::Event;

impl Replica {
    pub(super) fn durable(&self) -> Durable {
        Durable {
            filled: self.filled,
            filled_half: self.filled_half,
            fences: self.fences.clone(),
            progress: self.progress.clone(),
            legacy: self.recollection.as_ref().map(|recollection| recollection.legacy.clone()),
            went_without: self.went_without,
        }
    }

    pub(super) fn save(&self, context: &mut Context) {
        context.write(Fact::Range(self.range.id, Box::new(self.durable())));
    }

    /// A replay starts at a checkpoint, so it may meet the later facts of a record without the
    /// earlier. Such a record is either forgotten or written again before the replay ends.
    pub(super) fn restore(&mut self, context: &mut Context, position: Position, fact: Fact) {
        let (id, at) = match fact {
            Fact::Range(_, durable) => {
                let Durable { filled, filled_half, fences, progress, legacy, went_without } = *durable;
                self.went_without = went_without;
                (self.filled, self.filled_half, self.fences, self.progress) =
                    (filled, filled_half, fences, progress);
                self.recollection = legacy.map(|legacy| Recollection::begin(context, legacy));
                self.raise_highest(self.progress.votes_above);
                return self.sweep(context);
            }
            Fact::Installed(_, copy, span) => return context.journal.edit(StoreEdit::Install(copy, span)),
            Fact::Witnessed(_, at) => return self.vote_above(at),
            Fact::Voted(share, vote) => {
                let id = share.id;
                self.open(context, id).vote = Some(vote);
                self.keep_body(context, share);
                (id, vote.time())
            }
            Fact::Promised(id, ballot) => {
                self.open(context, id).promised = ballot;
                (id, None)
            }
            Fact::Accepted(id, ballot, decision) => {
                let record = self.open(context, id);
                (record.promised, record.accepted) = (ballot, Some((ballot, decision)));
                (id, if let Decision::Commit(at) = decision { Some(at) } else { None })
            }
            Fact::Decided(id, decision, ruling) => {
                let record = self.open(context, id);
                record.decision = Some(decision);
                record.learn_ruling(ruling);
                let at = record.committed_at();
                if at.is_none() {
                    self.finish(id);
                }
                (id, at)
            }
            Fact::Applied(effect) => {
                let (id, at) = (effect.id, effect.at);
                context.journal.edit(StoreEdit::Write(effect.writes()));
                self.open(context, id);
                self.mark_applied(context, effect);
                (id, Some(at))
            }
            Fact::Remembered(effect) => {
                let (id, at) = (effect.id, effect.at);
                if self.open(context, id).applied.is_none() {
                    self.mark_applied(context, effect);
                }
                (id, Some(at))
            }
            _ => unreachable!("other facts are the member's"),
        };
        let record = self.open(context, id);
        record.journaled.get_or_insert(position);
        record.witnessed = record.witnessed.max(at.unwrap_or_default());
        self.raise_highest(at.unwrap_or_default());
    }

    /// Begins a new life. Its legacy is journaled before anything that this life witnesses.
    pub(super) fn end_replay(&mut self, context: &mut Context) {
        self.recollection = Some(Recollection::begin(context, self.legacy()));
        self.vouched = false;
        self.line_up();
        self.save(context);
    }

    /// What it had witnessed when it was last able to vote.
    pub(super) fn legacy(&self) -> Legacy {
        if let Some(recollection) = &self.recollection {
            return recollection.legacy.clone();
        }
        let unvoted = self.records.values().filter(|record| record.vote.is_none());
        let mut marks =
            Marks::new(unvoted.map(|record| record.witnessed).fold(self.progress.votes_above, Ord::max));
        for record in self.records.values() {
            record.share.iter().for_each(|share| marks.witness(share, record.witnessed));
        }
        Legacy::new(self.range.span.clone(), marks)
    }

    /// Lines up afresh whatever is unapplied, after a replay or a change of shape.
    pub(super) fn line_up(&mut self) {
        (self.slots, self.scans) = Default::default();
        self.progress.votes_above = self.progress.votes_above.max(self.highest_witnessed);
        self.unfinished.clone().into_iter().for_each(|id| self.enqueue(id));
        self.restart_execution();
    }

    /// Journals again the records that a trim to this position would damage. All else that was witnessed
    /// before it is saved as one timestamp.
    pub(super) fn rewrite(&mut self, context: &mut Context, position: Position) {
        for (&id, record) in &mut self.records {
            if record.journaled.take_if(|first| *first <= position).is_none() {
                continue;
            }
            context.count(Event::RecordRewritten);
            self.progress.votes_above = self.progress.votes_above.max(record.witnessed);
            let facts = [
                record.share.clone().zip(record.vote).map(|(share, vote)| Fact::Voted(share, vote)),
                record.accepted.map(|(ballot, decision)| Fact::Accepted(id, ballot, decision)),
                (record.promised > Ballot::default()).then_some(Fact::Promised(id, record.promised)),
                (record.applied.clone().map(Fact::Remembered))
                    .or(record.decision.map(|decision| Fact::Decided(id, decision, record.ruling()))),
            ];
            record.journaled = facts.into_iter().flatten().map(|fact| context.write(fact)).last();
        }
        self.save(context);
    }

    /// Lets the store drop the outcomes that no attempt will ever be evaluated against here (R8).
    /// An attempt that can commit with an id from before a quorum's horizon had a vote from that quorum
    /// ahead of the fence, so it is known here. A generation that is not known yet gets no such attempt.
    pub(super) fn expire_outcomes(&self, context: &mut Context) {
        let fenced = self.range.generations().map(|open| self.fenced_by_quorum(open, |fence| fence.horizon));
        let Some(horizon) = fenced.min().flatten().filter(|_| self.is_current()) else { return };
        let unapplied =
            self.unfinished.iter().map(|id| &self.records[id]).filter(|record| record.applied.is_none());
        let claimed = unapplied.filter_map(|record| record.share.as_ref()?.claim_time());
        let before = claimed.fold(horizon, Ord::min);
        context.journal.edit(StoreEdit::Expire(self.range.span.clone(), before));
    }
}
