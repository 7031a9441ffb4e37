//! C1: a generation commits nothing below the fences that a quorum had raised before it was known.
//!
//! It has no floor of its own until the next tick, and a move's last steps may take less. Without this a leaver would mark nothing
//! in them, and its log would end before an attempt that had held the move up.

use smallvec::SmallVec;
use tessera_map::{Generation, Range};
use tessera_model::{GenerationId, Timestamp};

use crate::format::floor::Floors;
use crate::replica::streams::Streams;

/// Of the open generations that the replica has seen begin. Nothing here is journaled.
#[derive(Default)]
pub(super) struct Beginnings(SmallVec<[(GenerationId, Timestamp); 1]>);

impl Beginnings {
    fn of(&self, generation: GenerationId) -> Timestamp {
        self.0.iter().find(|(id, _)| *id == generation).map(|&(_, time)| time).unwrap_or_default()
    }

    /// The range has changed, but not its span. The floors were reached, and the streams followed, before that.
    pub fn follow(&mut self, former: &Range, range: &Range, reached: &Floors, streams: &Streams) {
        let fenced =
            |old: &Generation| streams.fenced_by_quorum(old, |fence| fence.bound).unwrap_or_default();
        let fences =
            former.generations().map(|old| fenced(old).max(self.of(old.id)).max(reached.of(old.id).bound));
        let fence = fences.min().unwrap_or_default();
        let begins = |id| if former.generation(id).is_some() { self.of(id) } else { fence };
        self.0 = range.generations().map(|open| (open.id, begins(open.id))).collect();
    }

    /// The floors cover every write of the range's open generations below this.
    pub fn resolved_by(&self, floors: &Floors, range: &Range) -> Timestamp {
        let times =
            range.generations().map(|open| floors.of(open.id).first_uncovered().max(self.of(open.id)));
        times.min().unwrap_or_default()
    }
}
