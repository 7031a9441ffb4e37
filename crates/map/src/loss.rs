//! Ranges that have lost their majority for good, and how far their recovery has come.
//!
//! Each stage is one epoch, so the command that drives them can be stopped anywhere, and two commands cannot both choose.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessera_model::{AttemptId, Epoch, GenerationId, NodeId, Opaque, RangeId, Span, Timestamp};

use crate::{Change, Map, Nodes, Range};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The last epoch that added to it.
    pub since: Epoch,
    /// Those that were given up, and any other holders of these ranges that can no longer speak. In rising order, as are the next two.
    pub nodes: Vec<NodeId>,
    /// All the open generations of its ranges.
    pub generations: Vec<GenerationId>,
    /// Those of them that the plan does not cover yet.
    pub unsettled: Vec<GenerationId>,
    pub plan: Plan,
    /// The hash of the report that an operator has accepted.
    pub accepted: Option<u128>,
}

/// How the attempts end that other ranges share with the lost ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Above every timestamp that a replica knew of.
    pub at: Timestamp,
    /// The hashes of the archive's notes that have what the replicas said.
    pub evidence: Vec<u128>,
    /// For each share, in order, what only the protocol can read.
    pub settlements: Vec<((GenerationId, AttemptId), Opaque)>,
}

impl Plan {
    /// A delta must fit into one row.
    pub const BYTES_MAX: usize = 640 << 10;

    pub fn weight(&self) -> usize {
        self.settlements.iter().map(|(_, bytes)| 24 + bytes.len()).sum()
    }
}

/// What the map remembers of a loss that is over, until the ids from before it have expired.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    pub report: u128,
    /// The new ranges begin with the cut at this time.
    pub at: Timestamp,
    /// Their first generations, in the order of their keys.
    pub ranges: Vec<(Span, GenerationId)>,
    /// Some transaction stands in other ranges without its outcome, so its id could run again.
    pub has_lost_outcomes: bool,
    pub(crate) kept_until: Timestamp,
}

/// D5: an id that is further ahead of its coordinator's clock runs only once the map admits it.
pub const UNNOTED_ID_LEAD: Duration = Duration::from_secs(30);

/// What is known of the ids that were further ahead than that. Their outcomes may be lost, and nothing else tells of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EarlyIds {
    /// None of them is this late.
    pub until: Timestamp,
    /// That time as it was at each of the recoveries, by its report.
    pub at_recoveries: Vec<(u128, Timestamp)>,
}

/// The stages of a recovery, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Disowns these members, and takes every range for lost that has no quorum without them.
    Close(Vec<NodeId>),
    /// For the loss as it was in this epoch, as is the next.
    Settle(Epoch, Plan),
    Accept(Epoch, u128),
    /// Puts a new range on these nodes in the place of each lost one.
    Refound {
        report: u128,
        at: Timestamp,
        has_lost_outcomes: bool,
        founders: Vec<(RangeId, Nodes)>,
    },
}

impl Loss {
    pub fn has(&self, generation: GenerationId) -> bool {
        self.generations.binary_search(&generation).is_ok()
    }

    pub fn is_unsettled(&self, generation: GenerationId) -> bool {
        self.unsettled.binary_search(&generation).is_ok()
    }

    pub fn settlement(&self, generation: GenerationId, attempt: AttemptId) -> Option<&[u8]> {
        let all = &self.plan.settlements;
        Some(&all[all.binary_search_by_key(&(generation, attempt), |(id, _)| *id).ok()?].1)
    }
}

impl Map {
    #[inline]
    pub fn loss(&self) -> Option<&Arc<Loss>> {
        self.header.extension.v10.as_ref()?.loss.as_ref()
    }

    #[inline]
    pub fn is_lost(&self, range: &Range) -> bool {
        self.loss().is_some_and(|loss| loss.has(range.current[0].id))
    }

    /// In key order.
    pub fn lost_ranges(&self) -> impl Iterator<Item = &Arc<Range>> {
        self.ranges().filter(|range| self.is_lost(range))
    }

    /// Oldest first.
    #[inline]
    pub fn recoveries(&self) -> &[Recovery] {
        self.header.extension.v10.as_ref().map_or(&[], |v10| &v10.recoveries)
    }

