//! Questions about snapshots on their way to the protocol, and the way back for their replies.

use foldhash::HashMap;
use tessera_model::Ticket;
use tessera_protocol::Node;
use tessera_protocol::snapshot::{SnapshotFailure, SnapshotId, SnapshotReply, SnapshotRequest};
use tokio::sync::oneshot;

use crate::Handle;
use crate::inbox::Command;

pub struct Question {
    id: SnapshotId,
    request: Box<SnapshotRequest>,
    sender: oneshot::Sender<SnapshotReply>,
}

#[derive(Default)]
pub struct SnapshotAskers {
    waiting: HashMap<Ticket, oneshot::Sender<SnapshotReply>>,
    last_ticket: Ticket,
}

impl SnapshotAskers {
    pub fn ask(&mut self, node: &mut Node, Question { id, request, sender }: Question) {
        self.last_ticket = self.last_ticket.next();
        self.waiting.insert(self.last_ticket, sender);
        node.ask_snapshot(self.last_ticket, id, *request);
    }

    pub fn answer(&mut self, replies: Vec<(Ticket, SnapshotReply)>) {
        for (ticket, reply) in replies {
            _ = self.waiting.remove(&ticket).expect("a question gets one reply").send(reply);
        }
    }
}

impl Handle {
    /// Dropping the future does not take the request back.
    pub async fn ask_snapshot(&self, id: SnapshotId, request: SnapshotRequest) -> SnapshotReply {
        let question = |sender| Command::Snapshot(Question { id, request: Box::new(request), sender });
        self.command(question).await.unwrap_or(Err(SnapshotFailure::NotServing))
    }
}
