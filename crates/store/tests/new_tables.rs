//! A bit flips in a block while its table is built, so that the block's checksum holds. This program has its own `fsync`,
//! which makes that change as the table is finished, before anything can have read it.

#![expect(unsafe_code, reason = "it stands in for the C library's")]

#[path = "common/seals.rs"]
mod seals;

use std::ffi::c_int;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use tempfile::TempDir;
use tessera_format::disk::{
    BulkWork, Completion, ReadId, ReadWork, ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes,
};
use tessera_model::*;
use tessera_store::{Error, Options, Store, repair};
use xxhash_rust::xxh3::xxh3_64;

const ROWS: u32 = 600;

/// Which block of the table, a place in that, and a bit. A negative place counts from the block's end.
type Flip = (usize, isize, u8);

/// The first key is at byte 4 of its block, and its type at byte 8. The block ends with two offsets and their count.
const KEYS: [Flip; 4] = [(0, 4, 1), (0, 6, 1), (0, 7, 1), (0, 7, 128)];
const TYPE: Flip = (0, 8, 1);
const COUNTS: [Flip; 2] = [(0, -4, 2), (0, -4, 64)];
const OFFSETS: [Flip; 6] = [(0, -5, 64), (0, -6, 64), (0, -8, 1), (0, -9, 64), (0, -10, 64), (0, -11, 64)];

/// Each is for the next table in that folder that has at least so many bytes.
static DUE: Mutex<Vec<(PathBuf, u64, Flip)>> = Mutex::new(vec![]);

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    let path = fs::read_link(format!("/proc/self/fd/{file}")).unwrap_or_default();
    let is_meant = |(folder, bytes, _): &mut (PathBuf, u64, Flip)| {
        path.parent() == Some(folder)
            && path.extension() == Some("sst".as_ref())
            // RocksDB syncs a table again as it adopts it.
            && path.metadata().is_ok_and(|table| table.len() >= *bytes && table.nlink() == 1)
    };
    DUE.lock().unwrap().extract_if(.., is_meant).for_each(|(.., flip)| change_block(&path, flip));
    // SAFETY: the call touches no memory.
    unsafe { libc::syscall(libc::SYS_fsync, file) as c_int }
}

fn change_block(table: &Path, (block, place, bit): Flip) {
    let mut bytes = fs::read(table).unwrap();
    let salt = u32::from_le_bytes(*bytes[bytes.len() - 44..].first_chunk().unwrap());
    let checksum = |bytes: &[u8], start: usize, end: usize| {
        (xxh3_64(&bytes[start..end]) as u32).wrapping_add(salt ^ start as u32).to_le_bytes()
    };
    let end_of =
        |start| (start..).find(|end| bytes[end + 1..][..4] == checksum(&bytes, start, *end)).unwrap();
    let start = (0..block).fold(0, |start, _| end_of(start) + 5);
    let end = end_of(start);
    bytes[start + place.rem_euclid((end - start) as isize) as usize] ^= bit;
    let sum = checksum(&bytes, start, end);
    bytes[end + 1..][..4].copy_from_slice(&sum);
    fs::write(table, bytes).unwrap();
}

fn all_flips() -> impl Iterator<Item = Flip> {
    KEYS.into_iter().chain([TYPE]).chain(COUNTS).chain(OFFSETS)
}

fn cells() -> impl Iterator<Item = Cell> {
    (0..ROWS).map(|key| Cell::Value(Key::new(key.to_be_bytes())))
}

fn put(byte: u8) -> Writes {
    Writes::of(Version::default(), cells().map(|cell| (cell, Some(Value::new([byte; 200])))))
}

/// A store, and the journal that would be replayed into it.
struct Node {
    store: Store,
    folder: TempDir,
    journal: Vec<StoreBatch>,
}

