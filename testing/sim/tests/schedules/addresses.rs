//! Members that start at new addresses.

use tessera_map::Change;
use tessera_model::NodeId;
use tessera_protocol::report::Event;
use tessera_sim::{Parcel, Versions};

use super::*;

fn moves_in_the_map(cluster: &Script, node: u32) -> usize {
    cluster.map().member(NodeId(node)).unwrap().profile.peer_address.matches('+').count()
}

#[test]
fn a_node_at_a_new_address_makes_a_majority_before_the_map_has_it() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.crash(1);
    cluster.renumber(2);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    cluster.commit(2, &["k0"]);
    assert_eq!(moves_in_the_map(&cluster, 2), 1);
    cluster.finish();
}

#[test]
fn nodes_that_all_have_new_addresses_find_each_other_by_their_seeds() {
    let mut cluster = unattended(&[&[1, 2, 3], &[3, 4, 5]]);
    // The second renumbering comes at each stage of the first.
    for (round, pause) in [0, 50, 200, 500, 1500].into_iter().enumerate() {
        cluster.commit(1, &["k0", "k1"]);
        for pause in [pause, 20_000] {
            (1..=5).for_each(|machine| cluster.renumber(machine));
            (1..=5).for_each(|machine| cluster.start(machine));
            cluster.run_for(ms(pause));
        }
        assert!((1..=5).all(|node| moves_in_the_map(&cluster, node) == 2 * (round + 1)));
    }
    cluster.finish();
}

#[test]
fn an_old_disk_at_a_new_address_waits_for_its_witness() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.kill(1);
    cluster.roll_back(2);
    cluster.renumber(2);
    cluster.run_for(ms(1));
    cluster.lift(missed);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
}

/// The copy runs in a cluster of its own, where its node is dead, and its packets are brought over.
#[test]
fn a_copy_at_another_address_is_not_taken_for_a_node_that_runs() {
    let (mut cluster, packets) = beside_a_copy();
    assert!(packets.len() > 1);
    // An answer to any of them would go to an address that this cluster does not have, which is a breach.
    packets.into_iter().for_each(|packet| cluster.deliver(packet));
    cluster.run_for(ms(3000));
    cluster.crash(1);
    cluster.commit(2, &["k0"]);
    cluster.finish();
}

/// 2 runs on an empty disk, which gets no copy. Its own is the backup.
fn being_refilled() -> Script {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(ms(2000));
    cluster.kill(2);
    cluster.back_up(2);
    cluster.swap_in_empty_disk(2);

    cluster.discard_messages(|_, message| matches!(message, Message::Range(_, ToRange::WantCopy(_))));
    cluster.start(2);
    cluster.run_until(|cluster| cluster.map().rejoin_right(NodeId(2)).is_some());
    cluster.run_for(ms(200));
    cluster
}

#[test]
fn a_disk_that_was_given_up_comes_back_where_its_replacement_has_moved() {
    let mut cluster = being_refilled();
    cluster.renumber(2);
    cluster.start(2);
    cluster.run_until(|cluster| moves_in_the_map(cluster, 2) == 1);
    cluster.swap_disks(2);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.map().is_present(NodeId(2)));
}

#[test]
fn a_disk_that_was_given_up_comes_back_at_a_new_address_once_it_finds_its_replacement_down() {
    let mut cluster = being_refilled();
    cluster.swap_disks(2);
    cluster.renumber(2);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.map().is_present(NodeId(2)) && moves_in_the_map(cluster, 2) == 1);
}

/// What a copy of 2 writes in its first seconds at another address, and a cluster in which 2 has gone on running.
fn beside_a_copy() -> (Script, Vec<Parcel>) {
    let [mut elsewhere, mut cluster] = [(); 2].map(|()| strict(&[1, 2, 3]));
    [&mut elsewhere, &mut cluster].into_iter().for_each(|one| one.run_for(ms(5000)));
    elsewhere.renumber(2);
    let packets = elsewhere.hold(|parcel| parcel.from.0 == 2);
    elsewhere.start(2);
    elsewhere.run_for(ms(3000));
    let packets = elsewhere.held(packets).iter().filter(|parcel| parcel.envelope.sender().is_some());
    (cluster, packets.cloned().collect())
}

/// Between idle peers, a broken connection counts as a death until one of them writes again.
#[test]
fn a_copy_is_not_taken_for_a_node_whose_connection_once_broke() {
    let (mut cluster, packets) = beside_a_copy();
    assert!(packets.len() > 1);
    packets.iter().for_each(|packet| cluster.break_connection(packet.to.0, 2));
    cluster.run_for(ms(1));
    packets.into_iter().for_each(|packet| cluster.deliver(packet));
    cluster.run_for(ms(3000));
    cluster.crash(1);
    cluster.commit(2, &["k0"]);
    cluster.finish();
}

