//! A request of a few bytes may reach every range, and so has limits on that.

use std::cell::Cell;
use std::rc::Rc;

use tessera_map::Change;
use tessera_model::{
    Answer, Failure, Guard, Key, Operation, RANGES_MAX, Reply, Request, RequestId, SCANNED_RANGES_MAX, Scan,
    Span, Test, Transaction, Value, Verdict,
};
use tessera_protocol::Limits;
use tessera_protocol::report::Event;
use tessera_sim::Trace;

use super::*;

/// So many that a thousand scans of them all are over the limit.
const RANGES: usize = SCANNED_RANGES_MAX / 1000 + 4;

/// Range N + 1 begins at `key(N)`.
pub(super) fn key(number: usize) -> Key {
    Key::new(format!("k{number:04}"))
}

pub(super) fn with_ranges(count: usize, limits: Limits) -> Script {
    let mut plan = Plan { limits, ..Plan::calm(3, &[&[1, 2, 3]]) };
    let replicas = plan.layout[0].1.clone();
    let Span { start, end } = Span::data();
    let edges: Vec<_> = [start].into_iter().chain((1..count).map(key)).chain([end]).collect();
    let spans = edges.windows(2).map(|pair| Span { start: pair[0].clone(), end: pair[1].clone() });
    plan.layout.splice(..1, spans.map(|span| (span, replicas.clone())));
    Script::traced(plan, Trace::default())
}

fn scans(count: usize) -> Vec<Operation> {
    vec![Operation::Scan(Scan { span: Span::data(), limit: 10, reverse: false }); count]
}

fn read(operations: Vec<Operation>) -> Request {
    Request::Transact(Transaction { operations, ..Transaction::default() })
}

fn write(cluster: &mut Script, count: usize) -> Request {
    let id = Some(RequestId { home: key(0), uuid: cluster.fresh_uuid() });
    let operations = [vec![Operation::Append(key(0), Value::new("wide,"))], scans(count)].concat();
    Request::Transact(Transaction { id, guards: vec![], operations })
}

fn run(cluster: &mut Script, request: Request) -> Reply {
    let call = cluster.submit(1, request);
    cluster.await_reply(call)
}

#[track_caller]
fn verdict(reply: Reply) -> Verdict {
    let Ok(Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) = reply else { panic!("{reply:?}") };
    outcome.verdict
}

#[test]
fn a_write_whose_scan_reaches_too_many_ranges_fails_and_builds_nothing() {
    let mut cluster = with_ranges(RANGES_MAX + 1, Limits::default());
    let request = write(&mut cluster, 1);
    let (before, _) = cluster.node(1).journaled_bytes();
    assert_eq!(verdict(run(&mut cluster, request)), Verdict::OperationFailed(1));
    assert!(cluster.node(1).journaled_bytes().0 - before < 10_000);
}

#[test]
fn a_write_with_too_many_scans_of_many_ranges_fails_for_good() {
    let mut cluster = with_ranges(RANGES, Limits::default());
    let request = write(&mut cluster, 999);
    let failed = Verdict::OperationFailed((SCANNED_RANGES_MAX / RANGES + 1) as u16);
    assert_eq!(verdict(run(&mut cluster, request.clone())), failed);
    assert_eq!(verdict(run(&mut cluster, Request::Peek(request.id().unwrap().clone()))), failed);
    assert_eq!(cluster.read(1, "k0000"), "");
}

#[test]
fn guards_and_earlier_operations_come_before_a_scan_that_reaches_too_far() {
    let mut cluster = with_ranges(RANGES, Limits::default());
    cluster.commit(1, &["k0005"]);
    let with = |cluster: &mut Script, test, first| {
        let Request::Transact(mut transaction) = write(cluster, 998) else { unreachable!() };
        (transaction.guards, transaction.operations[0]) = (vec![Guard { key: key(5), test }], first);
        Request::Transact(transaction)
    };
    let put = || Operation::Put(key(7), Value::new("1"));
    let stale = with(&mut cluster, Test::Premise(Default::default()), put());
    assert_eq!(run(&mut cluster, stale.clone()), Err(Failure::Stale));
    assert_eq!(run(&mut cluster, Request::Peek(stale.id().unwrap().clone())), Ok(Answer::NotSeen));
    for (exists, first, expected) in [
        (false, put(), Verdict::GuardFailed(0)),
        (true, Operation::Add(key(5), 1), Verdict::OperationFailed(0)),
        (true, put(), Verdict::OperationFailed((SCANNED_RANGES_MAX / RANGES + 1) as u16)),
    ] {
        let request = with(&mut cluster, Test::Exists(exists), first);
        assert_eq!(verdict(run(&mut cluster, request)), expected);
    }
    assert_eq!(cluster.read(1, "k0007"), "");
}

#[test]
fn a_read_fails_only_if_its_scans_must_reach_too_many_ranges() {
    let mut cluster = with_ranges(40, Limits::default());
    cluster.commit(1, &["k0035a", "k0035b"]);
    let needing = |ranges: usize| {
        Operation::Scan(Scan {
            span: Span { start: key(36 - ranges), ..Span::data() },
            limit: 1,
            reverse: false,
        })
    };
    assert_eq!(500 * (33 + 7), SCANNED_RANGES_MAX);
    for (last, expected) in [(7, Verdict::Committed), (8, Verdict::OperationFailed(0))] {
        let scans = [vec![needing(33); 500], vec![needing(7); 499], vec![needing(last)]].concat();
        assert_eq!(verdict(run(&mut cluster, read(scans))), expected);
    }
}

