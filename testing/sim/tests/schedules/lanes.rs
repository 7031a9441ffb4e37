//! Nodes whose turns fork into lanes. A story names the mutants that it catches.
//!
//! Machines 1 to 3 hold `k0`, `k1` and `k2`, each in a lane of its own. A pause has a machine take many packets in one turn.

use tessera_map::Change;
use tessera_model::{Answer, Key, Operation, Value};
use tessera_protocol::report::Event;
use tessera_sim::{LanePlan, Trace, Versions, run};

use super::delegates::{is_applied, is_covered, settled, watch, write_until};
use super::*;

const LISTS: [&str; 3] = ["k0", "k1", "k2"];

fn three_lanes() -> Plan {
    Plan { lanes: LanePlan::Fixed(3), ..plan(&[&[1, 2, 3], &[1, 2, 3], &[1, 2, 3]]) }
}

/// Appends to each list, by attempts that share their turns.
#[track_caller]
fn commit_abreast(cluster: &mut Script, machine: u32) {
    for call in LISTS.map(|list| cluster.append(machine, &[list])) {
        cluster.await_reply(call).unwrap();
    }
}

#[track_caller]
fn assert_all_store(cluster: &mut Script, appends: usize) {
    cluster.run_for(FORGETTING);
    for list in LISTS {
        let value = cluster.read(4, list);
        assert_eq!(value.matches(',').count(), appends);
        assert!((1..=3).all(|machine| cluster.stored_value(machine, list).as_ref() == Some(&value)));
    }
}

#[test]
fn the_order_in_which_lanes_run_changes_no_packet_and_no_record() {
    for seed in 0..12 {
        let [forwards, backwards] = [LanePlan::Varying, LanePlan::VaryingBackwards]
            .map(|lanes| run(Plan { lanes, ..Plan::draw(seed) }, Trace::default()));
        assert!(forwards.breach.is_none() && forwards.tally[&("event", "taken_in_lane")] > 0);
        assert_eq!(forwards.fingerprint, backwards.fingerprint, "seed {seed}");
    }
}

/// `L-by-messages`. A pause has the coordinator take all the calls in one turn.
#[test]
fn a_few_full_bundles_are_worth_a_fork_and_a_few_lone_writes_are_not() {
    for (riders, forks) in [(1, false), (40, true)] {
        let mut cluster = Script::with(Plan { lanes: LanePlan::Sparing(3, 24), ..three_lanes() });
        cluster.run_for(FORGETTING);
        let mut before = 0;
        for round in 0..12 {
            if round == 11 {
                before = cluster.report(2).counters.get(Event::TurnForked);
            }
            cluster.pause(4, ms(1));
            for (list, rider) in
                LISTS.into_iter().flat_map(|list| (0..riders).map(move |rider| (list, rider)))
            {
                cluster.write(
                    4,
                    vec![],
                    vec![Operation::Append(Key::new(format!("{list}.{rider}")), Value::new("x,"))],
                );
            }
            cluster.run_for(ms(5));
        }
        let after = cluster.report(2).counters.get(Event::TurnForked);
        assert_eq!(after > before + 1, forks, "{} forks for {riders} riders", after - before);
    }
}

/// `L-by-arrival`. The later share comes first. The lanes take both in a fork, and then without one.
#[test]
fn rivals_that_share_a_turn_both_keep_the_fast_path() {
    for lanes in [LanePlan::Fixed(3), LanePlan::Sparing(3, 1000)] {
        let mut cluster = Script::with(Plan { lanes, ..three_lanes() });
        [4, 5].into_iter().for_each(|machine| commit_abreast(&mut cluster, machine));
        let slow_paths = cluster.count(Event::SlowPath);
        (1..=3).for_each(|machine| cluster.pause(machine, ms(3)));
        let late = cluster.hold(|parcel| parcel.from.0 == 4);
        let calls = [4, 5].map(|machine| {
            let call = cluster.append(machine, &["k0"]);
            cluster.run_for(ms(1));
            call
        });
        cluster.lift(late);
        calls.into_iter().for_each(|call| assert!(cluster.await_reply(call).is_ok()));
        assert_eq!(cluster.count(Event::SlowPath), slow_paths);
        cluster.finish();
    }
}

