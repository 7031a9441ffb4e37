//! W12: the proofs by which a replica helps to settle who is wrong: of its own accord in a dispute, and for convicted fellows.

use tessera_model::{NodeId, Position, Span};

use super::Proof;
use crate::format::message::{Opinion, ToRange};

#[derive(Default)]
pub(crate) struct SecondOpinions {
    /// While a dispute is open: its keys, their proof, and one of the whole range. A dispute names only a few of its attempt's.
    dispute: Option<(Vec<Span>, [Proof; 2])>,
    asked: Vec<Asked>,
}

struct Asked {
    asker: NodeId,
    nonce: u64,
    proof: Proof,
    is_told: bool,
}

impl SecondOpinions {
    /// The keys are those of the open dispute that must be settled first.
    pub fn follow_disputes(&mut self, keys: Option<Vec<Span>>, range: &Span, last_edit: Position) {
        if self.dispute.as_ref().map(|(known, _)| known) != keys.as_ref() {
            self.dispute = keys.map(|keys| {
                let all = vec![range.clone(), range.listing()];
                (keys.clone(), [keys, all].map(|spans| Proof::of(spans, last_edit)))
            });
        }
    }

    /// Whether the whole range has added up since the dispute began.
    pub fn has_proved_all(&self) -> bool {
        self.dispute.as_ref().is_some_and(|(_, proofs)| proofs.iter().all(Proof::has_passed))
    }

    /// A question that is repeated gets no second proof.
    pub fn on_asked(&mut self, asker: NodeId, nonce: u64, proof: impl FnOnce() -> Proof) -> Opinion {
        self.asked.retain(|it| it.asker != asker || it.nonce == nonce);
        if let Some(known) = self.asked.iter().find(|it| it.asker == asker) {
            return if known.is_told { Opinion::Passed } else { Opinion::Proving };
        }
        self.asked.push(Asked { asker, nonce, proof: proof(), is_told: false });
        Opinion::Proving
    }

    /// The answers that need not wait for the next question.
    pub fn take_news(&mut self) -> Vec<(NodeId, ToRange)> {
        let passed = self.asked.iter_mut().filter(|it| it.proof.has_passed() && !it.is_told);
        let tell = |it: &mut Asked| {
            it.is_told = true;
            (it.asker, ToRange::Proof(it.nonce, Opinion::Passed))
        };
        passed.map(tell).collect()
    }

    pub fn proofs(&mut self) -> impl Iterator<Item = &mut Proof> {
        let own = self.dispute.iter_mut().flat_map(|(_, proofs)| proofs);
        own.chain(self.asked.iter_mut().map(|it| &mut it.proof))
    }

    pub fn await_the_store(&self) -> bool {
        self.asked.iter().any(|it| it.proof.awaits_the_store())
    }
}