/// Only 1 has seen the last write of 2. Unlike 3, it has not noticed that 2 is gone, and it is slow by less than a second.
#[test]
fn an_old_disk_at_a_new_address_meets_a_witness_that_is_up_without_strict_restarts_too() {
    let mut cluster = Script::with(plan(&[&[1, 2, 3]]).opted_out());
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(10));
    cluster.back_up(2);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.roll_back(2);
    cluster.run_for(ms(1));
    cluster.break_connection(3, 2);
    cluster.run_for(ms(1));
    cluster.renumber(2);
    cluster.cut(&[1], &Vec::from_iter(3..=OPERATOR));
    cluster.run_for(ms(1));
    cluster.lift(missed);
    cluster.pause(1, ms(800));
    cluster.start(2);
    while cluster.count(Event::RollbackFound) == 0 {
        let read = cluster.get(3, &["k0"]);
        cluster.run_for(ms(20));
        assert!(!matches!(cluster.reply(read), Some(Ok(_))), "it has gone on without its witness");
    }
    cluster.finish();
}

/// `R14-moved-witness`. Only 1 has seen the last write of 2. It is back in time, but 2 listens at its new address only a second later.
#[test]
fn an_old_disk_meets_a_witness_at_a_new_address_without_strict_restarts_too() {
    for (versions, lateness) in SERVED.into_iter().flat_map(|it| [5, 300, 900].map(|late| (it, late))) {
        let mut cluster = Script::with(Plan { versions, ..plan(&[&[1, 2, 3]]).opted_out() });
        cluster.commit(1, &["k0"]);
        cluster.run_for(ms(10));
        cluster.back_up(2);
        let missed = cluster.isolate(&[3]);
        cluster.commit(1, &["k0"]);
        cluster.roll_back(2);
        cluster.renumber(1);
        cluster.run_for(ms(1));
        cluster.lift(missed);
        cluster.start(2);
        cluster.run_for(ms(lateness));
        cluster.start(1);
        cluster.run_until(|cluster| cluster.report(2).serving || cluster.count(Event::RollbackFound) > 0);
        assert_eq!(cluster.read(3, "k0"), "1,2,", "{lateness} ms late at {versions:?}");
        cluster.finish();
    }
}

/// `R14-moved-for-ever`. No incarnation of 1 lasts until it is listened to.
#[test]
fn a_peer_that_keeps_crashing_at_a_new_address_holds_up_no_start() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.renumber(1);
    cluster.kill(2);
    cluster.start(2);
    for _ in 0..8 {
        cluster.start(1);
        cluster.run_for(ms(500));
        cluster.kill(1);
    }
    assert!(cluster.report(2).serving);
    cluster.finish();
}

/// The copy has taken a write at another address. Then the first folder starts at its own, beside its anchor.
#[test]
fn a_folder_that_was_left_at_the_old_address_loses_nothing() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(ms(5000));
    cluster.swap_machines(2);
    cluster.back_up(2);
    cluster.renumber(2);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.crash(1);
    cluster.swap_disks(2);
    cluster.swap_machines(2);
    cluster.renumber_back(2);
    cluster.run_for(ms(1));
    cluster.lift(missed);
    cluster.start(2);
    let read = cluster.get(3, &["k0"]);
    cluster.run_until(|cluster| cluster.count(Event::RollbackFound) > 0);
    assert!(!matches!(cluster.reply(read), Some(Ok(_))));
    cluster.finish();
}

#[test]
fn a_node_that_has_missed_the_finalizing_returns_at_a_new_address() {
    let mut cluster = Script::with(Plan { versions: Versions::Nine, ..plan(&[&[1, 2, 3]]) });
    cluster.renumber(2);
    cluster.propose(OPERATOR, Change::Finalize { version: 10, last_node: NodeId(OPERATOR) });
    cluster.run_until(|cluster| cluster.map().version().number() == 10);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
}

/// Nobody writes to a lost member first, and the map cannot tell it where 1 is.
#[test]
fn a_disk_that_was_given_up_finds_a_peer_that_has_moved_while_the_map_cannot_change() {
    let mut cluster = being_refilled();
    (8..=10).for_each(|machine| cluster.crash(machine));
    cluster.swap_disks(2);
    cluster.renumber(1);
    cluster.start(1);
    assert!(serves(&mut cluster, 1));
    cluster.start(2);
    cluster.run_for(ms(10_000));
    cluster.crash(3);
    cluster.run_for(ms(3000));
    cluster.commit(1, &["k0"]);
}

