//! Many small requests for large values load, compute and send only so much at once, and hold up nobody else.

use std::cell::Cell;
use std::rc::Rc;

use tessera_model::{Answer, Guard, Key, Operation, Request, RequestId, Test, Transaction, Value, Verdict};
use tessera_protocol::Limits;
use tessera_sim::Trace;

use super::*;

/// It holds no range.
const COORDINATOR: u32 = 4;
const LIST_BYTES: usize = 16 << 10;
/// So a node keeps 16 large lists loaded, has four on their way to its store, and 16 on their way to a peer.
const UNSTORED_BYTES: usize = 64 * LIST_BYTES;

fn list(number: usize) -> String {
    format!("k0.{number}")
}

fn fill(cluster: &mut Script, machine: u32, number: usize) {
    fill_key(cluster, machine, &list(number));
}

fn fill_key(cluster: &mut Script, machine: u32, key: &str) {
    let call = submit_large(cluster, machine, key);
    assert_committed(cluster, [call]);
}

fn fill_with(cluster: &mut Script, key: &str, bytes: usize) {
    let fill = Operation::Append(Key::new(key), Value::new("x".repeat(bytes) + ","));
    let call = cluster.write(COORDINATOR, vec![], vec![fill]);
    assert_committed(cluster, [call]);
}

fn submit_large(cluster: &mut Script, machine: u32, key: &str) -> usize {
    submit_large_to_all(cluster, machine, &[key])
}

fn submit_large_to_all(cluster: &mut Script, machine: u32, keys: &[&str]) -> usize {
    let id = Some(RequestId { home: Key::new(keys[0]), uuid: cluster.fresh_uuid() });
    let append = |key: &&str| Operation::Append(Key::new(key), Value::new("x".repeat(LIST_BYTES) + ","));
    let operations = keys.iter().map(append).collect();
    cluster.submit(machine, Request::Transact(Transaction { id, guards: vec![], operations }))
}

fn tight() -> Plan {
    let limits = Limits { unstored_bytes: UNSTORED_BYTES, ..Limits::default() };
    Plan { limits, ..Plan::calm(4, &[&[1, 2, 3], &[1, 2, 3]]) }
}

fn with_large_lists(plan: Plan, count: usize) -> Script {
    let mut cluster = Script::traced(plan, Trace::default());
    (0..count).for_each(|number| fill(&mut cluster, COORDINATOR, number));
    cluster.run_for(ms(2000));
    cluster
}

#[track_caller]
fn assert_committed(cluster: &mut Script, calls: impl IntoIterator<Item = usize>) {
    for call in calls {
        match cluster.await_reply(call) {
            Ok(Answer::Ran { outcome, .. }) => assert_eq!(outcome.verdict, Verdict::Committed),
            reply => panic!("call {call}: {reply:?}"),
        }
    }
}

/// The most such messages that machine 1 sends in 20 ms, of the next four seconds.
fn most_sent(cluster: &mut Script, is_counted: fn(&Message) -> bool) -> usize {
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    cluster.hold(move |parcel| {
        if parcel.from.0 == 1 {
            counted.set(counted.get() + parcel.envelope.messages().filter(is_counted).count());
        }
        false
    });
    let in_one_step = |_| {
        cluster.run_for(ms(20));
        sent.take()
    };
    (0..200).map(in_one_step).max().unwrap()
}

#[test]
fn small_appends_to_a_large_value_wait_for_the_store_and_nothing_else_does() {
    let mut cluster = with_large_lists(tight(), 1);
    [1, 2, 3].into_iter().for_each(|machine| cluster.stall_store(machine, ms(500)));
    let appends: Vec<_> = (0..100).map(|_| cluster.append(COORDINATOR, &[&list(0)])).collect();
    cluster.run_for(ms(50));
    let (_, pending) = cluster.node(1).journaled_bytes();
    assert!(pending < UNSTORED_BYTES as u64 / 4, "{pending} bytes wait for the store");
    let bystander = cluster.append(COORDINATOR, &["k1"]);
    assert!(cluster.await_wait(bystander) < ms(20));
    assert_committed(&mut cluster, appends);
    cluster.finish();
}

