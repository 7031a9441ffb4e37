//! Keeping the calls that cannot succeed from taking what the others need: places, and resends.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use super::call::CallId;
use super::pace::Resend;
use super::{Dispatcher, TICK};
use crate::wire::LinkId;

/// One search finds calls to displace for this share of the places.
const DISPLACED_DIVISOR: usize = 8;
const VERDICT_LATELY: Duration = Duration::from_millis(100);

/// The calls that are next to be displaced, from last to first.
#[derive(Default)]
pub(super) struct Displaceable {
    calls: Vec<CallId>,
    searched: Option<Instant>,
}

impl Dispatcher {
    /// Frees a place by giving up the oldest call that no node is working on, if there is one.
    /// Which keys are in trouble need not be known, since only their calls grow old.
    pub(super) fn displace(&mut self) -> bool {
        loop {
            match self.displaceable.calls.pop() {
                Some(id) if self.is_unattended(id) => {
                    self.give_up(id);
                    return true;
                }
                Some(_) => {}
                None if self.displaceable.searched.is_some_and(|at| self.now - at < TICK) => return false,
                None => self.displaceable = Displaceable { calls: self.oldest(), searched: Some(self.now) },
            }
        }
    }

    fn is_unattended(&self, id: CallId) -> bool {
        let is_quiet = |&(link, _): &(LinkId, _)| self.links[link].health.is_quiet(self.pace.quiet());
        self.calls.get(id).is_some_and(|call| call.open.iter().all(is_quiet))
    }

    /// A call in doubt would leave its caller with more to do, so such calls may keep half the places.
    /// While nothing gets a verdict they keep all but a few, which find out whether anything would.
    fn oldest(&self) -> Vec<CallId> {
        let mut calls: Vec<_> = self.calls.iter().filter(|&(id, _)| self.is_unattended(id)).collect();
        let in_doubt = calls.iter().filter(|(_, call)| call.may_have_run()).count();
        let mut wanted = self.open_max.div_ceil(DISPLACED_DIVISOR);
        let is_served = self.decided_at.is_some_and(|at| self.now - at < VERDICT_LATELY);
        if in_doubt <= self.open_max / 2 || !is_served && in_doubt < calls.len() {
            calls.retain(|(_, call)| !call.may_have_run());
        } else if !is_served {
            wanted = 1;
        }
        let mut calls: Vec<_> = calls.into_iter().map(|(id, call)| (Reverse(call.began), id)).collect();
        let spared = calls.len().saturating_sub(wanted);
        if spared > 0 {
            calls.select_nth_unstable(spared);
        }
        calls[spared..].sort_unstable();
        calls[spared..].iter().map(|&(_, id)| id).collect()
    }

    /// As many of the calls as the budget allows to be sent again. Their ranges take turns, and so do the reads
    /// and the writes of each, since a node may refuse scans for long while it takes payments.
    pub(super) fn affordable(&self, kind: Resend, due: Vec<CallId>) -> Vec<CallId> {
        let budget = self.pace.left(kind);
        if due.len() <= budget || budget == 0 {
            return due.into_iter().take(budget).collect();
        }
        let mut turns = vec![0; 2 * self.links.routing.ranges.len()];
        let (groups, first) = (turns.len(), fastrand::usize(..turns.len()));
        let in_turn = due.into_iter().filter_map(|id| {
            let call = &self.calls[id];
            let group = (2 * call.range + usize::from(call.request.has_id)) % groups;
            turns[group] += 1;
            (turns[group] <= budget).then_some((turns[group], (group + first) % groups, id))
        });
        let mut calls: Vec<_> = in_turn.collect();
        calls.select_nth_unstable(budget - 1);
        calls[..budget].iter().map(|&(.., id)| id).collect()
    }
}
