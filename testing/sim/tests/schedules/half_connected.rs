//! Broken links and paused nodes stop no move, repair or balancing for which there is a majority.

use tessera_map::{Autopilot, Cause, Change, Reason};
use tessera_model::Key;
use tessera_protocol::disk::Headroom;
use tessera_sim::{Trace, Versions};

use super::*;

/// Longer than a move waits for a silent learner.
const COPY_TIME: Duration = ms(25_000);

fn with_data(plan: Plan) -> Script {
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.commit(2, &["k0"]);
    cluster
}

fn rests_on(cluster: &Script, nodes: [u32; 3]) -> bool {
    let range = cluster.map().range(RangeId(1)).unwrap();
    range.step().is_none() && range.replicas()[..] == nodes.map(NodeId)
}

fn aborted_moves(cluster: &Script) -> Vec<(NodeId, Cause)> {
    cluster.map().range(RangeId(1)).unwrap().aborted_moves.iter().collect()
}

#[test]
fn a_replica_that_hears_neither_the_learner_nor_the_others_does_not_turn_a_move_back() {
    for unheard in [&[4][..], &[1, 2, 4]] {
        let mut cluster = with_data(plan(&[&[1, 2, 3]]));
        cluster.cut(&[3], unheard);
        cluster.stall_bulk(4, COPY_TIME);
        cluster.begin_move(OPERATOR, 1, 3, 4);
        cluster.run_until(|cluster| cluster.map().moving().next().is_none());
        assert!(rests_on(&cluster, [1, 2, 4]), "{:?}", aborted_moves(&cluster));
        cluster.finish();
    }
}

#[test]
fn replicas_do_not_hold_their_own_pause_against_the_learner() {
    for before in [ms(1000), ms(11_000)] {
        let mut cluster = with_data(plan(&[&[1, 2, 3]]));
        cluster.stall_bulk(4, COPY_TIME);
        cluster.begin_move(OPERATOR, 1, 3, 4);
        cluster.run_for(before);
        // They wake to find their connections broken, and need a moment for new ones.
        let cut = cluster.cut(&[2, 3], &[4]);
        cluster.run_for(ms(10));
        for machine in [2, 3] {
            cluster.pause(machine, ms(12_000));
            cluster.break_connection(machine, 4);
        }
        cluster.run_for(ms(12_500));
        cluster.lift(cut);
        cluster.run_until(|cluster| cluster.map().moving().next().is_none());
        assert!(rests_on(&cluster, [1, 2, 4]), "{:?}", aborted_moves(&cluster));
        cluster.finish();
    }
}

/// The learner rightly says that it is stranded meanwhile, and so is every replica.
#[test]
fn an_outage_of_the_range_is_not_held_against_the_learner() {
    for is_paused in [true, false] {
        let mut cluster = with_data(plan(&[&[1, 2, 3]]));
        cluster.stall_bulk(4, COPY_TIME);
        cluster.begin_move(OPERATOR, 1, 3, 4);
        cluster.run_for(ms(1000));
        if is_paused {
            [2, 3].into_iter().for_each(|machine| cluster.pause(machine, ms(15_000)));
        } else {
            let cuts = [2, 3].map(|machine| cluster.isolate(&[machine]));
            cluster.run_for(ms(15_000));
            // The replicas find each other a moment before they find the learner.
            let last = cluster.cut(&[2, 3], &[4]);
            cuts.into_iter().for_each(|cut| cluster.lift(cut));
            cluster.run_for(ms(3000));
            cluster.lift(last);
        }
        cluster.run_until(|cluster| cluster.map().moving().next().is_none());
        assert!(rests_on(&cluster, [1, 2, 4]), "{is_paused}: {:?}", aborted_moves(&cluster));
        cluster.finish();
    }
}

/// The two that are left cannot reach the same writer of the map.
#[test]
fn a_dead_learner_is_turned_back_by_a_bare_majority() {
    let mut cluster = with_data(plan(&[&[1, 2, 3]]));
    [3, 4].into_iter().for_each(|machine| cluster.crash(machine));
    cluster.cut(&[1], &[8, 9]);
    cluster.cut(&[2], &[10, 11, 12]);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(12_000));
    assert_eq!(aborted_moves(&cluster), [(NodeId(4), Cause::Silent)]);
    cluster.finish();
}

/// Only one replica misses it, but with 3 dead it can never be filled.
#[test]
fn a_learner_that_hears_no_majority_is_turned_back() {
    let mut cluster = with_data(plan(&[&[1, 2, 3]]));
    cluster.crash(3);
    cluster.cut(&[4], &[1]);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    cluster.run_for(ms(14_000));
    assert_eq!(aborted_moves(&cluster), [(NodeId(4), Cause::Silent)]);
    cluster.finish();
}

