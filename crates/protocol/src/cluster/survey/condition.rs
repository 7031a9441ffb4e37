//! What a node tells the planner of its own state, and of its disk.

use std::num::NonZeroU64;

use tessera_map::{Change, Condition, Health};

use crate::context::Context;
use crate::format::disk::Survey;
use crate::replica::Replicas;

/// A node counts as behind or full for so many gossip periods longer than it is, so that a stutter costs two epochs and no more.
const CALM_PERIODS: u32 = 8;
/// A disk's size matters once a node has filled this part of it.
const TELLING_PART: u64 = 64;

#[derive(Default)]
pub(crate) struct ConditionWatch {
    periods_behind: u32,
    periods_full: u32,
}

impl ConditionWatch {
    /// Once in each gossip period.
    pub fn read(&mut self, context: &Context, replicas: &Replicas) -> Option<Change> {
        let (map, me) = (&context.map, context.map.member(context.me)?);
        let is_catching_up = replicas.are_behind(me.id) || replicas.lack_rows(context);
        // One that has been away does not know at once what it has missed.
        let is_behind = is_catching_up || me.health != Health::Up;
        // The epoch that records this is a transaction too, and must not keep an idle node full.
        let is_full = context.is_full() && map.usage(me.id).load > 0;
        let lingers = |is_so: bool, periods: &mut u32| {
            *periods = if is_so { CALM_PERIODS } else { periods.saturating_sub(1) };
            *periods > 0
        };
        let found = Condition {
            is_behind: lingers(is_behind, &mut self.periods_behind),
            is_full: lingers(is_full, &mut self.periods_full),
            lacks_memory: context.node.lacks_memory,
        };
        let found = if map.settings().autopilot.is_on() { found } else { Condition::default() };
        (map.version().has_wide_ranges() && found != me.room.condition)
            .then_some(Change::Condition(context.me, found))
    }
}

/// A node whose disk is nearly empty speaks only once another has.
pub(super) fn disk_news(context: &Context, survey: &Survey, is_filling: bool) -> Option<Change> {
    let map = &context.map;
    let held = map.held_by(context.me).filter(|range| range.replicas().contains(&context.me));
    let held: u64 = held.map(|range| map.gauge(range.id).usage.bytes).sum();
    let known = map.member(context.me)?.room.disk_bytes;
    let matters = known.is_some()
        || is_filling
        || held > survey.disk_bytes / TELLING_PART
        || map.members().any(|member| member.room.disk_bytes.is_some());
    let found = NonZeroU64::new(disk_bytes(known.map(u64::from), survey, held, is_filling))?;
    (matters && map.version().has_wide_ranges() && map.settings().autopilot.is_on() && Some(found) != known)
        .then_some(Change::Disk(context.me, found))
}

/// A disk that fills with other files counts as only what those leave. That figure swings with every compaction and copy, so
/// it is taken only when the disk is filling, and given up only when it is plainly too low.
fn disk_bytes(known: Option<u64>, survey: &Survey, held: u64, is_filling: bool) -> u64 {
    let (size, usable) = (survey.disk_bytes, survey.disk_bytes.min(survey.free_bytes + held));
    match known.filter(|&known| known <= size + size / 16).unwrap_or(size) {
        known if is_filling && usable < known - known / 8 => usable.max(1),
        known if usable > known + known / 4 => usable,
        known => known,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_counts_whole_until_other_files_fill_it() {
        let found = |known, (size, free_bytes), held, is_filling| {
            disk_bytes(known, &Survey { sizes: vec![], disk_bytes: size, free_bytes }, held, is_filling)
        };
        assert_eq!(found(None, (1000, 300), 200, false), 1000);
        assert_eq!(found(Some(1000), (1000, 90), 880, true), 1000, "its own ranges fill it");
        assert_eq!(found(Some(1000), (1000, 90), 400, true), 490);
        assert_eq!(found(Some(490), (1000, 300), 210, false), 490, "what it has shed must not come back");
        assert_eq!(found(Some(490), (1000, 750), 210, false), 960, "the other files are gone");
        assert_eq!([4000, 500].map(|size| found(Some(1000), (size, size - 200), 200, false)), [4000, 500]);
    }
}
