//! `/livez` says whether to restart the process, and `/readyz` whether to send it requests, and to go on
//! with a rolling restart.
//!
//! Neither depends on other nodes being up, so an outage never makes a supervisor restart the survivors.
//! Anyone may ask, so both go by the one report that the node makes for all who want one.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use tokio::time::timeout;

use crate::Host;

/// Far beyond the longest turn of a node that works.
const WEDGED: Duration = Duration::from_secs(10);

type Health = (StatusCode, &'static str);

pub async fn live(State(host): State<Host>) -> Health {
    match timeout(WEDGED, host.node.shared_report()).await {
        // A node that is reading its disk is not running yet, and must be left to finish.
        Ok(_) => (StatusCode::OK, "ok\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "the core thread does not answer; restart the node\n"),
    }
}

pub async fn ready(State(host): State<Host>) -> Health {
    match timeout(WEDGED, host.node.shared_report()).await {
        Ok(report) if report.refilling => {
            (StatusCode::SERVICE_UNAVAILABLE, "being refilled; stop no other node until this one is ready\n")
        }
        Ok(report) if report.serving => (StatusCode::OK, "ok\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not serving; `tessera status` says why\n"),
    }
}
