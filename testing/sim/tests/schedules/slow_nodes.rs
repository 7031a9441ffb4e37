//! A node that is far slower than its peers has itself flagged, so that clients ask it last.

use super::*;

const RANGES: [&[u32]; 2] = [&[1, 2, 3], &[4, 5, 6]];

/// Keeps every replica at work for so many gossip periods, and returns the nodes that are flagged then.
fn flagged_after(cluster: &mut Script, periods: u32) -> Vec<u32> {
    for _ in 0..periods * 10 {
        cluster.append(7, &["k0", "k1"]);
        cluster.run_for(plan(&RANGES).timing.gossip / 10);
    }
    cluster.map().members().filter(|member| member.room.slow).map(|member| member.id.0).collect()
}

#[test]
fn a_lagging_node_is_flagged_and_for_longer_after_a_relapse() {
    let mut cluster = cluster(&RANGES);
    let epoch = cluster.map().epoch();
    for (still, no_longer) in [(7, 3), (30, 4)] {
        cluster.report_wait(5, ms(40));
        assert_eq!(flagged_after(&mut cluster, 3), [5]);
        cluster.report_wait(5, ms(0));
        assert_eq!(flagged_after(&mut cluster, still), [5]);
        assert_eq!(flagged_after(&mut cluster, no_longer), []);
    }
    assert_eq!(cluster.map().epoch().0, epoch.0 + 4);
    cluster.finish();
}

#[test]
fn a_node_with_a_slow_disk_is_flagged() {
    let mut cluster = cluster(&RANGES);
    for _ in 0..60 {
        cluster.append(7, &["k0", "k1"]);
        cluster.stall_journal(5, ms(30));
        cluster.run_for(ms(35));
    }
    assert_eq!(flagged_after(&mut cluster, 0), [5]);
    cluster.finish();
}

/// Its packets wait where it cannot see them.
#[test]
fn a_node_that_is_often_kept_from_its_processor_is_flagged() {
    let mut cluster = cluster(&RANGES);
    for _ in 0..50 {
        cluster.append(5, &["k1"]);
        cluster.run_for(ms(5));
        cluster.pause(5, ms(90));
        cluster.run_for(ms(90));
    }
    assert_eq!(flagged_after(&mut cluster, 0), [5]);
    cluster.finish();
}

#[test]
fn nodes_that_are_all_overloaded_flag_nobody() {
    let mut cluster = cluster(&RANGES);
    (1..=7).for_each(|machine| cluster.report_wait(machine, ms(20 + 5 * u64::from(machine))));
    let epoch = cluster.map().epoch();
    flagged_after(&mut cluster, 10);
    assert_eq!(cluster.map().epoch(), epoch);
    cluster.finish();
}

#[test]
fn a_pause_flags_nobody() {
    let mut cluster = cluster(&RANGES);
    let epoch = cluster.map().epoch();
    for _ in 0..3 {
        cluster.report_wait(5, ms(40));
        cluster.append(7, &["k0", "k1"]);
        cluster.run_for(plan(&RANGES).timing.gossip / 4);
        cluster.report_wait(5, ms(0));
        flagged_after(&mut cluster, 3);
    }
    assert_eq!(cluster.map().epoch(), epoch);
    cluster.finish();
}

#[test]
fn a_node_is_flagged_while_it_catches_up() {
    let mut cluster = cluster(&RANGES);
    cluster.kill(5);
    flagged_after(&mut cluster, 3);
    cluster.run_for(FORGETTING);
    let blocks = cluster.discard_messages(|parcel, message| {
        parcel.to.0 == 5
            && matches!(message, Message::Range(_, ToRange::Block { .. } | ToRange::Piece { .. }))
    });
    cluster.start(5);
    assert_eq!(flagged_after(&mut cluster, 2), [5]);
    cluster.lift(blocks);
    cluster.run_until(|cluster| !cluster.report(5).behind);
    assert_eq!(flagged_after(&mut cluster, 4), []);
    cluster.finish();
}

#[test]
fn no_delay_is_asked_for_before_version_10() {
    let mut cluster = Script::with(Plan { versions: Versions::Nine, ..plan(&RANGES) });
    let questions = cluster.hold_messages(|_, message| matches!(message, Message::AskDelay));
    cluster.report_wait(5, ms(40));
    assert_eq!(flagged_after(&mut cluster, 3), []);
    assert!(cluster.held(questions).is_empty());
    cluster.finish();
}
