//! Deadlines and timestamps against the true time, when one machine has lost track of it.

use tessera_model::{
    Answer, Failure, Guard, Key, Operation, Request, Scan, Span, Timestamp, Transaction, Value, Verdict,
};

use tessera_protocol::report::Event;

use super::*;

const HOUR_MS: i64 = 3_600_000;
const DECLINED: Result<Verdict, Failure> = Ok(Verdict::GuardFailed(0));

/// Twelve machines in three zones, of which the first is 1, 4, 7 and 10.
fn zoned() -> Script {
    zoned_on(&[1, 2, 3])
}

fn zoned_on(replicas: &[u32]) -> Script {
    let mut cluster = Script::with(Plan { zones: 3, ..plan(&[replicas]) });
    cluster.commit(1, &["k0"]);
    cluster.run_for(FORGETTING);
    cluster
}

fn before(until: Timestamp) -> Vec<Guard> {
    vec![Guard::before(until.0 / 1_000_000)]
}

fn capture(cluster: &mut Script, machine: u32, until: Timestamp) -> usize {
    let word = Value::new(format!("{},", cluster.true_time().0));
    cluster.write(machine, before(until), vec![Operation::Append(Key::new("k0"), word)])
}

fn verdict(cluster: &mut Script, call: usize) -> Result<Verdict, Failure> {
    match cluster.await_reply(call)? {
        Answer::Ran { outcome, .. } | Answer::Recorded(outcome) => Ok(outcome.verdict),
        Answer::NotSeen => unreachable!(),
    }
}

/// Machine 1 starts again, and hears its own zone for so long before the others.
fn restart_beside_its_zone(
    cluster: &mut Script,
    alone: Duration,
    send: impl FnOnce(&mut Script) -> usize,
) -> usize {
    cluster.kill(1);
    cluster.run_for(ms(5000));
    let distant = cluster.hold(|parcel| parcel.to.0 == 1 && parcel.from.0 % 3 != 1);
    cluster.start(1);
    cluster.run_for(ms(10));
    let call = send(cluster);
    cluster.run_for(alone);
    cluster.lift(distant);
    call
}

/// `deadline-beside-a-stamp`. No probe is answered, and replicas of either version judge the guard.
#[test]
fn only_a_bound_on_the_timestamp_asks_no_clock() {
    for (versions, keys) in SERVED.into_iter().flat_map(|it| [(it, &["k0"][..]), (it, &["k0", "k1"])]) {
        let mut cluster = Script::with(Plan { versions, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) });
        cluster.commit(7, &["k0", "k1"]);
        let echoes = cluster
            .discard_messages(|parcel, message| parcel.to.0 == 7 && matches!(message, Message::Echo(_)));
        let now = cluster.true_time().0 / 1_000_000;
        let (ahead, passed) = (Guard::stamped_before(now + 10_000), Guard::stamped_before(now - 1));
        let guards = [vec![ahead.clone()], vec![passed], vec![ahead, Guard::before(now + 10_000)]];
        let [timely, late, strict] = guards.map(|guards| {
            let word = Value::new(format!("{},", cluster.true_time().0));
            let appends = keys.iter().map(|key| Operation::Append(Key::new(key), word.clone()));
            let call = cluster.write(7, guards, appends.collect());
            cluster.run_for(ms(3));
            call
        });
        assert_eq!([timely, late, strict].map(|call| cluster.reply(call).is_some()), [true, true, false]);
        cluster.lift(echoes);
        let verdicts = [timely, late, strict].map(|call| verdict(&mut cluster, call));
        assert_eq!(verdicts, [Ok(Verdict::Committed), DECLINED, Ok(Verdict::Committed)]);
        cluster.finish();
    }
}

#[test]
fn a_restarted_node_declines_a_late_capture() {
    let mut cluster = zoned();
    let until = cluster.true_time();
    let call = restart_beside_its_zone(&mut cluster, ms(5), |cluster| capture(cluster, 1, until));
    assert_eq!(verdict(&mut cluster, call), DECLINED);
    cluster.finish();
}

