//! What a member has heard from one incarnation of a peer, and what it has told it.

use std::collections::VecDeque;

use tessera_map::Address;
use tessera_model::{Epoch, IncarnationId, Instant, Position};

use crate::format::envelope::Packet;
use crate::format::trust::incarnation::LastSeen;

/// It lies in the peer's link, and only the member changes it.
#[derive(Default)]
pub(crate) struct Session {
    /// The last packet that was read.
    pub received: Option<u64>,
    /// When one was last read that had not piled up.
    pub read_at: Option<Instant>,
    /// Packets that wait for a newer map, and their weight.
    pub parked: VecDeque<Box<Packet>>,
    pub parked_bytes: usize,

    /// The latest that the peer has shown of its incarnation, and the batch that journaled that incarnation.
    pub last_seen: Option<(LastSeen, Position)>,
    pub has_met_us: bool,
    /// The editions of the two lists of restarts: the peer's that is known here, and ours that it has.
    pub restarts_heard: u64,
    pub restarts_told: u64,

    /// The newest epoch that the peer has, or has been sent.
    pub epoch: Epoch,
    /// It has asked for all epochs after that one.
    pub wants_news: bool,
    pub ask_for_news: bool,
    /// Its last packet did not show all this node's removal secrets.
    pub lacks_removal_secrets: bool,
    /// Nor was its map the one that this node had in that epoch.
    pub is_astray: bool,
    /// Where it has said that it takes calls, if the map did not have that.
    pub client_address: Option<Box<Address>>,
}

impl Session {
    pub fn incarnation(&self) -> Option<IncarnationId> {
        self.last_seen.map(|(last_seen, _)| last_seen.incarnation)
    }

    /// The peer has this node's incarnation on its disk.
    pub fn has_met_us(&self) -> bool {
        self.has_met_us
    }
}
