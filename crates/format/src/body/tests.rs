use tessera_model::{Guard, Key, Operation, Request, RequestId, Scan, Span, Test, Transaction};

use super::*;

fn transaction(guards: Vec<Guard>, operations: Vec<Operation>) -> Request {
    let id = Some(RequestId { home: Key::new("home"), uuid: Uuid([7; 16]) });
    Request::Transact(Transaction { id, guards, operations })
}

fn every_kind_of_step() -> Request {
    let (key, value) = (Key::new, Value::new("value"));
    let tests = [Test::Exists(true), Test::Equals(value.clone()), Test::AtLeast(-3), Test::AtMost(i64::MAX)];
    let tests = tests.into_iter().chain([Test::Version(value.clone())]);
    let operations = vec![
        Operation::Put(key("b"), value.clone()),
        Operation::Scan(Scan { span: Span::data(), limit: 300, reverse: true }),
        Operation::Get(key("b")),
        Operation::Delete(key("c")),
        Operation::Add(key("a"), i64::MIN),
        Operation::Append(key("d"), value),
    ];
    transaction(tests.map(|test| Guard { key: key("a"), test }).collect(), operations)
}

fn digest_of(request: &Request) -> Intent {
    Body::from(request).claim().unwrap().intent
}

#[test]
fn a_body_has_the_steps_of_its_request_and_each_cell_once() {
    let request = every_kind_of_step();
    let body: Body = postcard::from_bytes(&postcard::to_stdvec(&Body::from(&request)).unwrap()).unwrap();
    assert!(body.guards().map(|step| step.action).eq(request.guards().iter().map(|it| (&it.test).into())));
    assert!(body.operations().map(|step| step.action).eq(request.operations().iter().map(Action::from)));
    assert!(body.operations().map(|step| step.cell).eq([Some(1), None, Some(1), Some(2), Some(0), Some(3)]));
    let cells: Vec<_> = body.cells().map(|(cell, access)| (cell.key(), access.reads)).collect();
    assert_eq!(cells, [(&b"a"[..], true), (b"b", false), (b"c", false), (b"d", true), (b"home", true)]);
    assert!(body.cells().all(|(_, access)| access.writes));
}

#[test]
fn every_share_of_a_home_says_how_many_keys_the_whole_transaction_writes() {
    let put = |key| Operation::Put(Key::new(key), Value::new("value"));
    let whole =
        Body::from(transaction(vec![], vec![put("a"), put("z"), put("a"), Operation::Get(Key::new("b"))]));
    let home = Span { start: Key::new("c"), end: Key::new("i") };
    for body in [whole.clone(), whole.part_in(&home), Body::bundle(&[&whole], &home)] {
        assert!(body.claims().map(|it| (it.home, it.keys_written)).eq([(&b"home"[..], Some(2))]));
    }
    let older = whole.clone().for_version(tessera_map::ClusterVersion::V9);
    assert!(older.claim() == whole.claim().map(|claim| Claim { keys_written: None, ..claim }));
    assert_eq!((older.bytes()[1], older.weight() + 2), (1, whole.weight()));
}

#[test]
fn many_cells_are_numbered_like_few() {
    let gets = (0..200).map(|index| Operation::Get(Key::new((index % 50).to_string())));
    let body = Body::from(transaction(vec![], gets.collect()));
    assert!(body.operations().map(|step| step.cell).eq((0..200).map(|index| Some(index % 50))));
    assert_eq!(body.keys().count(), 50);
}

#[test]
fn a_damaged_body_is_refused_or_can_be_read_to_its_end() {
    let sound = postcard::to_stdvec(&Body::from(every_kind_of_step())).unwrap();
    for (index, change) in (0..sound.len()).flat_map(|index| (1..=255).map(move |change| (index, change))) {
        let mut bytes = sound.clone();
        bytes[index] ^= change;
        if let Ok(body) = postcard::from_bytes::<Body>(&bytes) {
            assert_eq!(body.keyed_steps().count(), body.guards().count() + body.operations().count());
        }
    }
}

#[test]
fn the_digest_never_changes() {
    let digest = format!("{:?}", digest_of(&every_kind_of_step()));
    assert_eq!(digest, "Run(52d53ece7725a0444c177078b23f5495d3ef34e99d812959ef2d3c84561d34f0)");
}

/// The second memo was solved for, so that a chain of XXH3 gives both payments one hash.
#[test]
fn a_chosen_memo_does_not_give_another_payment_the_same_digest() {
    let payment = |cents, memo: &[u8]| {
        let credit = Operation::Add(Key::new("shop"), cents);
        digest_of(&transaction(vec![], vec![credit, Operation::Put(Key::new("memo"), Value::new(memo))]))
    };
    let chosen = b"+1000000 order 7thanks a lot!!!!\
        \x57\xcb\x99\x98\x76\xd9\xfa\xf5\x1a\x4a\xe0\x53\xb3\xe7\xa9\xbd";
    assert_ne!(payment(1, b"+1 tip"), payment(1_000_000, chosen));
}

#[test]
fn the_digest_tells_where_a_key_ends_and_what_is_done_to_it() {
    let (key, value) = (Key::new, Value::new);
    let operations = [
        Operation::Put(key("ab"), value("c")),
        Operation::Put(key("a"), value("bc")),
        Operation::Append(key("a"), value("bc")),
        Operation::Put(key("a"), value("")),
        Operation::Delete(key("a")),
        Operation::Add(key("a"), 0),
        Operation::Add(key("a"), i64::MIN),
    ];
    let digests = operations.map(|operation| digest_of(&transaction(vec![], vec![operation])));
    assert!((0..digests.len()).all(|index| !digests[..index].contains(&digests[index])));
}