/// `L-unsynced`.
#[test]
fn the_votes_of_every_lane_wait_for_the_one_sync() {
    let mut cluster = Script::with(three_lanes());
    commit_abreast(&mut cluster, 4);
    let votes = cluster.hold_messages(|_, message| matches!(message, Message::Proposer(..)));
    (1..=3).for_each(|machine| cluster.stall_journal(machine, ms(30)));
    let calls = LISTS.map(|list| cluster.append(4, &[list]));
    cluster.run_for(ms(25));
    assert!(cluster.held(votes).is_empty());
    cluster.lift(votes);
    calls.into_iter().for_each(|call| assert!(cluster.await_reply(call).is_ok()));
    cluster.finish();
}

/// `L-early-echo`. A lane has its replicas work after every few messages, and the echo is read before any of those.
#[test]
fn an_echo_counts_only_behind_the_notices_that_the_lanes_have_queued() {
    let mut cluster = Script::with(three_lanes());
    cluster.commit(2, &["k0"]);
    let late = cluster.hold(|parcel| parcel.to.0 == 1 && parcel.from.0 == 2);
    cluster.hold(|parcel| parcel.to.0 == 1 && parcel.from.0 == 3);
    (0..30).for_each(|_| cluster.commit(2, &["k0"]));
    let read = cluster.get(1, &["k0"]);
    let is_echo = |message| matches!(message, Message::Echo(_));
    let before = cluster.held(late).len();
    cluster.run_until(|cluster| {
        cluster.held(late)[before..].iter().any(|one| one.envelope.messages().any(is_echo))
    });
    cluster.pause(1, ms(2));
    cluster.lift(late);
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(read) else { panic!("the read has failed") };
    assert!(results[0].entries[0].1.value.ends_with(b",30,31,"));
    assert_eq!(cluster.count(Event::Read), 1);
    cluster.finish();
}

/// `L-overtaking`. No lane takes the start of a stream, and a notice that came before that would be ignored.
#[test]
fn a_notice_stays_behind_a_message_that_its_lane_has_left_for_after_the_join() {
    let mut cluster = Script::with(three_lanes());
    let gap = cluster.discard(|parcel| parcel.to.0 == 1 && parcel.from.0 == 2);
    cluster.commit(4, &["k0"]);
    cluster.run_for(ms(20));
    cluster.lift(gap);
    let start =
        cluster.hold_messages(|_, message| matches!(message, Message::Range(_, ToRange::Subscribed { .. })));
    cluster.commit(4, &["k0"]);
    cluster.run_until(|cluster| !cluster.held(start).is_empty());
    cluster.hold(|parcel| parcel.to.0 == 1 && parcel.from.0 != 2);
    cluster.commit(4, &["k0"]);
    let newest = cluster.read(2, "k0");
    cluster.pause(1, ms(2));
    cluster.lift(start);
    cluster.run_for(ms(3));
    assert_eq!(cluster.read(1, "k0"), newest);
    cluster.finish();
}

/// `L-offsets`, `L-spill-in-lane`. The blocks are made from the ring, where each lane's facts lie behind the earlier lanes'.
#[test]
fn a_straggler_gets_the_effects_that_each_lane_has_journaled() {
    for versions in SERVED {
        let mut cluster = Script::with(Plan { versions, ..three_lanes() });
        let away = cluster.isolate(&[3]);
        (0..5).for_each(|_| commit_abreast(&mut cluster, 4));
        cluster.run_for(FORGETTING);
        cluster.lift(away);
        assert_all_store(&mut cluster, 5);
        assert!(cluster.count(Event::BlockReplayed) >= 3);
        cluster.finish();
    }
}