#[test]
fn small_appends_to_a_large_value_slow_down_while_the_records_take_much_memory() {
    let mut plan = tight();
    plan.limits.record_bytes = UNSTORED_BYTES;
    let mut cluster = with_large_lists(plan, 1);
    let appends: Vec<_> = (0..100).map(|_| cluster.append(COORDINATOR, &[&list(0)])).collect();
    for _ in 0..200 {
        cluster.run_for(ms(10));
        assert!(cluster.report(1).record_bytes < UNSTORED_BYTES);
    }
    assert_committed(&mut cluster, appends);
    cluster.finish();
}

#[test]
fn a_replica_is_not_slowed_down_in_what_its_peers_have_applied() {
    let mut plan = tight();
    plan.limits.record_bytes = 3 * UNSTORED_BYTES;
    plan.timing.straggler = ms(20_000);
    let mut cluster = with_large_lists(plan, 1);
    cluster.stall_store(3, ms(3000));
    // Nothing is forgotten while one replica lags, so it has just as much to remember.
    let appends: Vec<_> = (0..25).map(|_| cluster.append(COORDINATOR, &[&list(0)])).collect();
    assert_committed(&mut cluster, appends);
    cluster.run_until(|cluster| cluster.node(3).journaled_bytes().1 == 0);
    cluster.run_for(ms(50));
    assert_eq!(replica(&cluster, 3).unwrap().applied, replica(&cluster, 1).unwrap().applied);
    cluster.finish();
}

#[test]
fn heavy_attempts_keep_nothing_large_while_they_wait_for_another_range() {
    Script::with_and_without_early_parts(|| {
        const LISTS: usize = 50;
        let plan = Plan { limits: tight().limits, ..Plan::calm(7, &[&[1, 2, 3], &[5, 6, 7]]) };
        let mut cluster = with_large_lists(plan, LISTS);
        let late = cluster.hold(|parcel| parcel.from.0 > COORDINATOR && parcel.to.0 < COORDINATOR);
        let append = |number| cluster.append(COORDINATOR, &[&list(number), &format!("k1.{number}")]);
        let appends: Vec<_> = (0..LISTS).map(append).collect();
        cluster.run_for(ms(100));
        cluster.stall_store(1, ms(200));
        cluster.lift(late);
        cluster.run_for(ms(50));
        let (_, pending) = cluster.node(1).journaled_bytes();
        assert!(pending < UNSTORED_BYTES as u64 / 4, "{pending} bytes were kept, and now wait for the store");
        assert_committed(&mut cluster, appends);
        (0..LISTS).for_each(|number| assert!(cluster.read(1, &list(number)).len() > LIST_BYTES + 1));
        cluster.finish();
    });
}

#[test]
fn large_results_leave_no_faster_than_they_are_read_and_none_is_lost() {
    let mut cluster = with_large_lists(tight(), 1);
    cluster.delay(COORDINATOR, ms(15));
    let reads: Vec<_> = (0..100).map(|_| cluster.get(COORDINATOR, &[&list(0)])).collect();
    let most = most_sent(&mut cluster, gives_part);
    assert!((1..=32).contains(&most), "{most} results left at once");
    assert_committed(&mut cluster, reads);
    cluster.finish();
}

#[test]
fn large_reads_whose_coordinator_has_died_hold_up_no_writer_for_long() {
    let mut cluster = with_large_lists(tight(), 1);
    cluster.discard(|parcel| parcel.to.0 == COORDINATOR && parcel.envelope.weight() > LIST_BYTES);
    (0..100).for_each(|_| _ = cluster.get(COORDINATOR, &[&list(0)]));
    cluster.run_for(ms(5));
    cluster.crash(COORDINATOR);
    cluster.run_for(ms(2000));
    let write = cluster.append(1, &[&list(0)]);
    assert!(cluster.await_wait(write) < ms(100));
    assert_committed(&mut cluster, [write]);
}

