//! What a member has heard from one boot of a peer, and what it has told it.

use std::collections::VecDeque;

use tessera_model::{BootId, Epoch, Instant, Position};

use crate::format::envelope::Letter;
use crate::trust::boot::Sighting;

/// It lies in the peer's link, and only the member changes it.
#[derive(Default)]
pub(crate) struct Session {
    /// The last letter that was read.
    pub received: Option<u64>,
    /// When one was last read that had not piled up.
    pub read_at: Option<Instant>,
    /// Letters that wait for a newer map, and their weight.
    pub parked: VecDeque<Box<Letter>>,
    pub parked_bytes: usize,

    /// The latest that the peer has shown of its life, and the batch that journaled that boot.
    pub sighting: Option<(Sighting, Position)>,
    pub has_met_us: bool,
    /// The editions of the two lists of restarts: the peer's that is known here, and ours that it has.
    pub restarts_heard: u64,
    pub restarts_told: u64,

    /// The newest epoch that the peer has, or has been sent.
    pub epoch: Epoch,
    /// It has asked for all epochs after that one.
    pub wants_news: bool,
    pub ask_for_news: bool,
    /// Its last letter did not show all this node's seals.
    pub lacks_seals: bool,
    /// Nor was its map the one that this node had in that epoch.
    pub is_astray: bool,
}

impl Session {
    pub fn boot(&self) -> Option<BootId> {
        self.sighting.map(|(sighting, _)| sighting.boot)
    }

    /// The peer has this node's boot on its disk.
    pub fn has_met_us(&self) -> bool {
        self.has_met_us
    }
}
