//! What a member answers to a node that asks for a place, or for the map.
//!
//! A refusal ends its node for good, and this member's map may be old. So it leaves only once the system range has
//! confirmed the map.

use tessera_map::{Candidate, Change, ClusterVersion, Refusal, Vacancy};
use tessera_model::Epoch;

use super::Member;
use crate::Envelope;
use crate::format::envelope::Contents;

impl Member {
    pub(super) fn on_application(&mut self, candidate: Candidate, vacancy: Vacancy) {
        if let Some(known) = vacancy.requests_map_after() {
            return self.on_map_request(candidate, known);
        }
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

    /// From a member whose map is of version 7. Until the upgrade is finalized nobody moves, so it can learn the rest by packets.
    fn on_map_request(&mut self, Candidate { profile, token }: Candidate, known: Epoch) {
        let map = &self.context.map;
        let has_moved = map.members().find(|member| member.token == token).is_some_and(|member| {
            member.profile.peer_address != profile.peer_address
                || member.profile.client_address != profile.client_address
        });
        if map.version() >= ClusterVersion::V8 && map.has_known(&profile.name) {
            // With the hash of the asker's own epoch.
            let invitation = Envelope(self.invitation(Epoch(known.0.saturating_sub(1))));
            self.context.output.envelopes.push((profile.peer_address, invitation));
        } else if has_moved && map.version() < ClusterVersion::V8 {
            self.amender.refuse(profile.peer_address, token, Refusal::NameTaken(profile.name));
        }
    }
}