#[test]
fn values_that_are_loaded_beyond_the_bound_are_dropped_and_loaded_again() {
    const LISTS: usize = 100;
    let mut cluster = with_large_lists(unbundled(tight()), LISTS);
    let before = cluster.loaded_bytes(1);
    cluster.delay(COORDINATOR, ms(15));
    let guarded = |number| {
        let guards = vec![Guard { key: Key::new(list(number)), test: Test::Exists(true) }];
        cluster.submit(COORDINATOR, Request::Transact(Transaction { guards, ..Transaction::default() }))
    };
    let calls: Vec<_> = (0..LISTS).map(guarded).collect();
    assert_committed(&mut cluster, calls);
    // Each was loaded while its attempt was being decided, and those that were kept were not loaded again.
    let kept = 2 * LISTS - (cluster.loaded_bytes(1) - before) / LIST_BYTES;
    assert!((1..=17).contains(&kept), "{kept} were kept");
}

#[test]
fn bodies_that_a_restarted_replica_asks_for_leave_no_faster_than_it_reads() {
    let mut plan = tight();
    plan.timing.fence = ms(10_000);
    let mut cluster = with_large_lists(plan, 0);
    cluster.kill(3);
    (0..60).for_each(|number| fill(&mut cluster, 1, number));
    [1, 2].into_iter().for_each(|machine| cluster.kill(machine));
    [1, 3].into_iter().for_each(|machine| cluster.start(machine));
    cluster.delay(3, ms(15));
    let most = most_sent(&mut cluster, |message| matches!(message, Message::Share(_, ToShare::Body(_))));
    assert!((1..=32).contains(&most), "{most} bodies left at once");
    cluster.start(2);
    cluster.finish();
}

#[test]
fn a_queue_of_heavy_attempts_does_not_starve_those_of_another_range() {
    for (busy, other) in [("k0.0", "k1.0"), ("k1.0", "k0.0")] {
        let mut plan = tight();
        plan.limits.record_bytes = UNSTORED_BYTES;
        let mut cluster = with_large_lists(plan, 1);
        fill_key(&mut cluster, COORDINATOR, "k1.0");
        let appends: Vec<_> = (0..300).map(|_| cluster.append(COORDINATOR, &[busy])).collect();
        cluster.run_for(ms(100));
        let applied =
            |cluster: &Script| cluster.report(1).ranges.iter().map(|range| range.applied).sum::<u64>();
        let before = applied(&cluster);
        let bystander = cluster.append(COORDINATOR, &[other]);
        assert_committed(&mut cluster, [bystander]);
        let ahead = applied(&cluster) - before;
        assert!(ahead <= 20, "{ahead} attempts of another range went first");
        appends.into_iter().for_each(|call| _ = cluster.await_reply(call));
        cluster.finish();
    }
}

#[test]
fn values_that_were_written_for_attempts_that_must_wait_are_dropped_too() {
    const LISTS: usize = 100;
    let plan = Plan { limits: tight().limits, ..Plan::calm(7, &[&[1, 2, 3], &[5, 6, 7]]) };
    let mut cluster = with_large_lists(unbundled(plan), LISTS);
    let late = cluster.hold(|parcel| parcel.from.0 > COORDINATOR && parcel.to.0 < COORDINATOR);
    let first: Vec<_> = (0..LISTS).map(|number| cluster.append(COORDINATOR, &[&list(number)])).collect();
    // These keep the slots while they wait for their other range.
    let append = |number| cluster.append(COORDINATOR, &[&list(number), &format!("k1.{number}")]);
    let second: Vec<_> = (0..LISTS).map(append).collect();
    assert_committed(&mut cluster, first);
    cluster.run_for(ms(100));
    let before = cluster.loaded_bytes(1);
    cluster.lift(late);
    assert_committed(&mut cluster, second);
    cluster.run_for(ms(500));
    let kept = LISTS.saturating_sub((cluster.loaded_bytes(1) - before) / LIST_BYTES);
    assert!(kept <= 17, "{kept} were kept");
    cluster.finish();
}

