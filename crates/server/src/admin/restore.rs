//! The call behind `tessera init --restore`.

use std::collections::BTreeSet;

use bytes::Bytes;
use prost::Message;
use tessera_api::{Invalid, pb};
use tessera_map::{ClusterVersion, Restored};
use tessera_model::{Age, ClusterId, CopyId, Key, Span, Timestamp};
use tessera_node::{Handle, LoadOrder, LoadStatus, RangeToLoad};
use tonic::Status;

use super::archive::describe_url;

/// A [`pb::LoadRequest`] without its ranges, which are far larger when decoded. Each call of a restore is described.
#[derive(Message)]
struct Source {
    #[prost(string, tag = "1")]
    url: String,
    #[prost(uint64, tag = "3")]
    at: u64,
}

/// For the audit log.
pub fn describe(request: Bytes) -> Result<String, Invalid> {
    let Source { url, at } = Source::decode(request)?;
    Ok(format!("init --restore {} --at {at}", describe_url(&url)))
}

pub fn is_loaded(request: Bytes, answer: Bytes) -> bool {
    let wanted = pb::LoadRequest::decode(request).map(|it| it.ranges.len() as u64);
    wanted == pb::LoadResponse::decode(answer).map(|it| it.ranges)
}

pub async fn load(
    node: &Handle,
    admin: Option<String>,
    request: pb::LoadRequest,
) -> Result<pb::LoadResponse, Status> {
    match node.load(order(admin, request)?).await.map_err(super::not_running)? {
        Ok(LoadStatus { token, ranges, bytes }) => {
            Ok(pb::LoadResponse { candidate_token: token, ranges: ranges as u64, bytes })
        }
        Err(error) if error.is_of_a_missing_object() => Err(Status::aborted(error.to_string())),
        Err(error) => Err(Status::failed_precondition(error.to_string())),
    }
}

fn order(admin: Option<String>, request: pb::LoadRequest) -> Result<LoadOrder, Invalid> {
    let pb::LoadRequest { url, source, at, horizon, development: _, ranges, cluster_version, gone_until } =
        request;
    let (mut covered, mut copies) = (Span::data().start, BTreeSet::new());
    let range = |pb::RangeToLoad { start, end, plan, fingerprint }| {
        let span = Span { start: Key::new(start), end: Key::new(end) };
        let follows = std::mem::replace(&mut covered, span.end.clone()) <= span.start;
        let is_sound =
            follows && !span.is_empty() && span.end <= Span::data().end && copies.insert(fingerprint);
        let plan = u128::from_be_bytes(plan[..].try_into().ok()?);
        is_sound.then_some(RangeToLoad { span, plan, copy: CopyId(fingerprint) })
    };
    let ranges = ranges.into_iter().map(range).collect::<Option<_>>().ok_or_else(|| {
        Invalid::new("ranges", "must be in order and apart, each with a plan and a fingerprint of its own")
    })?;
    let cut = Restored { source: ClusterId(source), at: Timestamp(at), horizon: Timestamp(horizon) };
    let version = ClusterVersion::numbered(cluster_version).unwrap_or(ClusterVersion::NEWEST);
    Ok(LoadOrder { url, admin, cut, ranges, version, age: Age(Timestamp(gone_until)) })
}
