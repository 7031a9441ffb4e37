//! Each way in which a snapshot can be wrong, in a small history.

use std::time::Duration;

use tessera_check::{Call, History, Kind, Page, Snapshot, check};
use tessera_model::*;

fn version(time: u64) -> Version {
    Version { at: Timestamp(time), ..Version::default() }
}

fn call(
    start: u64,
    transaction: Transaction,
    version: Option<Version>,
    entries: Vec<Vec<(Key, Row)>>,
) -> Call {
    let outcome = Outcome { verdict: Verdict::Committed, epoch: Epoch(1), version };
    let results =
        entries.into_iter().map(|entries| OperationResult { entries: entries.into(), more: false }).collect();
    let [start, end] = [start, start + 10].map(Duration::from_millis);
    Call {
        node: 1,
        start,
        end,
        request: Request::Transact(transaction),
        reply: Ok(Answer::Ran { outcome, results }),
    }
}

/// It runs for 10 ms from this time, which is also its timestamp.
fn write(time: u64, operations: [Operation; 2], is_versioned: bool) -> Call {
    let id = Some(RequestId { home: Key::new("x"), uuid: Uuid([time as u8; 16]) });
    let transaction = Transaction { id, guards: vec![], operations: operations.into() };
    call(time, transaction, is_versioned.then(|| version(time)), vec![vec![]; 2])
}

/// Each is `KEY=VALUE@TIME`.
fn rows(text: &str) -> Vec<(Key, Row)> {
    let row = |text: &str| {
        let [key, value, time] = text.split(['=', '@']).collect::<Vec<_>>()[..] else {
            panic!("{text} is no row")
        };
        (Key::new(key), Row::new(Value::new(value), version(time.parse().unwrap())))
    };
    text.split_whitespace().map(row).collect()
}

/// The lists x and y are written at 20, 40 and 60, and so are two balances. The snapshot is opened from 35 to 55.
fn judge(at: u64, seen: &str, is_versioned: bool) -> Option<Kind> {
    judge_within(Span::data(), at, seen, is_versioned)
}

fn judge_within(span: Span, at: u64, seen: &str, is_versioned: bool) -> Option<Kind> {
    let mut calls = vec![];
    for time in [20, 40, 60] {
        let append = |list| Operation::Append(Key::new(list), Value::new(format!("{time},")));
        let add = |key, delta| Operation::QuietAdd(Key::new(key), delta);
        calls.push(write(time, [append("x"), append("y")], is_versioned));
        calls.push(write(time + 1, [add("$a", 1), add("$b", -1)], is_versioned));
    }
    let gets = Transaction {
        operations: ["x", "y"].map(|key| Operation::Get(Key::new(key))).into(),
        ..Default::default()
    };
    calls.push(call(100, gets, None, vec![rows("x=20,40,60,@60"), rows("y=20,40,60,@60")]));
    let pages =
        vec![Page { span: span.clone(), suffix: Key::default(), reverse: false, entries: rows(seen) }];
    let [start, end] = [35, 55].map(Duration::from_millis);
    let snapshots = vec![Snapshot { start, end, at: Timestamp(at), spans: vec![span], pages }];
    check(&History { calls, snapshots }).err().map(|anomaly| anomaly.kind)
}

const FIRST: &str = "$a=1@21 $b=-1@21 x=20,@20 y=20,@20";
const SECOND: &str = "$a=2@41 $b=-2@41 x=20,40,@40 y=20,40,@40";

#[test]
fn a_write_that_overlaps_the_opening_lies_on_the_side_that_its_version_says() {
    assert_eq!([judge(40, FIRST, true), judge(42, SECOND, true)], [None; 2]);
    assert_eq!([judge(40, SECOND, true), judge(42, FIRST, true)], [Some(Kind::WrongResult); 2]);
}

#[test]
fn a_time_before_an_earlier_answer_or_after_a_later_request() {
    assert_eq!(judge(20, "", true), Some(Kind::StaleRead));
    assert_eq!(judge(62, "$a=3@61 $b=-3@61 x=20,40,60,@60 y=20,40,60,@60", true), Some(Kind::FutureRead));
}

#[test]
fn the_time_of_a_snapshot_of_some_keys_orders_just_the_transactions_that_touch_one() {
    let [touched, untouched] = ["x", "z"].map(|key| Span::only(&Key::new(key)));
    assert_eq!(judge_within(touched.clone(), 20, "", true), Some(Kind::StaleRead));
    assert_eq!(judge_within(touched, 62, "x=20,40,60,@60", true), Some(Kind::FutureRead));
    assert_eq!([20, 62].map(|at| judge_within(untouched.clone(), at, "", true)), [None; 2]);
}

#[test]
fn mixed_views_and_rows_that_are_missing_strange_or_out_of_order() {
    for (right, wrong, kind) in [
        ("y=20,40,@40", "y=20,@20", Kind::WrongResult),
        ("$b=-2@41", "$b=-1@21", Kind::WrongResult),
        ("$b=-2@41", "$b=-2@61", Kind::WrongResult),
        ("y=20,40,@40", "y=20,40,@41", Kind::WrongResult),
        ("y=20,40,@40", "", Kind::WrongResult),
        ("y=20,40,@40", "y=20,40,@40 z=1@1", Kind::Garbage),
        ("$a=2@41 $b=-2@41", "$b=-2@41 $a=2@41", Kind::MalformedReply),
    ] {
        assert_eq!(judge(42, &SECOND.replace(right, wrong), true), Some(kind), "{wrong}");
    }
}

#[test]
fn without_versions_a_write_may_lie_on_either_side_but_not_on_both() {
    assert_eq!([judge(41, FIRST, false), judge(41, SECOND, false)], [None; 2]);
    assert_eq!(judge(41, &SECOND.replace("y=20,40,@40", "y=20,@20"), false), Some(Kind::PartialWrite));
    assert_eq!(judge(41, &FIRST.replace("x=20,@20 y=20,@20", ""), false), Some(Kind::WrongResult));
}
