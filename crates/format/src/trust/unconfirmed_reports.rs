//! Who has told a node what while it was out of touch. `member/trust/unconfirmed_reports.rs` has the rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_model::{Instant, NodeId};

use super::incarnation::UnprovenStart;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnconfirmedReports {
    pub reporters: BTreeMap<NodeId, Reporter>,
    /// The incarnations that this node had taken on from a removed one (R14), and has yet to pass on or see refuted.
    pub withheld: BTreeMap<NodeId, u64>,
    pub unproven_starts: UnconfirmedStarts,
    #[serde(skip)]
    pub is_unsaved: bool,
    /// When the last reporter was added, and when all were last looked at.
    #[serde(skip)]
    pub noted_at: Instant,
    #[serde(skip)]
    pub checked_at: Instant,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Reporter {
    /// Before all that this incarnation hears, if it was in an earlier one.
    #[serde(skip)]
    pub heard_at: Instant,
    /// The nodes of whose restarts it has told, each with the latest incarnation that is known without it.
    /// Its own entry, which takes nothing back, says that no keys have left this node since it became a reporter.
    pub reports: BTreeMap<NodeId, u64>,
}

impl Reporter {
    pub fn new(teller: NodeId, heard_at: Instant) -> Self {
        Self { heard_at, reports: BTreeMap::from([(teller, u64::MAX)]) }
    }
}

impl UnconfirmedReports {
    pub fn is_reporter(&self, node: NodeId) -> bool {
        self.reporters.contains_key(&node)
    }

    pub fn note_that_keys_have_left(&mut self) {
        for (teller, reporter) in &mut self.reporters {
            self.is_unsaved |= reporter.reports.remove(teller).is_some();
        }
    }

    /// Those that may have spoken of keys which this node held then, and holds no more.
    pub fn reporters_of_former_keys(&self) -> impl Iterator<Item = NodeId> {
        self.reporters
            .iter()
            .filter(|(teller, it)| !it.reports.contains_key(teller))
            .map(|(&teller, _)| teller)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct UnconfirmedStarts {
    /// By reporter and by the node that it has told of: the latest unproven start that is known without it.
    pub known: BTreeMap<(NodeId, NodeId), Option<UnprovenStart>>,
    pub withheld: BTreeMap<NodeId, UnprovenStart>,
    /// Before all that this incarnation hears, if it was in an earlier one.
    #[serde(skip)]
    pub withheld_at: Instant,
}

impl UnconfirmedStarts {
    pub fn keep_only(&mut self, is_reporter: impl Fn(NodeId) -> bool) {
        self.known.retain(|&(teller, _), _| is_reporter(teller));
    }

    pub fn are_any_withheld(&self) -> bool {
        !self.withheld.is_empty()
    }
}
