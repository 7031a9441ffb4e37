//! One node's page in the ledger, and the two measures by which nodes are evened out.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use tessera_model::NodeId;

use super::zones::{Share, Zone};
use crate::{Member, Standing, Usage};

pub(super) struct Account<'a> {
    pub member: &'a Member,
    pub zone: Zone,
    /// Neither lost nor known to be down.
    pub up: bool,
    /// It has been down for so long that the autopilot replaces its replicas.
    pub given_up: bool,
    /// Data ranges. A lost member's are counted as its successor's.
    pub load: usize,
    pub share: Share,
    /// What those ranges take, and what its fair share would.
    pub usage: Usage,
    pub fair: Usage,
    /// Moves that have it as their newcomer.
    pub arriving: usize,
    /// Copies of which it may be the source.
    pub sending: usize,
    pub succession: Succession,
    /// The nodes with which it shares a range, itself among them.
    pub peers: OnceCell<BTreeSet<NodeId>>,
}

/// Who gets a member's ranges when it gives them up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Succession {
    Anyone,
    /// It lost its disk, and this member took its name.
    Successor(NodeId),
    /// It lost its disk, but its process runs, and is about to join again.
    Awaited,
}

impl Account<'_> {
    pub fn id(&self) -> NodeId {
        self.member.id
    }

    pub fn stays(&self) -> bool {
        self.member.standing.stays() && !self.given_up
    }

    pub fn takes_ranges(&self) -> bool {
        self.up && self.stays() && !self.member.filling
    }

    pub fn is_joining(&self) -> bool {
        self.member.standing == Standing::Joining
    }

    /// How far it is above its share.
    pub fn surplus(&self) -> isize {
        self.load as isize - self.share.least as isize
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Measure {
    Bytes,
    Load,
}

impl Measure {
    pub const ALL: [Self; 2] = [Self::Bytes, Self::Load];

    pub fn of(self, usage: Usage) -> f64 {
        match self {
            Self::Bytes => usage.bytes as f64,
            Self::Load => usage.load as f64,
        }
    }

    /// As a part of the node's share. A joining node is filled right up to that.
    pub fn band(self, account: &Account) -> f64 {
        match self {
            Self::Bytes if account.is_joining() => 0.0,
            Self::Bytes => 0.05,
            Self::Load => 0.2,
        }
    }

    /// A share counts as at least this, so that a nearly empty or idle cluster is left alone.
    pub fn floor(self, range_max: Usage) -> f64 {
        match self {
            Self::Bytes => self.of(range_max) / 16.0,
            Self::Load => self.of(range_max) / 4.0,
        }
    }

    pub fn surplus(self, account: &Account) -> f64 {
        self.of(account.usage) - self.of(account.fair)
    }
}
