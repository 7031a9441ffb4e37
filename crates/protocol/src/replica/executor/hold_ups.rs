//! B5: keeping one rider that may wait for long from holding up the others.
//!
//! A bundle runs as a whole, so it waits for whatever any rider waits for. That is brief, unless the wait is for an attempt
//! that may be slow for a reason outside the range, or for one that is stuck already. A coordinator therefore bundles only requests that
//! would meet such attempts on the same keys. It sees only the queues of its own node, so the voters check again.
//!
//! A voter cannot yet tell whether a young attempt will be slow. It then casts its vote, but keeps that from the coordinator
//! until the attempt ahead has left. If that is late, it refuses after all, and the coordinator has the bundle decided invalid.
//!
//! If the coordinator dies first, a recovery must do that. So a vote that was never told is left out of a promise, which shows that
//! the fast path was not taken (R4). It is then never told either.

use std::ops::Range;

use smallvec::SmallVec;
use tessera_model::{Instant, Key, NodeId, Timestamp};

use super::{Execution, Executor};
use crate::Body;
use crate::context::Context;
use crate::context::report::Event;
use crate::format::attempt::{Decision, Share, ShareId};
use crate::format::message::{Message, Stance, ToProposer};
use crate::replica::records::Records;

/// A vote that has been cast, and that its coordinator has yet to be told.
pub(super) struct WithheldVote {
    id: ShareId,
    to: NodeId,
    vote: Timestamp,
    since: Instant,
}

/// Another range can leave the attempt in doubt, or its coordinator hears late.
pub(super) fn may_be_slow(context: &Context, share: &Share) -> bool {
    share.route.len() > 1
        || context.round_trip(share.id.attempt.coordinator) >= context.timing.late_coordinator()
}

impl Executor {
    /// The keys of this range on which the request may be held up, were it to be lined up now.
    pub fn hold_ups(&self, context: &Context, request: &Body) -> impl Iterator<Item = Key> {
        let stuck = context.clock.time() - context.timing.long_queue_wait();
        let mut tallies = None::<SmallVec<_>>;
        context.slots.find_values(self.owner, request).filter_map(move |(number, access, slot)| {
            slot.queue
                .may_hold_up(access.writes, Timestamp::default()..Timestamp::MAX, stuck)
                .then_some(())?;
            let tallies = tallies.get_or_insert_with(|| request.tallies(request.cells().count()));
            let passes = tallies.get(number).copied().flatten().is_some_and(|tally| {
                slot.row().is_none()
                    || slot.integer().is_some_and(|value| slot.queue.would_pass(value, tally))
            });
            (!passes).then(|| slot.cell.key().clone())
        })
    }

    /// A read can still be withdrawn after it has committed (Q6).
    #[inline]
    pub fn may_withhold_vote(share: &Share) -> bool {
        share.body.is_bundle() && !share.read_only
    }

    /// What to tell the coordinator now of such a vote, if anything. One that `is_new` has been cast in this turn.
    pub fn tell_vote(
        &mut self,
        context: &Context,
        records: &mut Records,
        id: ShareId,
        to: NodeId,
        (vote, is_new): (Timestamp, bool),
    ) -> Option<ToProposer> {
        let reply = self.reply_with_vote(context, records, id, to, vote);
        if is_new && !matches!(reply, Some(ToProposer::Vote(_))) && context.map.version().has_untold_votes() {
            records.work_mut(id).into_iter().for_each(|work| work.execution.is_vote_untold = true);
        }
        reply
    }

    fn reply_with_vote(
        &mut self,
        context: &Context,
        records: &Records,
        id: ShareId,
        to: NodeId,
        vote: Timestamp,
    ) -> Option<ToProposer> {
        let Some((share, execution)) = undecided(records, id) else { return Some(ToProposer::Vote(vote)) };
        // The vote would put it behind an attempt that now waits for it, so it cannot wait for that one.
        if vote > id.attempt.time
            && let Some(key) = Self::key_held_up(
                context,
                share,
                execution,
                id.attempt.time.next()..vote,
                Timestamp::default(),
            )
        {
            return Some(ToProposer::Busy(Some(Box::new(key))));
        }
        if Self::key_at_risk(context, share, execution).is_none() {
            return Some(ToProposer::Vote(vote));
        }
        if self.withheld.iter().all(|other| other.id != id) {
            self.withheld.push(WithheldVote { id, to, vote, since: context.now() });
        }
        None
    }

