//! What the map holds for the autopilot: its settings, and a coarse picture of the cluster.
//!
//! Every node hears of every epoch, so a figure is written down only when it has changed a lot.

use std::num::{NonZeroU32, NonZeroU64};
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Autopilot {
    pub repair: bool,
    pub split: bool,
    pub merge: bool,
    pub balance: bool,
    /// How long a node is quiet before its replicas are replaced.
    pub repair_after: Duration,
    /// How long a range is narrow before it may be merged.
    pub merge_after: Duration,
    /// A range that exceeds either figure is split, unless that is [left to the autopilot](crate::AutoLimits).
    pub range_max: Usage,
    /// Merges leave at least this many ranges for each node, so that there is something to share out.
    pub ranges_per_node_min: usize,
}

impl Autopilot {
    pub const ON: Self = Self::with_switches(true);
    pub const OFF: Self = Self::with_switches(false);

    const fn with_switches(on: bool) -> Self {
        Self {
            repair: on,
            split: on,
            merge: on,
            balance: on,
            repair_after: Duration::from_secs(5 * 60),
            merge_after: Duration::from_secs(30 * 60),
            range_max: Usage { bytes: 1 << 30, load: 10_000 },
            ranges_per_node_min: 4,
        }
    }

    pub fn is_on(&self) -> bool {
        self.repair || self.split || self.merge || self.balance
    }

    /// Whether a reading is far enough from the map's to be worth an epoch. `capacity` is the least among the range's
    /// replicas, since many small loads can fill a small node.
    pub fn is_news(&self, known: Gauge, read: Gauge, capacity: Option<NonZeroU32>) -> bool {
        let (old, new, max) = (known.usage, read.usage, self.range_max);
        let finest = capacity.map_or(u64::MAX, |capacity| u64::from(capacity.get() / 1000));
        Gauge { usage: new, ..known } != read
            || old.bytes.abs_diff(new.bytes) > (old.bytes / 16).max(max.bytes / 1024)
            || old.load.abs_diff(new.load) > (old.load.max(new.load) / 4).max(finest.min(max.load / 100))
    }
}

/// What one replica of a range takes, or the sum of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub bytes: u64,
    /// Transactions applied in a second.
    pub load: u64,
}

impl Add for Usage {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self { bytes: self.bytes + other.bytes, load: self.load + other.load }
    }
}

impl Sub for Usage {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self { bytes: self.bytes - other.bytes, load: self.load - other.load }
    }
}

/// A range's figures, as one of its replicas last reported them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gauge {
    pub usage: Usage,
    /// It has been [narrow](crate::Limits::is_narrow) for [`Autopilot::merge_after`].
    pub dormant: bool,
    /// It was just split or merged, and its load is yet to be measured.
    pub guessed: bool,
    pub indivisible: Option<Indivisible>,
}

/// The limit that a range exceeds, although no split would help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Indivisible {
    /// Nearly all of them lie at one key.
    Bytes,
    /// It falls on keys that are used together, or on keys that only grow.
    Load,
}

/// What a node has reported of its machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedRoom", into = "EncodedRoom")]
pub struct Room {
    /// Its disk is nearly full, so the cluster gives it no more ranges.
    pub filling: bool,
    /// The load that would keep its protocol thread busy all the time. Since version 8.
    pub capacity: Option<NonZeroU32>,
    /// It is far slower than its peers, or is catching up, so clients ask it last. Since version 10.
    pub slow: bool,
    /// The size of its disk, or less if other files have filled that. Since version 10.
    pub disk_bytes: Option<NonZeroU64>,
    pub condition: Condition,
}

/// Why a node should be spared moves, splits or merges for now. Since version 10.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// It replays what it has missed, or copies a range in which it votes.
    pub is_behind: bool,
    /// Transactions leave it no processor time for anything else.
    pub is_full: bool,
    /// Its memory has no room for more ranges.
    pub lacks_memory: bool,
}

/// The first two variants have the bytes of the `bool` that version 7 reads in this place.
#[derive(Serialize, Deserialize)]
enum EncodedRoom {
    Roomy,
    Filling,
    V8(bool, NonZeroU32),
    V10 {
        filling: bool,
        capacity: Option<NonZeroU32>,
        slow: bool,
        disk_bytes: Option<NonZeroU64>,
        condition: Condition,
    },
}

impl From<EncodedRoom> for Room {
    fn from(encoded: EncodedRoom) -> Self {
        match encoded {
            EncodedRoom::Roomy => Self::default(),
            EncodedRoom::Filling => Self { filling: true, ..Self::default() },
            EncodedRoom::V8(filling, capacity) => {
                Self { filling, capacity: Some(capacity), ..Self::default() }
            }
            EncodedRoom::V10 { filling, capacity, slow, disk_bytes, condition } => {
                Self { filling, capacity, slow, disk_bytes, condition }
            }
        }
    }
}

impl From<Room> for EncodedRoom {
    fn from(room: Room) -> Self {
        let Room { filling, capacity, slow, disk_bytes, condition } = room;
        match capacity {
            _ if room != Room { filling, capacity, ..Room::default() } => {
                Self::V10 { filling, capacity, slow, disk_bytes, condition }
            }
            Some(capacity) => Self::V8(filling, capacity),
            None if filling => Self::Filling,
            None => Self::Roomy,
        }
    }
}

/// A guess, which steers moves and never decides an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Health {
    #[default]
    Up,
    /// Neither a peer nor a replica of the system range could reach it.
    Quiet,
    /// It has been quiet for [`Autopilot::repair_after`].
    Down,
}
