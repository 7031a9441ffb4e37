//! What binds whoever runs on a disk. It is kept with the disk, and so goes back in time with it.

use std::collections::{BTreeMap, BTreeSet};

use tessera_model::{GenerationId, Position, Timestamp};
use tessera_protocol::message::{ShareId, Vote};

#[derive(Clone, Default)]
pub struct Pledges {
    /// These two are read from the journal, each with the batch that first held it.
    pub votes: BTreeMap<ShareId, (Position, Vote)>,
    pub for_every_cell: BTreeMap<(GenerationId, Timestamp), Position>,
    /// What its node has announced, and so had synced.
    pub witnessed: BTreeSet<(Timestamp, ShareId)>,
}

impl Pledges {
    /// The journal has lost what came after `last`.
    pub fn end_at(&mut self, last: Position) {
        self.votes.retain(|_, (position, _)| *position <= last);
        self.for_every_cell.retain(|_, position| *position <= last);
    }

    pub fn is_for_id(&self, id: ShareId) -> bool {
        self.votes.get(&id).is_some_and(|&(_, vote)| vote == Vote::For(id.attempt.time))
    }

    pub fn everywhere(&self, generation: GenerationId) -> Option<Timestamp> {
        let mut all = self.for_every_cell.range((generation, Timestamp(0))..=(generation, Timestamp::MAX));
        all.next_back().map(|(&(_, at), _)| at)
    }
}