/// `L-no-edits`.
#[test]
fn a_journal_with_checkpoints_is_replayed_by_any_number_of_lanes() {
    let mut plan = Plan { lanes: LanePlan::Varying, ..three_lanes() };
    plan.limits.checkpoint_bytes = 8 << 10;
    let mut cluster = Script::with(plan);
    for _ in 0..6 {
        (0..10).for_each(|_| commit_abreast(&mut cluster, 1));
        restart(&mut cluster, &[1, 2, 3]);
        cluster.run_for(ms(500));
    }
    assert_all_store(&mut cluster, 60);
    assert!(cluster.count(Event::Checkpoint) > 6 && cluster.count(Event::TakenInLane) > 0);
    cluster.finish();
}

/// Machine 1 reads the attempts, and then the maps, in one turn. Machine 2 has stored nothing of either half.
#[test]
fn ranges_of_different_lanes_merge_with_their_queued_input_and_unstored_writes() {
    let mut cluster = Script::with(three_lanes());
    cluster.stall_store(2, ms(3000));
    commit_abreast(&mut cluster, 4);
    cluster.pause(1, ms(100));
    commit_abreast(&mut cluster, 4);
    cluster.propose(OPERATOR, Change::Merge(RangeId(2), RangeId(3)));
    cluster.run_until(|cluster| cluster.map().range_of(b"k1").id == cluster.map().range_of(b"k2").id);
    commit_abreast(&mut cluster, 4);
    restart(&mut cluster, &[1]);
    assert_all_store(&mut cluster, 3);
    cluster.finish();
}

/// `L-heavy-in-lane`.
#[test]
fn heavy_attempts_of_all_lanes_take_turns_at_the_room_of_their_node() {
    let mut plan = unbundled(three_lanes());
    plan.limits.unstored_bytes = 1 << 20;
    let mut cluster = Script::with(plan);
    let keys = LISTS.map(|list| Key::new(format!("{list}/large")));
    let append = |cluster: &mut Script, key: &Key, bytes| {
        cluster.write(4, vec![], vec![Operation::Append(key.clone(), Value::new(vec![b'x'; bytes]))])
    };
    for key in &keys {
        let call = append(&mut cluster, key, 40_000);
        cluster.await_reply(call).unwrap();
    }
    cluster.run_for(ms(200));
    let applied = cluster.count(Event::Applied);
    (1..=3).for_each(|machine| cluster.stall_store(machine, ms(100)));
    let calls = Vec::from_iter(keys.iter().cycle().take(12).map(|key| append(&mut cluster, key, 1)));
    cluster.run_for(ms(50));
    // The second is over a node's 64 KiB of computed writes.
    assert_eq!(cluster.count(Event::Applied) - applied, 2 * 3);
    calls.into_iter().for_each(|call| assert!(cluster.await_reply(call).is_ok()));
}

/// `L-late-discount`. The delegate is 5, and three of five are a quorum. It reads the word of 4, and of its restart, in one turn.
#[test]
fn a_queued_word_is_taken_back_when_its_sender_has_restarted() {
    for restarts in [false, true] {
        let mut plan = plan(&[&[1, 2, 3, 11, 12], &[2, 3, 4, 5, 6]]);
        plan.timing.fence = ms(2000);
        let mut cluster = settled(Plan { tallies: true, lanes: LanePlan::Fixed(2), ..plan });
        let covered = watch(&mut cluster, |parcel, message| parcel.from.0 == 5 && is_covered(message));
        cluster.discard_messages(|parcel, message| parcel.from.0 <= 3 && is_applied(message));
        let word = cluster.hold_messages(|parcel, message| parcel.from.0 == 4 && is_applied(message));
        let (_, last) =
            write_until(&mut cluster, |parcel, message| parcel.from.0 == 6 && is_applied(message));
        cluster.run_for(ms(20));
        assert!(!cluster.held(word).is_empty());
        cluster.pause(5, ms(130));
        cluster.lift(word);
        cluster.run_for(ms(1));
        if restarts {
            cluster.crash(4);
            cluster.start(4);
        }
        cluster.run_for(ms(100));
        // The new incarnation's own packets wait for an answer, so the news comes with the probe of this read.
        cluster.get(2, &["k1.other"]);
        cluster.run_for(ms(40));
        cluster.lift(last);
        cluster.run_for(ms(100));
        assert_eq!(covered.get(), usize::from(!restarts));
        cluster.finish();
    }
}

