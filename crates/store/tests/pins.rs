//! A pin has the rows as they were when it was made, whatever the store does while it lasts.

use std::collections::BTreeMap;
use std::sync::mpsc;

use fastrand::Rng;
use tessera_format::disk::{Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_format::snapshot::{PinId, PinRead, Selection};
use tessera_model::{Age, Cell, Key, Span, Value, Version};
use tessera_store::{Options, Store};

fn write(store: &Store, rows: impl IntoIterator<Item = (Key, Option<Value>)>) {
    let writes =
        Writes::of(Version::default(), rows.into_iter().map(|(key, value)| (Cell::Value(key), value)));
    let position = store.applied_position().next();
    store.write(&[StoreBatch { position, edits: vec![StoreEdit::Write(writes)] }]).unwrap();
}

/// The rows, and how many bytes were looked at. `None` if there is no such pin.
fn read(store: &Store, pin: PinId, suffix: &str, reverse: bool) -> Option<(BTreeMap<Key, Value>, usize)> {
    let mut selection = Selection { span: Span::data(), reverse, suffix: Key::new(suffix), rows_max: 40 };
    let (mut rows, mut bytes) = (BTreeMap::new(), 0);
    while !selection.span.is_empty() {
        let (id, corrections, page_bytes, work_bytes) = (ReadId(0), vec![], 16 << 10, 64 << 10);
        let read = PinRead {
            id,
            pin,
            selection: selection.clone(),
            age: Age::default(),
            corrections,
            page_bytes,
            work_bytes,
        };
        let Ok(Completion::PinRead { page, work_bytes, .. }) = store.read(ReadWork::Pinned(read.into()))
        else {
            panic!("the read failed")
        };
        let page = page?;
        rows.extend(page.rows().map(|row| (Key::new(row.key), Value::new(row.value))));
        (selection.span, bytes) = (selection.beyond(&page.edge), bytes + work_bytes);
    }
    Some((rows, bytes))
}

/// A ledger row, whose id is a version 7 UUID's complement.
fn ledger_key(account: u32, number: u128) -> Key {
    Key::new(format!("acct/{account:08}/{:032x}", !((1_800_000_000_000 + number) << 80 | 7 << 76 | 2 << 62)))
}

#[test]
fn a_pin_sees_no_later_write_or_delete_through_drains_and_other_pins_and_the_seals_hold() {
    let (folder, mut random) = (tempfile::tempdir().unwrap(), Rng::with_seed(1));
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    store.finish_replay().unwrap();
    store.set_edges(&[&Span::data()]);
    let (mut model, mut pins) = (BTreeMap::new(), Vec::new());
    for step in 0..8000 {
        let account = random.u32(..30);
        let key = match random.u8(..3) {
            0 => Key::new(format!("acct/{account}/balance")),
            1 if step > 4000 => Key::new(format!("acct/{account:040}/balance")),
            _ => ledger_key(account, random.u128(..3)),
        };
        let value = (random.u8(..4) > 0).then(|| Value::new(vec![random.u8(..); random.usize(..2000)]));
        write(&store, [(key.clone(), value.clone())]);
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
        match random.u32(..1000) {
            0 => store.flush().unwrap(),
            // The second finds the newest buffer empty.
            1..6 => (2 * step..2 * step + random.u64(1..=2)).for_each(|number| {
                store.pin(PinId(number), Age::default()).unwrap();
                pins.push((PinId(number), model.clone()));
            }),
            6..40 if !pins.is_empty() => {
                let (index, suffix) = (random.usize(..pins.len()), ["", "/balance", "f"][random.usize(..3)]);
                let (pin, mut expected) = pins[index].clone();
                expected.retain(|key, _| key.ends_with(suffix.as_bytes()));
                assert!(read(&store, pin, suffix, random.bool()).unwrap().0 == expected);
                if random.u8(..8) == 0 {
                    store.unpin(pins.swap_remove(index).0);
                    assert_eq!(read(&store, pin, "", false), None);
                }
            }
            _ => {}
        }
    }
    let mut spans = vec![Span::data()];
    while !spans.is_empty() {
        let proof = store.read(ReadWork::Prove { id: ReadId(0), spans, longest_key: usize::MAX }).unwrap();
        let Completion::Proved { broken, rest, .. } = proof else { panic!("{proof:?}") };
        assert_eq!(broken, []);
        spans = rest;
    }
}

#[test]
fn a_search_for_balances_reads_no_table_of_ledger_rows() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    let one = || Some(Value::new("1"));
    write(&store, (0..100).map(|account| (Key::new(format!("acct/{account:08}/balance")), one())));
    write(&store, (0..5000).map(|number| (ledger_key(number % 100, number.into()), one())));
    store.flush().unwrap();
    // A table has no endings until it is first compacted.
    let (sender, compacted) = mpsc::channel();
    assert!(store.compact(Span::data(), move |old| sender.send(old).unwrap()).unwrap());
    compacted.recv().unwrap().unwrap();
    store.pin(PinId(1), Age::default()).unwrap();
    let [(balances, searched), (all, walked)] =
        ["/balance", ""].map(|it| read(&store, PinId(1), it, false).unwrap());
    assert_eq!((balances.len(), all.len()), (100, 5100));
    assert!(searched < walked / 50, "{searched} of {walked} bytes were looked at");
}
