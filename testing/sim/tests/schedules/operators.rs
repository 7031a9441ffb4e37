//! An operator's act has the effect that was asked for, on the cluster that was meant, and no other.

use tessera_map::{Change, Refusal, SettingsChange};

use super::*;

#[test]
fn changes_of_different_settings_that_were_proposed_on_the_same_map_all_last() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let changes = [
        SettingsChange { replicas: Some(5), ..Default::default() },
        SettingsChange { moves_per_node: Some(8), ..Default::default() },
        SettingsChange { range_load_max: Some(77), ..Default::default() },
        SettingsChange { range_bytes_max: Some(1 << 40), ..Default::default() },
    ];
    (9..).zip(changes).for_each(|(machine, change)| cluster.propose(machine, Change::Configure(change)));
    cluster.run_for(ms(2000));
    let settings = cluster.map().settings();
    assert_eq!((settings.replicas, settings.moves_per_node), (5, 8));
    assert_eq!((settings.autopilot.range_max.load, settings.autopilot.range_max.bytes), (77, 1 << 40));
    cluster.finish();
}

#[test]
fn condemning_the_highest_node_number_changes_nothing() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let epoch = cluster.map().epoch();
    assert_eq!(cluster.map().held_by(NodeId(u32::MAX)).count(), 0);
    cluster.propose(OPERATOR, Change::Condemn(NodeId(u32::MAX)));
    cluster.run_for(ms(1000));
    assert_eq!(cluster.map().epoch(), epoch);
    cluster.finish();
}

/// Node 4 has found the system range far away, and has had nothing to do with it since.
fn with_a_far_node() -> Script {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    cluster.delay(4, ms(100));
    cluster.propose(4, Change::Configure(SettingsChange::default()));
    cluster.run_for(ms(8000));
    cluster
}

fn set_moves(moves: usize) -> Change {
    Change::Configure(SettingsChange { moves_per_node: Some(moves), ..Default::default() })
}

#[test]
fn a_far_node_passes_no_change_on_to_a_replica_that_has_gone_unnoticed() {
    let faults: [fn(&mut Script, u32); 3] = [
        Script::crash,
        |cluster, node| cluster.pause(node, ms(9000)),
        |cluster, node| _ = cluster.isolate(&[node]),
    ];
    for (number, fault) in faults.into_iter().enumerate() {
        let mut cluster = with_a_far_node();
        let epoch = cluster.map().epoch();
        [8, 9].into_iter().for_each(|node| fault(&mut cluster, node));
        cluster.propose(4, set_moves(7));
        cluster.run_for(ms(3000));
        let answer = cluster.last_change_answer();
        assert!(matches!(answer, Some(&Ok(made)) if made > epoch), "fault {number}: {answer:?}");
        assert_eq!(cluster.map().settings().moves_per_node, 7);
        cluster.delay(4, ms(0));
        cluster.finish();
    }
}

#[test]
fn a_change_that_has_waited_out_a_pause_is_not_passed_on() {
    let mut cluster = with_a_far_node();
    cluster.propose(4, set_moves(7));
    cluster.run_for(ms(10));
    cluster.pause(4, ms(6000));
    cluster.run_for(ms(9000));
    assert_eq!(cluster.last_change_answer(), Some(&Err(Refusal::Unknown)));
    assert_ne!(cluster.map().settings().moves_per_node, 7);
    cluster.delay(4, ms(0));
    cluster.finish();
}
