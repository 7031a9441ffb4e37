//! R19: a range that passes from one folder of a node to another, of which only one can run.

use std::time::Duration;

use tessera_map::{Change, Step};
use tessera_model::Key;
use tessera_protocol::disk::Headroom;
use tessera_protocol::message::ToProposer;

use super::rejoin_rights::{
    is_refused, run_to_stage, start_on_the_other_folder, stray, stray_and_lose, three_nodes,
    unattended_with_anchors,
};
use super::*;

/// Range 2 and the system range have gone to the replacement, so neither folder can give every range a majority.
#[test]
fn ranges_that_need_different_folders_of_one_node_are_repaired_in_turn() {
    let mut cluster = three_nodes(&[&[1, 2, 3], &[1, 2, 3]]);
    cluster.commit(1, &["k1"]);
    let slow_copy = stray(&mut cluster);
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(1)).count() == 1);
    cluster.wipe(2);
    cluster.start(2);
    start_on_the_other_folder(&mut cluster);
    cluster.lift(slow_copy);
    assert!(!cluster.map().is_present(NodeId(1)) && cluster.report(1).refilling);
    cluster.commit(3, &["k0"]);

    start_on_the_other_folder(&mut cluster);
    assert_eq!(cluster.read(3, "k1"), "2,");
    cluster.propose(3, Change::Disown(NodeId(2)));
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(2)).count() == 1);
    start_on_the_other_folder(&mut cluster);
    assert_eq!(cluster.read(3, "k0"), "1,3,");
    cluster.finish();
}

fn find_the_folder_that_answers(cluster: &mut Script) {
    for _ in 0..6 {
        start_on_the_other_folder(cluster);
        if !is_refused(cluster, 3) {
            return;
        }
    }
    panic!("neither folder gives the range a majority");
}

/// A joint quorum would take both folders, and only one can run (R19). A write is under way when the disk dies.
#[test]
fn a_range_that_is_between_two_folders_of_one_node_outlasts_a_dead_disk() {
    for (stage, delay) in (0..3).flat_map(|stage| [0, 1, 2, 4, 8].map(|delay| (stage, delay))) {
        let mut cluster = unattended_with_anchors();
        let slow_copy = stray(&mut cluster);
        cluster.commit(2, &["k0"]);
        cluster.lift(slow_copy);
        run_to_stage(&mut cluster, RangeId(1), stage);
        cluster.append(3, &["k0"]);
        cluster.run_for(ms(delay));
        cluster.destroy(2);
        find_the_folder_that_answers(&mut cluster);
        assert!(cluster.read(3, "k0").starts_with("1,2,"));
        cluster.commit(3, &["k0"]);
        cluster.propose(OPERATOR, Change::Disown(NodeId(2)));
        cluster.run_until(|cluster| cluster.map().member(NodeId(2)).is_none());
        cluster.finish();
    }
}

/// The step may have been settled while the replacement ran, and a replica may say so only now, before the planner has
/// turned it back.
#[test]
fn a_joint_step_does_not_go_on_to_the_replacement_once_the_first_folder_is_back() {
    for stage in 0..2 {
        let mut cluster = unattended_with_anchors();
        let slow_copy = stray(&mut cluster);
        cluster.commit(2, &["k0"]);
        cluster.lift(slow_copy);
        run_to_stage(&mut cluster, RangeId(1), stage);
        cluster.destroy(2);
        cluster.swap_disks(1);
        cluster.start(1);
        cluster.run_until(|cluster| cluster.map().is_present(NodeId(1)));

        let range = cluster.map().range(RangeId(1)).unwrap();
        assert!(range.step() == Some(Step::Joint) && !range.movement.as_ref().unwrap().turned_back);
        let (delta, _) = cluster.map().draft(&[Change::Settled(range.current[0].id)]);
        assert!(delta.is_none(), "the range goes on to a folder that does not run");

        cluster.run_for(ms(5000));
        assert_eq!(cluster.read(3, "k0"), "1,2,");
        cluster.propose(OPERATOR, Change::Disown(NodeId(2)));
        cluster.run_until(|cluster| cluster.map().member(NodeId(2)).is_none());
        cluster.finish();
    }
}

/// The map refuses to end such a step, so the planner has to turn it back.
#[test]
fn a_joint_step_ends_whenever_the_first_folder_comes_back() {
    for (stage, delay) in (0..2).flat_map(|stage| [0, 2, 8, 30].map(|delay| (stage, delay))) {
        let mut cluster = Script::with(Plan { anchors_last: true, ..Plan::unattended(3, &[&[1, 2, 3]]) });
        cluster.commit(1, &["k0"]);
        let slow_copy = stray(&mut cluster);
        cluster.lift(slow_copy);
        run_to_stage(&mut cluster, RangeId(1), stage);
        cluster.run_for(ms(delay));
        cluster.kill(1);
        start_on_the_other_folder(&mut cluster);
        cluster.run_until(|cluster| cluster.map().moving().all(|range| range.step() != Some(Step::Joint)));
        cluster.commit(3, &["k0"]);
        cluster.finish();
    }
}

