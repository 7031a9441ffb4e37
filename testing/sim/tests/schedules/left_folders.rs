//! A node has moved to another machine, and is started on the first again, where its folder and its anchor were left.

use tessera_protocol::Trust;
use tessera_protocol::report::Event;
use tessera_sim::RuleId;

use super::forks::{revoke, with_packets_of_a_removed_node};
use super::irreparable::has_both_writes_or_refuses;
use super::*;

/// 1 and 4 meet the second incarnation of 2. The rule that is returned keeps the strangers from doing so.
fn move_to_another_machine(cluster: &mut Script, strangers: &[u32]) -> RuleId {
    cluster.run_for(ms(10));
    let apart = cluster.cut(&[2], strangers);
    cluster.swap_machines(2);
    cluster.back_up(2);
    cluster.start(2);
    assert!(serves(cluster, 2));
    apart
}

/// 1 and 2 commit a write that 3 misses. Then 1 is absent, and 2 is about to start on the folder that it had left.
fn write_and_move_back(cluster: &mut Script, apart: RuleId) {
    cluster.run_for(FORGETTING);
    cluster.isolate(&[1, 2, 3]);
    let missed = cluster.isolate(&[3]);
    cluster.commit(1, &["k0"]);
    cluster.kill(1);
    cluster.swap_disks(2);
    cluster.swap_machines(2);
    cluster.run_for(ms(1));
    [apart, missed].into_iter().for_each(|rule| cluster.lift(rule));
}

/// 3 takes the place of 4, and never meets the second incarnation.
fn with_a_later_replica() -> Script {
    let mut cluster = strict(&[1, 2, 4]);
    let apart = move_to_another_machine(&mut cluster, &[3]);
    move_range(&mut cluster, 1, 4, 3);
    write_and_move_back(&mut cluster, apart);
    cluster
}

#[test]
fn a_folder_that_was_left_beside_its_anchor_loses_nothing_with_a_later_replica() {
    let mut cluster = with_a_later_replica();
    cluster.start(2);
    has_both_writes_or_refuses(&mut cluster);
}

#[test]
fn a_later_replica_remembers_a_move_through_its_own_restart() {
    // After the longer wait, a checkpoint has the move.
    for wait in [ms(3000), ms(30_000)] {
        let mut cluster = with_a_later_replica();
        // An idle node is slow to sync its map, and the range would wait for 4 if 3 lost the last one.
        cluster.run_for(wait);
        cluster.kill(3);
        [2, 3].into_iter().for_each(|machine| cluster.start(machine));
        has_both_writes_or_refuses(&mut cluster);
        cluster.start(1);
        cluster.run_for(FORGETTING);
        assert_eq!((cluster.read(3, "k0"), cluster.count(Event::RangeHalted)), ("1,2,".into(), 0));
        cluster.finish();
    }
}

/// They are more than a chain of incarnations holds.
#[test]
fn a_left_folder_is_suspect_however_often_it_has_started_unheard() {
    let mut cluster = with_a_later_replica();
    let unheard = cluster.isolate(&[2]);
    for _ in 0..40 {
        cluster.start(2);
        cluster.run_for(ms(10));
        cluster.kill(2);
    }
    cluster.lift(unheard);
    cluster.start(2);
    has_both_writes_or_refuses(&mut cluster);
}

#[test]
fn a_left_folder_that_has_been_told_goes_on_waiting_after_a_kill() {
    let mut cluster = with_a_later_replica();
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.kill(2);
    cluster.start(2);
    has_both_writes_or_refuses(&mut cluster);
    let report = replica(&cluster, 2).unwrap();
    assert!(report.doubt == Some(Trust::Suspect) && report.awaited.contains(&NodeId(1)));
}

