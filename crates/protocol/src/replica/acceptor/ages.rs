//! L3: within a range, no attempt has a lower age than one that comes before it.
//!
//! That is plain while ages are timestamps. But an attempt that is *stalled* has the age of its share's limit, wherever
//! it ends up. So a voter keeps each attempt on one side of its limit, and lets none with a higher limit come first.

use std::time::Duration;

use tessera_map::Map;
use tessera_model::{Age, Timestamp};

use super::Acceptor;
use crate::context::Context;
use crate::format::attempt::Share;
use crate::replica::records::Records;

/// A stalled attempt gets no vote further above its id. So one that stays in doubt holds up higher limits only for so long.
/// Every voter relies on the others' value.
const STALLED_REACH: Duration = Duration::from_secs(2);

fn limit_of(share: &Share) -> Age {
    share.ageing.limit.unwrap_or(Age(Timestamp::MAX))
}

fn is_stalled(share: &Share) -> bool {
    share.id.attempt.time > limit_of(share).0
}

/// No vote for the attempt is higher, in any of its ranges, and so neither is its timestamp.
pub(in crate::replica) fn highest_vote(share: &Share) -> Timestamp {
    if is_stalled(share) { share.id.attempt.time + STALLED_REACH } else { limit_of(share).0 }
}

/// The map's horizon, unless a long step has taken that past the limit which counts during the step's notice. A fence
/// there would shut out every attempt until the notice is over.
pub(in crate::replica) fn fence_horizon(context: &Context) -> Timestamp {
    let Age(highest) = context.map.ageing_at(context.clock.time()).at(Timestamp::MAX);
    highest.min(context.map.horizon())
}

impl Acceptor {
    /// The least vote above the conflict that gives the attempt the age that this map has for it, and none below an age
    /// that the replica has witnessed. `None` if there is no such vote.
    #[inline]
    pub(super) fn vote_by_age(&self, map: &Map, share: &Share, conflict: Timestamp) -> Option<Timestamp> {
        let vote = share.id.attempt.time.max(conflict.next());
        if self.highest_witnessed <= vote && vote <= limit_of(share).0 || !map.version().has_lifetimes() {
            return Some(vote);
        }
        let latest = vote.max(self.highest_witnessed);
        let ageing = map.ageing_at(latest);
        let age = ageing.at(latest);
        let is_outdated =
            if is_stalled(share) { ageing.limit > share.ageing.limit } else { age > limit_of(share) };
        Some(vote.max(age.0)).filter(|&vote| !is_outdated && vote <= highest_vote(share))
    }

    /// Has the next vote come above every stalled attempt with a lower limit that the replica has voted for. Returns false
    /// if one of those is undecided, and may yet end up anywhere.
    #[inline]
    pub(super) fn pass_lower_limits(&mut self, records: &Records, share: &Share) -> bool {
        if limit_of(share) <= self.last_limit || self.highest_witnessed <= self.last_limit.0 {
            return true;
        }
        let open =
            records.unfinished_in(..).filter(|(_, it)| it.decision.is_none() && it.votes.vote.is_some());
        let mut lower = open.filter_map(|(_, it)| it.share()).filter(|it| limit_of(it) < limit_of(share));
        if lower.any(|it| is_stalled(it) && highest_vote(it) >= share.id.attempt.time) {
            return false;
        }
        self.vote_above(self.highest_known(records));
        true
    }

    /// The share must have [passed](Self::pass_lower_limits) all lower limits.
    #[inline]
    pub(super) fn note_limit(&mut self, share: &Share) {
        self.last_limit = limit_of(share);
    }
}
