//! The HTTP port: `/livez` says whether to restart the process, `/readyz` whether to send it requests.

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::get;
use tessera_node::Handle;

pub fn routes(node: Handle) -> Router {
    Router::new().route("/livez", get(async || "ok\n")).route("/readyz", get(ready)).with_state(node)
}

async fn ready(State(node): State<Handle>) -> (StatusCode, &'static str) {
    if node.report().await.serving {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not serving; `tessera status` says why\n")
    }
}