/// The system range has passed to the replacement, so the step must be turned back before the first folder runs.
#[test]
fn a_joint_step_is_turned_back_under_the_folder_that_the_system_range_needs() {
    let mut cluster = three_nodes(&[&[1, 2, 3], &[1, 2, 3]]);
    let slow_copy = stray(&mut cluster);
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(1)).count() == 1);
    cluster.lift(slow_copy);
    run_to_stage(&mut cluster, RangeId(1), 0);
    cluster.wipe(2);
    cluster.start(2);
    cluster.propose(3, Change::Disown(NodeId(2)));
    cluster.run_until(|cluster| cluster.map().held_by(NodeId(2)).count() == 1);
    start_on_the_other_folder(&mut cluster);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.run_until(|cluster| cluster.map().member(NodeId(2)).is_none());
    cluster.finish();
}

/// Ranges 2 and 3 have passed to the replacement, and 1 and 4 have not. A write to all is under way when its
/// coordinator's disk dies. It holds up the moves of all, and they never have their quorums at once.
#[test]
fn a_write_to_ranges_that_need_different_folders_is_finished_in_turns() {
    for delay in 0..24 {
        let mut plan = Plan {
            anchors_last: true,
            ..Plan::unattended(OPERATOR as usize, &[&[1, 2, 3], &[1, 2, 4], &[1, 2, 5], &[1, 2, 6]])
        };
        plan.layout.last_mut().unwrap().1 = (8..=OPERATOR).map(NodeId).collect();
        let mut cluster = Script::with(plan);
        cluster.commit(1, &["k0", "k1", "k2", "k3"]);
        let last = cluster.map().range(RangeId(4)).unwrap().current[0].id;
        let other_slow_copy = cluster.discard_messages(move |_, message| {
            asks_for_help(message) && matches!(message, Message::Range(generation, _) if *generation == last)
        });
        let slow_copy = stray(&mut cluster);
        cluster.run_until(|cluster| cluster.map().held_by(NodeId(1)).count() == 2);
        cluster.append(2, &["k0", "k1", "k2", "k3"]);
        cluster.run_for(Duration::from_micros(delay * 500));
        cluster.kill(1);
        cluster.wipe(2);
        cluster.start(1);
        cluster.propose(OPERATOR, Change::Disown(NodeId(2)));
        cluster.start(2);
        cluster.run_for(ms(5000));
        [slow_copy, other_slow_copy].into_iter().for_each(|rule| cluster.lift(rule));
        let mut turns = 0;
        while cluster.map().member(NodeId(2)).is_some() {
            turns += 1;
            assert!(turns <= 8, "the turns do not end the write, with a delay of {delay}");
            start_on_the_other_folder(&mut cluster);
            cluster.run_for(ms(10_000));
        }
        assert_eq!(cluster.read(3, "k0"), cluster.read(4, "k1"));
        cluster.finish();
    }
}

/// Among three nodes, the replacement of 1 has just been given its vote in the system range.
fn as_the_system_range_changes_folders() -> Script {
    let mut cluster = three_nodes(&[&[1, 2, 3]]);
    let slow_copy = stray(&mut cluster);
    cluster.lift(slow_copy);
    cluster.run_until(|cluster| !cluster.map().system_range().closing.is_empty());
    cluster
}

#[track_caller]
fn disown_under_either_folder(cluster: &mut Script, dead: u32, survivor: u32) {
    for _ in 0..6 {
        start_on_the_other_folder(cluster);
        cluster.propose(survivor, Change::Disown(NodeId(dead)));
        cluster.run_for(ms(5000));
        if !cluster.map().is_present(NodeId(dead)) {
            return;
        }
    }
    panic!("neither folder gives the range a majority");
}

/// A change of the map is under way when the disk dies, and the survivor may restart too.
#[test]
fn a_system_range_of_three_that_is_between_two_folders_outlasts_a_dead_disk() {
    let delays = (0..24).map(|step| Duration::from_micros(250) * step).chain([10, 30, 100, 300].map(ms));
    for (index, delay) in delays.enumerate() {
        for (dead, survivor) in [(2, 3), (3, 2)] {
            let mut cluster = as_the_system_range_changes_folders();
            cluster.propose(2, Change::Split(Key::new("m")));
            cluster.run_for(delay);
            cluster.destroy(dead);
            if index % 3 == 1 {
                cluster.kill(survivor);
                cluster.start(survivor);
            }
            disown_under_either_folder(&mut cluster, dead, survivor);
        }
    }
}

#[test]
fn a_handover_ends_whenever_the_first_folder_comes_back() {
    for delay in [0, 1, 2, 4, 8, 30] {
        let mut cluster = as_the_system_range_changes_folders();
        cluster.run_for(ms(delay));
        start_on_the_other_folder(&mut cluster);
        cluster.run_until(|cluster| cluster.map().members().count() == 3);
        assert!(cluster.map().is_present(NodeId(1)));
        cluster.commit(3, &["k0"]);
        cluster.finish();
    }
}

