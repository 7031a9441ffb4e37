//! One request, however much it asks for, loads, sends and holds up only so much.

use tessera_model::{
    Answer, Guard, Key, Operation, OperationResult, READ_BYTES_MAX, Request, RequestId, SCANNED_ENTRIES_MAX,
    Scan, Span, Test, Transaction, VALUE_BYTES_MAX, Value, Verdict,
};
use tessera_sim::Trace;

use super::*;

/// It holds no range.
const COORDINATOR: u32 = 4;
const LARGE_LISTS: usize = 12;

/// With three ranges, each holds every third of the lists.
fn list(number: usize) -> Key {
    Key::new(format!("k{}.{number:02}", number % 3))
}

fn each<T>(step: fn(Key) -> T, numbers: impl IntoIterator<Item = usize>) -> Vec<T> {
    numbers.into_iter().map(list).map(step).collect()
}

fn exists(key: Key) -> Guard {
    Guard { key, test: Test::Exists(true) }
}

fn append(key: Key) -> Operation {
    Operation::Append(key, Value::new("more,"))
}

fn scan(limit: u32) -> Operation {
    Operation::Scan(Scan { span: Span::data(), limit, reverse: false })
}

#[track_caller]
fn run(
    cluster: &mut Script,
    guards: Vec<Guard>,
    operations: Vec<Operation>,
) -> (Verdict, Vec<OperationResult>) {
    let writes = operations.iter().any(Operation::writes);
    let id = writes.then(|| RequestId { home: list(0), uuid: cluster.fresh_uuid() });
    let call = cluster.submit(COORDINATOR, Request::Transact(Transaction { id, guards, operations }));
    match cluster.await_reply(call) {
        Ok(Answer::Ran { outcome, results }) => (outcome.verdict, results),
        reply => panic!("{reply:?}"),
    }
}

/// Four of these lists are just within what a transaction may read, and just within an answer.
fn with_large_lists(ranges: usize) -> Script {
    let mut cluster = Script::traced(Plan::calm(4, &vec![&[1, 2, 3][..]; ranges]), Trace::default());
    for number in 0..LARGE_LISTS {
        let word = Value::new("x".repeat(VALUE_BYTES_MAX - 4000) + ",");
        run(&mut cluster, vec![], vec![Operation::Append(list(number), word)]);
    }
    cluster.run_for(ms(100));
    cluster
}

#[test]
fn reading_too_much_fails_alike_wherever_the_ranges_are_cut() {
    use Verdict::{Committed, GuardFailed, OperationFailed};
    for ranges in [1, 2, 3] {
        let mut cluster = with_large_lists(ranges);
        let absent = LARGE_LISTS;
        for (guards, operations, verdict) in [
            (vec![], each(Operation::Get, 0..4), Committed),
            (vec![], each(Operation::Get, 0..12), OperationFailed(4)),
            (vec![], each(Operation::Get, [0; 1000]), OperationFailed(4)),
            (vec![], each(append, 0..12), OperationFailed(4)),
            (each(exists, [0; 900]), each(Operation::Get, 0..4), Committed),
            (each(exists, 0..3), each(Operation::Get, [0, absent, 3, 4]), OperationFailed(3)),
            (each(exists, [absent, 0, 1, 2, 3]), each(Operation::Get, 0..12), GuardFailed(0)),
            (each(exists, [absent, 0, 1, 2, 3, 4]), vec![], OperationFailed(0)),
        ] {
            assert_eq!(run(&mut cluster, guards, operations).0, verdict, "in {ranges} ranges");
        }
        (0..LARGE_LISTS).for_each(|number| _ = run(&mut cluster, vec![], each(Operation::Get, [number])));
        cluster.finish();
    }
}

#[test]
fn values_past_the_limit_are_not_loaded() {
    let mut cluster = with_large_lists(1);
    let before = cluster.loaded_bytes(1);
    run(&mut cluster, each(exists, 0..LARGE_LISTS), vec![]);
    assert!(cluster.loaded_bytes(1) - before <= READ_BYTES_MAX + VALUE_BYTES_MAX);
}

