//! The calls behind `tessera backup`.

use std::time::Duration;

use tessera_api::pb;
use tessera_archive::{Error, Probe};
use tessera_map::{Destination, Map};
use tessera_model::{NodeId, Timestamp};
use tessera_node::{ArchiveAccess, ArchiveStatus, FoundWrites, Handle, ShippingError, SpanStatus};
use tessera_protocol::backup::{Region, Regions};
use tonic::Status;

pub fn destination(access: &ArchiveAccess, asked: &pb::Archive) -> Result<Destination, Status> {
    let tick = Duration::from_millis(asked.tick_ms.into());
    if !Destination::TICKS.contains(&tick) {
        return Err(Status::invalid_argument(format!("the tick must lie in {:?}", Destination::TICKS)));
    }
    Ok(Destination { url: access.accept(&asked.url).map_err(refusal)?, tick })
}

/// For the audit log. A URL that is not valid may have keys in it.
pub fn describe_url(url: &str) -> String {
    ArchiveAccess::spell(url).unwrap_or("(not a valid URL)".into())
}

pub fn describe(asked: &pb::Archive) -> String {
    format!("backup start --to {} --tick {}ms", describe_url(&asked.url), asked.tick_ms)
}

pub fn describe_probe(request: pb::ProbeArchiveRequest) -> String {
    format!("the check before {}", describe(&request.archive.unwrap_or_default()))
}

fn refusal(error: ShippingError) -> Status {
    Status::failed_precondition(error.to_string())
}

pub async fn probe(node: Handle, map: Map, request: pb::ProbeArchiveRequest) -> Result<(), Status> {
    let to = destination(&node.archiver().access, &request.archive.unwrap_or_default())?;
    let probe = Probe { nonce: request.nonce, is_first: request.first, is_trial: request.trial };
    let work = move || node.archiver().probe(&map, &to, probe);
    tessera_access::on_own_thread("ship-probe", work).await?.map_err(refusal)
}

pub async fn confirm(node: Handle, map: Map, request: pb::ConfirmCutRequest) -> Result<(), Status> {
    let pb::Archive { url, tick_ms } = request.archive.unwrap_or_default();
    let to = Destination { url, tick: Duration::from_millis(tick_ms.into()) };
    let work = move || node.archiver().access.confirm(&map, &to, Timestamp(request.at), request.closes);
    tessera_access::on_own_thread("ship-confirm", work).await?.map_err(|error| match error {
        ShippingError::Unrestorable(Error::Gap(gap)) => Status::data_loss(gap.to_string()),
        ShippingError::Unrestorable(error)
            if !(error.is_of_access() || matches!(error, Error::Missing { .. } | Error::Pruned { .. })) =>
        {
            Status::failed_precondition(error.to_string())
        }
        error => Status::unavailable(error.to_string()),
    })
}

pub async fn find_writes(
    node: Handle,
    request: pb::FindWritesRequest,
) -> Result<pb::FindWritesResponse, Status> {
    let debtors = Vec::from_iter(request.debtors.into_iter().map(NodeId));
    let work = move || node.archiver().find_writes(&debtors, request.reads_archive);
    let FoundWrites { epoch, secured, expected, lacking } = tessera_access::on_own_thread("ship-find", work)
        .await?
        .map_err(|error| Status::unavailable(error.to_string()))?;
    let region = |Region { span, times }| pb::Region {
        start: span.start.to_vec().into(),
        end: span.end.to_vec().into(),
        from: times.start.0,
        to: times.end.0,
    };
    let [secured, expected, lacking] =
        [secured, expected, lacking].map(|all: Regions| all.iter().map(region).collect());
    Ok(pb::FindWritesResponse { epoch: epoch.0, secured, expected, lacking })
}

pub async fn now(node: &Handle, map: &Map) -> Result<pb::CutNowResponse, Status> {
    if map.archive().is_none() {
        return Err(Status::failed_precondition("the node's map names no archive"));
    }
    let at = node.now().await.map_err(super::not_running)?.map_err(|spans| {
        let ranges = spans.iter().flat_map(|span| map.ranges_over(span)).take(8);
        let ranges: Vec<_> = ranges.map(|range| range.id.to_string()).collect();
        Status::unavailable(format!("no majority answers in ranges {}", ranges.join(", ")))
    })?;
    Ok(pb::CutNowResponse { at: at.0 })
}

pub fn report(status: ArchiveStatus) -> pb::ArchiveReport {
    let ArchiveStatus { since, failure, spans, has_leftovers, log_losses, unshipped_from, .. } = status;
    let span = |SpanStatus { duty, lag, base }| pb::ArchivedSpan {
        range: duty.range.0,
        start: duty.span.start.to_vec().into(),
        end: duty.span.end.to_vec().into(),
        until: duty.archived.unwrap_or_default().end.0,
        lag_ms: lag.as_millis() as u64,
        resolved: duty.resolved.0,
        base: base.map(|base| pb::Base {
            from: base.times.start.0,
            to: base.times.end.0,
            writer: base.writer.0,
        }),
    };
    pb::ArchiveReport {
        since: since.0,
        tells_of_its_log: true,
        has_leftovers,
        unshipped_from: unshipped_from.map_or(0, |time| time.0.max(1)),
        log_losses,
        has_doubted_gap: status.has_doubted_gap,
        failure: failure.unwrap_or_default(),
        spans: spans.into_iter().map(span).collect(),
    }
}
