//! Tells a bucket's answers from those of a gateway before it.
//!
//! The library goes by the status alone. It takes any 404 for a missing object, any XML for a listing, and the page at
//! the end of a redirect for the answer to an upload. Here those become failed requests, which it may repeat.

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::{Method, StatusCode};
use tower_http::follow_redirect::RequestUri;
use url::Url;

use super::patience;

#[derive(Debug)]
pub struct CheckingConnector;

#[derive(Debug)]
struct CheckingClient(HttpClient);

#[derive(Debug, thiserror::Error)]
enum FalseAnswer {
    #[error("the request was redirected")]
    Redirected,
    #[error("the answer is a 404 that does not come from a bucket")]
    NotFound,
    #[error("the answer is not a whole listing")]
    Listing,
}

impl From<FalseAnswer> for HttpError {
    fn from(answer: FalseAnswer) -> Self {
        Self::new(HttpErrorKind::Interrupted, answer)
    }
}

impl HttpConnector for CheckingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(CheckingClient(patience::connect(options)?)))
    }
}

#[async_trait]
impl HttpService for CheckingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (asked, has_body) = (Url::parse(&request.uri().to_string()), request.method() != Method::HEAD);
        let response = self.0.execute(request).await?;
        if response.extensions().get().is_some_and(|RequestUri(last)| Url::parse(&last.to_string()) != asked)
        {
            return Err(FalseAnswer::Redirected.into());
        }
        let lists = asked.is_ok_and(|url| url.query_pairs().any(|(name, _)| name == "list-type"));
        match response.status() {
            StatusCode::NOT_FOUND if has_body => {
                check(response, |text| text.contains("<Code>NoSuch"), FalseAnswer::NotFound).await
            }
            status if status.is_success() && lists => check(response, is_listing, FalseAnswer::Listing).await,
            _ => Ok(response),
        }
    }
}

async fn check(
    response: HttpResponse,
    is_sound: fn(&str) -> bool,
    otherwise: FalseAnswer,
) -> Result<HttpResponse, HttpError> {
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    if !is_sound(&String::from_utf8_lossy(&body)) {
        return Err(otherwise.into());
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// The library parses it, but looks neither at its root nor at whether it says that there is more.
fn is_listing(text: &str) -> bool {
    text.contains("<ListBucketResult")
        && (!text.contains("<IsTruncated>true<") || text.contains("<NextContinuationToken>"))
}
