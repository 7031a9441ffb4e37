//! Taking up again what the journal says that the replica was bound by.

use tessera_model::{Position, Timestamp};

use super::{Acceptor, Voter};
use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::attempt::Decision;
use crate::format::floor::Fences;

impl Acceptor {
    pub fn restore(&mut self, fences: Fences, votes_above: Timestamp) {
        (self.fences, self.votes_above) = (fences, votes_above);
        self.raise_highest(votes_above);
    }
}

impl Voter<'_> {
    /// Replays a fact about one attempt.
    ///
    /// A replay starts at a checkpoint, so it may meet the later facts of a record without the
    /// earlier. Such a record is either forgotten or written again before the replay ends.
    pub fn replay(&mut self, context: &mut Context, position: Position, fact: Fact) {
        let Self { acceptor, records, executor, .. } = self;
        let (id, at) = match fact {
            Fact::Voted(share, vote) => {
                let id = share.id;
                records.open(context, id).votes.vote = Some(vote);
                records.keep_body(context, share);
                (id, vote.time())
            }
            Fact::Promised(id, ballot) => {
                records.open(context, id).votes.promised = ballot;
                (id, None)
            }
            Fact::Accepted(id, ballot, decision) => {
                let votes = &mut records.open(context, id).votes;
                (votes.promised, votes.accepted) = (ballot, Some((ballot, decision)));
                (id, if let Decision::Commit(at) = decision { Some(at) } else { None })
            }
            Fact::Decided(id, decision, ruling) => {
                let record = records.open(context, id);
                record.decision = Some(decision);
                record.learn_ruling(context, id, ruling);
                let at = record.committed_at();
                if at.is_none() {
                    executor.discard(context, records, id);
                }
                (id, at)
            }
            Fact::Evaluated(id, effect) => {
                let share = records.open(context, id).share().expect("a short effect follows its body");
                let at = effect.at;
                effect.add_to(context.journal.replayed_writes(), share);
                executor.mark_evaluated(context, records, id, effect);
                (id, Some(at))
            }
            Fact::Rewritten(id, effect) => {
                let (record, at) = (records.open(context, id), effect.as_ref().map(|effect| effect.at));
                record.note_rewritten(position);
                if let Some(effect) = effect.filter(|_| record.applied().is_none()) {
                    executor.mark_evaluated(context, records, id, effect);
                }
                (id, at)
            }
            Fact::Applied(effect) => {
                let (id, at) = (effect.id, effect.at);
                context.journal.replayed_writes().append(&effect.writes);
                records.open(context, id);
                executor.mark_applied(context, records, effect);
                (id, Some(at))
            }
            Fact::Remembered(effect) => {
                let (id, at) = (effect.id, effect.at);
                if records.open(context, id).applied().is_none() {
                    executor.mark_applied(context, records, effect);
                }
                (id, Some(at))
            }
            Fact::Checked(id, check) => {
                records.restore_check(id, check.into());
                (id, None)
            }
            Fact::WidelyChecked(id, check) => {
                records.restore_check(id, check);
                (id, None)
            }
            _ => unreachable!("other facts are not about one attempt"),
        };
        let record = &mut records[id];
        record.note_journaled(position);
        record.votes.witnessed = record.votes.witnessed.max(at.unwrap_or_default());
        acceptor.raise_highest(at.unwrap_or_default());
    }
}