#[test]
fn a_scan_whose_rows_go_while_another_is_widened_costs_no_further_attempt() {
    let mut cluster = with_ranges(RANGES, Limits::default());
    cluster.commit(1, &["k0001a", "k0001b", "k0002a", "k0002b", "k0020a", "k0020b"]);
    let from = |start| {
        Operation::Scan(Scan { span: Span { start: key(start), ..Span::data() }, limit: 1, reverse: false })
    };
    let call = cluster.submit(1, read(vec![from(1), from(10)]));
    let id = Some(RequestId { home: key(1), uuid: cluster.fresh_uuid() });
    let operations = vec![Operation::Delete(Key::new("k0001a"))];
    cluster.run_for(std::time::Duration::from_micros(1));
    cluster.submit(1, Request::Transact(Transaction { id, guards: vec![], operations }));
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(call) else { panic!("it did not run") };
    assert_eq!((&results[0].entries[0].0, cluster.count(Event::ScanWidened)), (&Key::new("k0001b"), 1));
}

#[test]
fn a_write_that_ran_is_not_said_to_have_failed_once_its_ranges_are_too_many() {
    let mut cluster = with_ranges(SCANNED_RANGES_MAX / 999, Limits::default());
    let request = write(&mut cluster, 999);
    assert_eq!(verdict(run(&mut cluster, request.clone())), Verdict::Committed);
    let ranges = cluster.map().ranges().count();
    cluster.propose(1, Change::Split(Key::new("z")));
    cluster.run_until(|cluster| cluster.map().ranges().count() > ranges);
    cluster.run_for(ms(500));
    assert_eq!(verdict(run(&mut cluster, request)), Verdict::Committed);
    let another = write(&mut cluster, 999);
    assert_eq!(verdict(run(&mut cluster, another)), Verdict::OperationFailed(953));
}

#[test]
fn a_read_whose_scans_can_be_no_wider_gives_a_short_page_or_fails() {
    let mut cluster = with_ranges(RANGES, Limits::default());
    assert_eq!(verdict(run(&mut cluster, read(scans(1000)))), Verdict::OperationFailed(0));
    cluster.commit(1, &["k0001", "k0002"]);
    let Ok(Answer::Ran { results, .. }) = run(&mut cluster, read(scans(1000))) else {
        panic!("it did not run")
    };
    assert!(results.len() == 1000 && results.iter().all(|page| page.entries.len() == 1 && page.more));
}

#[test]
fn wide_attempts_are_admitted_by_their_shares_and_keep_no_others_out() {
    let mut cluster = with_ranges(RANGES, Limits { request_bytes: 1 << 20, ..Limits::default() });
    cluster.run_for(ms(100));
    let submit = |_| {
        let request = write(&mut cluster, 100);
        cluster.submit(1, request)
    };
    let calls: Vec<_> = (0..10).map(submit).collect();
    cluster.commit(1, &["k0003"]);
    let replies: Vec<_> = calls.into_iter().map(|call| cluster.await_reply(call)).collect();
    assert!(replies[0].is_ok() && replies[2..].iter().all(|reply| *reply == Err(Failure::Overloaded)));
}

#[test]
fn a_wide_attempt_keeps_its_room_for_longer_than_it_took() {
    let mut cluster = with_ranges(RANGES, Limits { request_bytes: 1 << 20, ..Limits::default() });
    cluster.run_for(ms(100));
    [2, 3].into_iter().for_each(|machine| cluster.stall_journal(machine, ms(400)));
    let [first, second] = [(); 2].map(|()| write(&mut cluster, 200));
    assert_eq!(verdict(run(&mut cluster, first)), Verdict::Committed);
    cluster.run_for(ms(500));
    assert_eq!(run(&mut cluster, second.clone()), Err(Failure::Overloaded));
    cluster.run_for(ms(500));
    assert_eq!(verdict(run(&mut cluster, second)), Verdict::Committed);
}

#[test]
fn recovering_a_wide_attempt_takes_messages_in_proportion_to_its_ranges() {
    const RANGES: usize = 128;
    let mut cluster = with_ranges(RANGES, Limits::default());
    cluster.run_for(ms(100));
    let request = write(&mut cluster, 1);
    cluster.discard(|parcel| parcel.to.0 == 1);
    cluster.submit(1, request);
    cluster.run_for(ms(10));
    cluster.crash(1);
    // The recovery takes so long that every replica asks for it.
    [2, 3].into_iter().for_each(|machine| cluster.stall_journal(machine, ms(1000)));
    let sent = Rc::new(Cell::new(0));
    let counted = sent.clone();
    cluster.hold_messages(move |_, message| {
        counted.set(counted.get() + usize::from(matches!(message, Message::Share(_, ToShare::Prepare(_)))));
        false
    });
    cluster.run_for(ms(3000));
    assert!((RANGES..40 * RANGES).contains(&sent.get()), "{} were sent", sent.get());
    assert_eq!(cluster.read(2, "k0000"), "wide,");
}
