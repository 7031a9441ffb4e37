//! The nodes of a cluster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tessera_model::{Epoch, IncarnationId, NodeId};

use super::{Health, Room};

/// `HOST:PORT`.
pub type Address = Arc<str>;

/// How a node describes itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub zone: String,
    pub peer_address: Address,
    pub client_address: Address,
    pub http_address: Address,
}

impl Profile {
    /// A zone is in one if it is written `REGION/ZONE`.
    pub fn region(&self) -> Option<&str> {
        Some(self.zone.split_once('/')?.0)
    }

    /// Its zone without the region.
    pub(crate) fn plain_zone(&self) -> &str {
        self.zone.split_once('/').map_or(&self.zone, |(_, zone)| zone)
    }

    /// A cluster is given regions node by node, and meanwhile `1a` may be the same zone as `eu/1a`.
    pub fn may_be_in_zone(&self, zone: &str) -> bool {
        self.zone == zone
            || self.plain_zone() == zone
            || zone.split_once('/').is_some_and(|(_, it)| it == self.zone)
    }

    pub fn labels(&self) -> Labels {
        Labels { zone: self.zone.clone(), http_address: self.http_address.clone() }
    }
}

/// The part of a profile that may change from one start to the next. The rest identifies the node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    pub zone: String,
    pub http_address: Address,
}

/// A process with an empty disk that wants a place in a cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub profile: Profile,
    /// Drawn when the process starts and never written down before it has a place, so that no
    /// later process can take that place for its own.
    pub token: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub profile: Profile,
    pub token: u64,
    pub standing: Standing,
    pub health: Health,
    /// It is the `bool` of version 7, widened.
    #[serde(rename = "filling")]
    pub room: Room,
    /// Only a lost member has one.
    pub rejoin_right: Option<RejoinRight>,
}

/// A lost member's disk may be intact after all, so it may take its place again for as long as it holds a range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RejoinRight {
    /// What the member says under an earlier map does not count.
    pub since: Epoch,
    /// Who had its address in that epoch. For as long as that incarnation runs, this member has not.
    pub replacement: Option<Replacement>,
    /// The epoch in which an operator gave the disk up. It then comes back only at an operator's word.
    pub condemned: Option<Epoch>,
}

/// One incarnation of the member that has taken a lost one's name and address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replacement {
    pub node: NodeId,
    /// `None` for its first, which has no id yet when it joins.
    pub incarnation: Option<IncarnationId>,
}

impl Member {
    pub(super) fn new(id: NodeId, Candidate { profile, token }: Candidate, standing: Standing) -> Self {
        Self { id, profile, token, standing, health: Health::Up, room: Room::default(), rejoin_right: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Has joined, and has yet to take on its share of the ranges.
    Joining,
    Active,
    /// Gives up its ranges, and takes no others.
    Draining,
    /// Its disk is taken to be gone, and another member may have its name. It speaks again only under
    /// a [`RejoinRight`], and is forgotten once it holds nothing.
    Lost,
}

impl Standing {
    /// Whether a member in this standing keeps its ranges, and may be given more.
    pub fn stays(self) -> bool {
        matches!(self, Self::Joining | Self::Active)
    }
}

/// What the map remembers under the name of a node that is no longer a member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Removal {
    /// Other nodes may still have it among their seeds.
    pub peer_address: Address,
    pub fate: Fate,
    /// Drawn for a removal under TLS, which is never undone. Every later map has it, and the removed node is
    /// never told it, and so cannot forge such a map.
    pub removal_secret: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Fate {
    /// Its disk was given up. It may join again, unless an operator removes it.
    Disowned,
    Removed,
    /// Another node has joined under the name since its removal, which it can do only without TLS.
    Reused,
}
