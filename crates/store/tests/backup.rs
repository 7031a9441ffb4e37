//! The store's part in a backup: its change log on real files, and rows for a base.

use std::path::Path;
use std::time::Duration;

use tessera_format::backup::{Mark, Order};
use tessera_format::disk::{Completion, Headroom, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::{
    Cell, Epoch, JournalHash, Key, Position, RequestId, Span, Timestamp, Uuid, Value, Version,
};
use tessera_store::{Options, Quota, Store};

const MIB: u64 = 1 << 20;

fn open(folder: &Path) -> Store {
    let quota = Some(Quota { folder: folder.into(), bytes: 40 * MIB });
    Store::open(folder, &Options { quota, reserve_bytes: 8 * MIB, ..Options::small() }).unwrap()
}

/// Logs a quarter of a MiB at this time, and resolves it.
fn log(store: &Store, at: u64) {
    let (version, next) = (Version { at: Timestamp(at), ..Version::default() }, Timestamp(at + 1));
    let writes = Writes::of(version, [(Cell::Value(Key::new("k")), Some(Value::new(vec![0; 256 << 10])))]);
    let mark = Mark { span: Span::data(), resolved: next, unwritten: next, resumed: Timestamp(0) };
    let edits = vec![StoreEdit::Write(writes), StoreEdit::Resolved(Epoch(1), mark.into())];
    store.note_hash(Position(at), JournalHash(at));
    assert!(store.log(&[StoreBatch { position: Position(at), edits }]));
    store.changelog().write();
}

#[test]
fn the_change_log_makes_way_before_the_disk_is_short_and_outlasts_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    store.flush().unwrap();
    assert!(!folder.path().join("changelog").exists());
    for at in 1..=200 {
        log(&store, at);
        assert_eq!(store.measure_headroom().unwrap().headroom, Headroom::Ample, "at {at}");
    }
    store.flush().unwrap();
    drop(store);

    let store = open(folder.path());
    store.changelog().begin_replay(|last| Some(JournalHash(last.0)));
    let (archived, left_to_others, tick) = (Default::default(), Default::default(), Duration::from_secs(1));
    let order = Order {
        archive: Epoch(1),
        tick,
        archived,
        left_to_others,
        bytes: u64::MAX,
        stage: Default::default(),
    };
    let times =
        store.changelog().slices(&order, tick, |_, _| Err(())).unwrap().slices[0].region.times.clone();
    assert!((80..150).contains(&times.start.0) && times.end == Timestamp(201), "{times:?}");
}

#[test]
fn a_base_has_short_and_long_keys_and_then_outcomes_in_the_order_of_their_cells() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    let keys = ["a", "b", "b\0", &"b\0".repeat(200), "b\x01", &"c".repeat(400), "d", "e"].map(Key::new);
    let outcome = |home: &Key, byte| Cell::Outcome(RequestId { home: home.clone(), uuid: Uuid([byte; 16]) });
    let mut cells = Vec::from_iter(
        keys.iter().flat_map(|key| [Cell::Value(key.clone()), outcome(key, 0), outcome(key, 0xff)]),
    );
    for (position, half) in [1, 2].into_iter().zip(cells.chunks(cells.len() / 2)) {
        store.flush().unwrap();
        let writes = Writes::of(
            Version::default(),
            half.iter().map(|cell| (cell.clone(), Some(Value::new(&**cell.key())))),
        );
        store
            .write(&[StoreBatch { position: Position(position), edits: vec![StoreEdit::Write(writes)] }])
            .unwrap();
    }
    let span = Span { start: Key::new("b"), end: Key::new("e") };
    cells.retain(|cell| span.contains(cell.key()));
    cells.sort();

    for bytes in [0, 100, 1 << 20] {
        let (mut found, mut next) = (vec![], Some(None));
        while let Some(cursor) = next {
            let read = store.read(ReadWork::Cells { id: ReadId(1), span: span.clone(), cursor, bytes });
            let Ok(Completion::Cells { rows, cursor, .. }) = read else { panic!("it read {read:?}") };
            assert!(rows.iter().all(|(cell, row)| **cell.key() == *row.value));
            found.extend(rows.into_iter().map(|(cell, _)| cell));
            next = cursor.map(Some);
        }
        assert_eq!(found, cells);
    }
}

#[test]
fn a_disk_that_still_takes_writes_has_room_to_log_them() {
    let folder = tempfile::tempdir().unwrap();
    let store = open(folder.path());
    std::fs::write(folder.path().join("ballast"), vec![1; 29 << 20]).unwrap();
    // The first mark turns the log on, so it has four of these writes.
    for at in 1..=5 {
        log(&store, at);
        assert_eq!(store.measure_headroom().unwrap().headroom, Headroom::Ample);
    }
    assert!(store.changelog().bytes() > MIB && store.changelog().losses() == 0);

    std::fs::write(folder.path().join("more ballast"), vec![1; 9 << 20]).unwrap();
    assert!(store.measure_headroom().unwrap().headroom <= Headroom::Critical);
    log(&store, 6);
    assert!(store.changelog().bytes() < MIB && store.changelog().losses() > 0);
}
