//! A *dispute* is what a range's holders know of one attempt on which two of them differ (W1).
//!
//! Each holder adds its own check, and whoever has enough of them settles it. All of a dispute only grows, so holders
//! can merge what they hear in any order.
//!
//! W9: a replica that is too far behind to evaluate the attempt hashes its old rows, and these count if both parties have
//! read those versions. Fellows that wait for the same ruling compare what they have found. A dispute that shows nobody
//! right leaves its parties in doubt until all their rows are compared, and for the first 5 s of that they give no copy or
//! mark.
//!
//! Once a fellow is outvoted, a replica abstains from no earlier attempt, since a coordinator or another range may still
//! hold that fellow's word. A voter that returns is told of the disputes that it has missed. The word of a replica that has
//! left the range gives way to that of any holder.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessera_map::{Nodes, Range, majority};
use tessera_model::{Key, NodeId, RequestId, Timestamp};

use crate::attempt::ShareId;
use crate::check::{Check, Difference, NarrowCheck};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Dispute {
    pub id: ShareId,
    /// The attempt's place in the order.
    pub at: Timestamp,
    /// Only the range of its home key knows a request's id.
    pub request: Option<RequestId>,
    /// The first few that the attempt has in this range.
    pub keys: Vec<Key>,
    pub state: State,
    /// `None` for a holder that has reached a floor over the attempt without applying it.
    pub checks: BTreeMap<NodeId, Option<Check>>,
    /// The holders that must take a copy.
    pub outvoted: BTreeSet<NodeId>,
    /// Those of them that have journaled that.
    pub informed: BTreeSet<NodeId>,
    /// The holders whose checks outvote nobody (W6).
    pub secondhand: BTreeSet<NodeId>,
}

/// It has the bytes of version 8 as long as all checks are narrow, and no holder is second-hand.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Dispute")]
struct Encoded {
    id: ShareId,
    at: Timestamp,
    request: Option<RequestId>,
    keys: Vec<Key>,
    state: State,
    checks: BTreeMap<NodeId, Testimony>,
    outvoted: BTreeSet<NodeId>,
    informed: BTreeSet<NodeId>,
}

#[derive(Serialize, Deserialize)]
enum Testimony {
    None,
    Some(NarrowCheck),
    Secondhand(Option<Check>),
    Wide(Check),
}

impl From<Dispute> for Encoded {
    fn from(
        Dispute { id, at, request, keys, state, checks, outvoted, informed, secondhand }: Dispute,
    ) -> Self {
        let checks = checks.into_iter().map(|(node, check)| match check {
            _ if secondhand.contains(&node) => (node, Testimony::Secondhand(check)),
            None => (node, Testimony::None),
            Some(check) => (node, check.narrow().map_or(Testimony::Wide(check), Testimony::Some)),
        });
        Self { id, at, request, keys, state, checks: checks.collect(), outvoted, informed }
    }
}

impl From<Encoded> for Dispute {
    fn from(Encoded { id, at, request, keys, state, checks, outvoted, informed }: Encoded) -> Self {
        let secondhand = checks.iter().filter(|(_, it)| matches!(it, Testimony::Secondhand(_)));
        let secondhand = secondhand.map(|(node, _)| *node).collect();
        let checks = checks.into_iter().map(|(node, testimony)| match testimony {
            Testimony::None => (node, None),
            Testimony::Some(check) => (node, Some(check.into())),
            Testimony::Wide(check) => (node, Some(check)),
            Testimony::Secondhand(check) => (node, check),
        });
        Self { id, at, request, keys, state, checks: checks.collect(), outvoted, informed, secondhand }
    }
}

/// A later one overrides an earlier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum State {
    Open,
    /// Nothing shows who is right, and waiting would not help.
    Inconclusive,
    /// Only a holder differs that has been outvoted on another attempt.
    Duplicate,
    /// Some holders are outvoted.
    Settled,
}

/// What a replica journals of its disputes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SavedDisputes {
    pub disputes: Vec<Dispute>,
    /// It has yet to install the copy that repairs it.
    pub is_outvoted: bool,
}

/// What the settled disputes mean to one replica for the attempts that were then under way (W9).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aftermath {
    /// A fellow that was outvoted may have evaluated the attempts up to this time on its wrong rows.
    pub tainted_until: Timestamp,
    /// This replica has won, so its word on those up to this time needs no second.
    pub upheld_until: Timestamp,
}

