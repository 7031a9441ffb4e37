//! A scan sees the rows as they were when it was begun, whatever the store does before it ends.

use std::collections::BTreeMap;

use fastrand::Rng;
use tessera_format::disk::{Completion, ReadId, ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, Key, Position, RequestId, Span, Uuid, Value, Version};
use tessera_store::{Options, Scans, Store};

/// Short and long keys alternate, since they are kept apart.
fn key(number: u8) -> Key {
    Key::new(vec![number; if number.is_multiple_of(2) { 1 } else { 60 }])
}

fn span(start: u8, end: u8) -> Span {
    Span { start: key(start), end: key(end) }
}

fn edit(store: &Store, edit: StoreEdit) {
    store
        .write(&[StoreBatch { position: Position(store.applied_position().0 + 1), edits: vec![edit] }])
        .unwrap();
}

fn write(store: &Store, key: Key, value: Option<Value>) {
    let cells = [(Cell::Value(key), value)];
    edit(store, StoreEdit::Write(Writes::of(Version::default(), cells)));
}

fn begin(store: &Store, span: Span, reverse: bool) -> Scans<'_> {
    let scan = ScanRead { span, reverse, rows_max: usize::MAX, unstored: vec![], age: Default::default() };
    store.begin_scans(ReadId(0), vec![scan], ScanBudget { rows: usize::MAX, bytes: usize::MAX })
}

fn finish(scans: Scans) -> Option<BTreeMap<Key, Value>> {
    let Completion::Scanned(_, mut pages) = scans.run().unwrap() else { unreachable!() };
    Some(pages.pop()?.rows.into_iter().map(|(key, row)| (key, row.value)).collect())
}

#[test]
fn a_scan_sees_no_later_write_or_delete_even_after_drains() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    let (mut model, mut open) = (BTreeMap::new(), Vec::new());
    for _ in 0..20_000 {
        let key = key(random.u8(..100));
        let value = (random.u8(..4) > 0).then(|| Value::new(vec![random.u8(..); random.usize(..2000)]));
        write(&store, key.clone(), value.clone());
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
        match random.u32(..500) {
            0 => store.flush().unwrap(),
            1..10 => {
                let (span, mut expected) = (span(random.u8(..50), random.u8(50..100)), model.clone());
                expected.retain(|key, _| span.contains(key));
                open.push((begin(&store, span, random.bool()), expected));
            }
            10..20 if !open.is_empty() => {
                let (scans, expected) = open.swap_remove(random.usize(..open.len()));
                assert!(finish(scans) == Some(expected));
            }
            _ => {}
        }
    }
}

#[test]
fn a_clear_ends_only_the_scans_of_its_span() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    (0..20).for_each(|number| write(&store, key(number), Some(Value::new("1"))));
    store.flush().unwrap();
    let (beside, across) = (begin(&store, span(0, 10), false), begin(&store, span(5, 15), false));
    edit(&store, StoreEdit::Clear(span(10, 20)));
    assert_eq!(finish(beside).unwrap().len(), 10);
    assert_eq!(finish(across), None);
}

#[test]
fn a_scan_of_a_listing_sees_the_earlier_outcomes_of_its_keys_and_nothing_else() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    let record = |home, uuid| {
        let id = RequestId { home: key(home), uuid: Uuid([uuid; 16]) };
        let cells =
            [Cell::Outcome(id.clone()), Cell::Value(key(home))].map(|cell| (cell, Some(Value::new("1"))));
        edit(&store, StoreEdit::Write(Writes::of(Version::default(), cells)));
        id.listed()
    };
    let drained = [0, 1, 2].map(|home| record(home, 1));
    store.flush().unwrap();
    let buffered = record(1, 2);
    let [early, cleared] = [span(0, 2), span(2, 4)].map(|span| begin(&store, span.listing(), false));
    record(1, 3);
    edit(&store, StoreEdit::Clear(span(2, 4)));
    assert!(finish(early).unwrap().keys().eq([&drained[0], &drained[1], &buffered]));
    assert_eq!(finish(cleared), None);
}