impl Node {
    /// Every row is 1, in a table.
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), &Options::small()).unwrap();
        let mut node = Self { store, folder, journal: vec![] };
        node.save(StoreEdit::Write(put(1))).unwrap();
        node
    }

    fn flip_next(&self, folder: &str, bytes: u64, flip: Flip) {
        DUE.lock().unwrap().push((self.folder.path().canonicalize().unwrap().join(folder), bytes, flip));
    }

    fn save(&mut self, edit: StoreEdit) -> Result<(), Error> {
        self.journal.push(StoreBatch { position: self.store.applied_position().next(), edits: vec![edit] });
        self.store.write(&self.journal[self.journal.len() - 1..]).and_then(|()| self.store.flush())
    }

    /// It must find nothing to mend, and lose no row.
    fn restart(self, report: &Error) -> Self {
        let Self { store, folder, journal } = self;
        assert!(matches!(report, Error::WrongRow(_) | Error::Corrupt(_)), "{report}");
        drop(store);
        let repaired = repair(folder.path(), &Options::small(), report);
        assert!(matches!(repaired, Err(Error::Unfounded(_))), "the changed table was adopted: {repaired:?}");
        let store = Store::open(folder.path(), &Options::small()).unwrap();
        store.write(&journal[store.applied_position().0 as usize..]).unwrap();
        assert_eq!(store.finish_replay().unwrap(), []);
        store.flush().unwrap();
        Self { store, folder, journal }
    }

    /// By a scan and by loads.
    fn assert_all_are(&self, byte: u8) {
        let scan = ScanRead {
            span: Span::data(),
            reverse: false,
            rows_max: 1000,
            unstored: vec![],
            age: Default::default(),
        };
        let scans = self.store.begin_scans(ReadId(0), vec![scan], ScanBudget { rows: 1000, bytes: 1 << 20 });
        let Completion::Scanned(_, pages) = scans.run().unwrap() else { unreachable!() };
        assert_eq!(pages[0].rows.iter().filter(|(_, row)| row.value[0] == byte).count(), ROWS as usize);
        let loaded = self.store.read(ReadWork::Load((0..).map(ReadId).zip(cells()).collect()));
        let Completion::Loaded(rows) = loaded.unwrap() else { unreachable!() };
        assert!(rows.iter().all(|(_, row)| row.as_ref().is_some_and(|row| row.value[0] == byte)));
        seals::assert_all_hold(&self.store);
    }
}

#[test]
fn a_table_that_changed_during_its_drain_is_not_adopted() {
    for flip in all_flips() {
        let mut node = Node::new();
        node.flip_next("drained", 10_000, flip);
        let report = node.save(StoreEdit::Write(put(2))).expect_err("the changed table was adopted");
        node.restart(&report).assert_all_are(2);
    }
}

#[test]
fn a_table_that_changed_during_its_compaction_is_not_adopted() {
    for flip in all_flips() {
        let mut node = Node::new();
        node.flip_next("rows-v2", 10_000, flip);
        let report = (0..300).find_map(|_| node.save(StoreEdit::Write(put(2))).err());
        node.restart(&report.expect("the changed table was adopted")).assert_all_are(2);
    }
}

#[test]
fn a_copy_whose_table_changed_is_not_sealed() {
    for flip in all_flips() {
        let node = Node::new();
        node.flip_next("staged/1", 10_000, flip);
        node.store.bulk(BulkWork::StageTail(CopyId(1), vec![put(2)])).unwrap();
        let report = node.store.bulk(BulkWork::Seal(CopyId(1))).expect_err("the changed table was sealed");
        node.restart(&report).assert_all_are(1);
    }
}

/// The key of the first deletion becomes a lower one, which is still in order.
#[test]
fn a_deletion_that_changed_during_its_drain_is_not_adopted() {
    let mut node = Node::new();
    let deletion = Writes::of(Version::default(), cells().skip(1).take(1).map(|cell| (cell, None)));
    node.flip_next("drained", 0, (0, 6, 1));
    node.save(StoreEdit::Write(deletion)).expect_err("the changed table was adopted");
}

/// The table has no rows, so its blocks are the index and the tombstones.
#[test]
fn a_tombstone_that_changed_is_not_adopted_and_costs_no_copy() {
    let mut node = Node::new();
    node.store.finish_replay().unwrap();
    node.store.bulk(BulkWork::StageTail(CopyId(1), vec![put(2)])).unwrap();
    node.store.bulk(BulkWork::Seal(CopyId(1))).unwrap();
    node.flip_next("staged/1", 0, (1, -9, 1));
    let install = StoreEdit::Install(CopyId(1), Span::data());
    let report = node.save(install).expect_err("the changed table was adopted");
    node.restart(&report).assert_all_are(2);
}
