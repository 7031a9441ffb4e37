//! When a member that has started may judge its callers by its map, which says who is revoked.
//!
//! One peer's word does not suffice, since it may have been away just as long. An echo is read only under a map as new as
//! its sender's, so the echoes of a majority of the system range, which writes the epochs, bring what both have missed.
//!
//! The other ranges must serve without the system range too. So after a wait, the majority of any range will do. A member
//! that hears none could commit nothing anyway.

use std::time::Duration;

use tessera_map::Range;
use tessera_model::Instant;

use super::Member;

/// From when the member takes requests.
const SYSTEM_RANGE_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct FirstMap {
    waits_since: Option<Instant>,
}

impl Member {
    /// Probes those whose maps it needs, and returns whether enough have answered.
    pub fn check_first_map(&mut self) -> bool {
        let (takes_requests, now) = (self.takes_requests(), self.context.now());
        let is_overdue =
            takes_requests && now - *self.first_map.waits_since.get_or_insert(now) >= SYSTEM_RANGE_PATIENCE;
        let (context, map) = (&self.context, &self.context.map);
        let has_answered = |node| {
            node == context.me
                || context
                    .node
                    .links
                    .liveness(node)
                    .is_some_and(|it| it.answered_through() > Instant::default())
        };
        let has_majority = |range: &Range| range.generations().any(|it| it.quorum(has_answered));
        if has_majority(map.system_range()) || is_overdue && map.ranges().any(|range| has_majority(range)) {
            return takes_requests;
        }
        let mut asked = if is_overdue {
            map.members().map(|member| member.id).collect()
        } else {
            map.system_range().holders()
        };
        asked.retain(|node| map.is_present(*node) && !has_answered(*node));
        asked.into_iter().for_each(|node| self.context.suspect(node));
        false
    }
}