#[test]
fn computed_writes_slow_down_sooner_than_other_records() {
    let mut plan = tight();
    plan.limits.record_bytes = 4 * UNSTORED_BYTES;
    let mut cluster = with_large_lists(plan, 1);
    let appends: Vec<_> = (0..150).map(|_| cluster.append(COORDINATOR, &[&list(0)])).collect();
    let remembered = |_| {
        cluster.run_for(ms(10));
        cluster.report(1).record_bytes
    };
    let most = (0..200).map(remembered).max().unwrap();
    assert!(most < UNSTORED_BYTES * 3 / 4, "the records took {most} bytes");
    appends.into_iter().for_each(|call| _ = cluster.await_reply(call));
    cluster.finish();
}

#[test]
fn a_backlog_of_heavy_attempts_across_ranges_does_not_wait_for_its_own_records() {
    // Those of a node with 1 GiB.
    let limits = Limits {
        record_bytes: 85 << 20,
        unstored_bytes: 32 << 20,
        bulk_bytes: 32 << 20,
        ..Limits::default()
    };
    let mut cluster = Script::with(unbundled(Plan { limits, ..tight() }));
    let keys = |number: usize| [list(number % 16), format!("k1.{}", number % 17)];
    (0..17).for_each(|number| fill_with(&mut cluster, &list(number), 250_000));
    (0..17).for_each(|number| fill_with(&mut cluster, &keys(number)[1], 250_000));
    cluster.run_for(ms(5000));
    for [one, other] in (0..250).map(keys) {
        cluster.append(COORDINATOR, &[&one, &other]);
    }
    let is_done = |_: &u64| {
        cluster.run_for(ms(10));
        let report = cluster.report(1);
        assert!(report.record_bytes < 48 << 20);
        report.ranges.iter().map(|range| range.applied).sum::<u64>() == 2 * (17 + 250)
    };
    let took = ms((10..4000).step_by(10).find(is_done).expect("the backlog is not applied"));
    assert!(took < ms(1000), "the backlog took {took:?}");
}

#[test]
fn a_burst_of_appends_is_refused_beyond_what_can_soon_be_written_and_only_if_the_values_are_large() {
    for (value_bytes, committed) in [(1_000_000, 60..=140), (1000, 400..=400)] {
        let mut cluster = Script::with(unbundled(Plan::calm(4, &[&[1]])));
        (0..8).for_each(|number| fill_with(&mut cluster, &list(number), value_bytes));
        cluster.run_for(ms(5000));
        cluster.slow_stores(ms(10));
        let calls: Vec<_> =
            (0..400).map(|number| cluster.append(COORDINATOR, &[&list(number % 8)])).collect();
        let (ran, refused): (Vec<_>, Vec<_>) =
            calls.iter().map(|&call| cluster.await_reply(call)).partition(Result::is_ok);
        assert!(committed.contains(&ran.len()), "{} ran", ran.len());
        assert!(refused.iter().all(|reply| *reply == Err(tessera_model::Failure::Overloaded)));
        cluster.commit(COORDINATOR, &[&list(0)]);
    }
}

#[test]
fn the_records_of_refusals_are_soon_forgotten_however_long_the_fence_is() {
    let mut plan = unbundled(tight());
    (plan.limits.bulk_bytes, plan.timing.fence) = (LIST_BYTES, ms(30_000));
    let mut cluster = Script::with(plan);
    cluster.kill(3);
    let mut most = 0;
    let submit = |number| {
        cluster.run_for(ms(2));
        most = most.max(replica(&cluster, 1).unwrap().records);
        cluster.append(1, &[&list(number)])
    };
    let calls: Vec<_> = (0..8000).map(submit).collect();
    let refused = calls.into_iter().filter(|&call| cluster.await_reply(call).is_err()).count();
    assert!(refused > 6000 && most < 2500, "{refused} were refused, and up to {most} remembered");
}