/// `R18-moved-peer`. The same, but most of its peers answer, so only being lost makes it look.
#[test]
fn a_disk_that_was_given_up_looks_for_a_peer_that_has_moved_although_it_hears_the_rest() {
    let mut cluster = being_refilled();
    cluster.discard_messages(|_, message| matches!(message, Message::RequestChanges(_)));
    // The questions that 1 itself asks do not reach it.
    cluster.discard(|parcel| (parcel.from.0, parcel.to.0) == (1, 2) && parcel.envelope.sender().is_none());
    cluster.swap_disks(2);
    cluster.renumber(1);
    cluster.start(1);
    assert!(serves(&mut cluster, 1));
    cluster.start(2);
    cluster.run_for(ms(10_000));
    cluster.crash(3);
    cluster.run_for(ms(3000));
    cluster.commit(1, &["k0"]);
}

/// `R18-lost-answerer`. 3 is dead, so only 1 itself can tell the disk that was given up where it has moved.
#[test]
fn a_node_at_a_new_address_makes_a_majority_with_a_disk_that_was_given_up() {
    for versions in SERVED {
        let mut cluster = Script::with(Plan { versions, ..Plan::unattended(3, &[&[1, 2, 3]]) });
        cluster.commit(1, &["k0"]);
        cluster.run_for(ms(2000));
        // So that the disk finds its anchor again.
        cluster.swap_machines(2);
        cluster.back_up(2);
        cluster.swap_in_empty_disk(2);
        cluster.discard_messages(|_, message| matches!(message, Message::Range(_, ToRange::WantCopy(_))));
        cluster.start(2);
        cluster.run_until(|cluster| cluster.map().rejoin_right(NodeId(2)).is_some());
        cluster.run_for(ms(200));
        cluster.crash(3);
        cluster.swap_disks(2);
        cluster.swap_machines(2);
        cluster.start(2);
        cluster.renumber(1);
        cluster.start(1);
        assert!(serves(&mut cluster, 1), "at {versions:?}");
        cluster.commit(1, &["k0"]);
        cluster.finish();
    }
}

const SPARE: u32 = OPERATOR + 1;

/// All founders but one move, and the map has their new addresses.
fn move_all_but(cluster: &mut Script, away: u32) {
    for machine in (1..=OPERATOR).filter(|&machine| machine != away) {
        cluster.renumber(machine);
        cluster.start(machine);
        cluster.run_until(|cluster| moves_in_the_map(cluster, machine) == 1);
    }
}

/// It serves as another member than it was.
fn has_rejoined(cluster: &Script, machine: u32) -> bool {
    let report = cluster.is_running(machine).then(|| cluster.report(machine));
    report.is_some_and(|report| report.serving && report.id != Some(NodeId(machine)))
}

#[test]
fn a_node_at_a_new_address_follows_a_seed_that_has_joined_in_its_absence() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.renumber(2);
    cluster.start(SPARE);
    assert!(serves(&mut cluster, SPARE));
    move_all_but(&mut cluster, 2);
    cluster.run_for(ms(5000));
    cluster.set_seed(2, SPARE);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.report(2).serving && moves_in_the_map(cluster, 2) == 1);
    cluster.finish();
}

/// It has no address that leads to a peer, and no peer has its own, so no design could do without the operator.
#[test]
fn a_node_that_has_moved_as_have_all_its_seeds_serves_once_its_join_is_corrected() {
    let mut cluster = strict(&[1, 2, 3]);
    let away = cluster.isolate(&[2]);
    cluster.renumber(2);
    cluster.start(2);
    move_all_but(&mut cluster, 2);
    cluster.lift(away);
    assert!(!serves(&mut cluster, 2));
    cluster.kill(2);
    cluster.start(2);
    assert!(serves(&mut cluster, 2));
    cluster.finish();
}

/// Nobody writes to it, and its own map shows nothing amiss.
#[test]
fn a_node_that_was_disowned_while_all_its_peers_moved_asks_its_seeds() {
    for versions in SERVED {
        let mut cluster = Script::with(Plan { versions, ..plan(&[&[1, 2, 3]]) });
        cluster.kill(2);
        cluster.propose(OPERATOR, Change::Finalize { version: 10, last_node: NodeId(OPERATOR) });
        cluster.propose(OPERATOR, Change::Disown(NodeId(2)));
        cluster.run_for(ms(5000));
        move_all_but(&mut cluster, 2);
        cluster.expect_set_aside(2);
        cluster.start(2);
        cluster.run_until(|cluster| has_rejoined(cluster, 2));
        cluster.finish();
    }
}

