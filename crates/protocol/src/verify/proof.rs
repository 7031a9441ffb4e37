//! One proof of some spans, which the store does a part at a time.

use std::time::Duration;

use tessera_model::{Position, RangeId, Span, Spans};

use crate::context::Context;
use crate::context::report::Chore;
use crate::format::disk::{ReadId, ReadWork};

/// To drop it is to call it off. One that fails never ends, since its replica is then convicted, and drops it.
pub(crate) struct Proof {
    rest: Vec<Span>,
    /// The store must have this batch first.
    after: Position,
    longest_key: usize,
    read: Option<ReadId>,
    has_begun: bool,
    is_urgent: bool,
}

impl Proof {
    /// If it passes, each write up to that batch has met the row that was last written in these spans.
    pub fn of(spans: impl IntoIterator<Item = Span>, after: Position) -> Self {
        Self {
            rest: Spans::from_iter(spans).iter().cloned().collect(),
            after,
            longest_key: usize::MAX,
            read: None,
            has_begun: false,
            is_urgent: false,
        }
    }

    /// Only of the keys with at most so many bytes. That spares a proof of balances the ledger rows between them.
    pub fn up_to(self, longest_key: usize) -> Self {
        Self { longest_key, ..self }
    }

    /// Its range may stand still until it has passed, so it gives way to nothing.
    pub fn urgent(self) -> Self {
        Self { is_urgent: true, ..self }
    }

    pub fn has_passed(&self) -> bool {
        self.rest.is_empty()
    }

    /// Its replica must work again, though no completion of its own is on its way.
    pub fn awaits_the_store(&self) -> bool {
        !self.has_passed() && self.read.is_none()
    }

    pub fn advance(&mut self, context: &mut Context, range: RangeId) {
        if !self.awaits_the_store() {
            return;
        } else if self.after > context.journal.stored() {
            context.journal.hurry();
            return context.agenda.await_store(range);
        }
        let (id, spans) = (*self.read.insert(ReadId(context.random.u64(..))), self.rest.clone());
        // A range that is halted waits only for proofs of a few keys, which have one part.
        let longest_wait = if self.has_begun && !self.is_urgent {
            context.timing.longest_chore_wait()
        } else {
            Duration::ZERO
        };
        context.read_in_turn(
            Chore::Proof,
            ReadWork::Prove { id, spans, longest_key: self.longest_key },
            longest_wait,
        );
        self.has_begun = true;
    }

    /// All but the `rest` has added up. Returns whether the read was this proof's.
    pub fn on_proved(&mut self, id: ReadId, rest: &[Span]) -> bool {
        self.read.take_if(|ours| *ours == id).map(|_| self.rest = rest.to_vec()).is_some()
    }
}
