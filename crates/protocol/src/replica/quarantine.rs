//! A replica is in *quarantine* while its records and rows may rest on the word of a removed node
//! (`member/trust/unconfirmed_reports.rs`).
//!
//! It stays unvouched, as if it were still away, and asks the other holders to fence all that it has heard of. When they
//! have forgotten that without it, each true attempt is in their rows, and no other can ever commit. It then takes a copy,
//! which replaces its rows and ends those records.
//!
//! It keeps every promise meanwhile, and its old rows until the copy is installed. So it can go back at any time, and
//! does when the others need it, or cannot give that copy. Nobody can then tell what it was told from the truth.

use std::collections::BTreeMap;

use tessera_model::{Instant, NodeId, Timestamp};

use super::Replica;
use super::catch_up::Holdings;
use crate::context::journal::Fact;
use crate::context::{Context, Urgency};
use crate::format::message::{Message, Notice, Possible, Progress, ToRange};

pub(super) struct Quarantine {
    /// Above every attempt and floor that the replica had when it began.
    bound: Timestamp,
    fenced_at: Option<Instant>,
    /// When the other voters last could do without it, and when a copy last seemed to be had.
    spared_at: Instant,
    hopeful_at: Instant,
    looked_at: Instant,
    /// When the latest calls for it began: those of all coordinators, and those of each recollection by its nonce.
    needed_since: BTreeMap<Option<u64>, Instant>,
}

impl Replica {
    pub(super) fn enter_quarantine(&mut self, context: &mut Context) {
        self.steady = None;
        self.standing.unvouch();
        self.streams.break_all();
        self.catch_up.stop_copies(context, &self.group);
        self.catch_up.pass_trial();
        for node in self.group.others(context) {
            context.send(node, Message::Unsubscribed(self.group.id()));
        }
        self.restore_quarantine(context, true);
        self.save_quarantine(context);
    }

    /// Begins it afresh, from what the replica has now.
    pub(super) fn restore_quarantine(&mut self, context: &Context, is_on: bool) {
        if !is_on && self.quarantine.is_some() {
            self.floors.forget_beginnings();
        }
        self.quarantine = is_on.then(|| {
            let attempts = self.records.stances().map(|(id, _)| id.attempt.time);
            let floors = self.floors.reached().iter().map(|(_, floor)| floor.bound);
            let highest = attempts.chain(floors).filter(Timestamp::is_possible).max().unwrap_or_default();
            let now = context.now();
            Box::new(Quarantine {
                bound: highest.next(),
                fenced_at: None,
                spared_at: now,
                hopeful_at: now,
                looked_at: now,
                needed_since: BTreeMap::new(),
            })
        });
    }

    pub(super) fn save_quarantine(&self, context: &mut Context) {
        context.write(Fact::Quarantine(self.group.id(), self.quarantine.is_some()));
    }

    pub(super) fn leave_quarantine(&mut self, context: &mut Context) {
        if self.quarantine.is_some() {
            self.restore_quarantine(context, false);
            self.catch_up.abandon_copy(context, &self.group);
            self.save_quarantine(context);
        }
    }

    /// The copy that it sought was not one that it needed, so the lack of room or speed for it is held against nobody.
    fn give_up_quarantine(&mut self, context: &mut Context) {
        self.leave_quarantine(context);
        self.catch_up.pass_trial();
    }

    /// Whether it leaves this message unread. It comes back for a coordinator, or a voter that has restarted, if they go on asking.
    pub(super) fn shuns(&mut self, context: &mut Context, from: NodeId, message: &ToRange) -> bool {
        let Some(quarantine) = &mut self.quarantine else { return false };
        let is_voter = || self.group.range.generations().any(|open| open.has_voter(from));
        let caller = match *message {
            ToRange::Needed => None,
            // Every start asks once, before it has heard of the quarantine. So two starts are no lasting need.
            ToRange::Recollect(nonce) if is_voter() => Some(nonce),
            _ => return matches!(message, ToRange::Recollect(_)),
        };
        let (now, timing) = (context.now(), &context.timing);
        quarantine.needed_since.retain(|_, since| now - *since <= timing.call_memory());
        if now - *quarantine.needed_since.entry(caller).or_insert(now) >= timing.stranded_after() {
            self.give_up_quarantine(context);
        }
        self.quarantine.is_some()
    }

    /// Whether the message is part of the copy that ends its quarantine.
    pub(super) fn is_remedy(&self, message: &ToRange) -> bool {
        use ToRange::{Holes, NoCopy, Outrun, Piece};
        self.quarantine.is_some() && matches!(message, Piece { .. } | NoCopy(_) | Holes(..) | Outrun(_))
    }

    /// All that it does in a turn.
    pub(super) fn sit_out(&mut self, context: &mut Context) {
        let Some(mut quarantine) = self.quarantine.take() else { return };
        self.check_vouchers(context);
        let may_act = self.standing.is_vouched();
        self.standing.unvouch();

        let (now, range) = (context.now(), self.group.range.clone());
        let is_past = |report: &Progress| {
            range.generations().all(|open| report.forgotten.of(open.id).bound >= quarantine.bound)
        };
        if may_act && (self.catch_up.is_copying() || self.floors.quorum_reports(&self.group, is_past)) {
            let Self { group, records, floors, catch_up, .. } = self;
            if catch_up.seek_copy(context, Holdings { group, floors, records }) {
                quarantine.hopeful_at = now;
            }
        } else if may_act && quarantine.fenced_at.is_none_or(|at| now - at >= context.timing.fence) {
            quarantine.fenced_at = Some(now);
            // A later fence each time has idle holders report again.
            self.ask_for_fence(
                context,
                quarantine.bound.max(context.clock.time() - context.timing.down_after()),
            );
        }
        let serves =
            |node| node != context.me && !context.is_down(node) && !context.is_stranded(node, range.id);
        if range.generations().all(|open| open.quorum(serves)) {
            quarantine.spared_at = now;
        }
        // A node that stands still, or is cut off again, learns nothing of what the others need or can give.
        let has_stood_still = now - quarantine.looked_at >= context.timing.stranded_after();
        if has_stood_still || self.hears_nobody(context) {
            (quarantine.spared_at, quarantine.hopeful_at) = (now, now);
        }
        quarantine.looked_at = now;
        let is_in_vain = now - quarantine.spared_at >= context.timing.stranded_after()
            || now - quarantine.hopeful_at >= context.timing.quarantine_patience()
            || self.catch_up.failure().is_some();
        self.quarantine = Some(quarantine);
        if is_in_vain {
            self.give_up_quarantine(context);
        }
    }

    /// Its node is cut off, and it is no quorum by itself. So it could do nothing if it went back to work.
    fn hears_nobody(&self, context: &Context) -> bool {
        let silence = context.timing.down_after();
        self.group.range.generations().all(|open| !open.quorum(|node| !context.is_down(node)))
            && context.node.links.iter().all(|(_, link)| context.now() - link.liveness.heard_at() >= silence)
    }

    /// The others follow a fence whether or not they follow the stream.
    fn ask_for_fence(&mut self, context: &mut Context, bound: Timestamp) {
        for generation in self.group.range.clone().generations().map(|open| open.id) {
            self.fence(context, generation, bound);
            let fence = self.acceptor.fence(generation);
            self.group.announce(context, generation, Notice::Fenced { generation, fence }, |_| Urgency::Now);
        }
        context.journal.hurry();
    }
}
