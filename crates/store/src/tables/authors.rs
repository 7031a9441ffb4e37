//! Whose batches the tables hold.
//!
//! Every journal numbers its batches from 1, so an applied position alone would fit any of them. The authors of all batches from
//! the applied position to the reach are stored with those two, in the same tables, where no swap of files can part them.

use serde::{Deserialize, Serialize};
use tessera_format::trust::incarnation::Author;
use tessera_model::Position;

/// Oldest first. Each has the batches up to the next one's first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Authors(Vec<Author>);

impl Authors {
    pub fn of(&self, position: Position) -> Option<Author> {
        self.0.iter().rfind(|author| author.first <= position).copied()
    }

    pub(crate) fn push(&mut self, author: Author) {
        self.0.retain(|earlier| earlier.first < author.first);
        self.0.push(author);
    }

    /// Adds those that came before the oldest of these, if the other list names that one too. An incarnation has only one past,
    /// so it does not matter where that list was found. Returns whether there were any.
    pub(crate) fn reach_back(&mut self, other: &Self) -> bool {
        let earlier = other.0.iter().position(|author| Some(author) == self.0.first()).unwrap_or(0);
        self.0.splice(..0, other.0[..earlier].iter().copied());
        earlier > 0
    }

    /// An author beyond the reach is left out, since its first batch may not be in the journal yet.
    pub(super) fn between(&self, applied_position: Position, reach: Position) -> Self {
        let oldest = self.of(applied_position).map_or(applied_position, |author| author.first);
        Self(self.0.iter().filter(|author| (oldest..=reach).contains(&author.first)).copied().collect())
    }
}
