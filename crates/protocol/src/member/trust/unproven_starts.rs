//! Telling a folder that was left behind, beside its anchor, from one whose node was only killed (R14).
//!
//! The incarnation that went on elsewhere began with no anchor, and so had to meet witnesses. But other replicas may take their
//! places. So every node keeps each such [`UnprovenStart`], and every packet brings all that its sender knows of, as it
//! brings the map.
//!
//! A removed node may have made one up, which would have its member call a replica out of its quarantine. So an unproven start
//! that only a reporter has told of is withheld when that node proves to be removed (`unconfirmed_reports.rs`).

use tessera_model::NodeId;

use super::incarnations::{Incarnations, is_remembered};
use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::envelope::Packet;
use crate::format::trust::incarnation::UnprovenStart;
use crate::format::trust::unconfirmed_reports::UnconfirmedStarts;
use crate::member::Member;

impl Incarnations {
    /// Makes this incarnation an unproven start, after the one that it has `missed`, or else after its own last.
    pub(in crate::member) fn arrive(
        &mut self,
        context: &mut Context,
        missed: Option<UnprovenStart>,
        is_reinstated: bool,
    ) {
        let earlier = missed.or(self.restarts.unproven_starts.get(&context.me).copied());
        let unproven_start = UnprovenStart::after(earlier, context.incarnation, is_reinstated);
        self.note_unproven_start(context, context.me, unproven_start);
    }

    fn note_unproven_start(&mut self, context: &mut Context, node: NodeId, unproven_start: UnprovenStart) {
        if is_remembered(&context.map, node) && self.restarts.learn(node, unproven_start) {
            self.unproven_starts_at = context.write(Fact::Arrived(node, unproven_start));
        }
    }
}

impl Member {
    /// Unconfirmed reports set no disk aside. A disk that has missed an unproven start is only suspect, and so waits
    /// for those who can tell.
    pub(in crate::member) fn hear_of_unproven_starts(&mut self, packet: &Packet) {
        for (&node, &unproven_start) in packet.restarts.iter().flat_map(|restarts| &restarts.unproven_starts)
        {
            let Self { context, incarnations, replicas, .. } = self;
            if node == context.me {
                if unproven_start.is_missed_by(incarnations.restarts.unproven_starts.get(&node).copied()) {
                    replicas.suspect_disk(context);
                    incarnations.arrive(context, Some(unproven_start), false);
                }
            } else if node != packet.from || packet.starts.has_heard() {
                // Without that proof, the sender may be a copy that runs beside its node.
                self.note_unconfirmed_start(packet.from, node, unproven_start);
                self.incarnations.note_unproven_start(&mut self.context, node, unproven_start);
            }
        }
    }

    fn note_unconfirmed_start(&mut self, teller: NodeId, node: NodeId, unproven_start: UnprovenStart) {
        for (&(other, of), known) in &mut self.unconfirmed_reports.unproven_starts.known {
            if of == node && other != teller && unproven_start.outranks(*known) {
                (*known, self.unconfirmed_reports.is_unsaved) = (Some(unproven_start), true);
            }
        }
        let known = self.incarnations.restarts.unproven_starts.get(&node).copied();
        if node != teller && unproven_start.outranks(known) && is_remembered(&self.context.map, node) {
            self.note_teller(teller);
            if self.unconfirmed_reports.is_reporter(teller) {
                self.unconfirmed_reports.unproven_starts.known.entry((teller, node)).or_insert(known);
                self.unconfirmed_reports.is_unsaved = true;
            }
        }
    }

    /// Takes back those that it has from removed reporters alone.
    pub(in crate::member) fn withhold_unproven_starts(&mut self) {
        let Self { context, incarnations, unconfirmed_reports, .. } = self;
        let UnconfirmedStarts { known, withheld, withheld_at } = &mut unconfirmed_reports.unproven_starts;
        let made_up: Vec<_> =
            known.extract_if(.., |&(teller, _), _| !context.map.may_speak(teller)).collect();
        for ((_, node), known) in made_up {
            if let Some(unproven_start) = incarnations.restarts.retract_unproven_start(node, known) {
                context.write(Fact::UnprovenStartRetracted(node, known));
                if unproven_start.outranks(withheld.get(&node).copied()) {
                    withheld.insert(node, unproven_start);
                }
                *withheld_at = context.now();
            }
        }
    }

    /// Its member cannot refute an unproven start, since a left folder would. But each quorum without that member has another
    /// voter that knows of a true one, and tells of it. Until those are heard, no replica may act before it is passed on.
    pub(in crate::member) fn settle_withheld_unproven_starts(&mut self) {
        for (node, unproven_start) in self.unconfirmed_reports.unproven_starts.withheld.clone() {
            let (context, since) = (&self.context, self.unconfirmed_reports.unproven_starts.withheld_at);
            let is_heard = |voter| {
                let read_at = context.node.links.get(voter).and_then(|link| link.session.read_at);
                voter == context.me || voter != node && read_at.is_some_and(|at| at >= since)
            };
            let is_needless = (context.map.held_by(context.me).flat_map(|range| range.generations()))
                .all(|open| !open.has_voter(node) || open.quorum(is_heard));
            if !is_needless && self.replicas.are_all_in_quarantine() {
                continue;
            } else if !is_needless {
                self.incarnations.note_unproven_start(&mut self.context, node, unproven_start);
            }
            self.unconfirmed_reports.unproven_starts.withheld.remove(&node);
            self.unconfirmed_reports.is_unsaved = true;
        }
    }
}
