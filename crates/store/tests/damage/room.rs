//! What the way back to lost rows takes of the disk, and that it never gives up what those rows need.

use std::collections::BTreeMap;

use tessera_format::disk::Headroom;
use tessera_store::{Quota, bytes_under};

use super::bad_sectors::{Fault, SECTOR};
use super::given_up::Node;
use super::taking_back::{Step, hide, hide_all, labels, span};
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

/// Each of the tables that the originals link to has some of the lost rows.
#[test]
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
    disk.store().release(disk.store().applied_position().next()).unwrap();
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

/// Has the live tables let go of all their files, as compactions would.
fn part_from_the_originals(disk: &mut Disk) {
    disk.store = None;
    for table in disk.files("rows-v2", ".sst") {
        let copy = table.with_extension("copy");
        // One that cannot be read stays shared.
        fs::read(&table).into_iter().for_each(|bytes| {
            fs::write(&copy, bytes).unwrap();
            fs::rename(&copy, &table).unwrap();
        });
    }
}

/// Returns how many bytes that frees.
fn run_short_of_room(disk: &mut Disk) -> u64 {
    open_without_room(disk);
    let kept_bytes = || bytes_under(&disk.folder.path().join("damaged"));
    let before = kept_bytes();
    assert!(disk.store().measure_headroom().unwrap().headroom < Headroom::Ample);
    before - kept_bytes()
}

#[test]
fn rows_above_tombstones_come_back_from_originals_that_have_given_up_room() {
    let mut disk = large_store();
    let fault = hide_rows_above_tombstones(&mut disk);
    part_from_the_originals(&mut disk);
    assert!(run_short_of_room(&mut disk) > 100_000);
    drop(fault);
    assert_back_above_tombstones(&mut disk);
}

#[test]
fn no_table_gets_holes_that_the_store_or_anyone_else_links_to() {
    let (mut disk, backup) = (Disk::new(), tempfile::tempdir().unwrap());
    let _fault = hide(&mut disk);
    assert_eq!(run_short_of_room(&mut disk), 0);
    for table in disk.files("rows-v2", ".sst") {
        fs::hard_link(&table, backup.path().join(table.file_name().unwrap())).unwrap();
    }
    part_from_the_originals(&mut disk);
    assert_eq!(run_short_of_room(&mut disk), 0);
    drop(backup);
    assert!(run_short_of_room(&mut disk) > 0);
}

/// A check of the file system may move a file away, and an operator put it back.
#[test]
fn tables_that_were_given_up_get_no_holes_while_their_list_is_missing() {
    let mut node = Node::new();
    let outage = node.hide("MANIFEST", b"short");
    node.start();
    drop(outage);
    let (list, aside) =
        (node.disk.files("damaged/1-rows-v2", "spans").remove(0), tempfile::tempdir().unwrap());
    fs::rename(&list, aside.path().join("spans")).unwrap();
    run_short_of_room(&mut node.disk);
    fs::rename(aside.path().join("spans"), list).unwrap();
    node.start();
    assert!(!node.has_lost_rows(), "its rows stay lost");
}

/// The tables lie in several levels, with deletions, tombstones and old versions, and several originals share them.
/// `SEEDS` says how many stories are played.
#[test]
fn all_rows_come_back_from_originals_that_have_given_up_room() {
    let mut freed_bytes = 0;
    for seed in 0..std::env::var("SEEDS").map_or(6, |seeds| seeds.parse().unwrap()) {
        let (mut random, mut faults) = (Rng::with_seed(seed), vec![]);
        let mut disk = if seed % 3 == 0 { large_store() } else { Disk::new() };
        if seed % 3 == 2 {
            let (first, _scans) = (disk.tables(), disk.begin_scan());
            disk.write(StoreEdit::Clear(span(1..300))).unwrap();
            disk.compact_away(&first);
        }
        let mut rows = BTreeMap::from_iter(cells(0..ROWS).map(|cell| (cell, 2)));
        open_without_room(&mut disk);
        for byte in 3..15 {
            let first = random.u32(..ROWS);
            let keys = first..ROWS.min(first + random.choice([1, 40, 300]).unwrap());
            let step = match random.u8(..6) {
                // So some table is large, however soon what was cleared is compacted away.
                _ if byte == 14 => Step::Put(first / 2..first / 2 + 200, byte),
                0 => Step::Clear(keys),
                1 => Step::Delete(keys),
                2 | 3 => Step::Put(keys, byte),
                _ => {
                    install(&disk, 20 + u64::from(byte), keys.clone(), byte);
                    Step::Put(keys, byte).apply_to(&mut rows);
                    continue;
                }
            };
            step.apply_to(&mut rows);
            disk.store().write(&[step.batch(disk.store().applied_position().next())]).unwrap();
            disk.store().flush().unwrap();
        }
        for _ in 0..3 {
            disk.store = None;
            let mut tables = disk.files("rows-v2", ".sst");
            tables.retain(|table| table.metadata().unwrap().len() > 3 * SECTOR as u64);
            let table = random.choice(tables).unwrap();
            let start = random.i64(0..table.metadata().unwrap().len() as i64 / SECTOR - 2) * SECTOR;
            faults.push(Fault::new(&table, start..start + 1));
            repair(disk.folder.path(), &Options::small(), &Error::Corrupt("a compaction met it".into()))
                .unwrap();
            open_without_room(&mut disk);
        }
        part_from_the_originals(&mut disk);
        freed_bytes += run_short_of_room(&mut disk);
        faults.clear();
        disk.reopen(&[]);
        assert_eq!(disk.lost, [], "seed {seed}");
        for (cell, (_, row)) in cells(0..ROWS).zip(disk.load().unwrap()) {
            assert_eq!(row.map(|row| row.value[0]), rows.get(&cell).copied(), "seed {seed}");
        }
    }
    assert!(freed_bytes > 500_000, "only {freed_bytes} bytes were freed");
}

/// All the rows are lost, so the originals need all their blocks.
#[test]
fn a_store_that_has_lost_most_of_its_rows_takes_little_more_room_than_before() {
    let mut disk = Disk::new();
    disk.store = None;
    let (before, table) = (bytes_under(disk.folder.path()), disk.tables().remove(0));
    flip(&table, find(&table, b"rocksdb.").unwrap() - 30);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), ROWS as usize);
    part_from_the_originals(&mut disk);
    run_short_of_room(&mut disk);
    assert!(bytes_under(disk.folder.path()) < before * 3 / 2, "the originals have used up the room");
}

#[test]
fn lost_rows_that_were_cleared_come_back_with_their_later_writes() {
    let mut disk = Disk::new();
    disk.store = None;
    let table = disk.tables().remove(0);
    let (original, place) = (disk.folder.path().join("original"), find(&table, b"rocksdb.").unwrap() - 30);
    fs::hard_link(&table, &original).unwrap();
    flip(&table, place);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), ROWS as usize);
    disk.write(StoreEdit::Write(put(0..10, 3))).unwrap();
    disk.store().flush().unwrap();
    disk.reopen(&[]);
    assert!(disk.load().unwrap()[20..].iter().all(|(_, row)| row.is_none()));
    flip(&original, place);
    disk.reopen(&[]);
    let values: Vec<_> = disk.load().unwrap().into_iter().map(|(_, row)| row.unwrap().value[0]).collect();
    assert_eq!(disk.lost, []);
    assert_eq!(values, [vec![3; 20], vec![2; 2 * ROWS as usize - 20]].concat());
}
