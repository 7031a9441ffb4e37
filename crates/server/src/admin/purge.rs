//! One round of `tessera purge`.

use std::time::Duration;

use tessera_api::{Invalid, pb};
use tessera_model::Span;
use tessera_node::{Handle, Purge};
use tonic::Status;

pub async fn round(node: &Handle, request: &pb::PurgeRequest) -> Result<pb::PurgeResponse, Status> {
    let span = Span::of_prefix(&request.prefix);
    if !Span::data().contains(&span.start) {
        return Err(Invalid::new("prefix", "is that of no client's key").into());
    }
    let purge = Purge::new(node, Duration::from_millis(request.patience_ms.into()));
    let kept = match request.rewrite {
        true => purge.rewrite(span, request.keep_backlog).await,
        false => purge.forget_attempts().await.map(|()| vec![]),
    };
    let kept = kept.map_err(|error| Status::unavailable(error.to_string()))?;
    Ok(pb::PurgeResponse { kept: kept.iter().map(|place| place.display().to_string()).collect() })
}

/// For the audit log.
pub fn describe(request: &pb::PurgeRequest) -> String {
    format!("purge --prefix {}, round {}", request.prefix.escape_ascii(), 1 + u8::from(request.rewrite))
}