/// 1 plans first, and is a replica. So it also finds the learner silent, which another planner has chosen.
#[test]
fn a_drain_ends_although_the_first_planner_cannot_reach_the_only_receiver() {
    let mut cluster = with_data(Plan::calm(4, &[&[1, 2, 3]]));
    cluster.cut(&[1], &[4]);
    cluster.break_connection(1, 4);
    cluster.run_for(ms(5000));
    cluster.stall_bulk(4, COPY_TIME);
    cluster.propose(2, Change::Drain(NodeId(3)));
    while !rests_on(&cluster, [1, 2, 4]) {
        let epoch = cluster.map().epoch();
        cluster.run_until(|cluster| cluster.map().epoch() != epoch);
        assert_eq!(aborted_moves(&cluster), []);
    }
    cluster.finish();
}

/// 8 plans first, and reaches only 9.
#[test]
fn a_planner_that_cannot_write_leaves_even_the_optional_work_to_the_next() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.settings.autopilot = Autopilot {
        merge: true,
        split: true,
        merge_after: ms(5000),
        ranges_per_node_min: 0,
        ..Autopilot::OFF
    };
    let mut cluster = with_data(plan);
    cluster.cut(&[8], &[1, 2, 3, 4, 5, 6, 7, 10, 11, 12]);
    cluster.propose(OPERATOR, Change::Divide(cluster.map().range_of(b"k0").current[0].id, Key::new("k0.m")));
    cluster.run_until(|cluster| cluster.map().ranges().count() == 3);
    cluster.run_until(|cluster| cluster.map().ranges().count() == 2);
    cluster.finish();
}

/// To 1 there are too few nodes for five replicas, and to the others there are enough.
#[test]
fn planners_that_hear_different_nodes_do_not_resize_the_system_range_back_and_forth() {
    SERVED.into_iter().for_each(plan_with_different_nodes_in_hearing);
}

fn plan_with_different_nodes_in_hearing(versions: Versions) {
    let mut plan = Plan { versions, ..Plan::calm(5, &[&[1, 2, 3]]) };
    plan.layout.last_mut().unwrap().1.truncate(3);
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.cut(&[1], &[4, 5]);
    [4, 5].into_iter().for_each(|machine| cluster.break_connection(1, machine));
    cluster.run_for(ms(30_000));
    for _ in 0..3000 {
        cluster.run_for(ms(10));
        let movement = &cluster.map().system_range().movement;
        assert!(movement.as_ref().is_none_or(|movement| movement.reason != Reason::ReplicaCount));
    }
    cluster.finish();
}

/// Two of five are dead, and only one of the other three hears them all.
fn with_a_broken_link_in_a_bare_majority(dead: [u32; 2], ends: [u32; 2], ranges: &[&[u32]]) -> Script {
    let mut cluster = with_data(plan(ranges));
    dead.into_iter().for_each(|machine| cluster.crash(machine));
    cluster.cut(&ends[..1], &ends[1..]);
    cluster
}

#[test]
fn the_map_changes_although_a_bare_majority_has_a_broken_link() {
    for (dead, ends) in [([11, 12], [8, 9]), ([11, 12], [8, 10]), ([11, 12], [9, 10]), ([8, 9], [10, 11])] {
        for asked in [1, ends[0], ends[1]] {
            let mut cluster = with_a_broken_link_in_a_bare_majority(dead, ends, &[&[1, 2, 3]]);
            cluster.run_for(ms(15_000));
            for (from, to) in [(3, 4), (4, 3)].repeat(4) {
                cluster.begin_move(asked, 1, from, to);
                cluster.run_until(|cluster| rests_on(cluster, [1, 2, to]));
            }
            cluster.finish();
        }
    }
}

#[test]
fn the_system_range_moves_although_its_bare_majority_has_a_broken_link() {
    let mut cluster = with_a_broken_link_in_a_bare_majority([11, 12], [8, 9], &[&[1, 2, 3]]);
    let system = cluster.map().system_range().id;
    cluster.run_for(ms(15_000));
    cluster.begin_move(1, system.0, 12, 5);
    cluster.run_until(|cluster| cluster.map().moving().next().is_none());
    assert!(cluster.map().system_range().replicas().contains(&NodeId(5)));
    cluster.finish();
}

