//! A node that is ahead needs the hashes of the maps before its own, to see a fork. `forks.rs` has the first stories of this kind.

use tessera_sim::Versions;

use super::forks::{add_epochs, revoke, split_at};
use super::*;

fn no_asking(cluster: &mut Script) {
    cluster.discard_messages(|_, message| matches!(message, Message::AskLineage(_) | Message::AskMapHash(_)));
}

/// Machine 2 gets a packet from node 5 of another branch, which has never heard from it.
fn pass_a_packet_of_another_branch(ahead: &mut Script) {
    let mut behind = split_at(&["k0.b"]);
    let packets = behind.hold(|parcel| (parcel.from.0, parcel.to.0) == (5, 2));
    behind.append(5, &["k0"]);
    behind.run_until(|behind| !behind.held(packets).is_empty());
    let mut packet = behind.held(packets)[0].clone();
    packet.envelope.retain(nothing);
    packet.envelope.readdress(ahead.report(2).id.unwrap());
    ahead.deliver(packet);
}

#[track_caller]
fn assert_finds_the_fork(ahead: &mut Script) {
    pass_a_packet_of_another_branch(ahead);
    ahead.run_for(ms(1));
    assert_eq!(ahead.report(2).forked, [NodeId(5)], "the fork goes unnoticed");
}

#[test]
fn a_fork_is_found_by_a_node_that_has_only_just_joined() {
    let mut ahead = split_at(&["k0.a", "k0.c"]);
    no_asking(&mut ahead);
    ahead.wipe(2);
    ahead.start(2);
    ahead.run_until(|ahead| ahead.report(2).id.is_some());
    assert_finds_the_fork(&mut ahead);
    ahead.run_for(ms(100));
    ahead.kill(2);
    ahead.start(2);
    assert_finds_the_fork(&mut ahead);
}

/// The packet with the map is not read, because it is an old one by the time it comes.
#[test]
fn a_fork_is_found_by_a_node_that_has_leapt_by_a_packet_which_it_did_not_read() {
    let mut ahead = split_at(&[]);
    ahead.crash(1);
    let absence = ahead.isolate(&[2]);
    add_epochs(&mut ahead, 100);
    no_asking(&mut ahead);
    let maps = ahead.hold_messages(|_, message| matches!(message, Message::Lineage(_)));
    ahead.lift(absence);
    ahead.run_until(|ahead| !ahead.held(maps).is_empty());
    let packet = ahead.held(maps)[0].clone();
    let loss = ahead.discard_messages(|_, message| matches!(message, Message::Lineage(_)));
    ahead.lift(maps);
    restart(&mut ahead, &[packet.from.0]);
    ahead.run_for(ms(3000));
    assert!(ahead.node(2).map().unwrap().epoch() < ahead.map().epoch());
    ahead.lift(loss);
    ahead.deliver(packet);
    ahead.run_for(ms(1));
    assert_eq!(ahead.node(2).map().unwrap().epoch(), ahead.map().epoch());
    assert_finds_the_fork(&mut ahead);
}

#[test]
fn a_node_asks_for_the_hashes_that_did_not_come_with_its_map() {
    let mut ahead = split_at(&[]);
    ahead.discard_messages(|_, message| matches!(message, Message::AskMapHash(_)));
    ahead.crash(1);
    let absence = ahead.isolate(&[2]);
    add_epochs(&mut ahead, 100);
    let maps = ahead.hold_messages(|_, message| matches!(message, Message::Lineage(_)));
    ahead.lift(absence);
    ahead.run_until(|ahead| !ahead.held(maps).is_empty());
    let mut packet = ahead.held(maps)[0].clone();
    packet.envelope.retain(nothing);
    let loss = ahead.isolate(&[2]);
    ahead.lift(maps);
    ahead.run_for(ms(1));
    ahead.lift(loss);
    ahead.deliver(packet);
    ahead.run_for(ms(1));
    assert_eq!(ahead.node(2).map().unwrap().epoch(), ahead.map().epoch());
    ahead.run_for(ms(5000));
    assert_finds_the_fork(&mut ahead);
}

/// A checkpoint that is due after 64 KiB has the hashes of 256 epochs.
fn forgetful(versions: Versions) -> Script {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.checkpoint_bytes = 64 << 10;
    Script::with(Plan { versions, ..plan })
}

fn forget_the_first_epochs(cluster: &mut Script, machines: &[u32]) {
    while cluster.map().epoch().0 < 300 {
        add_epochs(cluster, 100);
    }
    for _ in 0..3 {
        restart(cluster, machines);
        cluster.run_for(ms(3000));
    }
}

#[test]
fn a_fork_is_found_after_more_epochs_than_a_node_keeps_hashes_of() {
    let mut ahead = forgetful(Versions::Newest);
    forget_the_first_epochs(&mut ahead, &[2]);
    // Shown a packet in its name that it never wrote, the true node 5 would rightly conclude that it was set back.
    ahead.crash(5);
    assert_finds_the_fork(&mut ahead);
}