    /// The reply for a bundle's vote that may not have been told before. A promise may have left it out, also in an earlier
    /// incarnation, and a recovery have chosen *invalid* on that word.
    pub fn disclose_vote(records: &mut Records, id: ShareId, vote: Timestamp) -> ToProposer {
        match records.stance(id) {
            None => ToProposer::Busy(None),
            Some(Stance { decision: Some(Decision::Invalid), .. }) => ToProposer::Known(Decision::Invalid),
            Some(Stance { decision, promised, .. }) if promised.round > 0 => {
                decision.map_or(ToProposer::Outbid(promised), ToProposer::Known)
            }
            Some(_) => {
                records.work_mut(id).into_iter().for_each(|work| work.execution.is_vote_untold = false);
                ToProposer::Vote(vote)
            }
        }
    }

    #[inline]
    pub fn withholds_votes(&self) -> bool {
        !self.withheld.is_empty()
    }

    pub fn release_votes(&mut self, context: &mut Context, records: &mut Records) {
        let patience = context.timing.tally_patience() + context.lag_of(context.me);
        self.withheld.retain(|&WithheldVote { id, to, vote, since }| {
            match undecided(records, id)
                .and_then(|(share, execution)| Self::key_at_risk(context, share, execution))
            {
                None => {
                    let reply = Self::disclose_vote(records, id, vote);
                    context.promise(to, Message::Proposer(id, reply))
                }
                Some(_) if context.now() - since < patience => return true,
                Some(key) => {
                    context.count(Event::VoteRefused);
                    context.send(to, Message::Proposer(id, ToProposer::Busy(Some(Box::new(key)))));
                }
            }
            false
        });
    }

    fn key_at_risk(context: &Context, share: &Share, execution: &Execution) -> Option<Key> {
        Self::key_held_up(
            context,
            share,
            execution,
            Timestamp::default()..share.id.attempt.time,
            Timestamp::default(),
        )
    }

    /// A reason to refuse a bundle at once. That costs all its riders another attempt, so an attempt that may be slow counts
    /// here only once it is late. The riders of a star seldom meet one.
    pub(super) fn divisive_key(context: &Context, share: &Share, execution: &Execution) -> Option<Key> {
        let place = execution.place.filter(|_| share.body.is_bundle())?;
        let time = place.at - context.lag_of(context.me);
        let (late, stuck) = (time - context.timing.tally_patience(), time - context.timing.long_queue_wait());
        let late = if share.route.has_spokes() { place.at } else { late };
        Self::key_held_up(context, share, execution, Timestamp::default()..late, stuck)
    }

    /// A key on which some riders of a bundle that is lined up, but not all, [may be held up](crate::context::slots::Queue::may_hold_up).
    fn key_held_up(
        context: &Context,
        share: &Share,
        execution: &Execution,
        times: Range<Timestamp>,
        stuck: Timestamp,
    ) -> Option<Key> {
        // The riders of any other bundle over more ranges all add exactly to one key, and would wait for each other anyway.
        let are_apart = share.route.len() <= 2 || share.route.has_spokes();
        let place = execution.place.filter(|_| are_apart)?;
        let is_used_by_all =
            |cell| share.body.riders().all(|rider| rider.steps().any(|step| step.cell == Some(cell)));
        (0..).zip(&execution.footprint.touches).find_map(|(cell, touch)| {
            let slot = context.slots.crowded(touch.slot)?;
            let is_held_up = slot.queue.may_hold_up(touch.writes, times.clone(), stuck)
                && !(touch.is_tally && (slot.row().is_none() || slot.is_calm(place)));
            (is_held_up && !is_used_by_all(cell)).then(|| slot.cell.key().clone())
        })
    }
}

fn undecided(records: &Records, id: ShareId) -> Option<(&Share, &Execution)> {
    let record = records.unfinished_record(id).filter(|record| record.decision.is_none())?;
    Some((record.share()?, &record.work()?.execution))
}
