//! Notes when bytes of an answer arrive, since a large one on a slow link would otherwise pass for silence.

use std::sync::Arc;
use std::time::Instant;

use http_body_util::BodyExt;
use parking_lot::Mutex;
use tonic::body::Body;
use tonic::codegen::http::Response;

#[derive(Clone, Default)]
pub(crate) struct Arrivals(Arc<Mutex<Option<Instant>>>);

impl Arrivals {
    pub fn last(&self) -> Option<Instant> {
        *self.0.lock()
    }

    pub fn forget(&self) {
        *self.0.lock() = None;
    }

    /// For [`tower::ServiceExt::map_response`].
    pub fn watcher(&self) -> impl FnOnce(Response<Body>) -> Response<Body> + Clone + use<> {
        let Self(last) = self.clone();
        move |response| {
            response.map(|body| {
                Body::new(body.map_frame(move |frame| {
                    *last.lock() = Some(Instant::now());
                    frame
                }))
            })
        }
    }
}
