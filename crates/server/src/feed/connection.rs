//! One consumer's connection.
//!
//! The buffers of the libraries below cannot be measured, so each is bounded, and a call is charged for the most that it
//! can hold. A caller who is revoked is refused before any of its call is read.

use std::convert::Infallible;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tessera_api::mark_if_refusal;
use tonic::body::Body;
use tonic::service::Routes;
use tower::ServiceExt;

use super::CALLS_PER_HOLDER_MAX;
use crate::Caller;
use crate::grpc::{HEADERS_BYTES_MAX, QUESTION_BYTES_MAX};
use crate::ingress::Socket;

const CALLS_MAX: usize = 2 * CALLS_PER_HOLDER_MAX;
/// Its headers, one question that is being read, and another in its window.
const CALL_BYTES: usize = HEADERS_BYTES_MAX as usize + 2 * QUESTION_BYTES_MAX;
/// How much of a call's answers may wait for the socket.
const UNSENT_BYTES_MAX: usize = 400 << 10;

/// There are no pings, since TCP finds a consumer that has vanished by the batches that it is sent.
pub async fn converse(socket: Socket, caller: Caller, routes: Routes) {
    let reflections = Mutex::new(Vec::new());
    let serve = move |mut request: hyper::Request<Incoming>| {
        caller.has_spoken();
        let admitted = caller.may_call().map(|()| {
            // Its answers are far larger than its questions, and can stay unsent after the call has ended.
            let mut reflections = reflections.lock();
            if request.uri().path().starts_with("/grpc.reflection.") && reflections.len() < CALLS_MAX {
                reflections.push(caller.account().charge(UNSENT_BYTES_MAX));
            }
            request.extensions_mut().insert(caller.clone());
            (caller.account().charge(CALL_BYTES), routes.clone().oneshot(request))
        });
        async move {
            Ok::<_, Infallible>(match admitted {
                Ok((charge, response)) => response.await?.map(|body| {
                    Body::new(body.map_frame(move |frame| {
                        let _until_the_body_ends = &charge;
                        frame
                    }))
                }),
                Err(refusal) => mark_if_refusal(refusal).into_http(),
            })
        }
    };
    _ = http2::Builder::new(TokioExecutor::new())
        .max_concurrent_streams(CALLS_MAX as u32)
        .max_header_list_size(HEADERS_BYTES_MAX)
        .initial_stream_window_size(QUESTION_BYTES_MAX as u32)
        .max_send_buf_size(UNSENT_BYTES_MAX)
        .serve_connection(TokioIo::new(socket), service_fn(serve))
        .await;
}