#[test]
fn a_restarted_node_stamps_nothing_until_another_zone_has_told_the_time() {
    let mut cluster = zoned();
    let call = restart_beside_its_zone(&mut cluster, ms(5), |cluster| cluster.append(1, &["k0"]));
    assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    assert!(cluster.latest_answered() + ms(100) > cluster.true_time());
    cluster.finish();
}

#[test]
fn a_resumed_machine_declines_a_late_capture_even_if_its_wall_clock_stood_still() {
    for (length, stops_wall) in [(8000, false), (8000, true), (600, false), (600, true)] {
        let mut cluster = zoned();
        let until = cluster.true_time() + ms(300);
        cluster.suspend(1, ms(length), stops_wall);
        let deaf = cluster.discard(|parcel| parcel.to.0 == 1);
        cluster.run_for(ms(length - 1));
        cluster.lift(deaf);
        let call = capture(&mut cluster, 1, until);
        assert_eq!(verdict(&mut cluster, call), DECLINED, "{length} ms, {stops_wall}");
        cluster.finish();
    }
}

#[test]
fn a_deadline_without_a_key_is_not_left_to_a_machine_that_stood_still() {
    let mut cluster = zoned();
    let until = cluster.true_time() + ms(300);
    cluster.suspend(1, ms(8000), true);
    let deaf = cluster.discard(|parcel| parcel.to.0 == 1);
    cluster.run_for(ms(7999));
    cluster.lift(deaf);
    let call =
        cluster.submit(1, Request::Transact(Transaction { guards: before(until), ..Transaction::default() }));
    assert_eq!(verdict(&mut cluster, call), DECLINED);
    cluster.finish();
}

/// Machine 1 has stood still, and is sent a late capture. Only machine 2 can make a majority with it.
#[test]
fn a_replica_that_restarts_does_not_follow_a_slow_clocks_vote() {
    let mut cluster = zoned();
    let until = cluster.true_time() + ms(300);
    cluster.suspend(1, ms(8000), true);
    let apart = cluster.isolate(&[1]);
    cluster.run_for(ms(7999));
    let call = capture(&mut cluster, 1, until);
    cluster.run_for(ms(5));
    (1..=3).for_each(|machine| cluster.kill(machine));
    cluster.lift(apart);
    (1..=2).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(5000));
    let again = cluster.submit(2, cluster.request(call));
    assert_eq!(verdict(&mut cluster, again), DECLINED);
    assert_eq!(cluster.count(Event::VoteRecollected), 0, "a late capture gets not even one vote");
    cluster.start(3);
    cluster.finish();
}

/// After a power cut, neither of the others could tell that it has not voted for the capture in time.
#[test]
fn replicas_that_lose_power_do_not_follow_a_slow_clocks_vote() {
    let mut cluster = zoned();
    let until = cluster.true_time() + ms(300);
    cluster.suspend(1, ms(8000), true);
    let apart = cluster.isolate(&[1]);
    cluster.run_for(ms(7999));
    let call = capture(&mut cluster, 1, until);
    cluster.run_for(ms(5));
    cluster.kill(1);
    (2..=3).for_each(|machine| cluster.crash(machine));
    cluster.lift(apart);
    (1..=3).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(5000));
    let again = cluster.submit(2, cluster.request(call));
    assert_eq!(verdict(&mut cluster, again), DECLINED);
    cluster.finish();
}