#[test]
fn two_disowned_nodes_that_hear_each_other_ask_their_seeds_too() {
    let mut cluster = unattended(&[&[1, 2, 3, 4, 5]]);
    for machine in [1, 2] {
        cluster.kill(machine);
        cluster.expect_set_aside(machine);
    }
    (1..=2).for_each(|node| cluster.propose(OPERATOR, Change::Disown(NodeId(node))));
    cluster.run_for(ms(5000));
    (3..=OPERATOR).for_each(|machine| cluster.renumber(machine));
    (3..=OPERATOR).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(20_000));
    (1..=2).for_each(|machine| cluster.start(machine));
    cluster.run_until(|cluster| has_rejoined(cluster, 1) && has_rejoined(cluster, 2));
    cluster.finish();
}

/// The simulator's operator starts a node that is refused at the map's address.
fn has_rejoined_at_its_new_address(cluster: &mut Script, machine: u32) -> bool {
    cluster.run_until(|cluster| has_rejoined(cluster, machine));
    moves_in_the_map(cluster, cluster.report(machine).id.unwrap().0) == 1
}

#[test]
fn a_seed_with_an_old_map_does_not_refuse_a_replacement() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.wipe(2);
    cluster.renumber(2);
    cluster.set_seed(2, 4);
    let cut = cluster.isolate(&[2, 4]);
    cluster.propose(OPERATOR, Change::Disown(NodeId(2)));
    cluster.run_until(|cluster| !cluster.map().is_present(NodeId(2)));
    cluster.start(2);
    for _ in 0..100_000 {
        cluster.run_for(Duration::from_micros(100));
        assert!(cluster.is_running(2), "it was refused");
    }
    cluster.lift(cut);
    assert!(has_rejoined_at_its_new_address(&mut cluster, 2));
    cluster.finish();
}

#[test]
fn an_empty_disk_at_a_new_address_is_refused_while_its_name_is_taken() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.wipe(2);
    cluster.renumber(2);
    cluster.start(2);
    assert!(!has_rejoined_at_its_new_address(&mut cluster, 2));
    cluster.finish();
}

/// An open bug. See the known issues. Its peers cannot tell it from an old copy beside a node that they do not reach.
#[test]
#[should_panic(expected = "has_rejoined_at_its_new_address")]
fn a_node_that_sets_its_disk_aside_before_the_map_has_its_new_address_joins_again() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.back_up(2);
    restart(&mut cluster, &[2]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(5000));
    cluster.roll_back(2);
    cluster.renumber(2);
    cluster.set_seed(2, 6);
    let cut = cluster.cut(&[2], &Vec::from_iter(4..=OPERATOR));
    cluster.start(2);
    cluster.run_until(|cluster| cluster.is_running(2) && cluster.report(2).candidate);
    assert_eq!(moves_in_the_map(&cluster, 2), 0);
    cluster.lift(cut);
    assert!(has_rejoined_at_its_new_address(&mut cluster, 2));
    cluster.finish();
}

#[test]
fn a_seed_that_has_missed_the_finalizing_too_does_not_end_a_node_at_a_new_address() {
    let mut cluster = Script::with(Plan { versions: Versions::Nine, ..plan(&[&[1, 2, 3]]) });
    cluster.renumber(2);
    cluster.set_seed(2, 4);
    let cut = cluster.isolate(&[2, 4]);
    cluster.propose(OPERATOR, Change::Finalize { version: 10, last_node: NodeId(OPERATOR) });
    cluster.run_until(|cluster| cluster.map().version().number() == 10);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.lift(cut);
    cluster.run_until(|cluster| cluster.report(2).serving);
    cluster.finish();
}

/// The node itself may only be paused or cut off.
#[test]
fn an_old_copy_at_another_address_does_not_take_its_nodes_name() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.back_up(2);
    restart(&mut cluster, &[2]);
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(5000));
    cluster.roll_back(2);
    cluster.renumber(2);
    cluster.cut(&[2], &Vec::from_iter(3..=OPERATOR));
    cluster.start(2);
    cluster.run_until(|cluster| cluster.is_running(2) && cluster.report(2).candidate);
    cluster.run_until(|cluster| !cluster.is_running(2) || !cluster.map().is_present(NodeId(2)));
    assert!(cluster.map().is_present(NodeId(2)));
}
