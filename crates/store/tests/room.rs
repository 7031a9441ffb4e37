//! A copy for which the store reports room does not stop the writes of its other ranges, and needs little room.

use std::fs::File;
use std::thread;
use std::time::Duration;

use tempfile::TempDir;
use tessera_format::disk::{BulkWork, Completion, Headroom, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, CopyId, Key, Position, Span, Value, Version};
use tessera_store::{Options, Quota, Store};

const MIB: u64 = 1 << 20;
const DISK_BYTES: u64 = 64 * MIB;
const RESERVE_BYTES: u64 = 8 * MIB;
const COPY: CopyId = CopyId(1);

fn open(bytes: u64) -> (Store, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let quota = Some(Quota { folder: folder.path().into(), bytes });
    let options = Options { quota, reserve_bytes: RESERVE_BYTES, table_bytes: 64 << 10, ..Options::small() };
    (Store::open(folder.path(), &options).unwrap(), folder)
}

fn apply(store: &Store, edit: StoreEdit) {
    store
        .write(&[StoreBatch { position: Position(store.applied_position().0 + 1), edits: vec![edit] }])
        .unwrap();
}

fn put(store: &Store, keys: impl IntoIterator<Item = Key>, bytes: u64) {
    let row = |key| (Cell::Value(key), Some(Value::new(vec![0; bytes as usize])));
    let cells = keys.into_iter().map(row);
    apply(store, StoreEdit::Write(Writes::of(Version::default(), cells)));
    store.flush().unwrap();
}

/// Returns the room that the receiver has left.
fn stage(giver: &Store, receiver: &Store, copy: CopyId, span: Span) -> u64 {
    let read =
        ReadWork::Chunk { copy, span, cursor: None, bytes: 2 * MIB as usize, omission: None, proves: true };
    let Completion::Chunk { rows, .. } = giver.read(read).unwrap() else { panic!("it asked for a chunk") };
    let staged = receiver.bulk(BulkWork::StageChunk(copy, rows)).unwrap();
    let Some(Completion::Staged { room_bytes, .. }) = staged else { panic!("it staged a chunk") };
    room_bytes
}

fn install(receiver: &Store, copy: CopyId, span: Span) {
    receiver.bulk(BulkWork::Seal(copy)).unwrap();
    apply(receiver, StoreEdit::Install(copy, span));
}

/// Copies rows under `m` for as long as the store has room for more. Returns their MiB, and the headroom with them.
fn copy_all_that_fits(neighbours: [&str; 2]) -> (u8, Headroom) {
    let ((giver, _giver), (receiver, _receiver)) = (open(u64::MAX), open(DISK_BYTES));
    let old = Span { start: Key::new(neighbours[0]), end: Key::new([neighbours[1], "~"].concat()) };
    put(&giver, neighbours.map(Key::new), 1);
    // A copy into an empty store goes straight to its last level, where old rows lie.
    stage(&giver, &receiver, CopyId(0), old.clone());
    install(&receiver, CopyId(0), old);

    let span = Span { start: Key::new("m"), end: Key::new("n") };
    let fills = |&row: &u8| {
        let key = Key::new([b'm', row]);
        put(&giver, [key.clone()], MIB);
        stage(&giver, &receiver, COPY, Span { start: key, end: span.end.clone() }) < 8 * MIB
    };
    let rows = (1..u8::MAX).find(fills).unwrap();
    install(&receiver, COPY, span);
    (rows, receiver.measure_headroom().unwrap().headroom)
}

#[test]
fn a_copy_between_other_rows_leaves_room_for_its_compaction() {
    assert_eq!(copy_all_that_fits(["a", "z"]).1, Headroom::Ample);
}

#[test]
fn a_copy_beside_all_other_rows_needs_only_its_own_size() {
    let (mib, headroom) = copy_all_that_fits(["a", "b"]);
    assert!(
        u64::from(mib) * MIB > DISK_BYTES / 3 * 2 && headroom == Headroom::Ample,
        "{mib} MiB, {headroom:?}"
    );
}

/// Each flush reaches across the gap, and so many of them begin a compaction.
#[test]
fn compaction_leaves_a_gap_between_ranges_so_that_a_copy_into_it_takes_its_room_only_once() {
    copy_into_a_gap_after(54);
}

