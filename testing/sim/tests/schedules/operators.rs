//! An operator's act has the effect that was asked for, on the cluster that was meant, and no other.

use tessera_map::{Change, SettingsChange};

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
    cluster.propose(OPERATOR, Change::Condemn(NodeId(u32::MAX)));
    cluster.run_for(ms(1000));
    assert_eq!(cluster.map().epoch(), epoch);
    cluster.finish();
}
