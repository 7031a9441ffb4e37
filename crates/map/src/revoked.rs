//! The clients whose certificates are revoked. They go by name, since a client that has renewed has several.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::Epoch;

use crate::{Map, Refusal};

/// Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Revoked(Arc<BTreeSet<String>>);

impl Revoked {
    /// Of all names together, which every epoch repeats.
    const BYTES_MAX: usize = 16 << 10;

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains(name)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[must_use]
    pub fn with(&self, others: &Self) -> Self {
        Self(Arc::new(&*self.0 | &*others.0))
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }
}

impl Map {
    pub fn revoked(&self) -> &Revoked {
        &self.header.extension.revoked
    }

    /// Whether a node's certificate with this name is void. Only a removal does that to a node that the map knows.
    pub fn shuts_out_node(&self, name: &str) -> bool {
        self.has_removed(name) || self.revoked().contains(name) && !self.can_remove(name)
    }

    /// The first map of a cluster that takes this list over from another.
    #[must_use]
    pub fn revoking(mut self, revoked: Revoked) -> Self {
        assert_eq!(self.epoch(), Epoch(1), "a later map changes only by a new epoch");
        self.header.extension.revoked = revoked;
        self
    }

    /// The admin who made the latest change is never on the list, so one is always left.
    pub(crate) fn set_revoked(&mut self, name: &str, by: &str, is_revoked: bool) -> Result<(), Refusal> {
        if name == by || self.revoked().contains(by) {
            return Err(Refusal::LockOut(by.into()));
        }
        let others = self.revoked().names().filter(|&other| other != name);
        let names = BTreeSet::from_iter(others.chain(is_revoked.then_some(name)).map(String::from));
        if names.iter().map(String::len).sum::<usize>() > Revoked::BYTES_MAX {
            return Err(Refusal::TooManyRevoked);
        }
        self.header.extension.revoked = Revoked(names.into());
        Ok(())
    }
}