/// The word is true, since the second incarnation has done nothing. It must not have to be given again after each kill.
#[test]
fn a_left_folder_that_an_operator_has_trusted_is_not_suspected_again() {
    let mut cluster = strict(&[1, 2, 4]);
    let apart = move_to_another_machine(&mut cluster, &[3]);
    move_range(&mut cluster, 1, 4, 3);
    cluster.run_for(FORGETTING);
    cluster.isolate(&[1, 2, 3]);
    cluster.kill(1);
    cluster.swap_disks(2);
    cluster.swap_machines(2);
    cluster.run_for(ms(1));
    cluster.lift(apart);
    cluster.start(2);
    assert!(!serves(&mut cluster, 2));
    cluster.overrule(2, cluster.word_for(2));
    for _ in 0..2 {
        assert!(serves(&mut cluster, 2));
        cluster.kill(2);
        cluster.start(2);
    }
}

/// 3 hears neither from the second incarnation nor from 1 and 4, who alone have met it.
#[test]
fn a_node_that_has_heard_of_a_move_only_at_third_hand_passes_it_on() {
    let mut cluster = strict(&[1, 2, 4]);
    cluster.cut(&[3], &[1, 4]);
    let apart = move_to_another_machine(&mut cluster, &[3, 5, 6, 7, 8, 9, 10, 11, 12]);
    move_range(&mut cluster, 1, 4, 5);
    cluster.kill(1);
    cluster.swap_disks(2);
    cluster.swap_machines(2);
    cluster.isolate(&[2, 3]);
    cluster.run_for(ms(1));
    cluster.lift(apart);
    cluster.start(2);
    cluster.get(3, &["k0"]);
    cluster.run_for(ms(5000));
    assert_eq!(replica(&cluster, 2).unwrap().doubt, Some(Trust::Suspect));
}

/// The first machine was only paused when its disk was copied, and so its node never starts again.
#[test]
fn an_incarnation_that_was_left_paused_loses_nothing_with_a_later_replica() {
    let [paused, mut cluster] = [(); 2].map(|()| strict(&[1, 2, 4]));
    let apart = move_to_another_machine(&mut cluster, &[3]);
    move_range(&mut cluster, 1, 4, 3);
    write_and_move_back(&mut cluster, apart);
    cluster.kill(3);
    cluster.start(3);
    cluster.roll_back_to(2, paused);
    has_both_writes_or_refuses(&mut cluster);
}

/// 3 loses the unproven start to a power cut. All that it hears afterwards is a packet that 1 wrote to its earlier incarnation.
#[test]
fn a_node_is_told_of_a_move_until_it_has_synced_it() {
    let mut cluster = strict(&[1, 2, 4]);
    cluster.read(3, "k0");
    cluster.run_for(FORGETTING);
    cluster.stall_journal(3, ms(5000));
    let apart = cluster.cut(&[2], &[3]);
    cluster.swap_machines(2);
    cluster.back_up(2);
    cluster.start(2);
    cluster.run_for(ms(100));
    (0..3).for_each(|_| _ = cluster.read(3, "k0"));
    let late = cluster.hold(|parcel| [1, 4].contains(&parcel.from.0) && parcel.to.0 == 3);
    cluster.get(3, &["k0"]);
    cluster.run_for(ms(20));
    let packets = cluster.held(late).to_vec();
    assert!(!packets.is_empty());
    cluster.crash(3);
    cluster.swap_disks(2);
    cluster.swap_machines(2);
    [1, 4].into_iter().for_each(|machine| cluster.kill(machine));
    cluster.isolate(&[1, 2, 3, 4]);
    cluster.lift(late);
    cluster.run_for(ms(5000));
    cluster.start(3);
    cluster.run_for(ms(100));
    packets.into_iter().for_each(|packet| cluster.deliver(packet));
    cluster.run_for(ms(100));
    cluster.lift(apart);
    cluster.start(2);
    cluster.get(3, &["k0"]);
    cluster.run_for(ms(5000));
    assert_eq!(replica(&cluster, 2).unwrap().doubt, Some(Trust::Suspect));
}

/// If 3 told 1 of the unproven start, it would have to leave its quarantine to be a witness.
#[test]
fn made_up_votes_are_dropped_though_an_unproven_start_is_made_up_with_them() {
    let (mut cluster, away, packets) = with_packets_of_a_removed_node(|other| {
        restart(other, &[1]);
        other.run_for(ms(1000));
        other.commit(4, &["k0"]);
    });
    cluster.run_for(ms(3000));
    packets.into_iter().for_each(|packet| cluster.deliver(packet));
    cluster.run_for(ms(100));
    cluster.lift(away);
    cluster.run_for(ms(20_000));
    assert_eq!(cluster.stored_value(2, "k0").unwrap(), "1,", "the removed node's write has been passed on");
}

