//! Whether a store was written from the journal that lies beside it.
//!
//! The store has the journal's running hash at its applied position and at its reach, and each stands for all batches
//! up to there. Where the journal has neither of the two, the store's rows are never used, and it only remains to ask
//! whose they are.

use std::collections::BTreeMap;
use std::path::Path;

use tessera_model::{JournalHash, Position};
use tessera_protocol::AnchorKey;
use tessera_store::Origin;

use crate::Error;
use crate::error::Fault;

/// What a journal says of itself.
pub struct Pairing {
    /// `None` if it is empty.
    pub member: Option<AnchorKey>,
    /// At each of its batches, and at the one before them.
    pub hashes: BTreeMap<Position, JournalHash>,
}

impl Pairing {
    pub fn last(&self) -> Position {
        self.hashes.keys().next_back().copied().unwrap_or_default()
    }

    pub fn check(&self, store: &Origin, path: &Path) -> Result<(), Fault> {
        let (reach, last) = (store.reach, self.last());
        let is_ours = reach == Position(0) || self.member.is_none() || self.member == store.member;
        if !is_ours || !store.agrees_with(&self.hashes) {
            Err(Error::Mismatched(path.into()).into())
        } else if reach > last {
            Err(Fault::Untrusted(format!("the store holds batch {reach}, but the journal ends at {last}")))
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::ClusterId;

    use super::*;

    /// Of a store beside a journal that has the batches from 86 to 200. It is from a history that is another from `fork` on.
    fn verdict(applied_position: u64, reach: u64, fork: u64) -> &'static str {
        let member = Some((ClusterId(1), 1));
        let hashes = (85..=200).map(|at| (Position(at), JournalHash(at))).collect();
        let theirs = [applied_position, reach].into_iter().filter(|&at| at > 0);
        let theirs = theirs.map(|at| (Position(at), JournalHash(if at < fork { at } else { !at }))).collect();
        let store = Origin {
            member,
            applied_position: Position(applied_position),
            reach: Position(reach),
            hashes: theirs,
        };
        match (Pairing { member, hashes }).check(&store, Path::new("store")) {
            Ok(()) => "taken",
            Err(Fault::Fatal(Error::Mismatched(_))) => "refused",
            Err(_) => "the journal is old",
        }
    }

    #[test]
    fn a_store_that_was_killed_while_it_began_anew_is_not_asked_about_a_batch_that_it_never_had() {
        assert_eq!(verdict(0, 200, u64::MAX), "taken");
        assert_eq!(verdict(0, 200, 200), "refused");
    }

    #[test]
    fn another_history_shows_at_the_applied_position_or_the_reach_wherever_the_journal_has_either() {
        for (applied_position, reach) in [(85, 85), (85, 200), (86, 86), (50, 85), (100, 150), (200, 200)] {
            assert_eq!(verdict(applied_position, reach, reach + 1), "taken");
            assert_eq!(verdict(applied_position, reach, reach), "refused");
            assert_eq!(verdict(applied_position, reach, 2), "refused");
        }
        assert_eq!(verdict(200, 201, 200), "refused");
        assert_eq!(verdict(200, 201, 201), "the journal is old");
    }
}
