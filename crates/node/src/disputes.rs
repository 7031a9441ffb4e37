//! Logging that replicas have differed.

use tessera_map::Map;
use tessera_model::{NodeId, RangeId};
use tessera_protocol::dispute::{Dispute, State};

pub fn log(map: &Map, range: RangeId, dispute: &Dispute) {
    let message = match dispute.state {
        State::Open => "replicas differ, so the range halts unless a majority of them agree",
        State::Inconclusive => {
            "replicas have differed, and nothing shows which is right; run `tessera check`"
        }
        State::Settled => "a replica has a wrong row, and takes a copy from the others; check its hardware",
        State::Duplicate => return,
    };
    let name =
        |&node: &NodeId| map.member(node).map_or_else(|| node.to_string(), |it| it.profile.name.clone());
    tracing::error!(
        %range,
        attempt = ?dispute.id.attempt,
        request = dispute.request.as_ref().map(|id| uuid::Uuid::from_bytes(id.uuid.0).to_string()),
        keys = ?dispute.keys,
        nodes = ?Vec::from_iter(dispute.checks.keys().map(name)),
        outvoted = ?Vec::from_iter(dispute.outvoted.iter().map(name)),
        "{message}"
    );
}
