//! Members that start at new addresses.

use tessera_model::NodeId;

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

/// The copy runs in a cluster of its own, where its node is dead, and its letters are brought over.
#[test]
fn a_copy_at_another_address_is_not_taken_for_a_node_that_runs() {
    let [mut elsewhere, mut cluster] = [(); 2].map(|()| strict(&[1, 2, 3]));
    [&mut elsewhere, &mut cluster].into_iter().for_each(|one| one.run_for(ms(5000)));
    elsewhere.renumber(2);
    let letters = elsewhere.hold(|parcel| parcel.from.0 == 2);
    elsewhere.start(2);
    elsewhere.run_for(ms(1000));
    let letters = elsewhere.held(letters).iter().filter(|parcel| parcel.envelope.sender().is_some());
    // An answer to any of them would go to an address that this cluster does not have, which is a breach.
    assert!(letters.map(|letter| cluster.deliver(letter.clone())).collect::<Vec<()>>().len() > 1);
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
    cluster.run_until(|cluster| cluster.map().reprieve(NodeId(2)).is_some());
    cluster.run_for(ms(200));
    cluster
}

#[test]
fn a_disk_that_was_given_up_comes_back_where_its_heir_has_moved() {
    let mut cluster = being_refilled();
    cluster.renumber(2);
    cluster.start(2);
    cluster.run_until(|cluster| moves_in_the_map(cluster, 2) == 1);
    cluster.swap_disks(2);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.map().is_present(NodeId(2)));
}

#[test]
fn a_disk_that_was_given_up_comes_back_at_a_new_address_once_it_finds_its_heir_down() {
    let mut cluster = being_refilled();
    cluster.swap_disks(2);
    cluster.renumber(2);
    cluster.start(2);
    cluster.run_until(|cluster| cluster.map().is_present(NodeId(2)) && moves_in_the_map(cluster, 2) == 1);
}
