//! Two things must hold of every vote, however often its replica has restarted (R14):
//!
//! - *Nothing is missing.* It is above every conflicting timestamp that was announced from its disk.
//! - *Nothing is added.* Once every voter has sent a vote for the id, none has any other to show,
//!   even if its disk has lost the first. Only a promise may leave out a bundle's vote that its disk has, and that its
//!   coordinator is never sent, before or after (B5).
//!
//! A slip in either takes several rare things to become a wrong answer, but shows here at once. Both need
//! a timestamp to count for every cell when the journal will not show its own, so that is checked too.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry::Vacant;

use tessera_map::Nodes;
use tessera_model::{Cell, Position, Span, Timestamp};
use tessera_protocol::Entry;
use tessera_protocol::body::Intent;
use tessera_protocol::message::{
    Message, Notice, Progress, Share, ShareId, ToProposer, ToRange, ToShare, Vote,
};
use tessera_protocol::report::Condition;

use super::World;
use crate::breach::{Breach, Checked};
use crate::id::MachineId;
use crate::machine::condition;
use crate::network::Parcel;

/// Every share that has had a vote.
pub type Polls = BTreeMap<ShareId, Poll>;

pub struct Poll {
    /// Each with whether it is written.
    cells: Vec<(Cell, bool)>,
    scans: Vec<Span>,
    pub voters: Nodes,
    /// Its decision has been sent, or the cluster has settled since.
    pub is_over: bool,
    /// Those that have sent a vote for the id. Until all have, one that restarts is discounted.
    agreed: Nodes,
    /// Machines that were told in a recollection that it is applied. They may witness it ahead of their
    /// belated votes, since nobody follows their streams until afterwards.
    told: Vec<MachineId>,
    is_bundle: bool,
    /// Machines that have sent the coordinator their votes, and those that have left them out of a promise.
    replied: Vec<MachineId>,
    withheld: Vec<MachineId>,
}

impl Poll {
    fn new(share: &Share, voters: Nodes) -> Self {
        // What is written goes by the steps, since the product goes by the body's list of cells.
        let mut cells: Vec<_> = share.body.cells().map(|(cell, _)| (cell.to_cell(), false)).collect();
        for step in share.body.operations().filter(|step| step.action.writes()) {
            cells[usize::from(step.cell.expect("a write has a cell"))].1 = true;
        }
        for (claim, (_, writes)) in share.body.claims().zip(&mut cells[share.body.keys().count()..]) {
            *writes = !matches!(claim.intent, Intent::Peek | Intent::Recall(_));
        }
        let scans = share.body.scans().map(|scan| scan.span).collect();
        let (agreed, told, replied, withheld) = Default::default();
        let is_bundle = share.body.riders().nth(1).is_some();
        Self { cells, scans, voters, is_over: false, agreed, told, is_bundle, replied, withheld }
    }

    fn is_unanimous(&self) -> bool {
        self.voters.iter().all(|voter| self.agreed.contains(voter))
    }

    fn writes_into(&self, other: &Self) -> bool {
        self.cells.iter().filter(|(_, writes)| *writes).any(|(cell, _)| {
            other.cells.iter().any(|(theirs, _)| theirs == cell)
                || matches!(cell, Cell::Value(key) if other.scans.iter().any(|span| span.contains(key)))
                || matches!(cell, Cell::Outcome(id) if other.scans.iter().any(|span| span.is_listing() && span.contains(&id.listed())))
        })
    }
}

impl World {
    /// Only the journal shows when a vote is cast: a message may repeat an old one, or never leave.
    pub fn watch_votes(&mut self, machine: MachineId, position: Position, entries: &[Entry]) -> Checked {
        let Some(map) = self.process(machine).map.clone() else { return Ok(()) };
        for (share, vote) in entries.iter().filter_map(Entry::vote) {
            let id = share.id;
            let Some((_, generation)) = map.generation(id.generation) else { continue };
            self.monitor.polls.entry(id).or_insert_with(|| Poll::new(share, generation.voters()));
            self.check_unchanged(machine, id, vote_time(vote))?;
            if let Vacant(place) = self.machines[machine].disk.pledges.votes.entry(id) {
                place.insert((position, vote));
                self.count("watched", "votes", 1);
                vote_time(vote).map_or(Ok(()), |at| self.check_above(machine, id, at))?;
            }
        }
        for (range, at) in entries.iter().filter_map(Entry::witnessed) {
            // What it takes on in a recollection does not bind its belated votes.
            if condition(&self.process(machine).report, range) != Some(Condition::Unvouched) {
                let open = map.range(range).into_iter().flat_map(|range| range.generations());
                let pledges = &mut self.machines[machine].disk.pledges;
                pledges.for_every_cell.extend(open.map(|generation| ((generation.id, at), position)));
            }
        }
        Ok(())
    }