/// `L-late-discount`. Machine 4 reads the vote of 2, and then those that tell of its restart, in one turn.
#[test]
fn a_queued_vote_is_taken_back_when_its_voter_has_restarted() {
    let mut cluster = Script::with(three_lanes());
    commit_abreast(&mut cluster, 4);
    cluster.run_for(FORGETTING);
    let late = cluster.hold(|parcel| parcel.from.0 == 4 && parcel.to.0 != 2);
    let vote = cluster.hold_messages(|_, message| matches!(message, Message::Proposer(..)));
    let call = cluster.append(4, &["k0"]);
    cluster.run_until(|cluster| !cluster.held(vote).is_empty());
    cluster.pause(4, ms(130));
    cluster.lift(vote);
    cluster.run_for(ms(1));
    cluster.crash(2);
    cluster.start(2);
    cluster.run_for(ms(100));
    cluster.lift(late);
    assert!(cluster.await_reply(call).is_ok());
    assert_eq!(cluster.report(4).counters.get(Event::AnswerDiscounted), 1);
    cluster.finish();
}

/// `L-remote-read`. Whether the replica here will have the results can be asked only between forks.
#[test]
fn a_read_that_came_in_a_forked_turn_is_left_to_the_replica_of_its_coordinator() {
    for verifies_all_writes in [false, true] {
        let mut cluster =
            Script::with(Plan { verifies_all_writes, versions: Versions::Newest, ..three_lanes() });
        commit_abreast(&mut cluster, 1);
        cluster.run_for(FORGETTING);
        let results = watch(&mut cluster, |_, message| gives_part(message));
        let read = cluster.get(1, &LISTS);
        assert!(cluster.await_reply(read).is_ok());
        cluster.run_for(ms(100));
        assert_eq!(results.get() > 0, verifies_all_writes);
        cluster.finish();
    }
}

/// `L-deaf-recovery`.
#[test]
fn the_replies_to_a_recovery_are_left_for_after_the_join() {
    let mut cluster = Script::with(three_lanes());
    commit_abreast(&mut cluster, 4);
    let losses = cluster
        .discard_messages(|parcel, message| parcel.to.0 == 4 && matches!(message, Message::Proposer(..)));
    cluster.append(4, &LISTS);
    cluster.run_for(ms(5));
    cluster.kill(4);
    cluster.run_for(FORGETTING);
    assert!(LISTS.iter().all(|list| cluster.stored_value(1, list).unwrap().matches(',').count() == 2));
    cluster.lift(losses);
    cluster.finish();
}

/// `L-stale-timing`. The parts take longer than any set patience, but no longer than the votes.
#[test]
fn a_branch_goes_by_the_round_that_its_node_has_measured_since_the_first_fork() {
    let mut cluster = Script::with(three_lanes());
    commit_abreast(&mut cluster, 4);
    assert!(cluster.count(Event::TurnForked) > 0);
    (1..=3).for_each(|machine| cluster.delay(machine, ms(25)));
    (0..80).for_each(|_| commit_abreast(&mut cluster, 4));
    let [delegated, bypassed] =
        [Event::Delegated, Event::DelegatesBypassed].map(|event| cluster.count(event));
    commit_abreast(&mut cluster, 4);
    assert!(cluster.count(Event::Delegated) > delegated);
    assert_eq!(cluster.count(Event::DelegatesBypassed), bypassed);
    cluster.finish();
}
