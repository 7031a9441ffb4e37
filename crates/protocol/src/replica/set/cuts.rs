//! What a snapshot asks of a replica.

use tessera_model::{Age, RangeId, Timestamp};

use super::{Replica, Replicas};
use crate::context::Context;

impl Replicas {
    /// Returns whether any of the range's fences was lower. The node must hold it.
    pub fn fence_one(&mut self, context: &mut Context, range: RangeId, bound: Timestamp) -> bool {
        let is_lower = self.get(range).may_raise_fence_to(bound);
        if is_lower {
            self.mark_dirty(range).into_iter().for_each(|replica| _ = replica.fence_all(context, bound));
            context.journal.hurry();
        }
        is_lower
    }
}

impl Replica {
    fn may_raise_fence_to(&self, bound: Timestamp) -> bool {
        self.standing.is_vouched()
            && self.group.range.generations().any(|open| self.acceptor.fence(open.id).bound < bound)
    }

    /// Every write below this time is in its journal, and no other can commit (C1).
    pub fn has_all_before(&self, time: Timestamp) -> bool {
        self.is_current() && self.floors.reached().first_uncovered(&self.group.range) >= time
    }

    /// Its store may have dropped rows that a reader of a lower age would find (L5).
    pub fn least_age(&self) -> Age {
        Age(self.expired_before)
    }

    /// Its rows are its own (W5).
    pub fn is_witness(&self) -> bool {
        !self.is_secondhand()
    }

    /// It is known or suspected to have a wrong row.
    pub fn is_in_question(&self) -> bool {
        !self.has_a_say() || self.disputes.are_open() || self.conviction.stands()
    }
}
