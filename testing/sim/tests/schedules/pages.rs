//! Every replica of every range of a scan may read a whole answer, and no node keeps many of those pages.

use tessera_model::{
    Answer, Cell, Failure, Key, Operation, OperationResult, Request, Row, Scan, Span, Transaction, Value,
    Version,
};
use tessera_protocol::Limits;
use tessera_protocol::report::Event;

use super::wide::{key, with_ranges};
use super::*;

const ROW_BYTES: usize = 16 << 10;
/// It holds no range.
const OUTSIDER: u32 = 4;

/// Four rows may wait for a peer, and 16 be on their way. A coordinator begins no scan while it holds 64.
fn tight() -> Limits {
    Limits { unstored_bytes: 64 * ROW_BYTES, ..Limits::default() }
}

fn row(range: usize, number: usize) -> String {
    format!("k{range:04}.{number}")
}

fn put(cluster: &mut Script, key: &str, bytes: usize) {
    let call = cluster.write(1, vec![], vec![Operation::Put(Key::new(key), Value::new("x".repeat(bytes)))]);
    assert!(cluster.await_reply(call).is_ok());
}

fn with_rows(ranges: usize, rows: usize, limits: Limits) -> Script {
    let mut cluster = with_ranges(ranges, limits);
    (0..ranges * rows).for_each(|it| put(&mut cluster, &row(it / rows, it % rows), ROW_BYTES));
    cluster.run_for(ms(2000));
    cluster
}

fn scan(ranges: std::ops::Range<usize>, limit: u32, reverse: bool) -> Operation {
    Operation::Scan(Scan { span: Span { start: key(ranges.start), end: key(ranges.end) }, limit, reverse })
}

fn scan_all(limit: u32) -> Operation {
    Operation::Scan(Scan { span: Span { start: Key::new("k"), ..Span::data() }, limit, reverse: false })
}

fn submit_writer(cluster: &mut Script, machine: u32, number: usize, scans: &[Operation]) -> usize {
    let put = Operation::Put(Key::new(format!("job{number}")), Value::new("1"));
    cluster.write(machine, vec![], [&[put], scans].concat())
}

fn submit_reader(cluster: &mut Script, machine: u32, operations: Vec<Operation>) -> usize {
    cluster.submit(machine, Request::Transact(Transaction { operations, ..Transaction::default() }))
}

/// One a millisecond.
fn submit_writers(cluster: &mut Script, machine: u32, count: usize, scans: &[Operation]) -> Vec<usize> {
    let submit = |number| {
        cluster.run_for(ms(1));
        submit_writer(cluster, machine, number, scans)
    };
    (0..count).map(submit).collect()
}

#[track_caller]
fn pages(cluster: &mut Script, call: usize) -> Vec<(Vec<Key>, bool)> {
    let keys = |page: OperationResult| (page.entries.into_iter().map(|(key, _)| key).collect(), page.more);
    match cluster.await_reply(call) {
        Ok(Answer::Ran { results, .. }) => results.into_iter().map(keys).collect(),
        reply => panic!("call {call}: {reply:?}"),
    }
}

#[test]
fn large_pages_are_read_no_faster_than_they_leave_and_small_ones_pass_them() {
    let mut cluster = Script::with(Plan { limits: tight(), ..Plan::calm(4, &[&[1]]) });
    put(&mut cluster, &row(0, 0), 4 * ROW_BYTES);
    put(&mut cluster, &row(1, 0), 1);
    cluster.run_for(ms(2000));
    cluster.delay(OUTSIDER, ms(15));
    let calls = submit_writers(&mut cluster, OUTSIDER, 200, &[scan(0..1, 10, false)]);
    cluster.run_for(ms(100));
    let unanswered = calls.iter().filter(|&&call| cluster.reply(call).is_none()).count();
    let in_memory = unanswered - cluster.open_scans(1);
    assert!(unanswered > 100 && in_memory < 20, "{in_memory} of {unanswered} pages have been read");
    let small = submit_reader(&mut cluster, OUTSIDER, vec![scan(1..2, 10, false)]);
    assert!(cluster.await_wait(small) < ms(150));
    assert_eq!(pages(&mut cluster, small), [(vec![Key::new(row(1, 0))], false)]);
    calls.into_iter().for_each(|call| assert_eq!(pages(&mut cluster, call)[1].0, [Key::new(row(0, 0))]));
}

#[test]
fn the_scans_of_a_coordinator_that_has_died_give_up_their_snapshots() {
    let mut cluster = Script::with(Plan { limits: tight(), ..Plan::calm(4, &[&[1]]) });
    put(&mut cluster, &row(0, 0), 4 * ROW_BYTES);
    cluster.run_for(ms(2000));
    cluster.delay(OUTSIDER, ms(15));
    submit_writers(&mut cluster, OUTSIDER, 200, &[scan(0..1, 10, false)]);
    cluster.crash(OUTSIDER);
    assert!(cluster.open_scans(1) > 100);
    cluster.run_for(ms(8000));
    assert_eq!(cluster.open_scans(1), 0);
}

