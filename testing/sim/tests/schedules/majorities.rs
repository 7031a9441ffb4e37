//! Nothing automatic gives up a disk that a range's majority needs.

use tessera_map::{Change, Reason, Standing};
use tessera_model::Key;

use super::*;

fn is_lost(cluster: &Script, node: u32) -> bool {
    cluster.map().member(NodeId(node)).is_none_or(|member| member.standing == Standing::Lost)
}

/// Starts the machine on an empty folder, and keeps its own for later.
fn start_on_the_wrong_folder(cluster: &mut Script, machine: u32) {
    cluster.crash(machine);
    cluster.back_up(machine);
    cluster.swap_in_empty_disk(machine);
    cluster.start(machine);
}

#[test]
fn two_nodes_on_empty_folders_do_not_both_lose_their_disks() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    let slow_copy = cluster.hold_messages(|_, message| asks_for_help(message));
    start_on_the_wrong_folder(&mut cluster, 1);
    cluster.run_until(|cluster| cluster.report(1).serving);
    assert!(is_lost(&cluster, 1) && cluster.report(1).refilling);
    start_on_the_wrong_folder(&mut cluster, 2);
    cluster.run_for(ms(10_000));
    assert!(!is_lost(&cluster, 2) && cluster.report(2).candidate);
    cluster.roll_back(2);
    cluster.start(2);
    cluster.lift(slow_copy);
    cluster.run_until(|cluster| !cluster.report(1).refilling);
    assert_eq!(cluster.read(1, "k0"), "1,");
    cluster.finish();
}

/// The map shows nothing wrong with 2, which has only just died.
#[test]
fn an_empty_folder_takes_no_place_while_another_replica_is_down() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.destroy(2);
    start_on_the_wrong_folder(&mut cluster, 1);
    cluster.run_for(ms(10_000));
    assert!(!is_lost(&cluster, 1));
    cluster.roll_back(1);
    restart(&mut cluster, &[1]);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.start(2);
    cluster.finish();
}

/// 2 answers, but waits for 1 to confirm its disk. Only the disk of 1 has the write. With five nodes, the
/// map can change without those two.
#[test]
fn an_empty_folder_does_not_replace_the_witness_of_a_copied_disk() {
    let mut cluster = Script::new(5, &[&[1, 2, 3]]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let absence = cluster.isolate(&[3, 4, 5]);
    cluster.commit(1, &["k0"]);
    cluster.restore_files(2);
    start_on_the_wrong_folder(&mut cluster, 1);
    cluster.pause(1, ms(100));
    // What 2 last sent would give it away.
    cluster.run_for(ms(5));
    cluster.lift(absence);
    cluster.start(2);
    cluster.run_for(ms(10_000));
    assert!(!is_lost(&cluster, 1));
    cluster.roll_back(1);
    cluster.start(1);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}

/// Without 1, the two that are left alive would be no majority of four.
#[test]
fn a_drain_does_not_shrink_the_system_range_onto_dead_nodes() {
    Script::with_and_without_early_parts(|| {
        let mut cluster = Script::new(5, &[&[1, 2, 3]]);
        cluster.run_for(ms(100));
        [4, 5].into_iter().for_each(|machine| cluster.crash(machine));
        cluster.propose(1, Change::Drain(NodeId(3)));
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.map().system_range().step(), None);
        // A planner that has not noticed the deaths would ask for this.
        let range = cluster.map().system_range().id;
        let shrink = Change::Move { range, from: Some(NodeId(3)), to: None, reason: Reason::Drain };
        cluster.propose(1, shrink);
        cluster.run_for(ms(10_000));
        assert_eq!(cluster.map().system_range().step(), None);
        cluster.propose(1, Change::Activate(NodeId(3)));
        cluster.run_until(|cluster| cluster.map().member(NodeId(3)).unwrap().standing == Standing::Active);
        cluster.finish();
    });
}

/// 8 has asked 2 and 3, and is then paused with the change still unwritten. It must not make it on their old word.
fn paused_before_it_gives_up_a_disk(delay: fn(&mut Script) -> tessera_sim::RuleId) {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    let delayed = delay(&mut cluster);
    cluster.propose(8, Change::Condemn(NodeId(1)));
    cluster.run_for(ms(100));
    cluster.pause(8, ms(30_000));
    cluster.lift(delayed);
    cluster.destroy(2);
    cluster.run_for(ms(40_000));
    assert!(!is_lost(&cluster, 1));
    assert_eq!(cluster.read(3, "k0"), "1,");
}

#[test]
fn a_change_that_waited_behind_another_is_not_made_after_a_pause() {
    paused_before_it_gives_up_a_disk(|cluster| {
        let delayed = cluster.hold(|parcel| parcel.to.0 == 8 && parcel.from.0 > 8);
        cluster.propose(8, Change::Split(Key::new("k0.a")));
        cluster.run_for(ms(1));
        delayed
    });
}

#[test]
fn a_change_that_waited_for_admission_is_not_made_after_a_pause() {
    paused_before_it_gives_up_a_disk(|cluster| {
        cluster.pause(8, ms(2000));
        let delayed = cluster.hold_messages(|parcel, message| {
            parcel.to.0 == 8 && parcel.from.0 > 8 && matches!(message, Message::Echo(_))
        });
        cluster.run_for(ms(2001));
        delayed
    });
}

/// The others cannot tell this from a change that was made at once, just before the second disk died.
#[test]
fn a_change_that_is_delayed_on_its_way_gives_up_no_disk_that_has_become_needed() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.commit(1, &["k0"]);
    cluster.crash(1);
    let delayed = cluster.hold(|parcel| parcel.from.0 == 8 && parcel.to.0 > 8);
    cluster.propose(8, Change::Condemn(NodeId(1)));
    cluster.run_for(ms(10));
    cluster.destroy(2);
    cluster.run_for(ms(30_000));
    cluster.lift(delayed);
    cluster.run_for(ms(10_000));
    assert!(cluster.map().may_speak(NodeId(1)), "a disk that the range needs is lost");
    cluster.expect_set_aside(1);
    cluster.start(1);
    cluster.run_for(ms(10_000));
    assert!(cluster.report(1).id != Some(NodeId(1)) && cluster.report(1).may_reinstate);
    cluster.take_back(1);
    cluster.run_until(|cluster| !is_lost(cluster, 1));
    assert!(serves(&mut cluster, 1));
    assert_eq!(cluster.read(3, "k0"), "1,");
    cluster.finish();
}
