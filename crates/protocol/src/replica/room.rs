//! A replica on a disk that is short of room stands aside, as far as its range can do without it.
//!
//! It still promises, accepts and fences, which takes no lasting room. None of this carries safety: all that it leaves
//! out could have been lost on the way. `admission/headroom.rs` has the policy as a whole.

use super::Replica;
use crate::context::Context;
use crate::flow::admission::headroom_to_vote;
use crate::format::attempt::Share;

impl Replica {
    /// It is a voter that has no room for what it has missed.
    pub(super) fn is_crowded_out(&self, context: &Context) -> bool {
        !self.is_current()
            && self.standing.is_vouched()
            && !self.group.is_system()
            && self.group.newest().has_voter(context.me)
            && (self.catch_up.shortage().is_some() || !context.has_room_to_follow())
    }

    pub(super) fn lacks_room_for(&self, context: &Context, share: &Share) -> bool {
        context.headroom_of(context.me) < headroom_to_vote(share) && !self.group.is_system()
            || self.is_crowded_out(context)
    }

    /// Then it says nothing. A refusal would come before the others' votes, which wait for a sync, and the
    /// coordinator might give up.
    pub(super) fn leaves_to_others(&self, context: &Context, share: &Share) -> bool {
        self.lacks_room_for(context, share) && self.group.others_have(context, headroom_to_vote(share))
    }

    /// Where the others cannot forget without it, it fetches them at any headroom. No growth is admitted then, so
    /// they are only the few that were on their way.
    pub(super) fn goes_without_bodies(&self, context: &Context) -> bool {
        self.group.grows_without_us(context) && self.standing.is_vouched()
    }
}