/// The capture took the fast path in time, and the replica that restarts after the deadline has lost its vote.
#[test]
fn a_lost_vote_is_cast_again_after_the_deadline() {
    for is_trusted in [false, true] {
        let mut cluster = zoned();
        cluster.back_up(2);
        let untold = cluster.discard_messages(|_, message| {
            !matches!(
                message,
                Message::Share(_, ToShare::PreAccept(_))
                    | Message::Proposer(..)
                    | Message::Probe(_)
                    | Message::Echo(_)
            )
        });
        let until = cluster.true_time() + ms(300);
        let fast_paths = cluster.count(Event::FastPath);
        let call = capture(&mut cluster, 4, until);
        cluster.run_for(ms(2));
        assert_eq!(cluster.count(Event::FastPath), fast_paths + 1);
        (1..=4).for_each(|machine| cluster.crash(machine));
        cluster.lift(untold);
        cluster.roll_back(2);
        cluster.run_for(ms(1000));
        (1..=2).for_each(|machine| cluster.start(machine));
        if is_trusted {
            cluster.run_for(ms(1000));
            (1..=2).for_each(|machine| cluster.overrule(machine, cluster.word_for(machine)));
            cluster.run_for(ms(5000));
        }
        (3..=4).for_each(|machine| cluster.start(machine));
        cluster.run_for(ms(5000));
        let again = cluster.submit(1, cluster.request(call));
        assert_eq!(verdict(&mut cluster, again), Ok(Verdict::Committed));
        cluster.finish();
    }
}

#[test]
fn a_resumed_machine_stamps_by_the_present() {
    let mut cluster = zoned();
    cluster.suspend(1, ms(8000), false);
    let deaf = cluster.discard(|parcel| parcel.to.0 == 1);
    cluster.run_for(ms(7999));
    cluster.lift(deaf);
    cluster.commit(1, &["k0"]);
    assert!(cluster.latest_answered() + ms(100) > cluster.true_time());
    cluster.finish();
}

#[test]
fn a_deadline_between_two_clocks_is_refused_until_a_third_is_heard() {
    let mut cluster = Script::with(Plan { zones: 3, ..Plan::calm(3, &[&[1, 2, 3]]) });
    cluster.commit(1, &["k0"]);
    let until = cluster.true_time() + ms(15_000);
    (1..=3).for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(30_000));
    cluster.set_clock(2, -HOUR_MS);
    (1..=2).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));

    let keyless = Transaction { guards: before(until), ..Transaction::default() };
    let call = cluster.submit(1, Request::Transact(keyless));
    assert_eq!(verdict(&mut cluster, call), Err(Failure::TimeInDoubt));
    for machine in [1, 2] {
        let call = capture(&mut cluster, machine, until);
        assert_eq!(verdict(&mut cluster, call), Err(Failure::TimeInDoubt));
        let call = capture(&mut cluster, machine, until + ms(60_000));
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    }
    cluster.start(3);
    cluster.run_for(ms(1000));
    let call = capture(&mut cluster, 2, until);
    assert_eq!(verdict(&mut cluster, call), DECLINED);
    cluster.finish();
}

/// The second call waits for the first, and goes on by itself when that is refused.
#[test]
fn a_late_resend_is_checked_as_its_first_call_was() {
    let mut cluster = Script::with(Plan { zones: 3, ..Plan::calm(3, &[&[1, 2, 3]]) });
    cluster.commit(1, &["k0"]);
    let until = cluster.true_time() + ms(15_000);
    (1..=3).for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(30_000));
    cluster.set_clock(2, -HOUR_MS);
    (1..=2).for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(3000));
    let call = capture(&mut cluster, 2, until);
    let resend = cluster.submit(2, cluster.request(call));
    for call in [call, resend] {
        assert_eq!(verdict(&mut cluster, call), Err(Failure::TimeInDoubt));
    }
    assert_eq!(cluster.count(Event::Joined), 1);
    cluster.start(3);
    cluster.finish();
}

/// Most clocks that run are slow, but they are all in one zone.
#[test]
fn a_slow_zone_does_not_outvote_the_only_other_that_runs() {
    let mut cluster = zoned();
    let until = cluster.true_time() + ms(15_000);
    (1..=12).for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(30_000));
    for machine in [1, 4, 7, 10] {
        cluster.set_clock(machine, -HOUR_MS);
        cluster.start(machine);
    }
    cluster.start(2);
    cluster.run_for(ms(5000));
    let call = capture(&mut cluster, 1, until);
    assert_eq!(verdict(&mut cluster, call), Err(Failure::TimeInDoubt));
}

