//! A request that names its timeout waits for a crowded range or key at its coordinator, and is refused only if it would
//! come too late.

use tessera_map::Change;
use tessera_model::{Failure, Key};
use tessera_protocol::Limits;
use tessera_protocol::report::{Event, Limit};
use tessera_sim::Trace;

use super::*;

const COORDINATOR: u32 = 7;

/// Writers of both `k0` and `k1` run one after another, about 500 a second.
fn two_ranges(limits: Limits, timeout: Duration) -> Script {
    let plan = Plan { hop: ms(2), limits, ..plan(&[&[1, 2, 3], &[4, 5, 6]]) };
    let mut cluster = Script::traced(unbundled(plan), Trace::default());
    cluster.name_timeout(timeout);
    cluster
}

fn send(cluster: &mut Script, count: usize, pause: Duration) -> Vec<usize> {
    Vec::from_iter((0..count).map(|_| {
        cluster.run_for(pause);
        cluster.append(COORDINATOR, &["k0", "k1"])
    }))
}

/// Has sent four times what the keys carry, for a quarter of a second.
fn with_a_line(timeout: Duration) -> (Script, Vec<usize>) {
    let mut cluster = two_ranges(Limits::default(), timeout);
    let calls = send(&mut cluster, 500, ms(1) / 2);
    assert!(waiting(&cluster, Limit::Key) > 100);
    (cluster, calls)
}

fn waiting(cluster: &Script, limit: Limit) -> usize {
    cluster.report(COORDINATOR).waiting.get(&limit).copied().unwrap_or(0)
}

#[track_caller]
fn all_commit(cluster: &mut Script, calls: &[usize]) {
    calls.iter().for_each(|&call| _ = cluster.await_reply(call).expect("it had time to wait"));
}

#[test]
fn a_burst_on_one_key_waits_and_nothing_is_refused() {
    let (mut cluster, calls) = with_a_line(ms(10_000));
    let hot_keys = cluster.report(COORDINATOR).hot_keys;
    assert_eq!(Vec::from_iter(hot_keys.into_iter().map(|(key, _)| key)), ["k0", "k1"].map(Key::new));
    let other = cluster.append(COORDINATOR, &["k0.1", "k1.1"]);
    assert!(cluster.await_wait(other) < ms(20), "another key of those ranges has waited");
    all_commit(&mut cluster, &calls);
    assert_eq!(cluster.count(Event::VoteRefused), 0);
    cluster.finish();
}

#[test]
fn new_requests_go_ahead_of_a_backlog() {
    let mut cluster = two_ranges(Limits::default(), ms(10_000));
    let backlog = send(&mut cluster, 1500, ms(1) * 2 / 3);
    let fresh = send(&mut cluster, 50, ms(10));
    assert!(waiting(&cluster, Limit::Key) > 300);
    let longest = fresh.into_iter().map(|call| cluster.await_wait(call)).max();
    assert!(longest < Some(ms(100)), "{longest:?}");
    all_commit(&mut cluster, &backlog);
}

#[test]
fn a_flood_with_short_timeouts_gets_most_of_what_the_key_carries_in_time() {
    let mut cluster = two_ranges(Limits::default(), ms(150));
    let calls = send(&mut cluster, 3000, ms(1) * 2 / 3);
    let second = &calls[1500..];
    assert!(second.iter().all(|&call| cluster.await_wait(call) < ms(150)), "a reply came too late");
    let answered = second.iter().filter(|&&call| cluster.await_reply(call).is_ok()).count();
    assert!(answered >= 400, "only {answered} were answered in a second");
}