/// 3 has heard of the move from 4 alone, which is then removed. Those who tell it so have not heard of the move.
#[test]
fn a_true_unproven_start_from_a_removed_node_is_passed_on_if_no_other_voter_is_heard() {
    let mut cluster = strict(&[1, 2, 3]);
    cluster.run_for(FORGETTING);
    let others = cluster.isolate(&[1, 2, 3, 4]);
    let deaf = cluster.isolate(&[3]);
    cluster.swap_machines(2);
    cluster.back_up(2);
    cluster.start(2);
    cluster.run_for(ms(5000));
    cluster.overrule(2, cluster.word_for(2));
    cluster.commit(4, &["k0"]);
    cluster.kill(1);
    cluster.swap_disks(2);
    cluster.swap_machines(2);
    cluster.run_for(ms(1));
    cluster.lift(deaf);
    cluster.get(4, &["k0"]);
    cluster.run_for(ms(3000));
    cluster.destroy(4);
    revoke(&mut cluster, 4);
    cluster.lift(others);
    cluster.run_until(|cluster| cluster.node(3).map().unwrap().has_removed("m4"));
    cluster.run_for(ms(10));
    cluster.start(2);
    has_both_writes_or_refuses(&mut cluster);
    assert_eq!(replica(&cluster, 2).unwrap().doubt, Some(Trust::Suspect));
}

/// No later unproven start of 2 can outrank the one that was made up.
fn with_an_unproven_start_of_the_highest_rank() -> Script {
    let mut cluster = strict(&[1, 2, 4]);
    let packets = cluster.hold(|parcel| (parcel.from.0, parcel.to.0) == (1, 2));
    cluster.crash(2);
    cluster.start(2);
    cluster.run_for(ms(1000));
    let mut lie = cluster.held(packets).last().unwrap().clone();
    cluster.lift(packets);
    let incarnation = cluster.report(2).incarnation.unwrap();
    let [told, made_up] =
        [1, u64::MAX].map(|rank| postcard::to_stdvec(&(NodeId(2), rank, incarnation)).unwrap());
    let mut bytes = postcard::to_stdvec(&lie.envelope).unwrap();
    let at = bytes.windows(told.len()).rposition(|part| part == told).unwrap();
    bytes.splice(at..at + told.len(), made_up);
    lie.envelope = postcard::from_bytes(&bytes).unwrap();
    cluster.deliver(lie);
    assert!(serves(&mut cluster, 2));
    cluster
}

#[test]
fn a_left_folder_loses_nothing_after_an_unproven_start_of_the_highest_rank_was_made_up() {
    let mut cluster = with_an_unproven_start_of_the_highest_rank();
    let apart = move_to_another_machine(&mut cluster, &[3]);
    move_range(&mut cluster, 1, 4, 3);
    write_and_move_back(&mut cluster, apart);
    cluster.start(2);
    has_both_writes_or_refuses(&mut cluster);
    cluster.start(1);
    assert!(serves(&mut cluster, 3));
    assert_eq!(cluster.read(3, "k0"), "1,2,");
}

/// A stated limit. See docs/promises.md. Without the lie, this is the story of the incarnation that was left paused.
#[test]
#[should_panic(expected = "a write is lost")]
fn an_incarnation_that_was_left_paused_loses_nothing_after_an_unproven_start_of_the_highest_rank_was_made_up()
{
    let [paused, mut cluster] = [(); 2].map(|()| with_an_unproven_start_of_the_highest_rank());
    let apart = move_to_another_machine(&mut cluster, &[3]);
    move_range(&mut cluster, 1, 4, 3);
    write_and_move_back(&mut cluster, apart);
    cluster.kill(3);
    cluster.start(3);
    cluster.roll_back_to(2, paused);
    has_both_writes_or_refuses(&mut cluster);
}