impl Dispute {
    pub fn new(id: ShareId, at: Timestamp, checks: BTreeMap<NodeId, Option<Check>>) -> Self {
        let (request, keys, outvoted, informed, secondhand) = Default::default();
        Self { id, at, request, keys, state: State::Open, checks, outvoted, informed, secondhand }
    }

    pub fn is_open(&self) -> bool {
        self.state == State::Open
    }

    /// The holders that are outvoted, and may not know it.
    pub fn uninformed(&self) -> impl Iterator<Item = NodeId> {
        self.outvoted.difference(&self.informed).copied()
    }

    pub fn merge(&mut self, other: &Self) {
        self.at = self.at.max(other.at);
        self.request = self.request.take().max(other.request.clone());
        self.keys = std::mem::take(&mut self.keys).max(other.keys.clone());
        self.state = self.state.max(other.state);
        for (&node, &check) in &other.checks {
            let known = self.checks.entry(node).or_insert(check);
            *known = Check::fuller(*known, check);
        }
        self.outvoted.extend(&other.outvoted);
        self.informed.extend(&other.informed);
        self.secondhand.extend(&other.secondhand);
    }

    /// The gravest between any two holders, other than these.
    pub fn difference_without(&self, left_out: &BTreeSet<NodeId>) -> Option<Difference> {
        let checks =
            || self.checks.iter().filter(|(node, _)| !left_out.contains(node)).map(|(_, check)| *check);
        checks().flat_map(|one| checks().filter_map(move |other| Difference::between(one, other))).min()
    }

    /// The hash of the versions that all who have spoken have read, if those are the same, and their rows are not.
    pub fn shared_versions(&self) -> Option<u32> {
        let mut checks = self.checks.values().copied();
        let first = checks.next()??;
        let differs = |other: &Check| (other.rows, other.sums) != (first.rows, first.sums);
        let is_shared =
            first.versions != 0 && checks.all(|it| it.is_some_and(|it| it.versions == first.versions));
        (is_shared && self.checks.values().flatten().any(differs)).then_some(first.versions)
    }

    /// W10: a second-hand holder is one too if it has read only rows of its own. But those may be old merely because its
    /// source has lost a later write, so the others must have read the same versions.
    fn is_witness(&self, node: NodeId) -> bool {
        let has_read_own_rows = self.checks.get(&node).copied().flatten().is_some_and(|it| it.is_of_own_rows);
        !self.secondhand.contains(&node) || has_read_own_rows && self.shared_versions().is_some()
    }

    /// The replica set whose checks count. In a move that is the old one, since a learner's rows are a copy of another's.
    pub fn witnesses<'a>(&self, range: &'a Range) -> &'a Nodes {
        let oldest = range.closing.first().unwrap_or(&range.current[0]);
        &range.generation(self.id.generation).unwrap_or(oldest).sets[0]
    }

    /// The holders that a quorum contradicts, without those left out. A quorum that lacks the attempt contradicts nobody, since the others may
    /// have the last copy of a confirmed write.
    pub fn minority(&self, witnesses: &Nodes, left_out: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let witnesses = Nodes::from_iter(witnesses.iter().copied().filter(|&node| self.is_witness(node)));
        let quorum_has = |test: &dyn Fn(Check) -> bool| {
            let passes = |node| {
                !left_out.contains(&node) && self.checks.get(&node).copied().flatten().is_some_and(test)
            };
            (witnesses.len() > 1 || self.secondhand.is_empty()) && majority(&witnesses, passes)
        };
        let is_outvoted_by = |own: Check, other: Check| {
            let mut pairs = own.hashes().into_iter().zip(other.hashes()).enumerate();
            pairs.any(|(index, (own, other))| {
                own != other && own != 0 && other != 0 && quorum_has(&|check| check.hashes()[index] == other)
            })
        };
        let is_outvoted = |own: Option<Check>| match own {
            Some(own) => self.checks.values().flatten().any(|&other| is_outvoted_by(own, other)),
            None => quorum_has(&|_| true),
        };
        self.checks.iter().filter(|(_, check)| is_outvoted(**check)).map(|(node, _)| *node).collect()
    }

    /// Whether the node is a witness whose check has stood, with no other left against it.
    pub fn is_won_by(&self, node: NodeId) -> bool {
        self.checks.contains_key(&node)
            && !self.outvoted.is_empty()
            && !self.outvoted.contains(&node)
            && !self.secondhand.contains(&node)
            && self.difference_without(&self.outvoted).is_none()
    }

    pub fn settle(&mut self, outvoted: BTreeSet<NodeId>) {
        (self.state, self.outvoted) = (State::Settled, outvoted);
    }
}
