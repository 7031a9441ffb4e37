//! One step of the proofs of `tessera check`.

use tessera_api::pb;
use tessera_model::Span;
use tessera_node::Handle;
use tonic::Status;

use super::compare::span_of;

pub async fn step(
    node: &Handle,
    request: &pb::ProveRequest,
    repairs: bool,
) -> Result<pb::ProveResponse, Status> {
    let span = span_of(&request.start, &request.end)?;
    let proof = node.prove(span, repairs).await.map_err(|error| Status::unavailable(error.to_string()))?;
    let proof = proof.map_err(|error| Status::unavailable(error.to_string()))?;
    let stretch = |span: &Span| pb::prove_response::Stretch {
        start: span.start.to_vec().into(),
        end: span.end.to_vec().into(),
    };
    Ok(pb::ProveResponse {
        end: proof.rest.first().map_or_else(|| request.end.clone(), |rest| rest.start.to_vec().into()),
        broken: proof.broken.iter().map(stretch).collect(),
        unsealed: proof.unsealed.len() as u64,
    })
}