#[test]
fn a_line_outlasts_a_move_and_a_split_of_its_ranges() {
    let changes: [fn(&mut Script); 2] = [
        |cluster| cluster.begin_move(1, 1, 1, 4),
        |cluster| cluster.propose(1, Change::Split(Key::new("k0"))),
    ];
    for change in changes {
        let (mut cluster, calls) = with_a_line(ms(10_000));
        let epoch = cluster.map().epoch();
        change(&mut cluster);
        cluster.run_until(|cluster| cluster.map().epoch() > epoch);
        assert!(waiting(&cluster, Limit::Key) > 0);
        all_commit(&mut cluster, &calls);
        cluster.finish();
    }
}

#[test]
fn a_coordinator_whose_disk_stalls_sends_its_lines_elsewhere() {
    let mut cluster = two_ranges(Limits::default(), ms(60_000));
    cluster.stall_journal(1, ms(5000));
    let calls = Vec::from_iter((0..1500).map(|_| {
        cluster.run_for(ms(1) / 2);
        cluster.append(1, &["k0", "k1"])
    }));
    cluster.run_for(ms(500));
    assert!(cluster.report(1).waiting.is_empty());
    let sent_away = calls.iter().filter(|&&call| cluster.reply(call) == Some(&Err(Failure::NotServing)));
    assert!(sent_away.count() > 100);
    cluster.finish();
}

#[test]
fn full_lines_drop_the_oldest_of_the_longest() {
    let mut cluster = two_ranges(Limits { requests: 1024, ..Limits::default() }, ms(60_000));
    let (mut flood, mut others) = (vec![], vec![]);
    for _ in 0..700 {
        flood.extend(send(&mut cluster, 3, ms(1) / 2));
        others.push(cluster.append(COORDINATOR, &["k0.1", "k1.1"]));
        assert!(waiting(&cluster, Limit::Key) <= 513);
    }
    all_commit(&mut cluster, &others[300..]);
    all_commit(&mut cluster, &flood[2000..]);
    assert!(flood[1000..2000].iter().any(|&call| cluster.await_reply(call) == Err(Failure::Overloaded)));
}

/// The first range's replicas are 100 ms behind, and get 1,000 writes a second to different keys.
fn with_a_lagging_range(lagging: &[u32], coordinator: u32) -> (Script, Vec<usize>) {
    with_a_lag_of(ms(100), Limits::default(), lagging, coordinator)
}

fn with_a_lag_of(lag: Duration, limits: Limits, lagging: &[u32], coordinator: u32) -> (Script, Vec<usize>) {
    let mut cluster = two_ranges(limits, ms(60_000));
    for &machine in lagging {
        cluster.delay(machine, lag);
        cluster.report_wait(machine, lag);
    }
    let calls = Vec::from_iter((0..1000).map(|number| {
        cluster.run_for(ms(1));
        cluster.append(coordinator, &[&format!("k0.{number}")])
    }));
    (cluster, calls)
}

fn end_lag(cluster: &mut Script) {
    for machine in 1..=3 {
        cluster.delay(machine, Duration::ZERO);
        cluster.report_wait(machine, Duration::ZERO);
    }
}

/// It may be prompt only because of its window.
#[test]
fn a_range_that_stops_lagging_does_not_get_its_whole_line_at_once() {
    let (mut cluster, calls) = with_a_lagging_range(&[1, 2, 3], COORDINATOR);
    assert!(waiting(&cluster, Limit::Range) > 300);
    cluster.commit(COORDINATOR, &["k1"]);
    end_lag(&mut cluster);
    let answered = |cluster: &Script| calls.iter().filter(|&&call| cluster.reply(call).is_some()).count();
    while let (before @ 1.., earlier) = (waiting(&cluster, Limit::Range), answered(&cluster)) {
        cluster.run_for(ms(1));
        // Each answer frees its place, and widens the window by a quarter.
        assert!(before - waiting(&cluster, Limit::Range) <= (answered(&cluster) - earlier) * 5 / 4 + 8);
    }
    all_commit(&mut cluster, &calls);
    cluster.finish();
}

#[test]
fn one_replica_that_lags_makes_no_line() {
    let (mut cluster, calls) = with_a_lagging_range(&[3], COORDINATOR);
    all_commit(&mut cluster, &calls);
    assert_eq!(cluster.count(Event::Waited), 0);
}

