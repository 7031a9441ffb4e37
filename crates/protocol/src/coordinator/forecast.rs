//! W4: the seconder's forecast stands in for its part, in a write within a range of the coordinator's.
//!
//! That saves a round trip and two packets. A forecast only ever seconds the part of the coordinator's own replica,
//! so no answer is made of one.

use tessera_model::{Instant, NodeId};

use crate::context::Context;
use crate::evaluate::Results;
use crate::format::attempt::Part;
use crate::format::message::ToProposer;

pub(super) struct Forecast {
    shares_left: Instant,
    /// By then this node's replica had sent its notices of all that conflicts.
    are_rivals_announced: bool,
    heard: Option<(NodeId, Box<(Part, Results)>)>,
}

impl Forecast {
    pub fn new(context: &Context) -> Self {
        Self { shares_left: context.now(), are_rivals_announced: false, heard: None }
    }

    pub fn on_reply(&mut self, context: &Context, from: NodeId, reply: &ToProposer) {
        if let ToProposer::Forecast(found) = reply
            && self.are_rivals_announced
        {
            self.heard = Some((from, found.clone()));
        } else if let ToProposer::RivalsAnnounced = reply {
            self.are_rivals_announced |= from == context.me && context.now() == self.shares_left;
        }
    }

    /// R14: a forecast can leave before its vote is synced, and the next incarnation may vote in another order.
    pub fn on_restart(&mut self, node: NodeId) {
        self.heard.take_if(|(from, _)| *from == node);
    }

    pub fn is_from(&self, node: NodeId) -> bool {
        self.heard.as_ref().is_some_and(|(from, _)| *from == node)
    }

    /// The replica that has forecast just this.
    pub fn seconder_of(&self, part: &Part, results: &Results) -> Option<NodeId> {
        self.heard
            .as_ref()
            .filter(|(_, found)| found.0 == *part && found.1 == *results)
            .map(|(from, _)| *from)
    }
}
