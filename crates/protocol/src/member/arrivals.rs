//! Telling a folder that was left behind, beside its anchor, from one whose node was only killed (R14).
//!
//! The life that went on elsewhere began with no anchor, and so had to meet witnesses. But other replicas may take their
//! places. So every node keeps each such [`Arrival`], and every letter brings all that its sender knows of, as it brings the map.
//!
//! A removed node may have made one up, which would have its member call a replica out of its quarantine. So an arrival
//! that only an informant has told of is withheld when that node proves to be removed (`hearsay.rs`).

use tessera_model::NodeId;

use super::Member;
use super::boots::{Boots, is_remembered};
use crate::context::Context;
use crate::format::envelope::Letter;
use crate::journal::Fact;
use crate::trust::boot::Arrival;
use crate::trust::hearsay::ArrivalRumours;

impl Boots {
    /// Makes this life an arrival, after the one that it has `missed`, or else after its own last.
    pub(super) fn arrive(&mut self, context: &mut Context, missed: Option<Arrival>, is_reinstated: bool) {
        let earlier = missed.or(self.restarts.arrivals.get(&context.me).copied());
        let arrival = Arrival::after(earlier, context.boot, is_reinstated);
        self.note_arrival(context, context.me, arrival);
    }

    fn note_arrival(&mut self, context: &mut Context, node: NodeId, arrival: Arrival) {
        if is_remembered(&context.map, node) && self.restarts.learn(node, arrival) {
            self.arrivals_at = context.write(Fact::Arrived(node, arrival));
        }
    }
}

impl Member {
    /// Hearsay sets no disk aside. A disk that has missed an arrival is only suspect, and so waits for those who can tell.
    pub(super) fn hear_of_arrivals(&mut self, letter: &Letter) {
        for (&node, &arrival) in letter.restarts.iter().flat_map(|restarts| &restarts.arrivals) {
            let Self { context, boots, replicas, .. } = self;
            if node == context.me {
                if arrival.is_missed_by(boots.restarts.arrivals.get(&node).copied()) {
                    replicas.suspect_disk(context);
                    boots.arrive(context, Some(arrival), false);
                }
            } else if node != letter.from || letter.has_heard {
                // Without that proof, the sender may be a copy that runs beside its node.
                self.note_rumour_of_arrival(letter.from, node, arrival);
                self.boots.note_arrival(&mut self.context, node, arrival);
            }
        }
    }

    fn note_rumour_of_arrival(&mut self, teller: NodeId, node: NodeId, arrival: Arrival) {
        for (&(other, of), known) in &mut self.hearsay.arrivals.known {
            if of == node && other != teller && arrival.outranks(*known) {
                (*known, self.hearsay.is_unsaved) = (Some(arrival), true);
            }
        }
        let known = self.boots.restarts.arrivals.get(&node).copied();
        if node != teller && arrival.outranks(known) && is_remembered(&self.context.map, node) {
            self.note_teller(teller);
            if self.hearsay.is_informant(teller) {
                self.hearsay.arrivals.known.entry((teller, node)).or_insert(known);
                self.hearsay.is_unsaved = true;
            }
        }
    }

    /// Takes back those that it has from removed informants alone.
    pub(super) fn withhold_arrivals(&mut self) {
        let Self { context, boots, hearsay, .. } = self;
        let ArrivalRumours { known, withheld, withheld_at } = &mut hearsay.arrivals;
        let made_up: Vec<_> =
            known.extract_if(.., |&(teller, _), _| !context.map.may_speak(teller)).collect();
        for ((_, node), known) in made_up {
            if let Some(arrival) = boots.restarts.retract_arrival(node, known) {
                context.write(Fact::ArrivalRetracted(node, known));
                if arrival.outranks(withheld.get(&node).copied()) {
                    withheld.insert(node, arrival);
                }
                *withheld_at = context.now();
            }
        }
    }

    /// Its member cannot refute an arrival, since a left folder would. But each quorum without that member has another
    /// voter that knows of a true one, and tells of it. Until those are heard, no replica may act before it is passed on.
    pub(super) fn settle_withheld_arrivals(&mut self) {
        for (node, arrival) in self.hearsay.arrivals.withheld.clone() {
            let (context, since) = (&self.context, self.hearsay.arrivals.withheld_at);
            let is_heard = |voter| {
                let read_at = context.node.links.get(voter).and_then(|link| link.session.read_at);
                voter == context.me || voter != node && read_at.is_some_and(|at| at >= since)
            };
            let is_needless = (context.map.held_by(context.me).flat_map(|range| range.generations()))
                .all(|open| !open.has_voter(node) || open.quorum(is_heard));
            if !is_needless && self.replicas.are_all_in_quarantine() {
                continue;
            } else if !is_needless {
                self.boots.note_arrival(&mut self.context, node, arrival);
            }
            self.hearsay.arrivals.withheld.remove(&node);
            self.hearsay.is_unsaved = true;
        }
    }
}