#[test]
fn a_written_value_is_not_dropped_when_the_store_has_only_the_one_before() {
    const LISTS: usize = 30;
    let plan = Plan { limits: tight().limits, ..Plan::calm(7, &[&[1, 2, 3], &[5, 6, 7]]) };
    let mut cluster = with_large_lists(plan, LISTS);
    // These fill the room for loaded rows while they wait for the votes of their other range.
    let late = cluster.hold(|parcel| parcel.from.0 > COORDINATOR && parcel.to.0 <= COORDINATOR);
    let append = |number| cluster.append(COORDINATOR, &[&list(number), &format!("k1.{number}")]);
    let waiting: Vec<_> = (1..LISTS).map(append).collect();
    cluster.run_for(ms(5));
    cluster.stall_store(1, ms(200));
    cluster.commit(COORDINATOR, &[&list(0)]);
    cluster.run_for(ms(100));
    // The store gets nothing that is not synced.
    cluster.stall_journal(1, ms(500));
    cluster.commit(COORDINATOR, &[&list(0)]);
    cluster.run_for(ms(200));
    assert_eq!(cluster.stored_value(1, &list(0)).unwrap().matches(',').count(), 2);
    assert_eq!(cluster.read(1, &list(0)).matches(',').count(), 3);
    cluster.lift(late);
    waiting.into_iter().for_each(|call| _ = cluster.await_reply(call));
    cluster.finish();
}

#[test]
fn large_shares_go_by_the_sum_of_what_a_node_holds_and_small_ones_do_not() {
    let mut plan = tight();
    plan.limits.bulk_bytes = 24 * LIST_BYTES;
    let mut cluster = with_large_lists(plan, 0);
    [1, 2, 3].into_iter().for_each(|machine| cluster.stall_store(machine, ms(500)));
    let is_taken = |number: &usize| {
        let call = submit_large(&mut cluster, COORDINATOR, &list(*number));
        cluster.await_reply(call).is_ok()
    };
    // Each counts as a record and as an unstored write, of which neither alone has reached the limit.
    let taken = (0..20).filter(is_taken).count();
    assert!((4..=13).contains(&taken), "{taken} were taken");
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.run_for(ms(5000));
    fill(&mut cluster, COORDINATOR, 20);
    cluster.finish();
}

#[test]
fn large_requests_have_a_smaller_room_at_their_coordinator_than_small_ones() {
    let mut plan = tight();
    plan.limits.bulk_bytes = 80 * LIST_BYTES;
    let mut cluster = with_large_lists(plan, 0);
    let large: Vec<_> =
        (0..20).map(|number| submit_large(&mut cluster, COORDINATOR, &list(number))).collect();
    let small = cluster.append(COORDINATOR, &["k0"]);
    assert_committed(&mut cluster, [small]);
    assert_eq!(large.into_iter().filter(|&call| cluster.await_reply(call).is_ok()).count(), 10);
    cluster.finish();
}

#[test]
fn a_range_without_a_majority_keeps_no_large_share_out_of_another_for_good() {
    let limits = Limits { bulk_bytes: 8 * LIST_BYTES, ..Limits::default() };
    let mut cluster = with_large_lists(Plan { limits, ..Plan::calm(5, &[&[1, 2, 3], &[1, 3, 5]]) }, 0);
    cluster.kill(5);
    // The range loses its majority before a floor passes these, so machine 1 goes on remembering them.
    for number in 0..12 {
        let call = submit_large(&mut cluster, COORDINATOR, &format!("k1.{number}"));
        _ = cluster.await_reply(call);
    }
    cluster.kill(3);
    for number in 0..3 {
        cluster.run_for(ms(5000));
        (0..8).for_each(|_| cluster.commit(COORDINATOR, &["k0"]));
        fill(&mut cluster, COORDINATOR, number);
    }
    [3, 5].into_iter().for_each(|machine| cluster.start(machine));
    cluster.run_for(ms(5000));
    (12..15).for_each(|number| fill_key(&mut cluster, COORDINATOR, &format!("k1.{number}")));
    cluster.finish();
}

