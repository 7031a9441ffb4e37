//! Each anomaly in the smallest history that shows it.

use std::time::Duration;

use tessera_check::{Call, History, Kind, check};
use tessera_model::*;

fn id(number: u8) -> RequestId {
    RequestId { home: Key::new("x"), uuid: Uuid([number; 16]) }
}

fn operation(text: &str) -> Operation {
    match text.split(' ').collect::<Vec<_>>()[..] {
        ["get", key] => Operation::Get(Key::new(key)),
        ["put", key, value] => Operation::Put(Key::new(key), Value::new(value)),
        ["delete", key] => Operation::Delete(Key::new(key)),
        ["add", key, delta] => Operation::Add(Key::new(key), delta.parse().unwrap()),
        ["append", key, word] => Operation::Append(Key::new(key), Value::new(word)),
        ["scan", limit] => {
            Operation::Scan(Scan { span: Span::data(), limit: limit.parse().unwrap(), reverse: false })
        }
        _ => panic!("no such operation: {text}"),
    }
}

fn guarded(number: u8, guards: &[(&str, Test)], operations: &str) -> Request {
    let guards = guards.iter().map(|(key, test)| Guard { key: Key::new(key), test: test.clone() }).collect();
    let operations = operations.split("; ").map(operation).collect();
    Request::Transact(Transaction { id: (number > 0).then(|| id(number)), guards, operations })
}

fn write(number: u8, operations: &str) -> Request {
    guarded(number, &[], operations)
}

fn read(operations: &str) -> Request {
    write(0, operations)
}

fn outcome(verdict: Verdict) -> Outcome {
    Outcome { verdict, epoch: Epoch(1), version: None }
}

/// Results are separated by `;`, and hold `key=value` entries and perhaps `more`.
fn ran(results: &str) -> Reply {
    let entry = |text: &str| {
        let (key, value) = text.split_once('=')?;
        Some((Key::new(key), Row::new(Value::new(value), Version::default())))
    };
    let result = |text: &str| OperationResult {
        entries: text.split(' ').filter_map(entry).collect(),
        more: text.ends_with("more"),
    };
    Ok(Answer::Ran {
        outcome: outcome(Verdict::Committed),
        results: results.split(';').map(result).collect(),
    })
}

fn failed(verdict: Verdict) -> Reply {
    Ok(Answer::Ran { outcome: outcome(verdict), results: vec![] })
}

fn recorded(verdict: Verdict) -> Reply {
    Ok(Answer::Recorded(outcome(verdict)))
}

const UNKNOWN: Reply = Err(Failure::Unknown);

fn history<const N: usize>(calls: [(u64, u64, Request, Reply); N]) -> History {
    let ms = Duration::from_millis;
    let call =
        |(start, end, request, reply)| Call { node: 1, start: ms(start), end: ms(end), request, reply };
    History { calls: calls.map(call).into(), ..History::default() }
}

#[track_caller]
fn finds<const N: usize>(kind: Kind, calls: [(u64, u64, Request, Reply); N]) {
    let anomaly = check(&history(calls)).expect_err("the history should be rejected");
    assert_eq!(anomaly.kind, kind, "{anomaly}");
}

#[test]
fn a_write_without_an_answer_may_land_late_or_never() {
    let summary = check(&history([
        (0, 1, write(1, "append x 1,"), UNKNOWN),
        (0, 1, write(2, "append x 2,"), UNKNOWN),
        (2, 3, read("get x"), ran("")),
        (4, 5, read("get x"), ran("x=1,")),
    ]));
    assert_eq!(summary.map(|summary| (summary.committed, summary.undecided)).unwrap(), (1, 1));
}