/// The first folder and one node know nothing of the handover, and are a majority of the old set. The others are one of the new.
#[test]
fn the_new_set_of_a_handover_changes_nothing_until_the_old_set_is_closed() {
    let mut cluster = as_the_system_range_changes_folders();
    let epoch = cluster.map().epoch();
    let knows = |cluster: &Script, machine| cluster.node(machine).map().unwrap().epoch() == epoch;
    let (aware, unaware) = if knows(&cluster, 3) { (3, 2) } else { (2, 3) };
    cluster.kill(unaware);
    cluster.run_for(ms(1000));
    assert!(knows(&cluster, 1) && knows(&cluster, aware));
    let new = cluster.map().system_range().current[0].id;
    let votes = cluster.hold_messages(move |_, message| {
        matches!(message, Message::Proposer(id, ToProposer::Vote(_)) if id.generation == new)
    });
    cluster.propose(aware, Change::Split(Key::new("m")));
    cluster.run_for(ms(5000));
    assert!(cluster.held(votes).is_empty());
    assert_eq!(cluster.map().epoch(), epoch);
    cluster.finish();
}

#[test]
fn a_system_range_of_three_among_four_nodes_outlasts_a_dead_disk_at_each_step_of_a_refill() {
    for (stage, dead) in [(0, 2), (0, 3), (2, 2), (2, 3)] {
        let plan = Plan { anchors_last: true, zones: 4, ..Plan::unattended(4, &[&[1, 2, 3], &[1, 2, 3]]) };
        let mut cluster = Script::with(plan);
        cluster.commit(1, &["k0"]);
        let system = cluster.map().system_range().id;
        let slow_copies = cluster.discard_messages(|_, message| asks_for_help(message));
        stray_and_lose(&mut cluster, asks_for_a_copy);
        cluster.lift(slow_copies);
        run_to_stage(&mut cluster, system, stage);
        cluster.destroy(dead);
        let mut turns = 0;
        while cluster.map().is_present(NodeId(dead)) {
            turns += 1;
            assert!(turns <= 6, "neither folder gives the system range a majority");
            start_on_the_other_folder(&mut cluster);
            cluster.propose(4, Change::Disown(NodeId(dead)));
            cluster.run_for(ms(5000));
        }
        assert_eq!(cluster.read(4, "k0"), "1,");
    }
}

/// 1 and 4 are a majority of the new set, and 2 and 3 one of the old.
#[test]
fn a_move_that_is_turned_back_still_needs_its_old_set() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.begin_move(OPERATOR, 1, 3, 4);
    run_to_stage(&mut cluster, RangeId(1), 0);
    let absence = cluster.isolate(&[2, 3]);
    let since = cluster.map().range(RangeId(1)).unwrap().movement.as_ref().unwrap().since;
    cluster.propose(OPERATOR, Change::Cancel(RangeId(1), since));
    cluster.run_for(ms(500));
    let write = cluster.append(1, &["k0"]);
    cluster.run_for(ms(500));
    assert!(!matches!(cluster.reply(write), Some(Ok(_))));
    cluster.lift(absence);
    cluster.finish();
}

/// The system range leaves a lost member for the fourth node, which fails at each step of that move.
#[test]
fn a_refill_ends_although_the_node_that_takes_the_system_range_fails() {
    let faults: [fn(&mut Script); 4] = [
        |cluster| cluster.destroy(4),
        |cluster| cluster.fill(4, Headroom::Low, ms(600_000)),
        |cluster| cluster.propose(2, Change::Drain(NodeId(4))),
        |cluster| {
            cluster.wipe(4);
            cluster.start(4);
        },
    ];
    for (fault, step) in
        faults.iter().flat_map(|it| [Step::Copying, Step::Joint, Step::New].map(|at| (it, at)))
    {
        let plan = Plan { anchors_last: true, zones: 4, ..Plan::unattended(4, &[&[1, 2, 3], &[1, 2, 3]]) };
        let mut cluster = Script::with(plan);
        cluster.commit(1, &["k0"]);
        cluster.wipe(1);
        cluster.start(1);
        cluster.run_until(|cluster| cluster.map().system_range().step() == Some(step));
        assert!(cluster.map().system_range().destination().contains(&NodeId(4)));
        fault(&mut cluster);
        cluster.run_until(|cluster| cluster.map().member(NodeId(1)).is_none());
        cluster.run_for(ms(20_000));
        let map = cluster.map();
        assert!(map.moving().next().is_none() && map.system_range().replicas().len() == 3);
        assert!(map.system_range().replicas().iter().all(|&node| map.member(node).unwrap().standing.stays()));
        assert_eq!(cluster.read(2, "k0"), "1,");
    }
}
