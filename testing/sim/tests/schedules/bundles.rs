//! Requests that reach a node in one turn, and share an attempt. A story names the mutants that it catches.
//!
//! `k0` and `k1` begin at 100, and lie in different ranges.

use tessera_model::{
    Answer, Failure, Guard, Key, Operation, Outcome, Request, Test, Transaction, VALUE_BYTES_MAX, Value,
    Verdict,
};
use tessera_protocol::report::Event;
use tessera_sim::{Fault, Trace};

use super::tallies::{add, decision, leave_in_doubt, opened, stored, verdict};
use super::*;

pub const DONE: Verdict = Verdict::Committed;
pub const DECLINED: Verdict = Verdict::GuardFailed(0);

fn bank() -> Script {
    opened(plan(&[&[1, 2, 3], &[5, 6, 7]]))
}

pub fn guard(key: &str, test: Test) -> Vec<Guard> {
    vec![Guard { key: Key::new(key), test }]
}

pub fn put(key: &str, value: i64) -> Operation {
    Operation::Put(Key::new(key), value.into())
}

fn add_exactly(cluster: &mut Script, machine: u32, key: &str) -> usize {
    cluster.write(machine, vec![], vec![Operation::Add(Key::new(key), 1)])
}

type Kind = fn(Key, i64) -> Operation;

pub fn pay(
    cluster: &mut Script,
    machine: u32,
    kind: Kind,
    (payer, payee, amount): (&str, &str, i64),
) -> usize {
    let adds = vec![kind(Key::new(payer), -amount), kind(Key::new(payee), amount)];
    cluster.write(machine, guard(payer, Test::AtLeast(amount)), adds)
}

#[track_caller]
pub fn outcome(cluster: &mut Script, call: usize) -> Outcome {
    match cluster.await_reply(call) {
        Ok(Answer::Ran { outcome, .. }) => outcome,
        reply => panic!("{reply:?}"),
    }
}

/// The integers in its results.
#[track_caller]
fn sums(cluster: &mut Script, call: usize) -> Vec<i64> {
    let reply = cluster.await_reply(call);
    let Ok(Answer::Ran { results, .. }) = reply else { panic!("{reply:?}") };
    results.iter().flat_map(|result| &result.entries).filter_map(|(_, row)| row.value.integer()).collect()
}

/// Bundles, their riders, and those that then needed attempts of their own.
fn counts(cluster: &Script) -> [u64; 3] {
    [Event::Bundle, Event::Rider, Event::RiderRetried].map(|event| cluster.count(event))
}

/// `B1-one-version`.
#[test]
fn each_rider_has_a_version_of_its_own_in_the_order_of_execution() {
    let mut cluster = bank();
    let calls = [(); 3].map(|()| add_exactly(&mut cluster, 1, "k0"));
    assert_eq!(calls.map(|call| sums(&mut cluster, call)), [[101], [102], [103]]);
    assert_eq!(counts(&cluster), [1, 3, 0]);
    let [first, second, last] = calls.map(|call| outcome(&mut cluster, call).version.unwrap().to_bytes());
    assert!(first < second && second < last);

    let swaps = [first, last, last]
        .map(|version| cluster.write(4, guard("k0", Test::Version(Value::new(version))), vec![put("k0", 0)]));
    assert_eq!(swaps.map(|call| verdict(&mut cluster, call)), [DECLINED, DONE, DECLINED]);
    assert_eq!(counts(&cluster), [2, 6, 0]);
    cluster.finish();
}

/// `B1-put-spares-read`, `B1-failed-rider-writes`.
#[test]
fn a_rider_sees_nothing_of_an_earlier_one_that_failed() {
    let mut cluster = bank();
    let overflow = vec![put("k0", 1), Operation::Add(Key::new("k0"), i64::MAX)];
    let failed = cluster.write(1, vec![], overflow);
    let later = add_exactly(&mut cluster, 1, "k0");
    assert_eq!(verdict(&mut cluster, failed), Verdict::OperationFailed(1));
    assert_eq!((sums(&mut cluster, later), counts(&cluster)), (vec![101], [1, 2, 0]));
    cluster.finish();
}

