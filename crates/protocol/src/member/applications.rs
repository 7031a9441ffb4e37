//! What a member answers to a node that asks for a place.
//!
//! A refusal ends its node for good, and this member's map may be old. So it leaves only once the system range has
//! confirmed the map.

use tessera_map::{Candidate, Change, Refusal, Vacancy};
use tessera_model::Epoch;

use super::Member;
use crate::Envelope;
use crate::format::envelope::Contents;

impl Member {
    pub(super) fn on_application(&mut self, candidate: Candidate, vacancy: Vacancy) {
        let (map, address, token) =
            (&self.context.map, candidate.profile.peer_address.clone(), candidate.token);
        let offered = map.vacancy(&candidate.profile.name);
        let answer = if map.members().any(|member| member.token == token) {
            self.invitation(Epoch(0))
        } else if offered != vacancy {
            Contents::Offer(offered)
        } else {
            let join = Change::Join { candidate, vacancy };
            return match map.draft([&join]).1.remove(0) {
                Err(refusal @ (Refusal::NameTaken(_) | Refusal::NameSpent(_))) => {
                    self.amender.refuse(address, token, refusal)
                }
                _ => self.request_changes(vec![join]),
            };
        };
        self.context.output.envelopes.push((address, Envelope(answer)));
    }
}
