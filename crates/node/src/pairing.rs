//! Whether a store was written from the journal that lies beside it.
//!
//! The store names the author of every batch from its mark to its reach. The journal must name the same, and each batch is
//! compared before it is written, so a store that is refused has been given none of another's rows.

use std::path::Path;

use tessera_model::Position;
use tessera_protocol::{Author, Replay};
use tessera_store::{Authors, Store};

use crate::Error;

/// What a store held when it was opened.
pub struct Pairing<'a> {
    store: &'a Store,
    path: &'a Path,
    pub mark: Position,
    pub reach: Position,
    authors: Authors,
    signed: Option<Author>,
}

impl<'a> Pairing<'a> {
    pub fn new(store: &'a Store, path: &'a Path) -> Result<Self, tessera_store::Error> {
        let (mark, reach, authors) = (store.mark(), store.reach()?, store.authors());
        Ok(Self { store, path, mark, reach, authors, signed: None })
    }

    /// Call it for each batch, once it is replayed and before the store is given it.
    pub fn admit(&mut self, state: &Replay, position: Position) -> Result<(), Error> {
        let author = state.author_of(position).expect("a batch has been replayed");
        // This holds too where the journal starts beyond the reach, or ends before the mark.
        let is_ours = self.reach == Position(0)
            || self.authors.of(self.reach).is_some_and(|last| last.member == author.member);
        let agrees = to_compare(position, self.mark, self.reach)
            .all(|position| self.authors.of(position) == state.author_of(position));
        if !is_ours || !agrees {
            return Err(Error::Mismatched(self.path.into()));
        }
        if position > self.reach && self.signed.replace(author) != Some(author) {
            self.store.sign(author);
        }
        Ok(())
    }
}

/// A journal may start just after the mark, and then names the mark's author. If it starts later, the store gives up all
/// its rows, and need not know who wrote the batches in between.
fn to_compare(position: Position, mark: Position, reach: Position) -> impl Iterator<Item = Position> {
    let previous = (position == mark.next() && mark > Position(0)).then_some(mark);
    previous.into_iter().chain((mark..=reach).contains(&position).then_some(position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_was_killed_while_it_began_anew_is_not_asked_about_a_batch_that_it_never_had() {
        let compared = |position, mark, reach| {
            Vec::from_iter(to_compare(Position(position), Position(mark), Position(reach)).map(|it| it.0))
        };
        assert_eq!(compared(86, 0, 200), [86]);
        assert_eq!(compared(86, 85, 200), [85, 86]);
        assert_eq!(compared(86, 85, 85), [85]);
        assert_eq!(compared(86, 86, 86), [86]);
        assert_eq!(compared(1, 0, 200), [1]);
    }
}
