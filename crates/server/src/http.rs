//! Holds pages of the HTTP port to the same rules as calls.

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use tessera_access::Privilege;
use tessera_node::Handle;
use tonic::Code;

use crate::Caller;

/// Serves the pages only to callers with the privilege.
pub fn restrict(pages: Router, privilege: Privilege, node: Handle) -> Router {
    pages.route_layer(from_fn(
        move |ConnectInfo(caller): ConnectInfo<Caller>, request: Request, next: Next| {
            let verdict = caller.may(privilege, &node);
            async move {
                let Err(denied) = verdict else { return next.run(request).await };
                let is_anonymous = denied.code() == Code::Unauthenticated;
                let code = if is_anonymous { StatusCode::UNAUTHORIZED } else { StatusCode::FORBIDDEN };
                (code, format!("{}\n", denied.message())).into_response()
            }
        },
    ))
}
