//! The autopilot splits and merges nothing that a replica would miss, or that would wait for a stuck attempt.

use tessera_map::{Autopilot, Change, SettingsChange, Usage};
use tessera_protocol::report::Event;

use super::*;

const LISTS: [&str; 8] = ["k0", "k0.b", "k0.d", "k0.f", "k0.h", "k0.j", "k0.l", "k0.n"];

/// Nothing is split or merged yet, and no node is replaced.
fn piloted(ranges: &[&[u32]]) -> Script {
    let mut plan = plan(ranges);
    plan.settings.autopilot = Autopilot {
        repair: true,
        merge_after: ms(0),
        range_max: Usage { bytes: 64 << 10, load: 1 << 20 },
        ranges_per_node_min: 0,
        ..Autopilot::OFF
    };
    let mut cluster = Script::with(plan);
    LISTS.into_iter().for_each(|list| cluster.commit(1, &[list]));
    cluster
}

fn data_ranges(cluster: &Script) -> usize {
    cluster.map().ranges().count() - 1
}

fn is_reshaping(cluster: &Script) -> bool {
    cluster.map().ranges().any(|range| range.step().is_some())
}

/// Range 1 then has this many hundredths of the limit.
fn split_at_percent(cluster: &mut Script, percent: u64) {
    cluster.run_for(ms(10_000));
    let limit = cluster.map().gauge(RangeId(1)).usage.bytes * 100 / percent;
    let change = SettingsChange { split: Some(true), range_bytes_max: Some(limit), ..Default::default() };
    cluster.propose(OPERATOR, Change::Configure(change));
}

fn merge(cluster: &mut Script) {
    cluster.propose(OPERATOR, Change::Configure(SettingsChange { merge: Some(true), ..Default::default() }));
}

fn assert_kept_for_a_while(cluster: &mut Script, ranges: usize) {
    cluster.run_for(ms(20_000));
    assert_eq!((data_ranges(cluster), is_reshaping(cluster)), (ranges, false));
}

#[test]
fn a_replica_that_is_away_replays_before_its_range_is_split_or_merged() {
    for ranges in [1, 2] {
        let mut cluster = piloted(&[&[1, 2, 3][..]; 2][..ranges]);
        cluster.kill(3);
        LISTS.into_iter().for_each(|list| cluster.commit(1, &[list]));
        if ranges == 1 {
            split_at_percent(&mut cluster, 150);
        } else {
            cluster.run_for(ms(10_000));
            merge(&mut cluster);
        }
        assert_kept_for_a_while(&mut cluster, ranges);
        let blocks = cluster.hold_messages(|_, message| asks_for_help(message));
        cluster.start(3);
        assert_kept_for_a_while(&mut cluster, ranges);
        cluster.lift(blocks);
        cluster.run_until(|cluster| data_ranges(cluster) != ranges && !is_reshaping(cluster));
        assert_eq!(cluster.count(Event::CopyInstalled), 0);
        cluster.finish();
    }
}

#[test]
fn a_range_of_twice_the_limit_is_split_although_a_replica_is_away() {
    let mut cluster = piloted(&[&[1, 2, 3]]);
    cluster.kill(3);
    split_at_percent(&mut cluster, 250);
    cluster.run_until(|cluster| data_ranges(cluster) > 1);
    cluster.start(3);
    cluster.finish();
}

#[test]
fn a_range_with_a_stuck_attempt_is_neither_split_nor_merged_and_so_stays_free_for_repairs() {
    for splits in [true, false] {
        let mut cluster = piloted(&[&[1, 2, 3], &[1, 2, 3], &[4, 5, 6]]);
        let silence = cluster.discard_messages(|parcel, message| {
            (4..=6).contains(&parcel.to.0) && matches!(message, Message::Share(..))
        });
        cluster.append(1, &["k0", "k1", "k2"]);
        cluster.run_for(ms(10_000));
        if splits {
            split_at_percent(&mut cluster, 150);
        } else {
            merge(&mut cluster);
        }
        cluster.run_for(ms(20_000));
        assert!(cluster.map().range(RangeId(1)).unwrap().step().is_none());
        let span = cluster.map().range(RangeId(1)).unwrap().span.clone();
        cluster.lift(silence);
        cluster.run_until(|cluster| cluster.map().range(RangeId(1)).unwrap().span != span);
        cluster.finish();
    }
}
