//! `/livez` says whether to restart the process, and `/readyz` whether to send it requests, and to go on
//! with a rolling restart.
//!
//! Neither depends on other nodes being up, so an outage never makes a supervisor restart the survivors.
//! Anyone may ask, so both go by the one report that the node makes for all who want one.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use tessera_protocol::report::Report;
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
    judge(&timeout(WEDGED, host.node.shared_report()).await.unwrap_or_default())
}

fn judge(report: &Report) -> Health {
    let why_not = match report {
        Report { refilling: true, .. } => "being refilled; stop no other node until this one is ready\n",
        Report { stalled: true, .. } => {
            "the disk has stalled or is full; stop no other node until this one is ready\n"
        }
        Report { serving: false, .. } => "not serving; `tessera status` says why\n",
        Report { behind: true, .. } => "catching up; stop no other node until this one is ready\n",
        _ => return (StatusCode::OK, "ok\n"),
    };
    (StatusCode::SERVICE_UNAVAILABLE, why_not)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_behind_or_stalled_is_not_ready() {
        let serving = || Report { serving: true, ..Report::default() };
        assert_eq!(judge(&serving()).0, StatusCode::OK);
        assert_eq!(judge(&Report { behind: true, ..serving() }).0, StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(judge(&Report { stalled: true, ..serving() }).0, StatusCode::SERVICE_UNAVAILABLE);
    }
}