#[test]
fn a_read_that_fails_sends_no_large_values() {
    let mut cluster = with_large_lists(3);
    let heavy = cluster.hold(|parcel| parcel.envelope.weight() > VALUE_BYTES_MAX / 2);
    for operations in [each(Operation::Get, [0; 1000]), [each(Operation::Get, 0..9), vec![scan(10)]].concat()]
    {
        assert_eq!(run(&mut cluster, vec![], operations).0, Verdict::OperationFailed(4));
    }
    assert!(cluster.held(heavy).is_empty());
}

#[test]
fn scans_share_one_limit_on_entries() {
    let mut cluster = Script::traced(Plan::calm(4, &[&[1, 2, 3], &[1, 2, 3]]), Trace::default());
    run(&mut cluster, vec![], each(append, 0..100));
    let (_, pages) = run(&mut cluster, vec![], vec![scan(10_000); 1000]);
    let (whole, rest) = pages.split_at(SCANNED_ENTRIES_MAX / 100);
    assert!(whole.iter().all(|page| page.entries.len() == 100 && !page.more));
    assert!(rest.iter().all(|page| page.entries.is_empty() && page.more));
}

#[test]
fn appends_and_scans_in_turn_see_each_other() {
    let mut cluster = with_large_lists(1);
    let (_, results) = run(&mut cluster, vec![], (0..500).flat_map(|_| [append(list(0)), scan(1)]).collect());
    let pages: Vec<_> = results.iter().skip(1).step_by(2).collect();
    let appended =
        |page: &&OperationResult| Some(page.entries.first()?.1.value.len() - (VALUE_BYTES_MAX - 3999));
    assert!(pages.iter().filter_map(appended).eq([5, 10, 15, 20]));
    assert!(pages.iter().all(|page| page.more));
}

#[test]
fn a_slow_scan_neither_holds_up_later_writers_nor_sees_them() {
    let mut cluster = Script::new(4, &[&[1, 2, 3]]);
    cluster.commit(COORDINATOR, &["k0"]);
    cluster.run_for(ms(100));
    [1, 2, 3].into_iter().for_each(|machine| cluster.slow_scans(machine, ms(500)));
    let operations = vec![scan(10)];
    let slow =
        cluster.submit(COORDINATOR, Request::Transact(Transaction { operations, ..Transaction::default() }));
    cluster.run_for(ms(20));
    cluster.commit(COORDINATOR, &["k0", "k1"]);
    assert!(cluster.reply(slow).is_none());
    let Ok(Answer::Ran { results, .. }) = cluster.await_reply(slow) else { panic!("it did not run") };
    assert!(matches!(&results[0].entries[..], [(_, row)] if *row.value == *b"1,"), "{results:?}");
    cluster.finish();
}

#[test]
fn scans_that_others_have_answered_do_not_pile_up_on_a_slow_replica() {
    let mut cluster = Script::new(4, &[&[1, 2, 3]]);
    cluster.slow_scans(1, ms(5000));
    for _ in 0..100 {
        run(&mut cluster, vec![], vec![scan(10)]);
    }
    let write = cluster.append(1, &["k0"]);
    assert!(cluster.await_wait(write) < ms(20));
    cluster.run_for(ms(5));
    assert_eq!(replica(&cluster, 1).unwrap().applied, 101);
    assert_eq!(cluster.open_scans(1), 0);
    cluster.finish();
}

#[test]
fn values_that_wait_for_the_store_are_counted() {
    let mut cluster = Script::traced(Plan::calm(4, &[&[1, 2, 3]]), Trace::default());
    cluster.run_for(ms(100));
    cluster.stall_store(3, ms(60_000));
    for number in 0..40 {
        run(&mut cluster, vec![], vec![Operation::Put(list(number), Value::new("x".repeat(999_999) + ","))]);
        cluster.run_for(ms(20));
    }
    let (_, pending) = cluster.node(3).journaled_bytes();
    assert!(pending > 39_000_000, "40 MB wait for the store, and {pending} bytes are counted");
}
