//! Counting one generation's answers towards a quorum.

use tessera_map::{Electorate, Seats};
use tessera_model::{GenerationId, NodeId};

/// One generation's answers in the present phase.
pub(super) struct VoteCount {
    pub generation: GenerationId,
    pub electorate: Electorate,
    pub yes: Seats,
    pub no: Seats,
    /// Those among them who would refuse the next attempt too, and so are as good as absent.
    pub unable: Seats,
    /// Those whose votes would still complete the fast path, once the slow one has been begun beside it.
    pub late: Seats,
}

impl VoteCount {
    pub fn new(generation: GenerationId, electorate: Electorate) -> Self {
        let (yes, no, unable, late) = Default::default();
        Self { generation, electorate, yes, no, unable, late }
    }

    pub fn has_quorum(&self) -> bool {
        self.electorate.is_quorum(self.yes)
    }

    pub fn is_hopeless(&self) -> bool {
        !self.no.is_empty() && !self.electorate.is_quorum(self.electorate.voters() - self.no)
    }

    /// A quorum has answered, but not all for it, so it depends on the slowest. Another attempt may not.
    pub fn is_split(&self) -> bool {
        !self.has_quorum() && self.electorate.is_quorum(self.yes | (self.no - self.unable))
    }

    pub fn unanswered(&self) -> Seats {
        self.electorate.voters() - self.yes - self.no
    }

    pub fn awaited(&self) -> impl Iterator<Item = NodeId> {
        self.electorate.nodes(self.unanswered())
    }

    pub fn count(&mut self, node: NodeId, yes: bool) {
        let seat = self.electorate.seat(node) & (self.electorate.voters() - self.yes);
        self.no -= seat;
        *if yes { &mut self.yes } else { &mut self.no } |= seat;
    }
}
