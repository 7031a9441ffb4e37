//! The state of which a node has only one, since it follows one sequence of incarnations or packets, or describes one disk.

use std::collections::VecDeque;

use tessera_model::{Instant, NodeId, RangeId};

use super::Context;
use super::cpu_budget::CpuBudget;
use super::quotas::Quotas;
use crate::context::gauges::{LagGauge, RoundGauge, TransitGauge};
use crate::context::peers::Links;
use crate::format::disk::Headroom;
use crate::format::envelope::Plight;
use crate::format::fact::Fact;
use crate::format::trust::idle::{IdleStarts, Waiting};
use crate::format::trust::incarnation::Chain;
use crate::format::trust::token::TokenClaim;

pub(crate) struct NodeState {
    pub chain: Chain,
    pub token: TokenClaim,
    pub idle_starts: IdleStarts,
    pub links: Links,
    pub quotas: Quotas,
    pub headroom: Headroom,
    /// The node's memory has no room for more ranges.
    pub lacks_memory: bool,
    /// When what the node has taken on comes to more than this, the headroom is at most tight.
    pub intake_limit_bytes: u64,
    /// Of the blocks that have yet to be written to the backlog.
    pub spilling_bytes: usize,
    /// The ranges in which this node can see no attempt through.
    pub stranded: Vec<(RangeId, Plight)>,
    /// The peers that were probed, and have neither answered nor been found quiet. Each has the time of the last look at it.
    pub probed: VecDeque<(Instant, NodeId)>,
    pub(super) leased_until: Instant,
    pub(super) disturbed_at: Instant,
    pub(super) resumed_at: Instant,
    pub(super) cpu: CpuBudget,
    pub(super) lag_gauge: LagGauge,
    pub(super) round_gauge: RoundGauge,
    pub(super) transit: TransitGauge,
}

impl NodeState {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            chain: Chain::default(),
            token: TokenClaim::default(),
            idle_starts: IdleStarts::default(),
            links: Links::default(),
            quotas: Quotas::default(),
            headroom: Headroom::Ample,
            lacks_memory: false,
            intake_limit_bytes: u64::MAX,
            spilling_bytes: 0,
            stranded: vec![],
            probed: VecDeque::new(),
            leased_until: now,
            disturbed_at: now,
            resumed_at: now,
            cpu: CpuBudget::default(),
            lag_gauge: LagGauge::default(),
            round_gauge: RoundGauge::default(),
            transit: TransitGauge::default(),
        }
    }
}

impl Context {
    /// Journals that the latest start of this node or a peer is waiting, or with `None` that it is not.
    pub fn note_idleness(&mut self, node: NodeId, waiting: Option<Waiting>) {
        if self.node.idle_starts.set(node, waiting) {
            self.write(Fact::Idle(node, waiting.map(Box::new)));
        }
    }

    pub fn end_own_idleness(&mut self) {
        let waiting = self.node.idle_starts.get(self.me);
        self.note_idleness(self.me, waiting.map(|it| Waiting { last_active: None, ..it }));
    }
}