#[test]
fn transfers_commit_and_are_forgotten_although_a_bare_majority_has_a_broken_link() {
    let ranges: &[&[u32]] = &[&[1, 2, 3, 4, 5], &[6, 7, 8, 9, 10]];
    let mut cluster = with_a_broken_link_in_a_bare_majority([4, 5], [1, 2], ranges);
    // This shows the two that they are apart.
    cluster.commit(7, &["k0", "k1"]);
    cluster.run_for(ms(6000));
    for _ in 0..1000 {
        cluster.commit(7, &["k0", "k1"]);
        cluster.run_for(ms(20));
    }
    cluster.run_for(FORGETTING * 2);
    assert_eq!([1, 2, 3, 6].map(|machine| cluster.report(machine).records), [0; 4]);
    cluster.finish();
}

#[test]
fn the_system_range_grows_although_its_first_replica_hears_too_few_nodes() {
    SERVED.into_iter().for_each(grow_beside_a_deaf_first_replica);
}

fn grow_beside_a_deaf_first_replica(versions: Versions) {
    let mut plan = Plan { versions, ..Plan::calm(5, &[&[1, 2, 3]]) };
    plan.layout.last_mut().unwrap().1.truncate(3);
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.cut(&[1], &[4, 5]);
    [4, 5].into_iter().for_each(|machine| cluster.break_connection(1, machine));
    cluster.run_for(ms(120_000));
    assert_eq!(cluster.map().system_range().replicas().len(), 5, "the system range stays at three");
}

/// The autopilot is paused, so the map never learns that the fifth node is dead.
#[test]
fn a_system_range_that_loses_its_fifth_node_while_it_grows_goes_back_to_three() {
    SERVED.into_iter().for_each(lose_the_fifth_node_during_growth);
}

fn lose_the_fifth_node_during_growth(versions: Versions) {
    let mut plan = Plan { versions, ..Plan::calm(5, &[&[1, 2, 3]]) };
    plan.layout.last_mut().unwrap().1.truncate(3);
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.run_until(|cluster| cluster.map().system_range().step().is_some());
    let fifth = if cluster.map().system_range().learners().next() == Some(NodeId(4)) { 5 } else { 4 };
    cluster.crash(fifth);
    cluster.run_for(ms(120_000));
    for _ in 0..6000 {
        cluster.run_for(ms(100));
        let system = cluster.map().system_range();
        assert!(system.replicas().len() == 3 && system.movement.is_none(), "{system:?}");
    }
    cluster.finish();
}

/// 5 has no room, and 1 does not hear it. So the map has it up and quiet in turn, and calls for five replicas and for three.
#[test]
fn a_fifth_node_that_cannot_take_the_system_range_has_it_resized_ever_more_rarely() {
    SERVED.into_iter().for_each(offer_the_system_range_to_a_full_node);
}

fn offer_the_system_range_to_a_full_node(versions: Versions) {
    let mut plan = Plan { versions, ..Plan::calm(5, &[&[1, 2, 3]]) };
    plan.layout.last_mut().unwrap().1.truncate(3);
    plan.settings.autopilot = Autopilot { balance: true, ..Autopilot::OFF };
    let mut cluster = Script::traced(plan, Trace::default());
    cluster.fill(5, Headroom::Tight, ms(1_500_000));
    let absence = cluster.isolate(&[5]);
    cluster.run_for(ms(200_000));
    cluster.lift(absence);
    cluster.cut(&[1], &[5]);
    cluster.break_connection(1, 5);
    cluster.run_for(ms(600_000));
    let size = |cluster: &Script| cluster.map().system_range().replicas().len();
    let mut resizes = 0;
    for _ in 0..3000 {
        let before = size(&cluster);
        cluster.run_for(ms(100));
        resizes += usize::from(size(&cluster) != before);
    }
    assert!(resizes <= 2, "it was resized {resizes} times in five minutes");

    cluster.run_for(ms(1_500_000));
    assert_eq!(size(&cluster), 5, "it does not grow although 5 has room again");
}

/// Each outage takes the system range down to three replicas, but undoes no growth: that had long been finished.
#[test]
fn the_system_range_grows_back_promptly_after_each_of_many_outages() {
    let mut plan = Plan::calm(5, &[&[1, 2, 3]]);
    plan.settings.autopilot = Autopilot { repair: true, ..Autopilot::OFF };
    let mut cluster = Script::traced(plan, Trace::default());
    let size = |cluster: &Script| cluster.map().system_range().replicas().len();
    for outage in 1..=13 {
        cluster.run_for(ms(600_000));
        cluster.kill(5);
        while size(&cluster) > 3 {
            cluster.run_for(ms(1000));
        }
        cluster.start(5);
        cluster.run_for(ms(60_000));
        assert_eq!(size(&cluster), 5, "it has not grown a minute after outage {outage}");
    }
}
