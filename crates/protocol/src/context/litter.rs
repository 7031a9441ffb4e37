//! What is forgotten and yet to be freed. A busy range forgets thousands of records at once, and
//! freeing them in that turn would hold up every other.

const FREED_MIN: usize = 8;
const FREED_ONE_IN: usize = 64;

#[derive(Default)]
pub(crate) struct Litter {
    pieces: Vec<Box<dyn Send>>,
    /// Some were added since the last call of `free_if_stale`.
    fresh: bool,
}

impl Litter {
    pub fn add(&mut self, piece: Box<dyn Send>) {
        self.pieces.push(piece);
        self.fresh = true;
    }

    pub fn free_some(&mut self) {
        let count = self.pieces.len();
        self.pieces.truncate(count.saturating_sub(FREED_MIN + count / FREED_ONE_IN));
    }

    /// A node that has fallen idle has too few turns to do it by degrees.
    pub fn free_if_stale(&mut self) {
        if !std::mem::take(&mut self.fresh) {
            self.pieces = Vec::new();
        }
    }
}