#[test]
fn writes_that_are_lost_split_or_repeated() {
    let both = || write(1, "append x 1,; append y 1,");
    finds(Kind::LostWrite, [(0, 1, both(), ran(";")), (2, 3, read("scan 9"), ran(""))]);
    finds(Kind::PartialWrite, [(0, 1, both(), ran(";")), (2, 3, read("scan 9"), ran("x=1,"))]);
    finds(
        Kind::PartialWrite,
        [(0, 1, both(), UNKNOWN), (2, 3, read("get x"), ran("x=1,")), (4, 5, read("get y"), ran(""))],
    );
    finds(Kind::DuplicatedWrite, [(0, 1, both(), ran(";")), (2, 3, read("get x"), ran("x=1,1,"))]);
    finds(Kind::Garbage, [(0, 1, both(), ran(";")), (2, 3, read("get x"), ran("x=1,7,"))]);
    finds(Kind::Garbage, [(2, 3, read("scan 9"), ran("z=1,"))]);
}

#[test]
fn writes_that_should_not_have_applied() {
    let append = || guarded(1, &[("y", Test::Exists(true))], "append x 1,");
    let seen = || (4, 5, read("get x"), ran("x=1,"));
    finds(Kind::AbortedWrite, [(0, 1, append(), failed(Verdict::GuardFailed(0))), seen()]);
    finds(Kind::RefusedWrite, [(0, 1, append(), Err(Failure::Aborted)), seen()]);
    let close = (2, 3, Request::Close(id(1)), recorded(Verdict::Cancelled));
    finds(Kind::AbortedWrite, [(0, 1, append(), UNKNOWN), close, seen()]);
    finds(Kind::WrongResult, [(0, 1, append(), UNKNOWN), seen()]);
}

#[test]
fn outcomes_that_are_untrue() {
    let append = || write(1, "append x 1,");
    let first = || (0, 1, append(), ran(""));
    finds(Kind::RanTwice, [first(), (2, 3, append(), ran(""))]);
    finds(Kind::OutcomeChanged, [first(), (2, 3, Request::Close(id(1)), recorded(Verdict::Cancelled))]);
    finds(Kind::OutcomeChanged, [first(), (2, 3, Request::Peek(id(1)), Ok(Answer::NotSeen))]);
    finds(Kind::IdReuse, [first(), (2, 3, write(1, "append x 2,"), recorded(Verdict::Committed))]);
    finds(Kind::IdReuse, [first(), (2, 3, append(), Err(Failure::IdReused))]);
    finds(Kind::OutcomeFromNowhere, [(0, 1, append(), recorded(Verdict::Cancelled))]);
    let refused = || (0, 1, append(), Err(Failure::Overloaded));
    finds(Kind::OutcomeFromNowhere, [refused(), (2, 3, Request::Peek(id(1)), recorded(Verdict::Committed))]);
    finds(Kind::FalseReplay, [refused(), (2, 3, append(), recorded(Verdict::Committed))]);
}

#[test]
fn tries_that_break_the_rules_of_premises() {
    let premise = || [("y", Test::Premise(Value::new(Version::default().to_bytes())))];
    let attempt = |word: u8| guarded(1, &premise(), &format!("append x {word},"));
    let (first, stale) = (|| (2, 3, attempt(1), ran("")), || Err(Failure::Stale));
    finds(Kind::RanTwice, [first(), (4, 5, attempt(2), ran(""))]);
    finds(Kind::OutcomeChanged, [first(), (4, 5, attempt(2), stale())]);
    finds(Kind::IdReuse, [first(), (4, 5, attempt(2), Err(Failure::IdReused))]);
    finds(Kind::MalformedReply, [(0, 1, attempt(1), failed(Verdict::GuardFailed(0)))]);
    finds(Kind::AbortedWrite, [(0, 1, attempt(1), stale()), (2, 3, read("get x"), ran("x=1,"))]);
}

#[test]
fn reads_out_of_their_time() {
    let (one, two) = (|| write(1, "append x 1,"), || write(2, "append x 2,"));
    let get = |start, seen| (start, start + 1, read("get x"), ran(seen));
    finds(Kind::StaleRead, [(0, 1, one(), ran("")), get(2, ""), get(4, "x=1,")]);
    finds(Kind::FutureRead, [get(0, "x=1,"), (2, 3, one(), ran(""))]);
    finds(Kind::Cycle, [(0, 9, one(), ran("")), get(1, "x=1,"), get(3, ""), get(5, "x=1,")]);
    finds(Kind::Cycle, [(0, 1, one(), ran("")), (2, 3, two(), ran("")), get(4, "x=2,1,")]);
    finds(Kind::Fork, [(0, 9, one(), ran("")), (0, 9, two(), ran("")), get(1, "x=1,"), get(1, "x=2,")]);
}

