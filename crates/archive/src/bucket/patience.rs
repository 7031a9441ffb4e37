//! Gives an upload time by its size, and a download time for as long as its bytes keep coming.
//!
//! The library allows every request the same time, body included. On a slow link no large object would ever get across.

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
    let connect = |options: &ClientOptions| ReqwestConnector::default().connect(options);
    let timeout = options.get_config_value(&ClientConfigKey::Timeout);
    let Some(step) = timeout.and_then(|text| humantime::parse_duration(&text).ok()) else {
        return connect(options);
    };
    let options = options.clone().with_timeout_disabled();
    let (unlimited, usual) = (connect(&options)?, connect(&options.with_read_timeout(step))?);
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
