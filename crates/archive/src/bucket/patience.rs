//! Gives an upload time by its size, and a download time for as long as its bytes keep coming.
//!
//! The library allows every request the same time, body included. On a slow link no large object would ever get across.
//! Nothing shows whether an upload is slow or will never be answered. So one that takes far longer than the last is sent again
//! beside the first try, and whichever is answered counts.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures_util::future::{Either, select};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::StatusCode;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};

/// An upload gets the usual time once more for each so many bytes. With the library's 30 s, that is 17 kB a second.
const STEP_BYTES: usize = 512 << 10;
/// An upload is sent again after the usual time, or after so many times as long as the last one's speed would take.
const SLOWDOWN: u32 = 4;

#[derive(Debug)]
struct PatientClient {
    usual: HttpClient,
    unlimited: HttpClient,
    step: Duration,
    /// What the last large upload took for each [`STEP_BYTES`].
    pace_micros: AtomicU64,
}

pub fn connect(options: &ClientOptions) -> object_store::Result<HttpClient> {
    let connect = |options: &ClientOptions| ReqwestConnector::default().connect(options);
    let timeout = options.get_config_value(&ClientConfigKey::Timeout);
    let Some(step) = timeout.and_then(|text| humantime::parse_duration(&text).ok()) else {
        return connect(options);
    };
    let options = options.clone().with_timeout_disabled();
    let (unlimited, usual) = (connect(&options)?, connect(&options.with_read_timeout(step))?);
    Ok(HttpClient::new(PatientClient { usual, unlimited, step, pace_micros: 0.into() }))
}

impl PatientClient {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = self.unlimited.execute(request).await?.into_parts();
        Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
    }

    /// Each try gets as long as the first has had. Only the answer that the object is stored counts, since the bucket may
    /// refuse a second upload while the first is under way.
    async fn send_again(&self, request: &HttpRequest, patience: Duration) -> HttpResponse {
        let is_stored = |status: StatusCode| status.is_success() || status == StatusCode::PRECONDITION_FAILED;
        sleep(patience).await;
        loop {
            let deadline = tokio::time::Instant::now() + patience;
            match timeout_at(deadline, self.send(request.clone())).await {
                Ok(Ok(response)) if is_stored(response.status()) => return response,
                _ => sleep_until(deadline).await,
            }
        }
    }
}

#[async_trait]
impl HttpService for PatientClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let steps = request.body().content_length().div_ceil(STEP_BYTES) as u32;
        if steps <= 1 {
            return self.usual.execute(request).await;
        }
        let (began, pace) = (Instant::now(), Duration::from_micros(self.pace_micros.load(Relaxed)));
        let first = pin!(self.send(request.clone()));
        // A second try would halve a slow link, and the first upload knows nothing of the link.
        let patience = if pace.is_zero() { self.step * 2 } else { self.step.max(pace * steps * SLOWDOWN) };
        let again = pin!(self.send_again(&request, patience));
        let ended = match timeout(self.step.saturating_mul(steps), select(first, again)).await {
            Ok(Either::Right((response, _))) => return Ok(response),
            Ok(Either::Left((ended, _))) => ended,
            Err(elapsed) => Err(HttpError::new(HttpErrorKind::Timeout, elapsed)),
        };
        self.pace_micros.store((began.elapsed() / steps).as_micros() as u64, Relaxed);
        ended
    }
}
