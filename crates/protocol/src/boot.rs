//! Telling a disk that was rolled back from one that was only switched off (R14).
//!
//! Each start adds a random boot to a chain in the journal. Peers remember the latest boot they
//! have met and how far its journal had come. A disk whose chain does not contain that point is
//! older than something it once said, and may have lost a promise.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tessera_map::Settings;
use tessera_model::{BootId, NodeId, Position};

/// A peer whose memory is older than this many boots has nothing to check it against.
const BOOTS_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    pub number: u64,
    pub id: BootId,
    /// The first batch that it journaled.
    pub start: Position,
}

/// A point in a node's life that it has shown to a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub number: u64,
    pub boot: BootId,
    pub synced: Position,
}

/// The numbers of the latest boots that a node has met, of those peers that have had more than one.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Restarts {
    /// Rises with each change.
    pub edition: u64,
    pub boots: BTreeMap<NodeId, u64>,
}

impl Restarts {
    /// Returns whether the boot is news.
    pub fn meet(&mut self, node: NodeId, number: u64) -> bool {
        let is_news = number > self.boots.get(&node).copied().unwrap_or_default();
        if is_news {
            self.boots.insert(node, number);
            self.edition += 1;
        }
        is_news
    }
}

/// How far a starting node trusts its own disk.
#[derive(Default)]
pub struct Trust {
    /// Its files are not those that it wrote, so they may be a backup's.
    pub copied: bool,
    /// An operator has said that it is not old.
    pub overruled: bool,
}

impl Trust {
    /// Whether its replicas may vote without having heard from every other holder.
    pub fn excuses_the_absent(&self, settings: &Settings) -> bool {
        self.overruled || !(self.copied || settings.strict_restarts)
    }
}

/// A node's latest boots, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chain(Vec<Boot>);

impl Chain {
    pub fn successor(&self, id: BootId, start: Position) -> Boot {
        Boot { number: self.0.last().map_or(0, |last| last.number + 1), id, start }
    }

    pub fn push(&mut self, boot: Boot) {
        if self.0.len() == BOOTS_MAX {
            self.0.remove(0);
        }
        self.0.push(boot);
    }

    pub fn current(&self) -> Boot {
        *self.0.last().expect("a member has booted")
    }

    /// The first boot that is known to have come after the loss of a point that the chain does not contain.
    pub fn first_after_losing(&self, sighting: Sighting) -> u64 {
        let is_ours = self.0.iter().any(|boot| (boot.number, boot.id) == (sighting.number, sighting.boot));
        (sighting.number + u64::from(is_ours)).min(self.current().number)
    }

    pub fn contains(&self, sighting: Sighting) -> bool {
        let Some(index) = self.0.iter().position(|boot| boot.number == sighting.number) else {
            return self.0.first().is_some_and(|oldest| sighting.number < oldest.number);
        };
        self.0[index].id == sighting.boot
            && self.0.get(index + 1).is_none_or(|next| sighting.synced < next.start)
    }
}