/// `B2-same-id-twice`.
#[test]
fn an_id_runs_once_though_its_resend_and_a_misuse_of_it_come_in_the_same_turn() {
    let mut cluster = cluster(&[&[1, 2, 3]]);
    let [_, original] = [(); 2].map(|()| cluster.append(1, &["k0"]));
    let resends = [(); 8].map(|()| cluster.submit(1, cluster.request(original)));
    let recorded = Ok(Answer::Recorded(outcome(&mut cluster, original)));
    resends.into_iter().for_each(|call| assert_eq!(cluster.await_reply(call), recorded));

    let fresh = cluster.append(4, &["k0"]);
    let late = cluster.submit(4, cluster.request(original));
    let id = cluster.request(original).id().cloned();
    let misuse = Transaction {
        id,
        guards: vec![],
        operations: vec![Operation::Append(Key::new("k0"), Value::new("9,"))],
    };
    let misuse = cluster.submit(4, Request::Transact(misuse));
    assert_eq!(cluster.await_reply(misuse), Err(Failure::IdReused));
    assert_eq!((cluster.await_reply(late), verdict(&mut cluster, fresh)), (recorded, DONE));
    assert_eq!(cluster.read(1, "k0"), "1,2,3,");
    assert_eq!(counts(&cluster), [2, 4, 0]);
    cluster.finish();
}

/// Outcomes are kept for two seconds. Returns the call of one that is there.
fn forgetful() -> (Script, usize) {
    let mut plan = plan(&[&[1, 2, 3], &[5, 6, 7]]);
    plan.faults.push((Fault::ShortRetention, 0));
    (plan.settings.retention, plan.limits.checkpoint_bytes) = (ms(2000), 2 << 10);
    let mut cluster = Script::traced(plan, Trace::default());
    let payment = cluster.append(1, &["k0"]);
    assert_eq!(verdict(&mut cluster, payment), DONE);
    (cluster, payment)
}

fn keep_busy(cluster: &mut Script) {
    for number in 0..300 {
        cluster.commit(1, &[&format!("k0.{number}")]);
        cluster.run_for(ms(50));
    }
}

/// `B2-expired-rides`.
#[test]
fn an_expired_id_is_refused_alone() {
    let (mut cluster, payment) = forgetful();
    keep_busy(&mut cluster);
    let fresh = [(); 2].map(|()| cluster.append(1, &["k0"]));
    let expired = cluster.submit(1, cluster.request(payment));
    assert_eq!(cluster.await_reply(expired), Err(Failure::IdExpired));
    assert_eq!((fresh.map(|call| verdict(&mut cluster, call)), counts(&cluster)), ([DONE; 2], [1, 2, 0]));
    cluster.finish();
}

/// `B2-newest-claim`. The resend rides with an id from the future, and waits behind a stuck transfer until its own has expired.
#[test]
fn an_outcome_is_kept_for_the_oldest_rider_of_a_bundle_that_waits() {
    let (mut cluster, payment) = forgetful();
    let stuck = cluster.withhold(7, &[1, 2, 3], |message| {
        matches!(
            message,
            Message::Share(
                _,
                ToShare::PreAccept(_) | ToShare::Accept(..) | ToShare::Decide(_) | ToShare::Delegated { .. }
            )
        )
    });
    // An id from the same millisecond as the payment's would keep that outcome by itself.
    cluster.run_for(ms(5));
    cluster.append(7, &["k0", "k1"]);
    cluster.run_for(ms(5));
    let mut id = cluster.request(payment).id().cloned().unwrap();
    id.uuid.0 = (u128::from_be_bytes(cluster.fresh_uuid().0) + (60_000 << 80)).to_be_bytes();
    let operations = vec![Operation::Append(Key::new("k0"), Value::new("3,"))];
    cluster.submit(4, Request::Transact(Transaction { id: Some(id), guards: vec![], operations }));
    cluster.submit(4, cluster.request(payment));
    keep_busy(&mut cluster);
    assert_eq!(counts(&cluster), [1, 2, 0]);
    restart(&mut cluster, &[1, 2, 3]);
    cluster.lift(stuck);
    cluster.run_for(FORGETTING);
    assert_eq!(cluster.read(1, "k0"), "1,2,3,");
    cluster.finish();
}

