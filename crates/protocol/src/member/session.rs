//! What a member has heard from one boot of a peer, and what it has told it.

use std::collections::VecDeque;

use tessera_model::{BootId, Epoch, Instant, Position};

use crate::boot::Sighting;
use crate::envelope::Letter;

/// It lies in the peer's link, but only the member's own modules can change it.
#[derive(Default)]
pub(crate) struct Session {
    /// The last letter that was read.
    pub(super) received: Option<u64>,
    /// When one was last read that had not piled up.
    pub(super) read_at: Option<Instant>,
    /// Letters that wait for a newer map, and their weight.
    pub(super) parked: VecDeque<Box<Letter>>,
    pub(super) parked_bytes: usize,

    /// The latest that the peer has shown of its life, and the batch that journaled that boot.
    pub(super) sighting: Option<(Sighting, Position)>,
    pub(super) has_met_us: bool,
    /// The editions of the two lists of restarts: the peer's that is known here, and ours that it has.
    pub(super) restarts_heard: u64,
    pub(super) restarts_told: u64,

    /// The newest epoch that the peer has, or has been sent.
    pub(super) epoch: Epoch,
    /// It has asked for all epochs after that one.
    pub(super) wants_news: bool,
    pub(super) ask_for_news: bool,
    /// Its last letter did not show all this node's seals.
    pub(super) lacks_seals: bool,
    /// Nor was its map the one that this node had in that epoch.
    pub(super) is_astray: bool,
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
