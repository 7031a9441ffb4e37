//! Where the store would cut a span in two.

use tessera_protocol::disk::{Completion, ReadWork, Size, StoreBatch, StoreEdit, Writes};
use tessera_protocol::{Cell, Key, Position, Span, Value};
use tessera_store::{Options, Store};

fn survey(keys: impl Iterator<Item = String>, halve_above: u64) -> Size {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    let value = || Value::new(Vec::from_iter((0..200).map(|_| fastrand::u8(..))));
    let cells = keys.map(|key| (Cell::Value(Key::new(key)), Some(value()))).collect();
    let edits = vec![StoreEdit::Write(Writes { version: Default::default(), cells })];
    store.write(&[StoreBatch { position: Position(1), edits }]).unwrap();
    store.flush().unwrap();
    match store.read(ReadWork::Survey { spans: vec![Span::data()], halve_above }).unwrap() {
        Completion::Surveyed(mut survey) => survey.sizes.remove(0),
        other => panic!("{other:?}"),
    }
}

fn ledgers(accounts: std::ops::Range<u32>) -> impl Iterator<Item = String> {
    accounts.flat_map(|account| (0..10).map(move |row| format!("acct/{account:08}/{row}")))
}

#[test]
fn the_middle_is_the_shortest_key_near_it() {
    assert_eq!(survey(ledgers(3000..4000), 0).middle, Some(Key::new("acct/000035")));
}

#[test]
fn a_few_outlying_keys_do_not_move_the_middle() {
    let keys = ledgers(3000..4000).chain(["a", "acct/9", "zebra"].map(String::from));
    assert_eq!(survey(keys, 0).middle, Some(Key::new("acct/000035")));
}

#[test]
fn a_small_span_or_a_single_row_has_no_middle() {
    assert_eq!(survey(ledgers(0..100), 1 << 20).middle, None);
    assert_eq!(survey(ledgers(0..1).take(1), 0).middle, None);
}
