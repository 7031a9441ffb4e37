//! One page of `tessera check`.

use tessera_api::{Invalid, pb};
use tessera_model::{Key, NodeId, Span, Value};
use tessera_node::Handle;
use tessera_protocol::{Evidence, Finding};
use tonic::Status;

pub async fn page(node: &Handle, request: &pb::CompareRequest) -> Result<pb::CompareResponse, Status> {
    let span = Span { start: Key::new(&request.start), end: Key::new(&request.end) };
    let all = Span { start: Span::data().start, end: Span::system().end };
    let span = span.intersect(&if span.is_listing() { all.listing() } else { all });
    if span.is_empty() {
        return Err(Invalid::new("end", "must be above the start").into());
    }
    let busy = || Status::unavailable("the node is not serving, or is comparing another page; ask again");
    let comparison = node.compare(span).await.ok_or_else(busy)?;
    Ok(pb::CompareResponse {
        end: comparison.span.end.to_vec().into(),
        rows: comparison.rows as u64,
        replicas: comparison.findings.into_iter().map(|it| replica(it, &comparison.evidence)).collect(),
    })
}

fn replica((node, finding): (NodeId, Finding), evidence: &[(NodeId, Evidence)]) -> pb::ComparedReplica {
    let (finding, key) = match finding {
        Finding::Sound => (pb::Finding::Sound, Key::default()),
        Finding::Unchecked => (pb::Finding::Unchecked, Key::default()),
        Finding::Damaged(key) => (pb::Finding::Damaged, key),
        Finding::Disputed(key) => (pb::Finding::Disputed, key),
    };
    let evidence =
        evidence.iter().find(|(other, _)| *other == node).map(|(_, it)| it.clone()).unwrap_or_default();
    let shown = |value: Value| Evidence::shown(&value).to_vec().into();
    pb::ComparedReplica {
        node: node.0,
        finding: finding.into(),
        first_difference: key.to_vec().into(),
        held: evidence.held.map(shown),
        held_by_majority: evidence.by_majority.map(shown),
    }
}