    /// Whether a range of an earlier map has since had some of its keys founded anew.
    pub fn has_refounded(&self, range: &Range) -> bool {
        let mut ranges = self.recoveries().iter().flat_map(|recovery| &recovery.ranges);
        ranges.any(|(span, first)| span.overlaps(&range.span) && range.current[0].id < *first)
    }

    /// Whether the range still has the generation with which it took the place of a lost one, and the node votes in that.
    pub fn is_founder(&self, range: &Range, node: NodeId) -> bool {
        let mut firsts = self.recoveries().iter().flat_map(|recovery| &recovery.ranges);
        firsts.any(|&(_, first)| range.generation(first).is_some_and(|it| it.has_voter(node)))
    }

    /// The time of the last cut with which some of these keys have begun anew.
    pub fn recovered_at(&self, span: &Span) -> Option<Timestamp> {
        let covers = |recovery: &&Recovery| recovery.ranges.iter().any(|(ours, _)| ours.overlaps(span));
        self.recoveries().iter().rfind(covers).map(|recovery| recovery.at)
    }

    /// Whether an id of this time and home may have run although it has no outcome.
    #[inline]
    pub fn may_have_lost_outcome(&self, home: &[u8], time: Timestamp) -> bool {
        self.recoveries().iter().any(|it| {
            it.has_lost_outcomes
                && time < self.end_of_ids(it)
                && it.ranges.iter().any(|(span, _)| span.contains(home))
        })
    }

    /// Above all ids that had run in several ranges before the recovery.
    pub fn end_of_ids(&self, recovery: &Recovery) -> Timestamp {
        let all = self.header.extension.v11.iter().flat_map(|v11| &v11.early_ids.at_recoveries);
        all.filter(|(report, _)| *report == recovery.report).map(|it| it.1).fold(recovery.at, Ord::max)
    }

    /// Above all ids that have run far ahead of the clocks while there was an archive.
    pub fn end_of_early_ids(&self) -> Timestamp {
        self.header.extension.v11.as_ref().map_or(Timestamp(0), |v11| v11.early_ids.until)
    }

    /// The change that must be made before an id of this time may run. Ids that are close together need the same.
    #[inline]
    pub fn admission_of_id(&self, time: Timestamp, now: Timestamp) -> Option<Change> {
        let is_needed = time > now + UNNOTED_ID_LEAD
            && time >= self.end_of_early_ids()
            && self.archive().is_some()
            && self.version().has_early_ids();
        is_needed.then(|| Change::AdmitIds(time.round_down(UNNOTED_ID_LEAD) + UNNOTED_ID_LEAD))
    }

    /// Older ids may have run although the rows have no outcome for them. A cluster that is made of those rows must refuse them.
    pub fn has_all_outcomes_since(&self) -> Timestamp {
        let lossy = self.recoveries().iter().filter(|recovery| recovery.has_lost_outcomes);
        lossy.map(|recovery| self.end_of_ids(recovery)).fold(self.expired_before(), Ord::max)
    }

    /// Where each lost range is to be founded anew: in as many regions and zones as the fit members have, and then on the
    /// emptiest. `None` if fewer than three are fit.
    pub fn founders(&self, is_fit: impl Fn(NodeId) -> bool) -> Option<Vec<(RangeId, Nodes)>> {
        let fit = self.members().filter(|member| member.standing.stays() && is_fit(member.id));
        let mut fit = Vec::from_iter(fit.map(|member| (member, self.usage(member.id).bytes)));
        let replicas = [self.settings().replicas, 3].into_iter().find(|&count| count <= fit.len())?;
        let choose = |range: &Arc<Range>| {
            for seat in 0..replicas {
                let (taken, free) = fit.split_at_mut(seat);
                free.sort_by_key(|(member, bytes)| {
                    let (ours, theirs) = (&member.profile, || taken.iter().map(|(it, _)| &it.profile));
                    let in_region = theirs().filter(|it| it.region() == ours.region()).count();
                    (in_region, theirs().filter(|it| it.zone == ours.zone).count(), *bytes, member.id)
                });
                free[0].1 += self.gauge(range.id).usage.bytes.max(1);
            }
            (range.id, crate::union(fit[..replicas].iter().map(|(member, _)| member.id)))
        };
        Some(self.lost_ranges().map(choose).collect())
    }
}
