//! Whether to send the node requests, and the standard `grpc.health.v1` service, which says so to balancers.

use std::time::{Duration, SystemTime};

use prost::Message;
use tessera_access::Tls;
use tessera_node::Handle;
use tessera_protocol::report::Report;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, HealthCheckResponse};

use crate::grpc::{Call, Services};

/// Far beyond the longest turn of a node that works.
pub const WEDGED: Duration = Duration::from_secs(10);
const WATCHED_EVERY: Duration = Duration::from_millis(500);

/// `None` if the node is ready.
pub async fn why_not_ready(node: &Handle, tls: Option<&Tls>) -> Option<&'static str> {
    if tls.is_some_and(|tls| tls.expires() <= SystemTime::now()) {
        return Some(
            "its certificate has expired; renew that, and stop no other node until this one is ready\n",
        );
    }
    judge(&timeout(WEDGED, node.shared_report()).await.unwrap_or_default())
}

fn judge(report: &Report) -> Option<&'static str> {
    Some(match report {
        Report { refilling: true, .. } => "being refilled; stop no other node until this one is ready\n",
        Report { stalled: true, .. } => {
            "the disk has stalled or is full; stop no other node until this one is ready\n"
        }
        Report { available: false, .. } => "not serving; `tessera status` says why\n",
        Report { behind: true, .. } => "catching up; stop no other node until this one is ready\n",
        _ => return None,
    })
}

pub(crate) async fn check(call: &mut Call, services: &Services) -> Result<(), Status> {
    let service = asked_about(call).await?;
    match call.attend(status_of(&service, services)).await? {
        ServingStatus::ServiceUnknown => Err(Status::not_found("there is no such service; name none")),
        status => {
            call.outgoing.send(&HealthCheckResponse { status: status.into() }.encode_to_vec().as_slice())
        }
    }
}

pub(crate) async fn watch(call: &mut Call, services: &Services) -> Result<(), Status> {
    let (service, mut told) = (asked_about(call).await?, None);
    loop {
        let is_last = services.stop.is_cancelled();
        let status = call.attend(status_of(&service, services)).await?;
        if told.replace(status) != Some(status) {
            call.outgoing.send(&HealthCheckResponse { status: status.into() }.encode_to_vec().as_slice())?;
        }
        if is_last {
            return Err(Status::unavailable("the node is stopping"));
        }
        call.attend(services.stop.run_until_cancelled(sleep(WATCHED_EVERY))).await?;
    }
}

async fn asked_about(call: &mut Call) -> Result<String, Status> {
    let request = HealthCheckRequest::decode(call.only_message().await?);
    Ok(request.map_err(|error| Status::invalid_argument(error.to_string()))?.service)
}

async fn status_of(service: &str, services: &Services) -> ServingStatus {
    match service {
        _ if services.stop.is_cancelled() => ServingStatus::NotServing,
        "" | "tessera.v1.Store" => match why_not_ready(&services.node, services.tls.as_ref()).await {
            Some(_) => ServingStatus::NotServing,
            None => ServingStatus::Serving,
        },
        "tessera.v1.Admin" | "tessera.v1.Gateway" => ServingStatus::Serving,
        _ => ServingStatus::ServiceUnknown,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_behind_or_stalled_is_not_ready() {
        let serving = || Report { available: true, ..Report::default() };
        assert_eq!(judge(&serving()), None);
        assert!(judge(&Report { behind: true, ..serving() }).is_some());
        assert!(judge(&Report { stalled: true, ..serving() }).is_some());
    }
}
