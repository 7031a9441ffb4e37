//! How wide ranges are.
//!
//! An attempt belongs to one range, so the fewer ranges a node has, the more transactions share the cost of each attempt.
//! But nodes are evened out, and repaired, only by whole ranges. So unless an operator has set a limit, it follows the
//! cluster: ranges are split until there are half of [`Autopilot::ranges_per_node_min`] for each node, and merged down to
//! all of it. In between nothing is done. `journal/decisions/wide-ranges.md` has the reasons.

use serde::{Deserialize, Serialize};

use crate::{Autopilot, Map, Range, SettingsChange, Usage};

/// No range is split only to spread a cluster's data until it has this size.
const BYTES_MIN: u64 = 256 << 20;
/// A node takes ranges while a tenth of its disk is free, so it then has room for a copy of any.
const RANGES_PER_DISK: u64 = 10;
/// A disk counts as no less than this part of the median one, so that one stray node cannot have all ranges cut to slivers.
const DISK_SPREAD_MAX: u64 = 4;
/// Disks that other files have filled are no reason for smaller ranges than this, or for more than so many for each node.
const SLIVER_BYTES: u64 = 16 << 20;
const SLIVERS_PER_NODE: u64 = 16;
/// A range is split for its load once it takes this part of a node's protocol thread. The lanes of a turn wait for the
/// slowest, so it then sets the node's pace.
const THREAD_SHARE_MAX: f64 = 1.0 / 3.0;

/// The limits of [`Autopilot::range_max`] that no operator has set. Since version 10.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AutoLimits {
    pub bytes: bool,
    pub load: bool,
}

impl AutoLimits {
    /// The size of the widest range.
    pub const BYTES_MAX: u64 = 20_000_000_000;

    /// Earlier versions do not record who has set a limit, so one counts as unset if it has its first value.
    pub fn of(autopilot: &Autopilot) -> Self {
        let (ours, first) = (autopilot.range_max, Autopilot::ON.range_max);
        Self { bytes: ours.bytes == first.bytes, load: ours.load == first.load }
    }

    pub fn after(self, change: &SettingsChange) -> Self {
        let is_auto = |limit: Option<u64>, was| limit.map_or(was, |limit| limit == SettingsChange::AUTO);
        Self {
            bytes: is_auto(change.range_bytes_max, self.bytes),
            load: is_auto(change.range_load_max, self.load),
        }
    }
}

/// The limits under one map.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A range that exceeds either figure is split, though for its load only if it is [too busy](Self::is_too_busy).
    pub split: Usage,
    /// The limit on bytes that holds however few ranges there are.
    pub bytes_max: u64,
    /// Merges leave at least this many data ranges.
    pub ranges_min: usize,
    auto: AutoLimits,
    /// The load of a range if there were just enough of them.
    fair_load: u64,
}

impl Limits {
    /// `thread_share` is the part of the time for which the range keeps a replica's protocol thread busy.
    pub fn is_too_busy(&self, load: u64, thread_share: f64) -> bool {
        load > self.split.load && (!self.auto.load || thread_share > THREAD_SHARE_MAX)
    }

    /// Whether the range, with these figures, could be one of two that are merged.
    pub fn is_narrow(&self, map: &Map, range: &Range, usage: Usage) -> bool {
        // Under an operator's limit, each must be narrow by itself.
        let (most, parts) = (self.merged(map, &[range]), |is_auto| if is_auto { 1 } else { 2 });
        usage.bytes < most.bytes / parts(self.auto.bytes) && usage.load <= most.load / parts(self.auto.load)
    }

    pub(crate) fn allows_merge(&self, map: &Map, pair: [&Range; 2]) -> bool {
        let (most, sum) =
            (self.merged(map, &pair), map.gauge(pair[0].id).usage + map.gauge(pair[1].id).usage);
        sum.bytes <= most.bytes && sum.load <= most.load
    }

    /// The most that a merge may make on the nodes of these ranges. It stops well short of a split, so neither undoes the other.
    fn merged(&self, map: &Map, ranges: &[&Range]) -> Usage {
        let bytes = self.split.bytes / 4 * if self.auto.bytes { 3 } else { 1 };
        let least = self.split.load / 4;
        if !self.auto.load {
            return Usage { bytes, load: least };
        }
        let nodes = ranges.iter().flat_map(|range| range.replicas());
        let capacity = nodes.filter_map(|&node| map.member(node)?.room.capacity).min();
        let bearable = capacity.map_or(3 * least, |it| (f64::from(it.get()) * THREAD_SHARE_MAX / 2.0) as u64);
        Usage { bytes, load: bearable.min(self.fair_load).max(least) }
    }
}

impl Map {
    pub fn auto_limits(&self) -> AutoLimits {
        self.header.extension.v10.as_ref().map(|v10| v10.auto_limits).unwrap_or_default()
    }

    /// The first map of a cluster that takes these over from another, if its version has them.
    #[must_use]
    pub fn with_auto_limits(mut self, auto: AutoLimits) -> Self {
        assert_eq!(self.epoch(), tessera_model::Epoch(1), "a later map changes only by a new epoch");
        self.header.extension.v10.iter_mut().for_each(|v10| v10.auto_limits = auto);
        self
    }

    /// It takes time in proportion to the number of members. A node that is down counts, since it may well return.
    pub fn limits(&self) -> Limits {
        let (autopilot, auto, total) = (self.settings().autopilot, self.auto_limits(), self.census.total);
        let staying = || self.members().filter(|member| member.standing.stays());
        let ranges_min = staying().count().saturating_mul(autopilot.ranges_per_node_min);
        let fair = |whole: u64| whole.checked_div(ranges_min as u64 / 2).unwrap_or(u64::MAX);
        let (mut split, mut bytes_max) = (autopilot.range_max, autopilot.range_max.bytes);
        if auto.bytes {
            let mut disks = Vec::from_iter(staying().filter_map(|member| member.room.disk_bytes));
            disks.sort_unstable();
            let median = disks.get(disks.len() / 2).map(|median| median.get() / DISK_SPREAD_MAX);
            let disk = median.map_or(u64::MAX, |median| median.max(disks[0].get()));
            let sliver =
                (total.bytes / (staying().count() as u64 * SLIVERS_PER_NODE).max(1)).max(SLIVER_BYTES);
            bytes_max = (disk / RANGES_PER_DISK).max(sliver).min(AutoLimits::BYTES_MAX);
            // Merges stop at three quarters of the limit, and must be able to reach `ranges_min` from any even layout.
            let is_enough = self.census.data_ranges() >= ranges_min / 2;
            let wide = if is_enough { (fair(total.bytes) / 3).saturating_mul(4) } else { fair(total.bytes) };
            split.bytes = wide.max(BYTES_MIN).min(bytes_max);
        }
        Limits { split, bytes_max, ranges_min, auto, fair_load: fair(total.load) }
    }
}
