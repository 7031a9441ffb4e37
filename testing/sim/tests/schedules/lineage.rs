//! A node that is ahead needs the hashes of the maps before its own, to see a fork. `forks.rs` has the first stories of this kind.

use super::forks::{add_epochs, split_at};
use super::*;

fn no_asking(cluster: &mut Script) {
    cluster.discard_messages(|_, message| matches!(message, Message::AskLineage(_)));
}

/// Machine 2 gets a letter from node 5 of another branch, which has never heard from it.
#[track_caller]
fn assert_finds_the_fork(ahead: &mut Script) {
    let mut behind = split_at(&["k0.b"]);
    let letters = behind.hold(|parcel| (parcel.from.0, parcel.to.0) == (5, 2));
    behind.append(5, &["k0"]);
    behind.run_until(|behind| !behind.held(letters).is_empty());
    let mut letter = behind.held(letters)[0].clone();
    letter.envelope.retain(nothing);
    letter.envelope.readdress(ahead.report(2).id.unwrap());
    ahead.deliver(letter);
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

/// The letter with the map is not read, because it is an old one by the time it comes.
#[test]
fn a_fork_is_found_by_a_node_that_has_leapt_by_a_letter_which_it_did_not_read() {
    let mut ahead = split_at(&[]);
    ahead.crash(1);
    let absence = ahead.isolate(&[2]);
    add_epochs(&mut ahead, 100);
    no_asking(&mut ahead);
    let maps = ahead.hold_messages(|_, message| matches!(message, Message::Lineage(_)));
    ahead.lift(absence);
    ahead.run_until(|ahead| !ahead.held(maps).is_empty());
    let letter = ahead.held(maps)[0].clone();
    let loss = ahead.discard_messages(|_, message| matches!(message, Message::Lineage(_)));
    ahead.lift(maps);
    restart(&mut ahead, &[letter.from.0]);
    ahead.run_for(ms(3000));
    assert!(ahead.node(2).map().unwrap().epoch() < ahead.map().epoch());
    ahead.lift(loss);
    ahead.deliver(letter);
    ahead.run_for(ms(1));
    assert_eq!(ahead.node(2).map().unwrap().epoch(), ahead.map().epoch());
    assert_finds_the_fork(&mut ahead);
}

#[test]
fn a_node_asks_for_the_hashes_that_did_not_come_with_its_map() {
    let mut ahead = split_at(&[]);
    ahead.crash(1);
    let absence = ahead.isolate(&[2]);
    add_epochs(&mut ahead, 100);
    let maps = ahead.hold_messages(|_, message| matches!(message, Message::Lineage(_)));
    ahead.lift(absence);
    ahead.run_until(|ahead| !ahead.held(maps).is_empty());
    let mut letter = ahead.held(maps)[0].clone();
    letter.envelope.retain(nothing);
    let loss = ahead.isolate(&[2]);
    ahead.lift(maps);
    ahead.run_for(ms(1));
    ahead.lift(loss);
    ahead.deliver(letter);
    ahead.run_for(ms(1));
    assert_eq!(ahead.node(2).map().unwrap().epoch(), ahead.map().epoch());
    ahead.run_for(ms(5000));
    assert_finds_the_fork(&mut ahead);
}

/// An open bug. See "Known issues" in the README. A checkpoint that is due after 64 KiB has the hashes of 256 epochs.
#[test]
#[should_panic(expected = "the fork goes unnoticed")]
fn a_fork_is_found_after_more_epochs_than_a_node_keeps_hashes_of() {
    let mut plan = plan(&[&[1, 2, 3]]);
    plan.limits.checkpoint_bytes = 64 << 10;
    let mut ahead = Script::with(plan);
    while ahead.map().epoch().0 < 300 {
        add_epochs(&mut ahead, 100);
    }
    for _ in 0..3 {
        restart(&mut ahead, &[2]);
        ahead.run_for(ms(3000));
    }
    // Shown a letter in its name that it never wrote, the true node 5 would rightly conclude that it was set back.
    ahead.crash(5);
    assert_finds_the_fork(&mut ahead);
}
