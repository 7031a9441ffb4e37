//! Gives an upload time by its size.
//!
//! The library allows every request the same time, body included. On a slow link no large object would ever be stored.

use std::time::Duration;

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};

/// An upload gets the usual time once more for each so many bytes. With the library's 30 s, that is 17 kB a second.
const STEP_BYTES: usize = 512 << 10;

#[derive(Debug)]
struct PatientClient {
    usual: HttpClient,
    unlimited: HttpClient,
    step: Duration,
}

pub fn connect(options: &ClientOptions) -> object_store::Result<HttpClient> {
    let usual = ReqwestConnector::default().connect(options)?;
    let timeout = options.get_config_value(&ClientConfigKey::Timeout);
    let Some(step) = timeout.and_then(|text| humantime::parse_duration(&text).ok()) else { return Ok(usual) };
    let unlimited = ReqwestConnector::default().connect(&options.clone().with_timeout_disabled())?;
    Ok(HttpClient::new(PatientClient { usual, unlimited, step }))
}

#[async_trait]
impl HttpService for PatientClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let steps = request.body().content_length().div_ceil(STEP_BYTES);
        if steps <= 1 {
            return self.usual.execute(request).await;
        }
        let whole = async {
            let (head, body) = self.unlimited.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let ended = tokio::time::timeout(self.step.saturating_mul(steps as u32), whole).await;
        ended.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}