/// One large share fills the account. Machine 7 holds no range.
fn with_a_tiny_account(ranges: &[&[u32]]) -> Script {
    let limits = Limits { bulk_bytes: LIST_BYTES / 16, ..Limits::default() };
    Script::traced(Plan { limits, ..Plan::calm(7, ranges) }, Trace::default())
}

/// Small writes keep more bodies in each of these ranges than it may have whatever the account says.
fn keep_busy(cluster: &mut Script, lists: &[&str], time: u64) {
    for _ in 0..time / 10 {
        lists.iter().for_each(|list| _ = cluster.append(2, &[list]));
        cluster.run_for(ms(10));
    }
}

#[test]
fn a_large_attempt_in_doubt_keeps_no_other_out_of_its_range() {
    let mut cluster = with_a_tiny_account(&[&[1, 2, 3], &[4, 5, 6]]);
    cluster.discard_messages(|parcel, message| {
        matches!(message, Message::Share(_, ToShare::Part(..) | ToShare::Applied { .. }))
            && (4..=6).contains(&parcel.from.0)
    });
    submit_large_to_all(&mut cluster, 1, &["k0.0", "k1.0"]);
    cluster.run_for(ms(20));
    cluster.isolate(&[4, 5, 6]);
    for number in 1..4 {
        keep_busy(&mut cluster, &["k0"], 5000);
        fill(&mut cluster, 7, number);
    }
    cluster.finish();
}

#[test]
fn a_wide_large_request_is_not_kept_out_by_its_own_earlier_tries() {
    let mut cluster = with_a_tiny_account(&[&[1, 2, 3], &[1, 2, 3], &[1, 2, 3]]);
    let lists = ["k0", "k1", "k2"];
    // The ranges become busy one after another, so they forget at different moments.
    (1..=3).for_each(|count| keep_busy(&mut cluster, &lists[..count], 130));
    keep_busy(&mut cluster, &lists, 200);
    fill(&mut cluster, 7, 0);
    let is_taken = |number: &usize| {
        let keys = lists.map(|list| format!("{list}.{number}"));
        let call = submit_large_to_all(&mut cluster, 7, &keys.each_ref().map(String::as_str));
        keep_busy(&mut cluster, &lists, 50);
        cluster.await_reply(call).is_ok()
    };
    // Five seconds are ten periods.
    let taken = (1..=100).filter(is_taken).count();
    assert!((8..=20).contains(&taken), "{taken} were taken");
    cluster.finish();
}

#[test]
fn a_wide_large_request_is_not_kept_out_by_streams_of_others() {
    let lists = ["k0", "k1", "k2"];
    let rivals: [&[&[&str]]; 2] = [&[&["k0"], &["k1"], &["k2"]], &[&["k0", "k1"], &["k1", "k2"]]];
    for streams in rivals {
        let mut cluster = with_a_tiny_account(&[&[1, 2, 3], &[1, 2, 3], &[1, 2, 3]]);
        keep_busy(&mut cluster, &lists, 200);
        let mut numbers = 0..;
        let mut submit = |cluster: &mut Script, machine, lists: &[&str]| {
            let number = numbers.next().unwrap();
            let keys = Vec::from_iter(lists.iter().map(|list| format!("{list}.{number}")));
            submit_large_to_all(cluster, machine, &Vec::from_iter(keys.iter().map(String::as_str)))
        };
        let (mut wide, mut others) = (Vec::new(), Vec::new());
        // Each try comes just after one of every stream. Each has a coordinator of its own, which has room for only one.
        for _ in 0..300 {
            others.extend((4..).zip(streams).map(|(machine, stream)| submit(&mut cluster, machine, stream)));
            cluster.run_for(ms(2));
            wide.push(submit(&mut cluster, 7, &lists));
            keep_busy(&mut cluster, &lists, 50);
        }
        let [wide, others] = [wide, others]
            .map(|calls| calls.into_iter().filter(|&call| cluster.await_reply(call).is_ok()).count());
        // That is about thirty periods. A replica also has room again whenever it forgets a large share.
        assert!((5..=33).contains(&wide), "{wide} wide requests were taken, and {others} others");
        assert!((20..=200).contains(&others), "{others} others were taken");
        cluster.finish();
    }
}

