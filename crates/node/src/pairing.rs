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
        // A journal may start just after the mark.
        let agrees = [position.0 - 1, position.0]
            .map(Position)
            .into_iter()
            .filter(|&position| position > Position(0) && (self.mark..=self.reach).contains(&position))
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
