//! Telling a folder that was left behind, beside its anchor, from one whose node was only killed (R14).
//!
//! The life that went on elsewhere began with no anchor, and so had to meet witnesses. But other replicas may take their
//! places. So every node keeps each such [`Arrival`], and every letter brings all that its sender knows of, as it brings the map.

use tessera_model::NodeId;

use super::Member;
use super::boots::{Boots, is_remembered};
use crate::boot::Arrival;
use crate::context::Context;
use crate::envelope::Letter;
use crate::journal::Fact;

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
        let Self { context, boots, replicas, .. } = self;
        for (&node, &arrival) in letter.restarts.iter().flat_map(|restarts| &restarts.arrivals) {
            if node == context.me {
                if arrival.is_missed_by(boots.restarts.arrivals.get(&node).copied()) {
                    replicas.suspect_disk(context);
                    boots.arrive(context, Some(arrival), false);
                }
            } else if node != letter.from || letter.has_heard {
                // Without that proof, the sender may be a copy that runs beside its node.
                boots.note_arrival(context, node, arrival);
            }
        }
    }
}
