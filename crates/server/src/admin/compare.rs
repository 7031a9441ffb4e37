//! One page of `tessera check`, or of the outcomes that an import takes.

use bytes::Bytes;
use tessera_api::{Invalid, pb};
use tessera_model::{Key, LISTING_PREFIX, NodeId, RequestId, Row, Span, Value};
use tessera_node::Handle;
use tessera_protocol::{Comparison, Evidence, Finding};
use tonic::Status;

async fn compare(node: &Handle, start: &[u8], end: &[u8]) -> Result<Comparison, Status> {
    let span = span_of(start, end)?;
    let busy = || Status::unavailable("the node is not serving, or is comparing another page; ask again");
    node.compare(span).await.ok_or_else(busy)
}

pub async fn outcomes(
    node: &Handle,
    request: &pb::ListOutcomesRequest,
) -> Result<pb::ListOutcomesResponse, Status> {
    if !request.start.starts_with(LISTING_PREFIX) {
        return Err(Invalid::new("start", "is no key under which outcomes are listed").into());
    }
    let Comparison { span, outcomes, .. } = compare(node, &request.start, &request.end).await?;
    let rows =
        outcomes.ok_or_else(|| Status::unavailable("no majority has agreed on the page; ask again"))?;
    let listed = |(key, row): &(Key, Row)| {
        let RequestId { home, uuid } = RequestId::listed_at(key)?;
        let [home_key, uuid, record] = [&home[..], &uuid.0, &row.value].map(Bytes::copy_from_slice);
        Some(pb::ListedOutcome { home_key, uuid, record })
    };
    let outcomes = rows.iter().map(listed).collect::<Option<_>>();
    Ok(pb::ListOutcomesResponse {
        end: span.end.to_vec().into(),
        outcomes: outcomes.ok_or_else(|| Status::data_loss("an outcome's key is malformed"))?,
    })
}

pub async fn page(node: &Handle, request: &pb::CompareRequest) -> Result<pb::CompareResponse, Status> {
    let comparison = compare(node, &request.start, &request.end).await?;
    Ok(pb::CompareResponse {
        end: comparison.span.end.to_vec().into(),
        rows: comparison.rows as u64,
        replicas: comparison.findings.into_iter().map(|it| replica(it, &comparison.evidence)).collect(),
    })
}

/// Of values alone, or of outcomes alone.
pub fn span_of(start: &[u8], end: &[u8]) -> Result<Span, Status> {
    let span = Span { start: Key::new(start), end: Key::new(end) };
    let all = Span { start: Span::data().start, end: Span::system().end };
    let span = span.intersect(&if span.is_listing() { all.listing() } else { all });
    if span.is_empty() { Err(Invalid::new("end", "must be above the start").into()) } else { Ok(span) }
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
