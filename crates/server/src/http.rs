//! Holds pages of the HTTP port to the same rules as calls.

use std::pin::pin;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::{Extension, Request};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tessera_access::Privilege;
use tessera_node::Handle;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tonic::Code;
use tower::ServiceExt;

use crate::Caller;
use crate::ingress::Socket;

/// Of a request's line and headers together.
const HEAD_BYTES_MAX: usize = 16 << 10;
/// A page may take a thread to make.
const PAGES_AT_ONCE_MAX: usize = 4;

/// Comes with each request for a [restricted](restrict) page.
#[derive(Clone, Copy)]
pub struct MaySeeKeys(pub bool);

/// Serves the pages only to callers with the privilege, and a few at a time.
pub fn restrict(pages: Router, privilege: Privilege, node: Handle) -> Router {
    let turns = Arc::new(Semaphore::new(PAGES_AT_ONCE_MAX));
    pages.route_layer(from_fn(
        move |Extension(caller): Extension<Caller>, mut request: Request, next: Next| {
            request.extensions_mut().insert(MaySeeKeys(caller.has(Privilege::Inspect)));
            let (verdict, turns) = (caller.may(privilege, &node), turns.clone());
            async move {
                let Err(denied) = verdict else {
                    // A page's work goes on if its caller hangs up, and so must its turn.
                    let turn = turns.acquire_owned().await;
                    let page = tokio::spawn(async move { (next.run(request).await, turn).0 });
                    return page.await.unwrap_or_else(|_| StatusCode::SERVICE_UNAVAILABLE.into_response());
                };
                let code = match denied.code() {
                    Code::Unauthenticated => StatusCode::UNAUTHORIZED,
                    Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
                    _ => StatusCode::FORBIDDEN,
                };
                (code, format!("{}\n", denied.message())).into_response()
            }
        },
    ))
}

pub async fn converse(socket: Socket, caller: Caller, pages: Router, stop: CancellationToken) {
    let service = service_fn(move |request| answer(request, caller.clone(), pages.clone()));
    let mut connection = pin!(
        http1::Builder::new().max_buf_size(HEAD_BYTES_MAX).serve_connection(TokioIo::new(socket), service)
    );
    if stop.run_until_cancelled(&mut connection).await.is_none() {
        connection.as_mut().graceful_shutdown();
        _ = connection.await;
    }
}

async fn answer(
    mut request: Request<Incoming>,
    caller: Caller,
    pages: Router,
) -> Result<Response, axum::Error> {
    caller.has_spoken();
    request.extensions_mut().insert(caller.clone());
    let Ok(response) = pages.oneshot(request).await;
    let (head, page) = response.into_parts();
    let page = to_bytes(page, usize::MAX).await?;
    Ok(Response::from_parts(head, Body::from(caller.unread(page.len()).wrap(page))))
}