#[test]
fn write_skew_is_explained() {
    let anomaly = check(&history([
        (0, 2, guarded(1, &[("y", Test::Exists(false))], "append x 1,"), ran("")),
        (1, 3, write(2, "get x; append y 2,"), ran(";")),
        (4, 5, read("scan 9"), ran("x=1, y=2,")),
    ]));
    let expected = "cycle: each of these must precede the next:
  #0 saw y without #1's write
  #1 saw x without #0's write
  #0 0.000..2.000 ms n1 t16843009@x { if y is absent; append x 1,; } => Committed e1 []
  #1 1.000..3.000 ms n1 t33686018@x { get x; append y 2,; } => Committed e1 [] []";
    let sorted = |text: &str| text.lines().map(String::from).collect::<std::collections::BTreeSet<_>>();
    assert_eq!(sorted(&anomaly.unwrap_err().to_string()), sorted(expected));
}

#[test]
fn scans_with_phantoms_or_false_claims() {
    let (x, y) = (|| (0, 9, write(1, "append x 1,"), ran("")), || (0, 9, write(2, "append y 2,"), ran("")));
    let scan = |limit, seen| (1, 2, read(limit), ran(seen));
    finds(Kind::Cycle, [x(), y(), scan("scan 9", "x=1,"), scan("scan 9", "y=2,")]);
    assert!(check(&history([x(), y(), scan("scan 1", "x=1, more"), scan("scan 9", "y=2,")])).is_ok());
    finds(Kind::WrongResult, [x(), scan("scan 1", "x=1, more")]);
    finds(Kind::MalformedReply, [x(), y(), scan("scan 9", "y=2, x=1,")]);
    finds(Kind::MalformedReply, [x(), y(), scan("scan 9", "x=1, more")]);
}

#[test]
fn registers_and_accounts() {
    let put = || (0, 1, write(1, "append x 1,; put x/r a; add x/a 5"), ran(";;x/a=5"));
    let last = || (8, 9, read("get x"), ran("x=1,2,"));
    let delete = || (2, 3, write(2, "append x 2,; delete x/r"), ran(";"));
    finds(Kind::StaleRead, [put(), delete(), (4, 5, read("get x/r"), ran("x/r=a")), last()]);
    finds(Kind::WrongResult, [put(), (2, 3, write(2, "append x 2,; add x/a 1"), ran(";x/a=1")), last()]);
    let pay = |amount| guarded(2, &[("x/a", Test::AtLeast(amount))], "append x 2,; add x/a -6");
    finds(Kind::WrongResult, [put(), (2, 3, pay(6), ran(";x/a=-1")), last()]);
    let refusal = (2, 3, pay(5), failed(Verdict::GuardFailed(0)));
    finds(Kind::StaleRead, [put(), refusal, (8, 9, read("get x"), ran("x=1,"))]);
}

#[test]
fn a_history_survives_a_file() {
    let before = history([(0, 1, write(1, "append x 1,"), UNKNOWN), (2, 3, read("scan 1"), ran("x=1,"))]);
    let mut bytes = vec![];
    before.write_to(&mut bytes).unwrap();
    assert_eq!(format!("{:?}", History::from_bytes(&bytes).unwrap()), format!("{before:?}"));
    assert!(History::from_bytes(&bytes[..bytes.len() - 1]).is_err());
}

