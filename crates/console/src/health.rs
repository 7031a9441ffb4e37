//! `/livez` says whether to restart the process, and `/readyz` whether to send it requests, and to go on
//! with a rolling restart.
//!
//! Neither depends on other nodes being up, so an outage never makes a supervisor restart the survivors.
//! Anyone may ask, so both go by the one report that the node makes for all who want one.

use axum::extract::State;
use axum::http::StatusCode;
use tessera_server::health::{WEDGED, why_not_ready};
use tokio::time::timeout;

use crate::Host;

type Health = (StatusCode, &'static str);

pub async fn live(State(host): State<Host>) -> Health {
    match timeout(WEDGED, host.node.shared_report()).await {
        // A node that is reading its disk is not running yet, and must be left to finish.
        Ok(_) => (StatusCode::OK, "ok\n"),
        Err(_) => (StatusCode::SERVICE_UNAVAILABLE, "the core thread does not answer; restart the node\n"),
    }
}

pub async fn ready(State(host): State<Host>) -> Health {
    match why_not_ready(&host.node, host.tls.as_ref()).await {
        Some(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason),
        None => (StatusCode::OK, "ok\n"),
    }
}