#[test]
fn a_node_that_has_been_away_since_long_before_an_upgrade_returns() {
    let mut cluster = forgetful(Versions::Nine);
    cluster.commit(1, &["k0"]);
    cluster.kill(3);
    cluster.propose(OPERATOR, tessera_map::Change::Finalize { version: 10, last_node: NodeId(OPERATOR) });
    forget_the_first_epochs(&mut cluster, &[1, 2]);
    assert_eq!(cluster.map().version().number(), 10);
    cluster.cut(&[3], &[4, 5, 6, 7, 8, 9, 10, 11, 12]);
    cluster.start(3);
    assert!(serves(&mut cluster, 3));
    assert_eq!(cluster.read(3, "k0"), "1,");
}

/// Node 3 has missed 300 epochs, and is back. It reaches only 1 and 2, which have forgotten its map.
fn after_a_long_absence(meanwhile: fn(&mut Script)) -> Script {
    let mut cluster = forgetful(Versions::Newest);
    cluster.commit(1, &["k0"]);
    cluster.kill(3);
    meanwhile(&mut cluster);
    forget_the_first_epochs(&mut cluster, &[1, 2]);
    cluster.cut(&[3], &[4, 5, 6, 7, 8, 9, 10, 11, 12]);
    cluster.start(3);
    cluster
}

#[test]
fn a_peer_that_is_far_behind_gets_no_map_until_one_replica_has_vouched_for_its_own() {
    for meanwhile in [|_: &mut Script| {}, |cluster: &mut Script| revoke(cluster, 7)] {
        let mut cluster = after_a_long_absence(meanwhile);
        (8..=OPERATOR).for_each(|machine| cluster.crash(machine));
        assert!(!serves(&mut cluster, 3));
        assert!(cluster.node(3).map().unwrap().epoch().0 < 40, "it was given the map unchecked");
        cluster.commit(1, &["k0"]);
        cluster.start(8);
        assert!(serves(&mut cluster, 3));
        assert_eq!(cluster.read(3, "k0"), "1,2,");
        cluster.finish();
    }
}

#[test]
fn one_replica_with_a_wrong_hash_stops_nobody() {
    let mut cluster = after_a_long_absence(|_| {});
    let answers = cluster.hold_messages(|_, message| matches!(message, Message::MapHash(..)));
    cluster.run_until(|cluster| !cluster.held(answers).is_empty());
    let mut answer = cluster.held(answers)[0].clone();
    answer.envelope.rewrite(|message| match message {
        Message::MapHash(epoch, hash) => Some(Message::MapHash(epoch, hash ^ 1)),
        other => Some(other),
    });
    let asker = answer.to.0;
    let loss = cluster.isolate(&[asker]);
    cluster.lift(answers);
    cluster.run_for(ms(1));
    cluster.lift(loss);
    cluster.deliver(answer);
    cluster.run_for(ms(1));
    assert_eq!(cluster.report(asker).forked, [], "one wrong row has stopped a node");
    assert!(serves(&mut cluster, 3));
    cluster.finish();
}

#[test]
fn a_whole_map_comes_with_the_hashes_of_recent_epochs_only() {
    let mut cluster = split_at(&[]);
    let absence = cluster.isolate(&[2]);
    while cluster.map().epoch().0 < 1100 {
        add_epochs(&mut cluster, 100);
    }
    let maps = cluster.hold_messages(|_, message| matches!(message, Message::Lineage(_)));
    cluster.lift(absence);
    cluster.run_until(|cluster| !cluster.held(maps).is_empty());
    let count = |message| if let Message::Lineage(hashes) = message { Some(hashes.len()) } else { None };
    assert_eq!(cluster.held(maps)[0].envelope.messages().find_map(count), Some(1025));
    cluster.lift(maps);
    cluster.run_for(ms(3000));
    let questions =
        cluster.hold_messages(|_, it| matches!(it, Message::AskLineage(_) | Message::AskMapHash(_)));
    cluster.run_for(ms(5000));
    assert!(cluster.held(questions).is_empty(), "a node asks for hashes that it does not need");
    cluster.finish();
}

/// The only replica that can look the hash up has restarted, and needs that very peer to vouch for it.
#[test]
fn a_system_replica_that_is_far_behind_makes_a_majority_with_one_that_has_restarted() {
    let mut cluster = forgetful(Versions::Newest);
    [8, 9].into_iter().for_each(|machine| cluster.kill(machine));
    forget_the_first_epochs(&mut cluster, &[1, 2, 3, 4, 5, 6, 7, 10, 11, OPERATOR]);
    [10, 11, OPERATOR].into_iter().for_each(|machine| cluster.kill(machine));
    [8, 9, OPERATOR].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(10_000));
    move_range(&mut cluster, 1, 3, 4);
    assert!(cluster.map().range(RangeId(1)).unwrap().replicas().contains(&NodeId(4)));
    cluster.finish();
}

/// The replica could need that very peer to patch its hole.
#[test]
fn a_replica_that_has_lost_other_rows_vouches_for_a_peer_that_is_far_behind() {
    let mut cluster = after_a_long_absence(|_| {});
    (8..=OPERATOR).for_each(|machine| cluster.crash(machine));
    cluster.lose_keys(8, b"\xFFdelta", b"\xFFe");
    cluster.start(8);
    assert!(serves(&mut cluster, 3));
}
