//! Making sure that no writer has passed a scan (R6), or a read-only attempt (Q6), before its results were read.
//!
//! Writers pass one that has waited too long only once a quorum has fenced it. So whoever has all the results, and
//! then hears from a quorum of each such generation that has not, knows that none had.

use tessera_map::Electorate;
use tessera_model::{AttemptId, NodeId};

use super::vote_count::VoteCount;
use crate::context::Context;
use crate::format::attempt::{Share, ShareId};
use crate::format::message::{Message, ToShare};

pub(crate) struct Confirmation {
    attempt: AttemptId,
    tallies: Vec<VoteCount>,
}

impl Confirmation {
    /// Call it after the last result that is to count has come. `None` if no share can be passed.
    pub fn begin(context: &mut Context, shares: &[(Electorate, Share)]) -> Option<Self> {
        let mut passable =
            shares.iter().filter(|(_, share)| share.read_only || share.body.has_scans()).peekable();
        let attempt = passable.peek()?.1.id.attempt;
        let tallies =
            passable.map(|(electorate, share)| VoteCount::new(share.id.generation, *electorate)).collect();
        let confirmation = Self { attempt, tallies };
        confirmation.ask(context);
        Some(confirmation)
    }

    /// Asks those whose answers are still needed.
    pub fn ask(&self, context: &mut Context) {
        for tally in self.tallies.iter().filter(|tally| !tally.has_quorum()) {
            let id = ShareId { generation: tally.generation, attempt: self.attempt };
            tally.awaited().for_each(|node| context.send(node, Message::Share(id, ToShare::Confirm)));
        }
    }

    /// Returns whether the results may be used, once that is settled. A replica that refuses is about to be followed by the others.
    pub fn on_answer(&mut self, from: NodeId, id: ShareId, is_confirmed: bool) -> Option<bool> {
        let tally = self.tallies.iter_mut().find(|tally| tally.generation == id.generation)?;
        tally.count(from, is_confirmed);
        if !is_confirmed && !tally.has_quorum() {
            return Some(false);
        }
        self.tallies.iter().all(VoteCount::has_quorum).then_some(true)
    }
}
