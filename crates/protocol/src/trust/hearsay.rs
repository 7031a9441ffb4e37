//! Who has told a node what while it was out of touch. `member/hearsay.rs` has the rules.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_model::{Instant, NodeId};

use super::boot::Arrival;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Hearsay {
    pub informants: BTreeMap<NodeId, Informant>,
    /// The boots that this node had taken on from a removed one (R14), and has yet to pass on or see refuted.
    pub withheld: BTreeMap<NodeId, u64>,
    pub arrivals: ArrivalRumours,
    #[serde(skip)]
    pub is_unsaved: bool,
    /// When the last informant was added, and when all were last looked at.
    #[serde(skip)]
    pub noted_at: Instant,
    #[serde(skip)]
    pub checked_at: Instant,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Informant {
    /// Before all that this life hears, if it was in an earlier one.
    #[serde(skip)]
    pub heard_at: Instant,
    /// The nodes of whose restarts it has told, each with the latest boot that is known without it.
    pub rumours: BTreeMap<NodeId, u64>,
}

impl Hearsay {
    pub fn is_informant(&self, node: NodeId) -> bool {
        self.informants.contains_key(&node)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ArrivalRumours {
    /// By informant and by the node that it has told of: the latest arrival that is known without it.
    pub known: BTreeMap<(NodeId, NodeId), Option<Arrival>>,
    pub withheld: BTreeMap<NodeId, Arrival>,
    /// Before all that this life hears, if it was in an earlier one.
    #[serde(skip)]
    pub withheld_at: Instant,
}

impl ArrivalRumours {
    pub fn keep_only(&mut self, is_informant: impl Fn(NodeId) -> bool) {
        self.known.retain(|&(teller, _), _| is_informant(teller));
    }

    pub fn are_any_withheld(&self) -> bool {
        !self.withheld.is_empty()
    }
}
