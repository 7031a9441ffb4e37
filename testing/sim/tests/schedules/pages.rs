//! Every replica of every range of a scan may send a whole answer, so only so many of those pages are under way.

use tessera_model::{Failure, Key, Operation, Request, Scan, Span, Transaction, Value};
use tessera_protocol::Limits;

use super::wide::{key, with_ranges};
use super::*;

const RANGES: usize = 16;

fn scan(span: Span) -> Operation {
    Operation::Scan(Scan { span, limit: 1000, reverse: false })
}

/// It has none of the keys that [`submit_writer`] puts.
fn first_ranges(count: usize) -> Span {
    Span { start: key(0), end: key(count) }
}

fn submit_writer(cluster: &mut Script, number: usize, ranges: usize) -> usize {
    let put = Operation::Put(Key::new(format!("job{number}")), Value::new("1"));
    cluster.write(1, vec![], vec![put, scan(first_ranges(ranges))])
}

fn submit_reader(cluster: &mut Script, ranges: usize) -> usize {
    let operations = (0..ranges).map(|range| scan(Span { start: key(range), end: key(range + 1) })).collect();
    cluster.submit(1, Request::Transact(Transaction { operations, ..Transaction::default() }))
}

fn with_slow_scans(time: Duration) -> Script {
    let mut cluster = with_ranges(RANGES, Limits::default());
    cluster.run_for(ms(100));
    (1..=3).for_each(|machine| cluster.slow_scans(machine, time));
    cluster
}

#[test]
fn only_two_scans_of_many_ranges_are_under_way_and_they_keep_no_others_out() {
    for writes in [true, false] {
        let mut cluster = with_slow_scans(ms(20));
        let submit = |number| match writes {
            true => submit_writer(&mut cluster, number, RANGES),
            false => submit_reader(&mut cluster, RANGES),
        };
        let calls: Vec<_> = (0..40).map(submit).collect();
        cluster.run_for(ms(15));
        let pages = cluster.open_scans(1);
        assert!((RANGES..=2 * RANGES).contains(&pages), "{pages} pages are being read");
        let payment = cluster.append(1, &["alice"]);
        assert!(cluster.await_wait(payment) < ms(20));
        let narrow = submit_writer(&mut cluster, 40, 2);
        assert!(
            [payment, narrow, calls[0], calls[1]]
                .map(|call| cluster.await_reply(call))
                .iter()
                .all(Result::is_ok)
        );
    }
}

#[test]
fn quick_scans_of_many_ranges_wait_for_their_turn_and_none_is_refused() {
    let mut cluster = with_slow_scans(Duration::ZERO);
    let calls: Vec<_> = (0..20).map(|number| submit_writer(&mut cluster, number, RANGES)).collect();
    calls.into_iter().for_each(|call| assert!(cluster.await_reply(call).is_ok(), "call {call} failed"));
}

#[test]
fn a_scan_that_waits_in_vain_is_refused_before_it_runs_and_leaves_the_line() {
    let mut cluster = with_slow_scans(ms(300));
    let calls: Vec<_> = (0..5).map(|number| submit_writer(&mut cluster, number, RANGES)).collect();
    calls[2..].iter().for_each(|&call| assert_eq!(cluster.await_reply(call), Err(Failure::Overloaded)));
    (1..=3).for_each(|machine| cluster.slow_scans(machine, Duration::ZERO));
    cluster.run_for(ms(15_000));
    assert_eq!(cluster.stored_value(1, "job2"), None);
    let later = submit_writer(&mut cluster, 5, RANGES);
    assert!(cluster.await_reply(later).is_ok());
}

#[test]
fn replicas_refuse_the_scans_of_a_coordinator_that_has_yet_to_read_their_pages() {
    let limits = Limits { unstored_bytes: 1 << 20, ..Limits::default() };
    let mut cluster = Script::with(Plan { limits, ..Plan::calm(4, &[&[2, 3, 4]]) });
    let large = cluster.write(1, vec![], vec![Operation::Put(key(0), Value::new("x".repeat(64 << 10)))]);
    assert!(cluster.await_reply(large).is_ok());
    cluster.run_for(ms(2000));
    cluster.delay(1, ms(15));
    // Four pages fit in a peer's window, so they are asked for several times as fast as they are read.
    let submit = |number| {
        cluster.run_for(ms(1));
        submit_writer(&mut cluster, number, 1)
    };
    let calls: Vec<_> = (0..300).map(submit).collect();
    let longest = calls.iter().map(|&call| cluster.await_wait(call)).max().unwrap();
    let (ran, refused): (Vec<_>, Vec<_>) =
        calls.iter().map(|&call| cluster.await_reply(call)).partition(Result::is_ok);
    assert!((20..150).contains(&ran.len()), "{} ran, and took up to {longest:?}", ran.len());
    assert!(refused.iter().all(|reply| *reply == Err(Failure::Overloaded)));
    cluster.run_for(ms(100));
    let later = submit_writer(&mut cluster, 300, 1);
    assert!(cluster.await_reply(later).is_ok());
}

#[test]
fn scans_of_few_ranges_are_under_way_only_as_far_as_their_recent_pages_fit() {
    for (value_bytes, expected) in [(10, 30), (512 << 10, 5)] {
        let mut cluster = with_ranges(2, Limits { request_bytes: 4500 << 10, ..Limits::default() });
        let row = cluster.write(1, vec![], vec![Operation::Put(key(0), Value::new("x".repeat(value_bytes)))]);
        assert!(cluster.await_reply(row).is_ok());
        let first = submit_writer(&mut cluster, 0, 1);
        assert!(cluster.await_reply(first).is_ok());
        cluster.run_for(ms(2000));
        (1..=3).for_each(|machine| cluster.slow_scans(machine, ms(50)));
        (1..=30).for_each(|number| _ = submit_writer(&mut cluster, number, 1));
        cluster.run_for(ms(30));
        assert_eq!(cluster.open_scans(2), expected);
    }
}