/// An add to `k0` has been in doubt for so long, when one turn brings requests that can pass it and requests that cannot.
/// Returns the counts at the time when the former have been answered.
fn beside_an_add_in_doubt(coordinator: u32, age: Duration) -> [u64; 3] {
    let mut cluster = bank();
    let doubt = leave_in_doubt(&mut cluster);
    cluster.crash(8);
    cluster.run_for(age);
    let first = add_exactly(&mut cluster, coordinator, "k0.a");
    let blocked = [(); 2].map(|()| add_exactly(&mut cluster, coordinator, "k0"));
    let last = add_exactly(&mut cluster, coordinator, "k0.b");
    for call in [first, last] {
        assert_eq!(verdict(&mut cluster, call), DONE);
        assert!(cluster.await_wait(call) < ms(10));
    }
    assert!(blocked.iter().all(|&call| !matches!(cluster.reply(call), Some(Ok(_)))));
    let counts = counts(&cluster);
    cluster.lift(doubt);
    cluster.finish();
    counts
}

/// `B5-coordinator-ignores-queues`.
#[test]
fn a_replica_bundles_requests_that_may_be_held_up_only_with_each_other() {
    assert_eq!(beside_an_add_in_doubt(1, Duration::ZERO), [2, 4, 0]);
}

/// `B5-voters-ignore-queues`, `B5-refusal-fails-all`.
#[test]
fn voters_refuse_a_bundle_in_which_only_some_riders_are_held_up() {
    assert_eq!(beside_an_add_in_doubt(4, ms(30)), [2, 6, 2]);
}

#[test]
fn a_bundle_of_quiet_adds_passes_an_add_in_doubt() {
    let mut cluster = bank();
    let doubt = leave_in_doubt(&mut cluster);
    let calls = [(); 2].map(|()| pay(&mut cluster, 1, Operation::QuietAdd, ("k0", "k0.a", 50)));
    assert!(cluster.await_wait(calls[0]) < ms(10));
    assert_eq!((calls.map(|call| verdict(&mut cluster, call)), counts(&cluster)), ([DONE; 2], [1, 2, 0]));
    cluster.lift(doubt);
    cluster.finish();
}

/// `B5-any-route`.
#[test]
fn transfers_to_a_silent_range_leave_no_others_in_doubt() {
    let mut cluster = bank();
    let silence = cluster.hold(|parcel| (5..=7).contains(&parcel.from.0));
    let payees = ["k1", "k0.a", "k1", "k0.b"];
    let [lost, first, _, second] = payees.map(|to| pay(&mut cluster, 1, Operation::QuietAdd, ("k0", to, 10)));
    assert_eq!([first, second].map(|call| verdict(&mut cluster, call)), [DONE; 2]);
    assert_eq!((cluster.read(2, "k0.b").as_str(), cluster.reply(lost)), ("10", None));
    assert_eq!(counts(&cluster), [2, 4, 0]);
    cluster.lift(silence);
    cluster.finish();
}

#[test]
fn a_bundle_that_is_stuck_is_reported_with_the_ids_of_all_its_riders() {
    let mut cluster = bank();
    cluster.hold(|parcel| (5..=7).contains(&parcel.from.0));
    let calls = [(); 3].map(|()| pay(&mut cluster, 4, Operation::QuietAdd, ("k0", "k1", 10)));
    cluster.run_for(ms(2));
    cluster.crash(4);
    cluster.run_for(FORGETTING);
    let stuck = cluster.node(1).stuck(10).remove(0);
    let ids = Vec::from_iter(stuck.request.into_iter().chain(stuck.more_requests));
    assert_eq!(ids, calls.map(|call| cluster.request(call).id().cloned().unwrap()));
    cluster.finish();
}