fn submit_medium(cluster: &mut Script, key: &str) -> usize {
    submit_bytes(cluster, key, 3000)
}

fn submit_bytes(cluster: &mut Script, key: &str, bytes: usize) -> usize {
    let id = Some(RequestId { home: Key::new(key), uuid: cluster.fresh_uuid() });
    let operations = vec![Operation::Append(Key::new(key), Value::new("x".repeat(bytes) + ","))];
    cluster.submit(COORDINATOR, Request::Transact(Transaction { id, guards: vec![], operations }))
}

/// Sends over four times what the account may hold, while a node is down and the others forget late.
fn flood_within_the_account(value_bytes: usize) -> Script {
    const ACCOUNT_BYTES: usize = 256 << 10;
    let mut plan = tight();
    plan.limits.bulk_bytes = ACCOUNT_BYTES;
    plan.timing.fence = ms(10_000);
    let mut cluster = with_large_lists(plan, 0);
    cluster.kill(3);
    for number in 0..1_200_000 / value_bytes {
        let call = submit_bytes(&mut cluster, &format!("k0.0.{number}"), value_bytes);
        _ = cluster.await_reply(call);
    }
    let remembered = cluster.report(1).record_bytes;
    assert!(remembered >= ACCOUNT_BYTES, "the flood took only {remembered} bytes");
    assert!(remembered < ACCOUNT_BYTES * 3, "the records outgrew the account, and took {remembered} bytes");
    cluster
}

/// See `journal/bugs/bounds-add-up.md`.
#[test]
fn a_flood_of_small_shares_stays_within_a_few_times_the_account() {
    let mut cluster = flood_within_the_account(800);
    (0..20).for_each(|_| cluster.commit(COORDINATOR, &["k1"]));
    cluster.start(3);
    cluster.run_for(ms(30_000));
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.finish();
}

#[test]
fn a_flood_of_medium_shares_goes_by_the_account_and_keeps_nobody_else_out() {
    let mut cluster = flood_within_the_account(3000);
    assert!(cluster.report(1).record_bytes < 384 << 10);
    (0..20).for_each(|_| cluster.commit(COORDINATOR, &["k0", "k1"]));
    let other_range = submit_medium(&mut cluster, "k1.0");
    assert_committed(&mut cluster, [other_range]);
    fill(&mut cluster, COORDINATOR, 400);
    cluster.start(3);
    cluster.finish();
}

#[test]
fn a_full_node_takes_medium_shares_again_in_each_period() {
    let mut cluster = with_a_tiny_account(&[&[1, 2, 3]]);
    keep_busy(&mut cluster, &["k0"], 200);
    let is_taken = |number: &usize| {
        let call = submit_medium(&mut cluster, &list(*number));
        keep_busy(&mut cluster, &["k0"], 50);
        cluster.await_reply(call).is_ok()
    };
    // Five seconds are ten periods.
    let taken = (0..100).filter(is_taken).count();
    assert!((8..=20).contains(&taken), "{taken} were taken");
    cluster.finish();
}
