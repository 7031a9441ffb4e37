#![allow(dead_code)]
use std::sync::Arc;

use tessera_protocol::map::{Change, Refusal};
use tessera_protocol::{Epoch, Node, Reply, Request};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

pub enum Submission {
    One(Request, oneshot::Sender<Reply>),
    Batch(Vec<(u64, Request)>, Arc<mpsc::UnboundedSender<Vec<(u64, Reply)>>>),
}

pub enum Command {
    Propose(Change, oneshot::Sender<Result<Epoch, Refusal>>),
    Call(Box<dyn FnOnce(&mut Node) + Send>),
}

pub struct Inbox;

impl Inbox {
    pub fn submit(&self, _: Submission) {}
    pub fn command(&self, _: Command, _: OwnedSemaphorePermit) {}
    pub fn stop(&self) {}
    pub fn takes_requests(&self) -> bool {
        false
    }
}