/// The first turn's requests have committed, but their replicas do not hear so until the second's have had time to pass.
/// Each adds to `k0` if that holds at least so much. Returns whether the second's passed, and the verdicts.
fn race(first: &[(i64, i64)], second: &[(i64, i64)]) -> (bool, Vec<Verdict>) {
    let mut cluster = bank();
    lose_questions_for_early_parts(&mut cluster, 4);
    let doubt = cluster.hold_messages(|parcel, message| parcel.from.0 == 4 && decision(message));
    let mut calls = vec![];
    for (machine, uses, wait) in [(4, first, ms(2)), (5, second, ms(10))] {
        calls.extend(uses.iter().map(|&(least, delta)| {
            let add = Operation::QuietAdd(Key::new("k0"), delta);
            cluster.write(machine, guard("k0", Test::AtLeast(least)), vec![add])
        }));
        cluster.run_for(wait);
    }
    let has_passed = calls.iter().any(|&call| cluster.reply(call).is_some());
    cluster.lift(doubt);
    let verdicts = calls.into_iter().map(|call| verdict(&mut cluster, call)).collect();
    assert_eq!(counts(&cluster), [1, 2, 0]);
    cluster.finish();
    (has_passed, verdicts)
}

/// `B6-net-sum`, `B6-own-window-only`.
#[test]
fn each_rider_counts_as_a_tally_of_its_own() {
    assert_eq!(race(&[(0, 50), (50, -50)], &[(50, -50)]), (true, vec![DONE; 3]));
    // The bundle adds nothing in all, but another range could fail its credit alone.
    assert_eq!(race(&[(0, 50), (0, -50)], &[(60, -60)]), (false, vec![DONE; 3]));
    assert_eq!(race(&[(0, -30)], &[(40, -40), (40, -40)]), (false, vec![DONE, DONE, DECLINED]));
    // The same two, where the first rider's own guard is too weak to hold anything back.
    assert_eq!(race(&[(-100, 50), (0, -50)], &[(60, -60)]), (false, vec![DONE; 3]));
    assert_eq!(race(&[(0, -30)], &[(0, -40), (40, -10)]), (false, vec![DONE, DONE, DECLINED]));
}

/// Three payments from `k0` to `k1`, of which the second is declined.
fn with_a_decline(kind: Kind) -> [u64; 3] {
    let mut cluster = bank();
    let calls = [10, 500, 20].map(|amount| pay(&mut cluster, 1, kind, ("k0", "k1", amount)));
    assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [DONE, DECLINED, DONE]);
    cluster.run_for(FORGETTING);
    assert_eq!([5, 6, 7].map(|machine| stored(&cluster, machine, "k1")), [Some(130); 3]);
    let counts = counts(&cluster);
    cluster.finish();
    counts
}

/// `B3-assumes-nothing`, `B3-ignores-assumptions`.
#[test]
fn a_rider_runs_again_if_it_has_read_the_write_of_one_that_the_other_range_declines() {
    assert_eq!(with_a_decline(Operation::Add), [1, 3, 1]);
}

/// `B3-tallies-assume`, `B6-sums-not-chained`.
#[test]
fn quiet_adds_do_not_depend_on_a_rider_that_the_other_range_declines() {
    assert_eq!(with_a_decline(Operation::QuietAdd), [1, 3, 0]);
}