#[test]
fn one_fast_clock_beside_a_stopped_replica_refuses_no_deadline() {
    let mut cluster = zoned();
    cluster.set_clock(2, 60_000);
    cluster.run_for(ms(3000));
    cluster.kill(3);
    for machine in [1, 2, 4, 5, 6] {
        let now = cluster.true_time();
        let call = capture(&mut cluster, machine, now + ms(10_000));
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
        let call = capture(&mut cluster, machine, now - ms(200));
        assert_eq!(verdict(&mut cluster, call), DECLINED);
    }
    cluster.start(3);
    cluster.finish();
}

#[test]
fn one_fast_clock_ends_no_hold_early() {
    let mut cluster = zoned();
    cluster.set_clock(1, HOUR_MS);
    for machine in [1, 2, 4] {
        let until = cluster.true_time() + ms(500);
        let call = capture(&mut cluster, machine, until);
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    }
    cluster.finish();
}

#[test]
fn one_fast_clock_and_one_slow_disk_refuse_no_deadline() {
    let mut cluster = zoned();
    cluster.set_clock(1, HOUR_MS);
    for machine in [1, 2, 3, 4] {
        let until = cluster.true_time() + ms(60_000);
        cluster.stall_journal(3, ms(30));
        let call = capture(&mut cluster, machine, until);
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    }
    cluster.finish();
}

/// `floor-names-no-time`. While 3 is awaited, the others have their floor but forget nothing.
#[test]
fn a_call_whose_first_attempt_lies_below_a_floor_commits() {
    for wait in (200..1200).step_by(100) {
        let mut cluster = zoned();
        cluster.isolate(&[3]);
        cluster.set_clock(1, 1900);
        cluster.commit(1, &["k0"]);
        cluster.run_for(ms(wait));
        cluster.commit(5, &["k0"]);
    }
}

/// Its write raises the range's floor past the others' clocks.
#[test]
fn one_clock_that_is_a_little_fast_aborts_no_call() {
    for (wait, machine) in (0..200).step_by(5).zip([2, 5].into_iter().cycle()) {
        let mut cluster = zoned();
        cluster.set_clock(1, 1500);
        cluster.commit(1, &["k0"]);
        cluster.run_for(ms(wait));
        cluster.commit(machine, &["k0"]);
    }
}

/// The monitor fails any write whose timestamp is ahead.
#[test]
fn a_clock_source_that_runs_fast_moves_no_timestamp() {
    for (gain, pause) in [(5, 1), (5, 100), (30, 10)] {
        let mut cluster = zoned();
        cluster.jump_clock_source(1, ms(2500));
        for step in 0..2000 {
            cluster.jump_clock_source(1, ms(gain));
            cluster.run_for(ms(10));
            if step % pause == 0 {
                (1..=2).for_each(|machine| cluster.commit(machine, &["k0"]));
            }
        }
        let newest = cluster.stored_rows(2).iter().map(|(_, row)| row.version.at).max().unwrap();
        assert!(newest < cluster.true_time() + ms(1000), "{newest:?} at {:?}", cluster.true_time());
        let until = cluster.true_time() + ms(2000);
        let call = capture(&mut cluster, 2, until);
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
        cluster.finish();
    }
}

/// Machine 1 takes calls for 15 s, with a clock source that runs half again as fast.
fn run_fast(cluster: &mut Script) {
    for step in 0..1500 {
        cluster.jump_clock_source(1, ms(5));
        cluster.run_for(ms(10));
        if step % 20 == 0 {
            cluster.append(1, &["k0"]);
        }
    }
}

/// Its old samples of those that it no longer hears run as fast as it does.
fn captures_after_a_fast_clock_source_has_lost(mut cluster: Script, unheard: &[u32]) {
    cluster.jump_clock_source(1, ms(2500));
    cluster.commit(1, &["k0"]);
    cluster.run_for(ms(3000));
    let apart = cluster.cut(&[1], unheard);
    run_fast(&mut cluster);
    cluster.lift(apart);
    run_fast(&mut cluster);
    let until = cluster.true_time() + ms(2000);
    let call = capture(&mut cluster, 2, until);
    assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    cluster.finish();
}

