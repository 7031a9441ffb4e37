//! One node's page in the ledger, and the two measures by which nodes are evened out.

use std::cell::OnceCell;
use std::collections::BTreeSet;

use tessera_model::NodeId;

use super::zones::{Place, Share, Zones};
use crate::{Autopilot, Limits, Member, Standing, Usage};

/// No machine's share is less than this part of the fastest's. It may be busy with what no move would take away.
const SPEEDS_MAX: u32 = 8;
/// A node's share of the load is at least what keeps it this busy, since less is not worth uneven disks.
const EASY_BUSYNESS: f64 = 0.4;
/// Of a disk, what is filled while any other has room.
const DISK_SHARE_MAX: f64 = 0.85;

pub(super) struct Account<'a> {
    pub member: &'a Member,
    pub place: Place,
    /// It is not known to be down. If it is lost, it has come back beside its successor.
    pub up: bool,
    /// It has been down for so long that the autopilot replaces its replicas.
    pub given_up: bool,
    /// Data ranges. A lost member's are counted as its successor's.
    pub load: usize,
    pub share: Share,
    /// What those ranges take, and what its fair share would.
    pub usage: Usage,
    pub fair: Usage,
    /// Either every node has one, or none has reported any.
    pub capacity: Option<u32>,
    /// Even with its share of the load it would have time to spare.
    pub is_at_ease: bool,
    /// A range is leaving it for its load.
    pub is_shedding: bool,
    /// Moves towards it, and those of them that have yet to give it a vote.
    pub arriving: usize,
    pub learning: usize,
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
        self.up && self.stays() && !self.member.room.filling
    }

    /// Its disk would not be filling with so many more bytes, and its memory has room for another range.
    pub fn fits(&self, bytes: u64) -> bool {
        let room = self.member.room;
        let has_disk =
            |size: u64| self.usage.bytes.saturating_add(bytes) as f64 <= size as f64 * DISK_SHARE_MAX;
        !room.condition.lacks_memory && room.disk_bytes.is_none_or(|size| has_disk(size.get()))
    }

    pub fn is_joining(&self) -> bool {
        self.member.standing == Standing::Joining
    }

    /// How busy that load would keep it. Without capacities this only compares nodes.
    pub fn busyness(&self, load: u64) -> f64 {
        load as f64 / f64::from(self.capacity.unwrap_or(1))
    }

    /// How far it is above its share.
    pub fn surplus(&self) -> isize {
        self.load as isize - self.share.least as isize
    }
}

/// Shares the load out by the nodes' capacities, if any has reported one. One that has not has had little to do.
pub(super) fn share_by_capacity(accounts: &mut [Account], zones: &Zones, load: u64, replicas: usize) {
    let reported = |account: &Account| account.member.room.capacity.map(u32::from);
    let Some(fastest) = accounts.iter().filter(|account| account.stays()).filter_map(reported).max() else {
        return;
    };
    let capacity = |account: &Account| reported(account).unwrap_or(fastest);
    let weight = |account: &Account| capacity(account).max(fastest / SPEEDS_MAX);
    let rates = rates(accounts, zones, load, replicas, &Vec::from_iter(accounts.iter().map(weight)));
    for account in accounts {
        let busyness = rates[account.place.zone];
        let (share, capacity) = (busyness * f64::from(weight(account)), capacity(account));
        (account.capacity, account.is_at_ease) = (Some(capacity), busyness < EASY_BUSYNESS);
        account.fair.load = share.max(EASY_BUSYNESS * f64::from(capacity)).ceil() as u64;
    }
}

/// Shares the bytes out by the sizes of the disks, if any node has reported one. The others are taken to have the median.
pub(super) fn share_by_disk(accounts: &mut [Account], zones: &Zones, bytes: u64, replicas: usize) {
    let reported = |account: &Account| account.member.room.disk_bytes.map(u64::from);
    let mut sizes = Vec::from_iter(accounts.iter().filter(|account| account.stays()).filter_map(reported));
    sizes.sort_unstable();
    let Some(&median) = sizes.get(sizes.len() / 2) else { return };
    let mebibytes =
        |account: &Account| (reported(account).unwrap_or(median) >> 20).clamp(1, u32::MAX.into()) as u32;
    let mut weights = Vec::from_iter(accounts.iter().map(mebibytes));
    // No node can have more than one replica of everything. What is taken off it raises the other shares, so it is repeated.
    for _ in 0..=replicas * 2 {
        let (rates, mut is_feasible) = (rates(accounts, zones, bytes, replicas, &weights), true);
        for (account, weight) in accounts.iter_mut().zip(&mut weights) {
            let rate = rates[account.place.zone];
            let share = rate * f64::from(*weight);
            account.fair.bytes = bytes.min(share as u64);
            if share > bytes as f64 + 1.0 && account.stays() {
                (*weight, is_feasible) = ((bytes as f64 / rate).ceil() as u32, false);
            }
        }
        if is_feasible {
            return;
        }
    }
}

/// What a node in each zone takes of the whole for a unit of its weight. There is a weight for each account.
fn rates(accounts: &[Account], zones: &Zones, whole: u64, replicas: usize, weights: &[u32]) -> Vec<f64> {
    let mut sums = vec![0; zones.count()];
    for (account, &weight) in accounts.iter().zip(weights).filter(|(account, _)| account.stays()) {
        sums[account.place.zone] += weight as usize;
    }
    zones
        .rates(whole as usize, replicas, &sums)
        .into_iter()
        .map(|rate| rate.0 as f64 / rate.1 as f64)
        .collect()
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

    /// As a part of the node's share. A joining node is filled right up to that, and a busy one relieved right down to it.
    pub fn band(self, account: &Account) -> f64 {
        match self {
            Self::Bytes if account.is_joining() => 0.0,
            Self::Bytes => 0.05,
            Self::Load if account.capacity.is_some() && account.is_shedding => 0.0,
            Self::Load if account.capacity.is_some() => 0.1,
            Self::Load => 0.2,
        }
    }

    /// A share counts as at least this, so that a nearly empty or idle cluster is left alone.
    pub fn floor(self, autopilot: &Autopilot, limits: &Limits) -> f64 {
        match self {
            Self::Bytes => autopilot.range_max.bytes.min(limits.bytes_max) as f64 / 16.0,
            Self::Load => autopilot.range_max.load as f64 / 4.0,
        }
    }

    /// Whether it goes by the time that the node's thread works, and not only by counts.
    pub fn is_timed(self, account: &Account) -> bool {
        self == Self::Load && account.capacity.is_some()
    }

    pub fn surplus(self, account: &Account) -> f64 {
        self.of(account.usage) - self.of(account.fair)
    }
}
