//! What a cluster that was founded on a cut of an archive remembers of that (C7).

use serde::{Deserialize, Serialize};
use tessera_model::{ClusterId, Epoch, Timestamp};

use crate::{Edit, Fate, Map, Removal};

/// It never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restored {
    /// Whose archive it was.
    pub source: ClusterId,
    /// The time of the cut. All restored versions are below it, and all later ones above.
    pub at: Timestamp,
    /// The cut may lack the outcomes of older ids.
    pub horizon: Timestamp,
}

impl Map {
    #[inline]
    pub fn restored(&self) -> Option<&Restored> {
        self.header.extension.restored.as_deref()
    }

    /// The first map of a cluster that begins with a cut. The names that its source had removed stay removed, with new
    /// removal secrets.
    #[must_use]
    pub fn restoring(
        mut self,
        cut: Restored,
        removed: impl IntoIterator<Item = (String, Option<u64>)>,
    ) -> Self {
        assert_eq!(self.epoch(), Epoch(1), "only a new cluster is restored");
        self.header.extension.restored = Some(cut.into());
        for (name, removal_secret) in removed {
            let fate = if self.member_named(&name).is_some() { Fate::Reused } else { Fate::Removed };
            self.header.removals += 1;
            self.edit(&Edit::PutRemoval(name, Removal { peer_address: "".into(), fate, removal_secret }));
        }
        self
    }
}