/// `B3-keeps-sums`. The payee's replica has the other range's part before its own row, and so applies as it evaluates.
#[test]
fn a_declined_credit_leaves_no_trace_in_the_sums_of_later_riders() {
    let mut cluster = bank();
    let slow = cluster.hold(|parcel| parcel.to.0 == 5 && [6, 7].contains(&parcel.from.0));
    let calls = [500, 20].map(|amount| pay(&mut cluster, 1, Operation::QuietAdd, ("k0", "k1", amount)));
    cluster.run_for(ms(30));
    cluster.lift(slow);
    assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [DECLINED, DONE]);
    cluster.run_for(FORGETTING);
    assert_eq!(stored(&cluster, 5, "k1"), Some(120));
    cluster.finish();
}

/// `B3-any-tally-is-calm`. The first payment would empty the account, but its payee overflows.
#[test]
fn a_debit_is_not_declined_for_the_sake_of_one_that_fails_in_the_other_range() {
    let mut cluster = bank();
    let full = cluster.write(5, vec![], vec![put("k1.full", i64::MAX)]);
    assert_eq!(verdict(&mut cluster, full), DONE);
    let calls = ["k1.full", "k1"].map(|payee| pay(&mut cluster, 1, Operation::QuietAdd, ("k0", payee, 100)));
    assert_eq!(calls.map(|call| verdict(&mut cluster, call)), [Verdict::OperationFailed(1), DONE]);
    assert_eq!(counts(&cluster), [1, 2, 1]);
    cluster.finish();
}

#[test]
fn a_straggler_replays_every_delta_of_a_bundle() {
    let mut cluster = opened(Plan { backlog_bytes: 1 << 20, ..plan(&[&[1, 2, 3]]) });
    cluster.crash(3);
    let calls = [1, 2, 4].map(|delta| add(&mut cluster, 1, &[("k0", delta)]));
    assert_eq!((calls.map(|call| verdict(&mut cluster, call)), counts(&cluster)), ([DONE; 3], [1, 3, 0]));
    cluster.run_for(FORGETTING);
    cluster.start(3);
    cluster.run_for(FORGETTING);
    assert_eq!((stored(&cluster, 3, "k0"), cluster.count(Event::TallyReplayed)), (Some(107), 1));
    cluster.finish();
}

/// So many riders each read so many large values, which are the same for all or different. Returns the counts.
fn with_large_values(riders: usize, values: usize, are_shared: bool) -> [u64; 3] {
    let mut plan = Plan { tallies: true, ..plan(&[&[1, 2, 3]]) };
    // So most of the rows that are loaded ahead are dropped again.
    plan.limits.unstored_bytes = 8 * VALUE_BYTES_MAX;
    let mut cluster = Script::traced(plan, Trace::default());
    let keys = Vec::from_iter(
        (0..if are_shared { values } else { riders * values }).map(|n| Key::new(format!("k0/{n}"))),
    );
    for key in &keys {
        let call = cluster.write(
            1,
            vec![],
            vec![Operation::Put(key.clone(), Value::new(vec![b'x'; VALUE_BYTES_MAX]))],
        );
        assert_eq!(verdict(&mut cluster, call), DONE);
    }
    cluster.run_for(FORGETTING);
    let calls = Vec::from_iter(keys.chunks(values).cycle().take(riders).map(|keys| {
        let gets = keys.iter().cloned().map(Operation::Get);
        cluster.write(1, vec![], [put("k0", 1)].into_iter().chain(gets).collect())
    }));
    calls.into_iter().for_each(|call| assert_eq!(verdict(&mut cluster, call), DONE));
    counts(&cluster)
}

/// `B4-reads-all`, `B4-answers-all`.
#[test]
fn riders_that_are_each_within_the_limits_commit_though_together_they_are_not() {
    assert_eq!(with_large_values(2, 3, false), [1, 2, 2]);
    assert_eq!(with_large_values(8, 1, false), [1, 8, 8]);
    assert_eq!(with_large_values(6, 1, true), [1, 6, 6]);
}

