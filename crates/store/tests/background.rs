//! The store's background work goes through its disk's budget, and leaves no space behind.

use std::time::Duration;
use std::{fs, thread};

use tempfile::TempDir;
use tessera_budget::Work;
use tessera_format::disk::{BulkWork, Completion, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, CopyId, Key, Position, Span, Value, Version};
use tessera_store::{Options, Store, bytes_under};

const ROW_BYTES: usize = 64 << 10;
/// Twice what a small store's buffer holds.
const BYTES: u64 = 4 << 20;
const COPY: CopyId = CopyId(1);

fn open() -> (Store, TempDir) {
    let folder = tempfile::tempdir().unwrap();
    (Store::open(folder.path(), &Options::small()).unwrap(), folder)
}

fn apply(store: &Store, edit: StoreEdit) {
    store
        .write(&[StoreBatch { position: Position(store.applied_position().0 + 1), edits: vec![edit] }])
        .unwrap();
}

fn fill(store: &Store) {
    let row = |key| (Cell::Value(Key::new([b'k', key as u8])), Some(Value::new(vec![0; ROW_BYTES])));
    let cells = (0..BYTES as usize / ROW_BYTES).map(row);
    apply(store, StoreEdit::Write(Writes::of(Version::default(), cells)));
    store.flush().unwrap();
}

fn stage_a_copy(receiver: &Store) {
    let (giver, _folder) = open();
    fill(&giver);
    let read = ReadWork::Chunk {
        copy: COPY,
        span: Span::data(),
        cursor: None,
        bytes: 2 * BYTES as usize,
        omission: None,
        proves: true,
    };
    let Completion::Chunk { rows, .. } = giver.read(read).unwrap() else { panic!("it asked for a chunk") };
    receiver.bulk(BulkWork::StageChunk(COPY, rows)).unwrap();
    receiver.bulk(BulkWork::Seal(COPY)).unwrap();
}

fn spent(store: &Store, work: Work) -> u64 {
    store.budget().usage().spent_bytes().find(|(kind, _)| *kind == work).unwrap().1
}

#[track_caller]
fn eventually(holds: impl Fn() -> bool) {
    assert!((0..6000).any(|_| {
        thread::sleep(Duration::from_millis(10));
        holds()
    }));
}

#[test]
fn flushes_copies_compactions_and_deletions_are_each_charged() {
    let (store, _folder) = open();
    stage_a_copy(&store);
    assert!(spent(&store, Work::Copy) >= BYTES && spent(&store, Work::Flush) == 0);
    (0..5).for_each(|_| fill(&store));
    assert!(spent(&store, Work::Flush) >= 5 * BYTES);
    eventually(|| spent(&store, Work::Compaction) >= BYTES && spent(&store, Work::Freeing) > 0);
    eventually(|| store.review_compaction() == 0 && store.budget().usage().bytes_to_free == 0);
}

#[test]
fn a_large_copy_keeps_no_files_of_its_own_once_the_journal_is_trimmed() {
    let (store, folder) = open();
    stage_a_copy(&store);
    apply(&store, StoreEdit::Install(COPY, Span::data()));
    store.flush().and_then(|()| store.release(store.applied_position().next())).unwrap();
    eventually(|| fs::read_dir(folder.path().join("staged")).unwrap().count() == 0);
}

#[test]
fn a_file_with_two_names_counts_once() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("table"), [0; 100]).unwrap();
    fs::hard_link(folder.path().join("table"), folder.path().join("link")).unwrap();
    assert_eq!(bytes_under(folder.path()), 100);
}