#[test]
fn a_lagging_replica_keeps_room_for_its_own_clients() {
    // With forecasts they are answered after half the hops, so it takes twice the lag to make a line.
    let without_forecasts = Limits { forecast_queue: 0, ..Limits::default() };
    for (lag, limits) in [(ms(100), without_forecasts), (ms(200), Limits::default())] {
        let (mut cluster, _) = with_a_lag_of(lag, limits, &[1, 2, 3], 1);
        cluster.run_for(ms(1000));
        let report = cluster.report(1);
        assert!(!report.waiting.is_empty() && report.requests >= 64, "{report:?}");
    }
}

#[test]
fn replicas_that_claim_an_endless_lag_but_answer_at_once_make_no_line() {
    let mut cluster = two_ranges(Limits::default(), ms(1000));
    (1..=6).for_each(|machine| cluster.report_wait(machine, ms(3_600_000)));
    let calls = send(&mut cluster, 200, ms(4));
    all_commit(&mut cluster, &calls);
    assert_eq!(cluster.count(Event::Waited), 0);
}

/// Fewer calls would be no faster.
#[test]
fn slow_disks_leave_no_lasting_line() {
    let mut cluster = Script::traced(Plan { sync: ms(100), ..plan(&[&[1, 2, 3]]) }, Trace::default());
    cluster.name_timeout(ms(10_000));
    let calls = Vec::from_iter((0..1500).map(|number| {
        cluster.run_for(ms(2));
        assert!(number < 500 || cluster.report(COORDINATOR).waiting.is_empty(), "request {number} waits");
        cluster.append(COORDINATOR, &[&format!("k0.{number}")])
    }));
    all_commit(&mut cluster, &calls);
}

#[test]
fn requests_for_a_mute_range_wait_for_its_return_and_hold_up_no_other() {
    let mut cluster = two_ranges(Limits::default(), ms(10_000));
    let mute = cluster.map().range(RangeId(1)).unwrap().current[0].id;
    let silence = cluster.discard_messages(
        move |_, message| matches!(message, Message::Share(id, _) if id.generation == mute),
    );
    let mut calls = vec![];
    for number in 0..200 {
        calls.push(cluster.append(COORDINATOR, &[&format!("k0.{number}"), &format!("k1.{number}")]));
        let other = cluster.append(COORDINATOR, &["k1"]);
        assert!(cluster.await_reply(other).is_ok() && cluster.await_wait(other) < ms(20));
    }
    assert!(waiting(&cluster, Limit::Stall) > 100);
    cluster.lift(silence);
    all_commit(&mut cluster, &calls);
    cluster.finish();
}

/// Each range lags, and gets several times the writes that its window lets through. No request names a timeout.
#[test]
fn a_read_of_many_crowded_ranges_does_not_need_luck_at_each() {
    let mut cluster = Script::traced(unbundled(plan(&[&[1, 2, 3][..]; 8])), Trace::default());
    for machine in 1..=3 {
        cluster.delay(machine, ms(100));
        cluster.report_wait(machine, ms(100));
    }
    let (mut rng, mut reads) = (fastrand::Rng::with_seed(0), vec![]);
    for number in 0..8000 {
        cluster.run_for(ms(1) / 2);
        cluster.append(COORDINATOR, &[&format!("k{}.{number}", rng.u8(..8))]);
        if number >= 3000 && number % 50 == 0 {
            reads.push(cluster.get(COORDINATOR, &["k0", "k1", "k2", "k3", "k4", "k5", "k6", "k7"]));
        }
    }
    assert!(waiting(&cluster, Limit::Range) > 20);
    let answered = reads.iter().filter(|&&call| cluster.await_reply(call).is_ok()).count();
    assert!(answered >= 8, "only {answered} reads of 100 were answered");
}
