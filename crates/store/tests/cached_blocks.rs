//! A bit flips in a block that RocksDB keeps in memory, long after its checksum was checked, or in its memtable.
//!
//! The tests are a program of their own, since they search and change its memory.

#[path = "common/seals.rs"]
mod seals;

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::thread;

use tessera_format::disk::{
    Completion, Met, ReadId, ReadWork, ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes,
};
use tessera_model::*;
use tessera_store::{Options, Quota, Store};

const KEY: &[u8] = b"the first key";
/// In the table, whose only row has this key. Three lengths come before it, and its type after it.
const TYPE: usize = 3 + KEY.len();
/// It follows the row's block and the five bytes of that block's trailer. Only the key's bits are set in it.
const FILTER: std::ops::Range<usize> = 60..124;

static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());

/// Wherever the memory has the opposite of each of these bytes, it clears the lowest bit that is set at that place.
fn change_memory(inverted: &[u8], place: usize) {
    let memory = File::options().read(true).write(true).open("/proc/self/mem").unwrap();
    let (maps, mut piece) = (fs::read_to_string("/proc/self/maps").unwrap(), vec![0; 1 << 20]);
    let changed = !inverted[place] & (!inverted[place] - 1);
    for line in maps.lines().filter(|line| line.contains(" rw-p ")) {
        let mut ends = line.split(['-', ' ']).map(|end| u64::from_str_radix(end, 16).unwrap());
        let (start, end) = (ends.next().unwrap(), ends.next().unwrap());
        for at in (start..end).step_by(piece.len() - 4096) {
            let bytes = piece.len().min((end - at) as usize);
            let bytes = memory.read_at(&mut piece[..bytes], at).unwrap_or_default();
            for (found, at) in piece[..bytes].windows(inverted.len()).zip(at..).step_by(8) {
                if found[place] == !inverted[place] && found.iter().zip(inverted).all(|(a, b)| *a == !b) {
                    memory.write_all_at(&[changed], at + place as u64).unwrap();
                }
            }
            piece.fill(0);
        }
    }
}

fn assert_is_not_read_as_absent(store: &Store) {
    if let Ok(Completion::Loaded(rows)) =
        store.read(ReadWork::Load(vec![(ReadId(0), Cell::Value(Key::new(KEY)))]))
    {
        assert!(rows[0].1.is_some(), "the row is read as absent");
    }
}

fn write(store: &Store, edit: StoreEdit) {
    store.write(&[StoreBatch { position: store.applied_position().next(), edits: vec![edit] }]).unwrap();
}

/// Scans the row, changes that part of its table in memory, and goes on. `None` stands for the first byte that is not zero.
fn after_a_flip(part: std::ops::Range<usize>, place: Option<usize>, go_on: impl FnOnce(&Store)) {
    let _alone = ONE_AT_A_TIME.lock();
    let (folder, cell) = (tempfile::tempdir().unwrap(), Cell::Value(Key::new(KEY)));
    let open = || Store::open(folder.path(), &Options::small()).unwrap();
    let writes = Writes::of(Version::default(), [(cell.clone(), Some(Value::new("100")))]);
    let (store, edits) = (open(), vec![StoreEdit::Write(writes)]);
    store.write(&[StoreBatch { position: Position(1), edits }]).and_then(|()| store.flush()).unwrap();
    drop(store);
    let files = fs::read_dir(folder.path().join("rows-v2")).unwrap();
    let mut files = files.map(|file| fs::read(file.unwrap().path()).unwrap());
    let table = files.find(|bytes| bytes.get(3..TYPE) == Some(KEY) && bytes[TYPE] == 1).unwrap();
    let inverted: Vec<_> = table[part].iter().map(|byte| !byte).collect();

    let store = open();
    let scan = ScanRead {
        span: Span::data(),
        reverse: false,
        rows_max: 10,
        unstored: vec![],
        age: Default::default(),
    };
    store.begin_scans(ReadId(0), vec![scan], ScanBudget { rows: 10, bytes: 1 << 20 }).run().unwrap();
    let place = place.or(inverted.iter().position(|byte| !byte != 0)).unwrap();
    // This thread's stack may have an old copy of the block where its next calls would lie.
    thread::spawn(move || change_memory(&inverted, place)).join().unwrap();
    go_on(&store);
}

#[test]
fn a_row_whose_key_or_type_changes_in_memory_after_a_scan_is_not_read_as_absent() {
    after_a_flip(0..TYPE + 1, Some(TYPE - 1), assert_is_not_read_as_absent);
    after_a_flip(0..TYPE + 1, Some(TYPE), assert_is_not_read_as_absent);
}

/// A stated limit. See docs/promises.md. A table's filter and index are read once, as it is opened.
#[test]
#[should_panic(expected = "the row is read as absent")]
fn a_row_whose_filter_changes_in_memory_is_not_read_as_absent() {
    after_a_flip(FILTER, None, assert_is_not_read_as_absent);
}

/// A proof uses no filter, and a copy has the right row. So this shows only once the wrong load has been acted on.
#[test]
fn a_write_over_a_row_that_its_filter_has_hidden_fails_its_proof_and_gives_no_copy() {
    let cell = Cell::Value(Key::new(KEY));
    for met in [Met::of(cell.view(), None), Met::UNKNOWN] {
        after_a_flip(FILTER, None, |store| {
            seals::assert_all_hold(store);
            write(
                store,
                StoreEdit::Rewrite(
                    Writes::of(Version::default(), [(cell.clone(), Some(5.into()))]),
                    vec![met],
                ),
            );
            store.flush().unwrap();
            seals::assert_is_found(store, KEY);
        });
    }
}

/// The tombstone of a cleared range comes to begin below the row.
fn after_a_flip_in_a_tombstone(go_on: impl FnOnce(&Store)) {
    const START: &[u8] = b"the first kez";
    const TOMBSTONE: u8 = 0xF;
    let _alone = ONE_AT_A_TIME.lock();
    let (folder, cell) = (tempfile::tempdir().unwrap(), Cell::Value(Key::new(KEY)));
    // The tombstone would be flushed at once if the disk were nearly full, or the span had many of its rows.
    let quota = Some(Quota { folder: folder.path().into(), bytes: 64 << 20 });
    let open = || Store::open(folder.path(), &Options { quota: quota.clone(), ..Options::small() }).unwrap();
    let (store, writes) = (open(), Writes::of(Version::default(), [(cell.clone(), Some(Value::new("100")))]));
    let cleared = Span { start: Key::new(START), end: Key::new("u") };
    store.set_edges(&[&cleared]);
    write(&store, StoreEdit::Write(writes));
    store.flush().and_then(|()| store.tend_seals(|| true)).unwrap();
    drop(store);

    let store = open();
    write(&store, StoreEdit::Clear(cleared));
    // The length counts the type and the sequence number, which follow the key.
    let entry = [START.len() as u8 + 8].into_iter().chain(START.iter().copied()).chain([TOMBSTONE]);
    let inverted: Vec<_> = entry.map(|byte| !byte).collect();
    thread::spawn(move || change_memory(&inverted, START.len())).join().unwrap();
    go_on(&store);
}

/// A stated limit. See docs/promises.md.
#[test]
#[should_panic(expected = "the row is read as absent")]
fn a_row_beside_a_tombstone_that_changes_in_the_memtable_is_not_read_as_absent() {
    after_a_flip_in_a_tombstone(assert_is_not_read_as_absent);
}

#[test]
fn a_row_that_a_changed_tombstone_hides_fails_its_proof_and_gives_no_copy() {
    after_a_flip_in_a_tombstone(|store| seals::assert_is_found(store, KEY));
}