/// `B4-never-rests`.
#[test]
fn a_rider_with_a_large_value_goes_alone_and_so_for_a_while_do_all_if_most_are_like_it() {
    let mut cluster = bank();
    let fill =
        cluster.write(1, vec![], vec![Operation::Put(Key::new("k0/large"), Value::new([b'x'; 10_000]))]);
    assert_eq!(verdict(&mut cluster, fill), DONE);
    let mut turn = |keys: &[&str]| {
        let calls = Vec::from_iter(
            keys.iter().map(|key| cluster.write(1, guard(key, Test::Exists(true)), vec![put("k0", 1)])),
        );
        calls.into_iter().for_each(|call| assert_eq!(verdict(&mut cluster, call), DONE));
        counts(&cluster)
    };
    assert_eq!(turn(&["k0", "k0/large", "k0"]), [1, 3, 1]);
    assert_eq!(turn(&["k0/large"; 2]), [2, 5, 3]);
    assert_eq!(turn(&["k0/large"; 32]), [2, 5, 3]);
    assert_eq!(turn(&["k0"; 2]), [3, 7, 3]);
    cluster.finish();
}

#[test]
fn a_long_turn_fills_several_bundles() {
    let mut cluster = bank();
    let calls = Vec::from_iter((0..150).map(|_| add_exactly(&mut cluster, 1, "k0")));
    let sums = Vec::from_iter(calls.into_iter().flat_map(|call| sums(&mut cluster, call)));
    assert_eq!((sums, counts(&cluster)), (Vec::from_iter(101..=250), [3, 150, 0]));
    cluster.finish();
}

/// `B5-reads-ride-with-writes`.
#[test]
fn reads_share_an_attempt_only_with_each_other() {
    let mut cluster = bank();
    let reads = [["k0", "k1"], ["k1", "k0.a"]].map(|keys| cluster.get(1, &keys));
    let writes = [10, 20].map(|amount| pay(&mut cluster, 1, Operation::QuietAdd, ("k0", "k1", amount)));
    assert_eq!(reads.map(|call| sums(&mut cluster, call)), [vec![100, 100], vec![100]]);
    assert_eq!((writes.map(|call| verdict(&mut cluster, call)), counts(&cluster)), ([DONE; 2], [2, 4, 0]));
    cluster.finish();
}

/// `B5-withdrawal-fails-all`.
#[test]
fn a_read_is_answered_though_its_bundle_is_withdrawn_for_the_sake_of_another() {
    let mut cluster = bank();
    let doubt = leave_in_doubt(&mut cluster);
    cluster.crash(8);
    let [blocked, free] = [["k0", "k0.a"], ["k0.a", "k0.b"]].map(|keys| cluster.get(4, &keys));
    cluster.run_for(ms(2));
    let passer = add(&mut cluster, 2, &[("k0", 20)]);
    assert_eq!([passer, free].map(|call| verdict(&mut cluster, call)), [DONE; 2]);
    assert_eq!((cluster.await_reply(blocked), counts(&cluster)), (Err(Failure::Unknown), [1, 2, 2]));
    cluster.lift(doubt);
    cluster.finish();
}

/// `B2-riders-unanswered`.
#[test]
fn all_riders_are_unknown_to_a_coordinator_that_is_cut_off_and_each_has_its_outcome() {
    let mut cluster = bank();
    cluster.discard(|parcel| parcel.to.0 == 4);
    let calls = [10, 500, 20].map(|amount| pay(&mut cluster, 4, Operation::QuietAdd, ("k0", "k1", amount)));
    cluster.run_for(ms(1));
    cluster.isolate(&[4]);
    let verdicts = calls.map(|call| {
        assert_eq!(cluster.await_reply(call), Err(Failure::Unknown));
        let resend = cluster.submit(1, cluster.request(call));
        match cluster.await_reply(resend) {
            Ok(Answer::Recorded(outcome)) => outcome.verdict,
            reply => panic!("{reply:?}"),
        }
    });
    assert_eq!((verdicts, counts(&cluster)), ([DONE, DECLINED, DONE], [1, 3, 0]));
    cluster.finish();
}