    pub fn overhear_votes(&mut self, &Parcel { from, to, ref envelope, .. }: &Parcel) -> Checked {
        for ref message in envelope.messages() {
            match message {
                &Message::Proposer(id, ToProposer::Vote(at)) => {
                    self.hear_reply(from, id)?;
                    self.hear_vote(from, id, Some(at))?
                }
                &Message::Proposer(id, ToProposer::Promise { ballot, vote: None, .. })
                    if self.may_withhold(from, id, ballot.round > 0) => {}
                &Message::Proposer(id, ToProposer::Promise { vote, .. }) => self.hear_vote(from, id, vote)?,
                Message::Share(
                    id,
                    ToShare::Decide(_) | ToShare::Delegated { .. } | ToShare::Ruled { .. },
                ) => self.monitor.polls.get_mut(id).into_iter().for_each(|poll| poll.is_over = true),
                Message::Range(_, ToRange::Notice(notice)) => self.hear_notice(from, notice),
                Message::Range(_, ToRange::Progress(progress)) => self.check_forgotten(from, progress)?,
                Message::Range(_, ToRange::Subscribed { notices, .. }) => {
                    notices.iter().for_each(|notice| self.hear_notice(from, notice))
                }
                Message::Range(_, ToRange::Recollected(_, memory)) => {
                    for &(id, ref stance) in &memory.stances {
                        stance.vote.map_or(Ok(()), |vote| self.hear_vote(from, id, vote_time(vote)))?;
                        if let Some(poll) = self.monitor.polls.get_mut(&id).filter(|_| stance.applied) {
                            poll.told.push(to);
                        }
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The machine starts from a journal that ends at `last`.
    pub fn recount_votes(&mut self, machine: MachineId, last: Position) {
        let machine = &mut self.machines[machine];
        machine.disk.pledges.end_at(last);
        for poll in self.monitor.polls.values_mut().filter(|poll| !poll.is_unanimous()) {
            poll.agreed.retain(|node| Some(*node) != machine.node);
        }
    }

    fn hear_reply(&mut self, machine: MachineId, id: ShareId) -> Checked {
        let Some(poll) = self.monitor.polls.get_mut(&id).filter(|poll| poll.is_bundle) else { return Ok(()) };
        poll.replied.push(machine);
        if poll.withheld.contains(&machine) {
            let detail = format!("{machine} tells its vote for {id:?}, which it has left out of a promise");
            return Err(Breach::new("a withheld vote is told", detail));
        }
        Ok(())
    }

    /// The answer to ballot zero binds nobody.
    fn may_withhold(&mut self, machine: MachineId, id: ShareId, is_binding: bool) -> bool {
        let has_vote = self.machines[machine].disk.pledges.votes.contains_key(&id);
        let poll = self.monitor.polls.get_mut(&id);
        let poll = poll.filter(|poll| poll.is_bundle && has_vote && !poll.replied.contains(&machine));
        poll.map(|poll| poll.withheld.extend(is_binding.then_some(machine))).is_some()
    }

    fn hear_vote(&mut self, machine: MachineId, id: ShareId, vote: Option<Timestamp>) -> Checked {
        self.note_agreement(machine, id);
        self.check_unchanged(machine, id, vote)
    }

    fn hear_notice(&mut self, machine: MachineId, notice: &Notice) {
        let &Notice::Witnessed { id, at, voted } = notice else { return };
        if self.monitor.polls.get(&id).is_some_and(|poll| !poll.told.contains(&machine)) {
            self.machines[machine].disk.pledges.witnessed.insert((at, id));
        }
        if voted {
            self.note_agreement(machine, id);
        }
    }

    fn note_agreement(&mut self, machine: MachineId, id: ShareId) {
        let machine = &self.machines[machine];
        if let Some((poll, node)) = self.monitor.polls.get_mut(&id).zip(machine.node)
            && !poll.agreed.contains(&node)
            && machine.disk.pledges.is_for_id(id)
        {
            poll.agreed.push(node);
        }
    }

    fn check_above(&self, machine: MachineId, id: ShareId, vote: Timestamp) -> Checked {
        let (polls, pledges) = (&self.monitor.polls, &self.machines[machine].disk.pledges);
        let binds = |&&(_, other): &&(Timestamp, ShareId)| {
            let (ours, theirs) = (&polls[&id], &polls[&other]);
            let hidden = other.generation == id.generation && !pledges.votes.contains_key(&other);
            other.attempt != id.attempt && (hidden || ours.writes_into(theirs) || theirs.writes_into(ours))
        };
        let higher = pledges.witnessed.iter().rev().take_while(|(at, _)| *at >= vote).find(binds);
        let witnessed = match (higher, pledges.everywhere(id.generation)) {
            (Some((at, other)), _) => format!("{at:?} for {other:?}"),
            (_, Some(at)) if at >= vote => format!("{at:?} for every cell"),
            _ => return Ok(()),
        };
        let detail = format!("{machine} votes {vote:?} for {id:?}, but has witnessed {witnessed}");
        Err(Breach::new("a vote is too low", detail))
    }

    fn check_forgotten(
        &self,
        machine: MachineId,
        Progress { forgotten, votes_above, .. }: &Progress,
    ) -> Checked {
        let witnessed = self.machines[machine].disk.pledges.witnessed.iter().rev();
        let higher = witnessed.take_while(|(at, _)| at > votes_above).find(|(_, id)| forgotten.covers(*id));
        let Some((at, id)) = higher else { return Ok(()) };
        let detail =
            format!("{machine} has forgotten {id:?} at {at:?}, but votes only above {votes_above:?}");
        Err(Breach::new("a mark is forgotten", detail))
    }

    fn check_unchanged(&self, machine: MachineId, id: ShareId, vote: Option<Timestamp>) -> Checked {
        let has_agreed =
            |poll: &Poll| self.machines[machine].node.is_some_and(|node| poll.agreed.contains(&node));
        if vote != Some(id.attempt.time)
            && self.monitor.polls.get(&id).is_some_and(|poll| has_agreed(poll) && poll.is_unanimous())
        {
            let detail = format!("all had voted for the id of {id:?}, but {machine} now has {vote:?}");
            return Err(Breach::new("a fast vote is lost", detail));
        }
        Ok(())
    }
}

fn vote_time(vote: Vote) -> Option<Timestamp> {
    if let Vote::For(at) = vote { Some(at) } else { None }
}
