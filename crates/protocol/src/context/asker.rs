//! Who waits for the answer to a request.

use tessera_model::{Answer, Failure, NodeId, Reply, Ticket};

use super::Context;
use crate::format::forward::{CallName, Forwarded};
use crate::format::message::Message;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    Client(Ticket),
    /// A node for which this one is a gatherer.
    Origin(NodeId, CallName),
}

impl Context {
    #[inline]
    pub fn answer(&mut self, asker: Asker, reply: Reply) {
        // The node may have stood still since it took the request.
        let reply = if self.has_lease() { reply } else { Err(Failure::Unknown) };
        match asker {
            Asker::Client(ticket) => self.output.replies.push((ticket, reply)),
            Asker::Origin(origin, call) => {
                let answer = match reply {
                    Ok(Answer::Ran { outcome, results }) => Forwarded::Ran(outcome, results),
                    Ok(Answer::Recorded(outcome)) => Forwarded::Recorded(outcome),
                    Err(Failure::Overloaded | Failure::Unknown) => Forwarded::Failed,
                    Ok(Answer::NotSeen) | Err(_) => Forwarded::Declined,
                };
                self.send(origin, Message::Forwarded(call, Box::new(answer)));
            }
        }
    }
}
