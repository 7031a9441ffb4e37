//! The calls behind `tessera range recover`.

use serde::de::DeserializeOwned;
use tessera_api::pb::testify_request::Question;
use tessera_api::{Invalid, pb};
use tessera_map::Stage;
use tessera_model::{Epoch, NodeId};
use tessera_node::Handle;
use tonic::Status;

pub async fn testify(node: Handle, request: pb::TestifyRequest) -> Result<pb::TestifyResponse, Status> {
    let (member, since) = (NodeId(request.member), Epoch(request.since));
    let question = request.question.ok_or_else(|| Invalid::new("question", "is missing; set one"))?;
    let about = match &question {
        Question::Attempts(bytes) => decode("attempts", bytes)?,
        Question::Log(_) => tessera_protocol::loss::Question::About(vec![]),
    };
    let testimony = node.testify(member, since, about).await.map_err(super::not_running)?;
    let testimony =
        testimony.ok_or_else(|| Status::unavailable("it is another member, or has yet to sync that loss"))?;
    let answer = match question {
        Question::Attempts(_) => postcard::to_stdvec(&testimony),
        Question::Log(bytes) => {
            let question = decode("log", &bytes)?;
            let page = tokio::task::spawn_blocking(move || node.archiver().read_unresolved(&question)).await;
            let page = page.map_err(|error| Status::internal(error.to_string()))?;
            postcard::to_stdvec(&page.map_err(|error| Status::unavailable(error.to_string()))?)
        }
    };
    Ok(pb::TestifyResponse { answer: answer.expect("it can be encoded").into() })
}

pub fn decode<T: DeserializeOwned>(field: &str, bytes: &[u8]) -> Result<T, Invalid> {
    postcard::from_bytes(bytes)
        .map_err(|_| Invalid::new(field, "cannot be decoded; use the command of this release"))
}

/// For the audit log.
pub fn describe(stage: &[u8]) -> String {
    match decode("recover", stage) {
        Ok(Stage::Close(nodes)) => {
            let nodes = Vec::from_iter(nodes.iter().take(64).map(NodeId::to_string));
            format!("range recover, which disowns members {}", nodes.join(", "))
        }
        Ok(Stage::Settle(_, plan)) => {
            format!("range recover, which settles {} shares", plan.settlements.len())
        }
        Ok(Stage::Accept(_, report)) => format!("range recover --accept {report:032x}"),
        Ok(Stage::Refound { report, .. }) => {
            format!("range recover --accept {report:032x}, which founds the ranges")
        }
        Err(_) => "a malformed range recover".into(),
    }
}