#[test]
fn calls_that_wait_for_one_page_hold_only_the_rows_of_their_answers() {
    let ranges = [[&[2][..]].as_slice(), &[&[1][..]; 8]].concat();
    let mut cluster = Script::with(Plan { limits: tight(), ..Plan::calm(4, &ranges) });
    (0..18).for_each(|it| put(&mut cluster, &format!("k{}.{}", it / 2, it % 2), ROW_BYTES));
    cluster.run_for(ms(2000));
    cluster.slow_scans(2, ms(1000));
    // All their pages would take several times the room.
    let submit = |number| {
        cluster.run_for(ms(20));
        submit_writer(&mut cluster, OUTSIDER, number, &[scan_all(2)])
    };
    for call in (0..10).map(submit).collect::<Vec<_>>() {
        assert_eq!(pages(&mut cluster, call)[1], (["k0.0", "k0.1"].map(Key::new).into(), true));
    }
}

#[test]
fn a_coordinator_reads_its_own_pages_no_faster_than_they_are_seconded() {
    let mut cluster = with_rows(2, 1, tight());
    [2, 3].into_iter().for_each(|machine| cluster.slow_scans(machine, ms(500)));
    let calls = submit_writers(&mut cluster, 1, 100, &[scan(0..2, 10, false)]);
    cluster.run_for(ms(100));
    assert!(cluster.open_scans(1) > 170, "only {} of 200 pages wait", cluster.open_scans(1));
    calls.into_iter().for_each(|call| assert_eq!(pages(&mut cluster, call)[1].0.len(), 2));
}

#[test]
fn a_coordinator_refuses_scans_only_while_it_really_holds_too_much() {
    let mut cluster = Script::with(Plan { limits: tight(), ..Plan::calm(4, &[&[1], &[2]]) });
    put(&mut cluster, "k0.0", 8 * ROW_BYTES);
    cluster.run_for(ms(2000));
    cluster.slow_scans(2, ms(1000));
    let all = [scan_all(9)];
    let calls = submit_writers(&mut cluster, OUTSIDER, 100, &all);
    let payment = cluster.append(OUTSIDER, &["alice"]);
    assert!(cluster.await_reply(payment).is_ok());
    let (ran, refused): (Vec<_>, Vec<_>) =
        calls.iter().map(|&call| cluster.await_reply(call)).partition(Result::is_ok);
    assert!((8..20).contains(&ran.len()), "{} ran", ran.len());
    assert!(refused.iter().all(|reply| *reply == Err(Failure::Overloaded)));
    assert_eq!(cluster.stored_value(1, "job99"), None);
    let later = submit_writer(&mut cluster, OUTSIDER, 100, &all);
    assert!(cluster.await_reply(later).is_ok());
}

/// Rows of very different sizes make a scan that has less room leave more to the next.
#[test]
fn trimming_changes_no_answer_in_whatever_order_the_pages_come() {
    const RANGES: usize = 6;
    let answers = |seed, unstored_bytes| {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut cluster = with_ranges(RANGES, Limits { unstored_bytes, ..Limits::default() });
        for number in 0..30 {
            let bytes = if rng.bool() { rng.usize(1..1000) } else { rng.usize(1..1 << 20) };
            put(&mut cluster, &row(rng.usize(..RANGES), number), bytes);
        }
        cluster.run_for(ms(2000));
        let ask = |number| {
            let random = |_| {
                let first = rng.usize(..RANGES);
                scan(first..rng.usize(first..RANGES) + 1, rng.u32(1..20), rng.bool())
            };
            let scans: Vec<_> = (0..=number % 4).map(random).collect();
            let call = submit_writer(&mut cluster, 1, number, &scans);
            pages(&mut cluster, call)
        };
        let answers: Vec<_> = (0..20).map(ask).collect();
        (answers, cluster.count(Event::PageTrimmed))
    };
    for seed in 0..4 {
        let ((trimmed, cuts), (whole, none)) = (answers(seed, 32 << 20), answers(seed, 1 << 40));
        assert!(cuts > 20 && none == 0, "{cuts} and {none} pages were trimmed");
        assert_eq!(trimmed, whole, "seed {seed}");
    }
}

#[test]
fn rows_that_were_trimmed_for_a_wrong_page_are_not_left_out_of_an_answer() {
    let mut cluster = with_ranges(2, tight());
    put(&mut cluster, &row(1, 0), 2 * ROW_BYTES);
    cluster.run_for(ms(2000));
    let invented = Row::new(Value::new("y".repeat(2 * ROW_BYTES)), Version::default());
    cluster.plant_rows(1, vec![(Cell::Value(Key::new(row(0, 0))), invented)]);
    [2, 3].into_iter().for_each(|machine| cluster.slow_scans(machine, ms(20)));
    let call = submit_writer(&mut cluster, 1, 0, &[scan(0..2, 1, false)]);
    assert_eq!(cluster.await_reply(call), Err(Failure::Unknown));
    assert!(cluster.count(Event::PageTrimmed) > 0);
}
