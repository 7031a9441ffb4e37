//! A lane's *branch* of the context: how it forks from the node's, and how it joins that again.
//!
//! A branch has its lane's slots, or else the coordinator's clock and timers. It reads what the node had at the fork, and gathers all that it would change.

use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use tessera_model::NodeId;

use super::{Context, Urgency};
use crate::HashMap;
use crate::context::journal::Offset;
use crate::context::lanes::Shared;
use crate::format::message::Messages;

type Change = Box<dyn FnOnce(&mut Context) + Send>;

/// What only a branch has.
#[derive(Default)]
pub(super) struct Branch {
    /// For each peer, with the urgency of the message that can wait least.
    messages: HashMap<NodeId, (Urgency, Messages)>,
    /// Those that the last fork has emptied, for their memory.
    spares: Vec<Messages>,
    changes: Vec<Change>,
    /// For [`Context::note_round`], which is too frequent for a boxed change.
    pub rounds: Vec<Duration>,
    lanes: usize,
    /// Of this fork.
    retries: HashMap<NodeId, usize>,
    unsized_appends: usize,
}

impl Branch {
    /// Each lane has an equal part of the retries that were `left` at the fork.
    pub fn may_retry(&mut self, peer: NodeId, left: usize) -> bool {
        let retries = self.retries.entry(peer).or_default();
        let may = *retries < left.div_ceil(self.lanes);
        if may {
            *retries += 1;
            self.changes.push(Box::new(move |context| _ = context.may_retry(peer)));
        }
        may
    }

    pub fn outbox(&mut self, urgency: Urgency, to: NodeId) -> &mut Messages {
        let new = || (urgency, self.spares.pop().unwrap_or_default());
        let (greatest, messages) = self.messages.entry(to).or_insert_with(new);
        *greatest = urgency.min(*greatest);
        messages
    }
}

impl Context {
    pub fn is_branch(&self) -> bool {
        self.branch.is_some()
    }

    /// Changes what the whole node shares: at once, or from a branch when that joins.
    #[inline]
    pub fn on_node(&mut self, change: impl FnOnce(&mut Context) + Send + 'static) {
        match &mut self.branch {
            Some(branch) => branch.changes.push(Box::new(change)),
            None => change(self),
        }
    }

    /// Each lane has an equal part of the room that was `left` at the fork for values of unknown size.
    pub fn may_append_unsized(&mut self, values: usize, left: usize) -> bool {
        let Some(Branch { unsized_appends, lanes, .. }) = &mut self.branch else { return left > 0 };
        std::mem::replace(unsized_appends, *unsized_appends + values) < left.div_ceil(*lanes)
    }

    /// It serves for any number of forks.
    pub fn new_branch(&mut self, lanes: usize) -> Self {
        Self {
            me: self.me,
            incarnation: self.incarnation,
            timing: self.timing.clone(),
            limits: self.limits.clone(),
            map: self.map.clone(),
            clock: self.clock.clone(),
            random: self.random.fork(),
            node: Shared::Absent,
            outboxes: Default::default(),
            journal: Default::default(),
            reads: Default::default(),
            scans: Shared::Absent,
            burden: Shared::Absent,
            agenda: Default::default(),
            slots: Default::default(),
            memory: Default::default(),
            output: Default::default(),
            tick: self.tick,
            turn: self.turn,
            counters: Default::default(),
            branch: Some(Branch { lanes, ..Branch::default() }),
        }
    }

    /// Has `work` use the branches, one for each lane and a last one for the coordinator, and takes in what it has done.
    pub fn fork(&mut self, branches: &mut [Self], work: impl FnOnce(&mut [Self])) {
        let (end, record_bytes) = (self.journal.end(), self.memory.totals());
        let journal = Arc::new(take(&mut self.journal));
        for (lane, branch) in branches.iter_mut().enumerate() {
            if branch.map.epoch() != self.map.epoch() {
                branch.map = self.map.clone();
            }
            branch.timing.clone_from(&self.timing);
            (branch.clock, branch.turn) = (self.clock.clone(), self.turn);
            (branch.node, branch.scans, branch.burden) =
                (self.node.lend(), self.scans.lend(), self.burden.lend());
            branch.journal.branch_from(&journal, lane);
            branch.memory.set_totals(record_bytes);
        }

        self.swap_parts(branches);
        work(branches);
        self.swap_parts(branches);

        for branch in branches.iter_mut() {
            (branch.node, branch.scans, branch.burden) = (Shared::Absent, Shared::Absent, Shared::Absent);
            branch.journal.leave_trunk();
        }
        self.journal = Arc::into_inner(journal).expect("all lanes have ended");
        self.node.reclaim();
        self.scans.reclaim();
        self.burden.reclaim();
        for (lane, branch) in branches.iter_mut().enumerate() {
            self.join(branch, lane, end, record_bytes);
        }
    }

    /// Hands over, or takes back, what only one branch changes.
    fn swap_parts(&mut self, branches: &mut [Self]) {
        let (coordinator, lanes) = branches.split_last_mut().expect("the coordinator has a branch");
        lanes
            .iter_mut()
            .enumerate()
            .for_each(|(lane, branch)| self.slots.swap_table(&mut branch.slots, lane));
        self.agenda.swap_call_timers(&mut coordinator.agenda);
        std::mem::swap(&mut self.clock, &mut coordinator.clock);
    }

    fn join(&mut self, other: &mut Self, lane: usize, fork: Offset, record_bytes: [usize; 2]) {
        // Every field is named, so that a new one cannot be forgotten.
        #[rustfmt::skip]
        let Self {
            outboxes, journal, reads, agenda, memory, output, counters, branch: Some(branch),
            me: _, incarnation: _, timing: _, limits: _, map: _, clock: _, random: _, tick: _, turn: _,
            node: _, scans: _, burden: _, slots: _,
        } = other else { unreachable!("only a branch joins") };

        let held = self.journal.join(self.now(), fork, lane, journal);
        for (to, (urgency, mut messages)) in branch.messages.drain() {
            self.outbox(urgency, to).into_iter().for_each(|outbox| outbox.extend(&messages));
            messages.clear();
            branch.spares.push(messages);
        }
        while let Some(message) = outboxes.next_loopback() {
            self.outboxes.loop_back(message);
        }
        if !held.is_empty() {
            self.send_all_when_synced(held);
            held.clear();
        }
        self.reads.join(reads);
        self.agenda.join(agenda);
        self.memory.join(memory, record_bytes);
        self.output.join(take(output));
        self.counters.add(&take(counters));
        branch.retries.clear();
        branch.unsized_appends = 0;
        branch.rounds.drain(..).for_each(|took| self.note_round(took));
        branch.changes.drain(..).for_each(|change| change(self));
    }
}