#[test]
fn a_transaction_fails_where_it_reads_too_much_and_only_there() {
    let large = "v".repeat(VALUE_BYTES_MAX);
    let fill: Vec<_> = (0..5).map(|field| format!("put x/{field} {large}")).collect();
    let guards: Vec<_> = ["x/0", "x/1", "x/2", "x/3", "x/4"].map(|key| (key, Test::Exists(true))).into();
    for (guarded_fields, reply, is_sound) in [
        (3, ran("x=1,"), true),
        (3, failed(Verdict::OperationFailed(0)), false),
        (4, ran("x=1,"), false),
        (4, failed(Verdict::OperationFailed(0)), true),
        (5, failed(Verdict::OperationFailed(0)), true),
    ] {
        let history = history([
            (0, 1, write(1, &format!("append x 1,; {}", fill.join("; "))), ran(";;;;;")),
            (2, 3, guarded(0, &guards[..guarded_fields], "get x"), reply),
            (4, 5, read("get x"), ran("x=1,")),
        ]);
        assert_eq!(check(&history).is_ok(), is_sound, "with {guarded_fields} guards");
    }
}

#[test]
fn guards_alone_fail_as_an_operation_only_by_reading_too_much() {
    let guards = vec![Guard { key: Key::new("x"), test: Test::Exists(true) }];
    let test = Request::Transact(Transaction { guards, ..Default::default() });
    let history = history([
        (0, 1, write(1, "append x 1,"), ran("")),
        (2, 3, test, failed(Verdict::OperationFailed(0))),
        (4, 5, read("get x"), ran("x=1,")),
    ]);
    assert!(check(&history).is_err());
}

/// Gives the outcome a version, at so many milliseconds. Every entry has the version at 0.
fn at(unix_ms: u64, mut reply: Reply) -> Reply {
    if let Ok(Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) = &mut reply {
        outcome.version = Some(Version { at: Timestamp(unix_ms * 1_000_000), ..Version::default() });
    }
    reply
}

#[test]
fn versions_that_break_a_promise() {
    let (first, second) = (|| write(1, "append x 1,"), || write(2, "append x 2,; get x"));
    finds(Kind::WrongVersion, [(0, 1, first(), at(5, ran(""))), (2, 3, second(), at(4, ran(";x=1,2,")))]);
    finds(Kind::WrongVersion, [(0, 1, first(), at(5, ran(""))), (2, 3, read("get x"), ran("x=1,"))]);
    finds(
        Kind::WrongVersion,
        [
            (0, 1, first(), at(0, ran(""))),
            (0, 1, write(2, "append y 2,; get x"), at(4, ran(";"))),
            (2, 3, read("get x"), ran("x=1,")),
        ],
    );
    let peek = (2, 3, Request::Peek(id(1)), at(6, recorded(Verdict::Committed)));
    finds(Kind::OutcomeChanged, [(0, 1, first(), at(5, ran(""))), peek]);
    finds(Kind::MalformedReply, [(0, 1, read("get x"), at(5, ran("")))]);
}

#[test]
fn deadlines_that_are_misjudged() {
    let until = |unix_ms| guarded(1, &[("", Test::Before(unix_ms))], "append x 1,");
    check(&history([(0, 1, until(5), at(4, ran("")))])).unwrap();
    finds(Kind::WrongResult, [(0, 1, until(5), at(5, ran("")))]);
    finds(Kind::WrongResult, [(0, 1, until(u64::MAX), failed(Verdict::GuardFailed(0)))]);
}

#[test]
fn versions_of_quiet_adds_that_break_a_promise() {
    let add = |number, least, delta| {
        let guards = vec![Guard { key: Key::new("$"), test: Test::AtLeast(least) }];
        let operations = vec![Operation::QuietAdd(Key::new("$"), delta)];
        Request::Transact(Transaction { id: Some(id(number)), guards, operations })
    };
    let credit = || (0, 1, add(1, -9, 5), at(5, ran("")));
    check(&history([credit(), (1, 3, add(2, -9, 5), at(4, ran("")))])).unwrap();
    finds(Kind::WrongVersion, [credit(), (2, 3, add(2, -9, 5), at(4, ran("")))]);
    finds(Kind::WrongVersion, [credit(), (1, 3, add(2, 5, -5), at(4, ran("")))]);
    finds(Kind::WrongVersion, [credit(), (2, 3, read("get $"), ran("$=5"))]);
}
