//! What is learned of a node's disk holds for all its replicas: doubts, an operator's word, and halts (R14).

use tessera_map::Range;
use tessera_model::{NodeId, RangeId};

use super::Replicas;
use crate::context::Context;
use crate::format::mend::{Mend, MendRefusal};
use crate::format::trust::incarnation::Trust;
use crate::replica::Replica;
use crate::replica::restart::goes_by_tokens;

/// A halted range does not count against it, since the node goes on serving its others.
fn has_started(replica: &Replica) -> bool {
    replica.standing.is_vouched() || replica.standing.is_halted() && replica.recollection.is_none()
}

impl Replicas {
    pub fn end_replay(&mut self, context: &mut Context, trust: Trust) {
        self.all.values_mut().for_each(|replica| replica.end_replay(context, trust));
    }

    pub fn suspect_disk(&mut self, context: &mut Context) {
        self.mark_dirty_if(|replica| {
            replica.suspect_disk(context);
            true
        });
    }

    /// It holds for the replicas that recollect now, and for no range that the node has yet to learn of.
    /// Returns whether it has ended a doubt.
    pub fn trust_disk(&mut self, context: &mut Context, worst: Trust) -> bool {
        let mut has_ended_any = false;
        self.mark_dirty_if(|replica| {
            let has_ended = replica.trust_disk(context, worst);
            has_ended_any |= has_ended;
            has_ended
        });
        has_ended_any
    }

    pub fn are_in_doubt(&self, context: &Context) -> bool {
        self.reports(context).iter().any(|report| report.doubt.is_some())
    }

    pub fn are_unproven(&self, context: &Context) -> bool {
        (self.all.values()).any(|replica| {
            replica.recollection.as_ref().is_some_and(|it| it.is_unproven(context, &replica.group))
        })
    }

    pub fn are_recollecting(&self) -> bool {
        self.all.values().any(|replica| replica.recollection.is_some())
    }

    pub fn all_vouched(&self) -> bool {
        self.all.values().all(|replica| has_started(replica))
    }

    /// A learner waits for as long as its range has no quorum, which says nothing about its own node.
    pub fn all_voters_vouched(&self, me: NodeId, counts: impl Fn(&Range) -> bool) -> bool {
        let votes = |replica: &Replica| replica.group.range.generations().any(|open| open.has_voter(me));
        self.all
            .values()
            .all(|replica| has_started(replica) || !votes(replica) || !counts(&replica.group.range))
    }

    /// This incarnation of the node, and those after it, ran on a disk that was rolled back. `among` is given each
    /// range. If the incarnation that the disk lacks `was_barred` by a token, the ranges that go by tokens
    /// have lost nothing.
    pub fn halt_those_spoilt_since(
        &mut self,
        context: &mut Context,
        incarnation: u64,
        was_barred: bool,
        among: impl Fn(&Range) -> bool,
    ) {
        let is_spared = |replica: &Replica| was_barred && goes_by_tokens(&replica.group);
        let concerned =
            self.all.values_mut().filter(|replica| among(&replica.group.range) && !is_spared(replica));
        concerned.for_each(|replica| replica.halt_if_spoilt_since(context, incarnation));
    }

    /// Those that have gone on without a holder since this incarnation, in a range where a waiting start from another
    /// disk may have done so too. The `witnesses` have met that start, and have seen it do no such thing.
    pub fn spoilt_beside(&self, context: &Context, incarnation: u64, witnesses: &[NodeId]) -> Vec<RangeId> {
        let vouchers = context.node.links.iter().filter(|(_, link)| link.session.has_met_us());
        let heard = Vec::from_iter(vouchers.map(|(node, _)| node).chain(witnesses.iter().copied()));
        // If every quorum has a witness, one of those has forgotten that it went on with this disk.
        let is_in_doubt = |replica: &Replica| {
            replica.standing.is_spoilt_since(incarnation)
                && (replica.could_do_without(context, &heard)
                    || !replica.could_do_without(context, witnesses))
        };
        self.all.values().filter(|replica| is_in_doubt(replica)).map(|replica| replica.group.id()).collect()
    }

    pub fn could_any_do_without(&self, context: &Context, witnesses: &[NodeId]) -> bool {
        self.all.values().any(|replica| replica.could_do_without(context, witnesses))
    }

    pub fn halt_those_that_could_do_without(&mut self, context: &mut Context, witnesses: &[NodeId]) {
        for replica in self.all.values_mut() {
            if replica.could_do_without(context, witnesses) {
                replica.halt(context);
            }
        }
    }

    pub fn alone_know_of_a_halt(&self, context: &Context) -> bool {
        self.all.values().any(|replica| replica.standing.alone_knows_of_halt(context, &replica.floors))
    }

    pub fn spread_halts(&self, context: &mut Context) {
        let halted = self.all.values().filter(|replica| replica.standing.is_halted());
        halted.for_each(|replica| replica.spread_halt(context));
    }

    pub fn make_way(&mut self, context: &Context, range: RangeId, keeper: NodeId, is_forced: bool) -> bool {
        self.mark_dirty(range).is_none_or(|replica| replica.make_way_for_keep(context, keeper, is_forced))
    }

    pub fn call_off_keep(&mut self, range: RangeId, keeper: NodeId) -> bool {
        self.mark_dirty(range).is_some_and(|replica| replica.call_off_keep(keeper))
    }

    pub fn keep_rows(&mut self, context: &mut Context, range: RangeId, is_forced: bool) -> bool {
        self.mark_dirty(range).is_some_and(|replica| replica.keep_rows(context, is_forced))
    }

    pub fn mend(&mut self, context: &mut Context, mend: Mend) -> Result<(), MendRefusal> {
        self.mark_dirty(mend.range).ok_or(MendRefusal::Outdated)?.mend(context, mend)
    }

    pub fn resume(&mut self, context: &mut Context, range: RangeId) {
        self.mark_dirty(range).into_iter().for_each(|replica| replica.resume(context));
    }
}