#[test]
fn a_stores_first_flush_does_not_close_that_gap() {
    copy_into_a_gap_after(1);
}

fn copy_into_a_gap_after(flushes: u32) {
    let ((giver, _giver), (receiver, _receiver)) = (open(u64::MAX), open(DISK_BYTES));
    let span = |start, end| Span { start: Key::new(start), end: Key::new(end) };
    receiver.set_edges(&[&span("a", "b"), &span("z", "{")]);
    (0..flushes).for_each(|_| put(&receiver, ["a1", "a2", "z"].map(Key::new), 8 << 10));
    receiver.measure_headroom().unwrap();
    while receiver.review_compaction() > 0 {
        thread::sleep(Duration::from_millis(10));
    }

    let margin = || receiver.measure_headroom().unwrap().margin_bytes;
    let before = margin();
    for key in (0..8).map(|row| Key::new([b'm', row])) {
        put(&giver, [key.clone()], MIB);
        stage(&giver, &receiver, COPY, Span { start: key, end: Key::new("n") });
    }
    install(&receiver, COPY, span("m", "n"));
    assert!(before - margin() < 12 * MIB, "{before}, and then {}", margin());
}

/// Its neighbours are too small for a compaction to part them unasked.
#[test]
fn a_copy_for_which_way_was_made_takes_its_room_only_once() {
    let ((giver, _giver), (receiver, _receiver)) = (open(u64::MAX), open(DISK_BYTES));
    let span = |start, end| Span { start: Key::new(start), end: Key::new(end) };
    receiver.set_edges(&[&span("a", "m"), &span("m", "n"), &span("n", "{")]);
    put(&receiver, ["a", "z"].map(Key::new), 1);
    let keys = || (0..24).map(|row| Key::new([b'm', row]));
    put(&giver, keys(), MIB);
    let has_room = || {
        receiver.bulk(BulkWork::Discard(COPY)).unwrap();
        keys().all(|key| stage(&giver, &receiver, COPY, Span::only(&key)) > 24 * MIB)
    };
    assert!(!has_room());
    receiver.bulk(BulkWork::MakeWay(span("m", "n"))).unwrap();
    assert!((0..1000).any(|_| has_room()));
    install(&receiver, COPY, span("m", "n"));
    assert!(receiver.measure_headroom().unwrap().margin_bytes > 24 * MIB);
}

#[test]
fn what_is_being_freed_is_room_for_a_copy() {
    const BYTES: u64 = 1 << 43;
    let ((giver, _giver), folder) = (open(u64::MAX), tempfile::tempdir().unwrap());
    let (receiver, remains) =
        (Store::open(folder.path(), &Options::small()).unwrap(), folder.path().join("remains"));
    File::create(&remains).unwrap().set_len(BYTES).unwrap();
    let before = stage(&giver, &receiver, COPY, Span::data());
    receiver.budget().remove_file(&remains).unwrap();
    assert!(stage(&giver, &receiver, COPY, Span::data()) > before + BYTES / 1000);
}

/// The rows of long keys are compressed. These land between other rows, and so are counted twice.
#[test]
fn a_copy_is_reckoned_by_what_it_takes_of_the_disk() {
    let ((giver, _giver), (receiver, _receiver)) = (open(u64::MAX), open(DISK_BYTES));
    let key = |first, row| Key::new([&[first; 50][..], &[row]].concat());
    put(&receiver, [key(b'a', 0), key(b'z', 0)], 1);
    let mut last = None;
    for row in 0..80 {
        put(&giver, [key(b'm', row)], MIB);
        let span = Span { start: key(b'm', row), end: Key::new("n") };
        let read = ReadWork::Chunk {
            copy: COPY,
            span,
            cursor: None,
            bytes: 2 * MIB as usize,
            omission: None,
            proves: true,
        };
        let Completion::Chunk { rows, .. } = giver.read(read).unwrap() else {
            panic!("it asked for a chunk")
        };
        last = receiver.bulk(BulkWork::StageChunk(COPY, rows)).unwrap();
    }
    let Some(Completion::Staged { staged_bytes, room_bytes, .. }) = last else { panic!("it staged a chunk") };
    assert!((1..MIB).contains(&staged_bytes) && room_bytes > DISK_BYTES / 2, "{staged_bytes}, {room_bytes}");
}