#[test]
fn a_fast_clock_source_that_is_cut_off_moves_no_timestamp() {
    captures_after_a_fast_clock_source_has_lost(zoned(), &Vec::from_iter(2..=12));
}

#[test]
fn a_fast_clock_source_moves_no_timestamp_though_its_zone_could_serve_alone() {
    for unheard in [Vec::from_iter(2..=12), Vec::from_iter((2..=12).filter(|machine| machine % 3 != 1))] {
        captures_after_a_fast_clock_source_has_lost(zoned_on(&[1, 2, 4]), &unheard);
    }
}

#[test]
fn a_fast_clock_source_that_hears_only_one_other_zone_moves_no_timestamp() {
    captures_after_a_fast_clock_source_has_lost(zoned(), &[3, 6, 9, 12]);
}

/// Machine 4 hears no other zone, so its samples of their clocks run as fast as it does. Its calls still get votes.
#[test]
fn a_fast_clock_source_adds_nothing_to_the_tolerance() {
    for (ahead, gain) in [(1900, 5), (1900, 30), (0, 70)] {
        let mut cluster = zoned();
        cluster.set_clock(4, ahead);
        cluster.commit(4, &["k0"]);
        let deaf = cluster.hold(|parcel| parcel.to.0 == 4 && parcel.from.0 % 3 != 1);
        for _ in 0..2800 / (gain + 10) {
            cluster.jump_clock_source(4, ms(gain));
            cluster.append(4, &["k0"]);
            cluster.run_for(ms(10));
        }
        cluster.lift(deaf);
        cluster.commit(2, &["k0"]);
        assert!(cluster.latest_answered() <= cluster.true_time() + ms(2000), "{ahead} ms, {gain} ms");
        cluster.finish();
    }
}

/// The other zones have nodes enough for a majority, but no longer the replicas.
#[test]
fn a_zone_that_was_given_a_majority_keeps_its_time() {
    let mut cluster = zoned_on(&[1, 2, 4]);
    (1..=12).filter(|machine| machine % 3 != 1).for_each(|machine| cluster.kill(machine));
    cluster.run_for(ms(20_000));
    for machine in [1, 7] {
        cluster.commit(machine, &["k0"]);
        assert!(cluster.latest_answered() + ms(100) > cluster.true_time());
    }
}

#[test]
fn timestamps_come_back_after_one_clock_was_a_little_fast() {
    let mut cluster = zoned();
    cluster.set_clock(1, 1900);
    (1..=3).for_each(|machine| cluster.commit(machine, &["k0"]));
    cluster.set_clock(1, 0);
    for _ in 0..160 {
        (1..=3).for_each(|machine| cluster.commit(machine, &["k0"]));
        cluster.run_for(ms(100));
    }
    assert!(cluster.latest_answered() < cluster.true_time());
    cluster.finish();
}

#[test]
fn a_retention_that_reaches_back_before_1970_moves_no_timestamp() {
    for years in [100, 1000] {
        let mut plan = plan(&[&[1, 2, 3]]);
        plan.settings.retention = Duration::from_secs(years * 365 * 86_400);
        let mut cluster = Script::with(plan);
        let until = cluster.true_time() + ms(500);
        let call = capture(&mut cluster, 1, until);
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
        cluster.finish();
    }
}

#[test]
fn a_scan_with_a_deadline_needs_no_range_that_it_does_not_read() {
    let mut cluster = cluster(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.commit(4, &["k1"]);
    [1, 2].into_iter().for_each(|machine| cluster.kill(machine));
    let scan = |start, end| {
        let span = Span { start: Key::new(start), end: Key::new(end) };
        Operation::Scan(Scan { span, limit: 5, reverse: false })
    };
    for operations in [vec![scan("k1", "k1z")], vec![scan("k0", "k0"), scan("k1", "k1z")]] {
        let guards = before(cluster.true_time() + ms(60_000));
        let call = cluster.submit(4, Request::Transact(Transaction { id: None, guards, operations }));
        assert_eq!(verdict(&mut cluster, call), Ok(Verdict::Committed));
    }
    cluster.finish();
}
