//! What the way back to lost rows takes of the disk, and that it never gives up what those rows need.

use tessera_protocol::disk::Headroom;
use tessera_store::{Quota, bytes_under};

use super::bad_sectors::{Fault, SECTOR};
use super::taking_back::{hide, hide_all, labels, span};
use super::*;

/// It is closed.
fn large_store() -> Disk {
    let mut disk = Disk { folder: tempfile::tempdir().unwrap(), store: None, lost: vec![] };
    disk.reopen(&[]);
    // Each copy sinks to the last level, in tables of its own.
    for (copy, first) in (1..).map(CopyId).zip((0..ROWS).step_by(60)) {
        disk.store().bulk(BulkWork::StageTail(copy, vec![put(first..first + 60, 2)])).unwrap();
        disk.store().bulk(BulkWork::Seal(copy)).unwrap();
        disk.write(StoreEdit::Install(copy, span(first..first + 60))).unwrap();
    }
    disk.store().flush().unwrap();
    disk.store = None;
    disk
}

/// With no room, it begins no compaction.
fn open_without_room(disk: &mut Disk) {
    disk.store = None;
    let quota = Some(Quota { folder: disk.folder.path().into(), bytes: 1 });
    disk.store = Some(Store::open(disk.folder.path(), &Options { quota, ..Options::small() }).unwrap());
}

fn install(disk: &Disk, copy: u64, keys: std::ops::Range<u32>, byte: u8) {
    disk.store().bulk(BulkWork::StageTail(CopyId(copy), vec![put(keys.clone(), byte)])).unwrap();
    disk.store().bulk(BulkWork::Seal(CopyId(copy))).unwrap();
    disk.write(StoreEdit::Install(CopyId(copy), span(keys))).unwrap();
    disk.store().flush().unwrap();
}

/// The rebuilt rows lie beside the old until a compaction, which needs as much room again.
#[test]
fn rows_are_not_taken_back_into_the_last_of_the_room() {
    let mut disk = Disk::new();
    hide_all(&mut disk);
    let folder = disk.folder.path().to_owned();
    let tables: u64 = disk.files("rows-v2", ".sst").iter().map(|table| table.metadata().unwrap().len()).sum();
    let comes_back = |spare_bytes: &u64| {
        let quota =
            Some(Quota { folder: folder.clone(), bytes: bytes_under(&folder) + tables + spare_bytes });
        let store = Store::open(&folder, &Options { quota, reserve_bytes: 100_000, ..Options::small() });
        store.unwrap().finish_replay().unwrap().is_empty()
    };
    let enough = (100_000..1_500_000).step_by(100_000).find(comes_back).expect("they never come back");
    // The tables have every row twice. RocksDB's other files count as work that is done, and so as spare.
    assert!(enough > tables * 3 / 4, "they came back into {enough} spare bytes, beside tables of {tables}");
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 0);
}

#[test]
fn a_start_that_lacks_the_room_for_lost_rows_says_so() {
    let mut disk = Disk::new();
    hide_all(&mut disk);
    let folder = disk.folder.path().to_owned();
    let quota = Some(Quota { folder: folder.clone(), bytes: bytes_under(&folder) + 300_000 });
    let store = Store::open(&folder, &Options { quota, reserve_bytes: 100_000, ..Options::small() }).unwrap();
    let mut said = String::new();
    assert!(!store.finish_replay_reporting(|_| None, |error| said += &error.to_string()).unwrap().is_empty());
    assert!(said.contains("there is no room for the lost rows"), "{said}");
}

/// An open bug: the originals keep whole tables, and here each of those has some of the lost rows. See "Known issues" in the README.
#[test]
#[should_panic(expected = "the originals have used up the room")]
fn rows_that_stay_lost_leave_room_for_the_others() {
    let mut disk = Disk::new();
    let (before, _fault) = (disk.tables(), hide(&mut disk));
    while before.iter().any(|table| table.exists()) {
        disk.write(StoreEdit::Write(put(0..1, 2))).unwrap();
        disk.write(StoreEdit::Write(put(300..ROWS, 2))).unwrap();
        disk.store().flush().unwrap();
    }
    disk.store = None;
    let folder = disk.folder.path().to_owned();
    let originals = disk.files("damaged", "originals").remove(0);
    let is_ample = |bytes| {
        let quota = Some(Quota { folder: folder.clone(), bytes });
        let store =
            Store::open(&folder, &Options { quota, reserve_bytes: 100_000, ..Options::small() }).unwrap();
        assert!(!store.finish_replay().unwrap().is_empty());
        store.measure_headroom().unwrap().headroom == Headroom::Ample
    };
    let (elsewhere, kept) = (tempfile::tempdir().unwrap(), bytes_under(&originals));
    fs::rename(&originals, elsewhere.path().join("originals")).unwrap();
    let enough = (bytes_under(&folder)..).step_by(50_000).find(|&bytes| is_ample(bytes)).unwrap();
    fs::rename(elsewhere.path().join("originals"), &originals).unwrap();
    assert!(is_ample(enough + kept / 2), "the originals have used up the room");
}

#[test]
fn the_originals_of_a_large_store_hold_on_to_few_of_its_tables() {
    let mut disk = large_store();
    let tables = disk.tables();
    let fault = Fault::new(&tables[tables.len() / 2], 0..SECTOR);
    disk.reopen(&[]);
    assert!(disk.count_lost() > 0);
    let held = tables.iter().filter(|table| {
        disk.folder.path().join("damaged/1-originals").join(table.file_name().unwrap()).exists()
    });
    assert!(held.count() <= tables.len() / 3, "the originals have used up the room");
    drop(fault);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 0);
}

/// The second copy lies above the first one's tombstone, which reaches further.
fn hide_rows_above_tombstones(disk: &mut Disk) -> Fault {
    open_without_room(disk);
    install(disk, 11, 200..530, 2);
    install(disk, 12, 10..290, 3);
    disk.store = None;
    let has_them = |table: &PathBuf| find(table, &label(3)).and(find(table, b"rocksdb.")).is_some();
    let fault = Fault::new(&disk.files("rows-v2", ".sst").into_iter().find(has_them).unwrap(), 0..SECTOR);
    repair(disk.folder.path(), &Options::small(), &Error::Corrupt("a compaction met it".into())).unwrap();
    fault
}

fn assert_back_above_tombstones(disk: &mut Disk) {
    disk.reopen(&[]);
    assert!(disk.lost.is_empty(), "its rows stay lost");
    let right = (0..ROWS).map(|key| Some(2 + u8::from((10..290).contains(&key))));
    assert_eq!(labels(disk, 0..ROWS as usize), Vec::from_iter(right));
}

/// A read that meets a tombstone seeks its end in all the tables beneath, however far that is from the keys that it wants.
#[test]
fn the_originals_have_the_tables_in_which_a_tombstone_above_them_ends() {
    let mut disk = large_store();
    drop(hide_rows_above_tombstones(&mut disk));
    assert_back_above_tombstones(&mut disk);
}
