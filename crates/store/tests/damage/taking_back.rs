//! Rows that were given up come back at a start once their sectors can be read, and only ever as they should be.

use std::collections::BTreeMap;
use std::path::Path;

use super::bad_sectors::{ALL, Fault, SECTOR};
use super::*;

/// Gives up some rows of the newer values. Returns the fault, which lasts until it is dropped.
pub fn hide(disk: &mut Disk) -> Fault {
    let fault = Fault::new(&disk.tables()[0], SECTOR..8 * SECTOR);
    disk.reopen(&[]);
    assert!((100..200).contains(&disk.count_lost()));
    fault
}

pub fn span(numbers: std::ops::Range<u32>) -> Span {
    Span { start: Key::new(numbers.start.to_be_bytes()), end: Key::new(numbers.end.to_be_bytes()) }
}

pub fn delete(numbers: std::ops::Range<u32>) -> Writes {
    Writes::of(Version::default(), cells(numbers).map(|cell| (cell, None)))
}

/// The first byte of the value of each of those keys, which must be that of its outcome too.
pub fn labels(disk: &Disk, numbers: std::ops::Range<usize>) -> Vec<Option<u8>> {
    let all: Vec<_> = disk.load().unwrap().into_iter().map(|(_, row)| row.map(|row| row.value[0])).collect();
    numbers.map(|key| all[2 * key].inspect(|_| assert_eq!(all[2 * key], all[2 * key + 1]))).collect()
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}

#[test]
fn later_writes_and_deletions_outlast_the_mended_table() {
    let mut disk = Disk::new();
    let (mended, fault) = (disk.tables(), hide(&mut disk));
    disk.write(StoreEdit::Write(put(50..52, 3))).unwrap();
    disk.write(StoreEdit::Write(delete(51..53))).unwrap();
    while mended.iter().any(|table| table.exists()) {
        disk.write(StoreEdit::Write(put(0..1, 2))).unwrap();
        disk.write(StoreEdit::Write(put(300..ROWS, 2))).unwrap();
        disk.store().flush().unwrap();
    }
    disk.reopen(&[]);
    assert!(!disk.lost.is_empty());

    drop(fault);
    for _ in 0..2 {
        disk.reopen(&[]);
        assert!(disk.lost.is_empty() && disk.has_no_originals_left());
        assert_eq!(labels(&disk, 49..54), [Some(2), Some(3), None, None, Some(2)]);
    }
}

#[test]
fn what_was_cleared_or_copied_meanwhile_is_not_taken_back() {
    let mut disk = Disk::new();
    let fault = hide(&mut disk);
    disk.write(StoreEdit::Write(put(50..54, 3))).unwrap();
    disk.write(StoreEdit::Clear(span(50..51))).unwrap();
    disk.store().bulk(BulkWork::StageTail(CopyId(1), vec![put(52..53, 4)])).unwrap();
    disk.store().bulk(BulkWork::Seal(CopyId(1))).unwrap();
    disk.write(StoreEdit::Install(CopyId(1), span(51..53))).unwrap();
    disk.store().flush().unwrap();
    drop(fault);
    disk.reopen(&[]);
    assert!(disk.lost.is_empty());
    assert_eq!(labels(&disk, 49..55), [Some(2), None, None, Some(4), Some(3), Some(2)]);
}

#[test]
fn rows_that_have_missed_a_copy_or_a_batch_stay_lost() {
    let mishaps: [fn(&Disk); 2] = [
        |disk| disk.store().lose_all().unwrap(),
        |disk| {
            assert!(matches!(
                disk.write(StoreEdit::Install(CopyId(9), Span::data())),
                Err(Error::LostCopy(_))
            ))
        },
    ];
    for mishap in mishaps {
        let mut disk = Disk::new();
        let fault = hide(&mut disk);
        mishap(&disk);
        disk.write(StoreEdit::Write(put(0..1, 2))).unwrap();
        disk.store().flush().unwrap();
        drop(fault);
        for _ in 0..2 {
            disk.reopen(&[]);
            assert_eq!(disk.count_lost(), ROWS as usize);
        }
    }
}

#[test]
fn the_originals_of_an_earlier_loss_do_not_stand_in_for_a_later_one() {
    let (mut disk, aside) = (Disk::new(), tempfile::tempdir().unwrap());
    let _earlier = hide(&mut disk);
    let originals = disk.files("damaged", "originals").remove(0);
    copy_folder(&originals, aside.path());
    disk.store().write(&disk.stage(1)).unwrap();
    assert!(!originals.exists(), "they take room for nothing");
    disk.write(StoreEdit::Write(put(0..ROWS, 3))).unwrap();
    disk.store().flush().unwrap();
    // The copy has started a compaction, which would delete tables during the search.
    disk.store = None;

    let newest = disk.files("rows-v2", ".sst").into_iter().find(|table| find(table, &label(3)).is_some());
    let _later = Fault::new(&newest.unwrap(), SECTOR..8 * SECTOR);
    disk.reopen(&[]);
    disk.repair(&disk.load().unwrap_err(), &[]);
    let lost = disk.lost.clone();
    copy_folder(aside.path(), &originals.with_file_name("9-originals"));
    disk.reopen(&[]);
    assert!(!lost.is_empty() && disk.lost == lost);
}

#[test]
fn a_bad_block_among_the_later_writes_costs_only_the_way_back() {
    let mut disk = Disk::new();
    let fault = hide(&mut disk);
    let lost = disk.lost.clone();
    for byte in [3, 4] {
        disk.write(StoreEdit::Write(put(0..ROWS, byte))).unwrap();
        disk.store().flush().unwrap();
    }
    let applied_position = disk.store().applied_position();
    disk.store = None;
    let has_them = |table: &PathBuf| find(table, b"written/").and(find(table, &label(4))).is_some();
    flip(&disk.files("rows-v2", ".sst").into_iter().find(has_them).unwrap(), 20_000);
    drop(fault);
    repair(disk.folder.path(), &Options::small(), &Error::Corrupt("a compaction met it".into())).unwrap();
    for _ in 0..2 {
        disk.reopen(&[]);
        assert_eq!(disk.store().applied_position(), applied_position);
        // The keys of that block stay lost, and all the others have their last write.
        let [left] = &disk.lost[..] else { panic!("{:?}", disk.lost) };
        assert!(lost[0].intersect(left) == *left);
        let rows = cells(0..ROWS).zip(disk.load().unwrap());
        let (lost, others): (Vec<_>, Vec<_>) = rows.partition(|(cell, _)| left.contains(cell.key()));
        assert!((2..50).contains(&lost.len()));
        assert!(others.into_iter().all(|(_, (_, row))| row.is_some_and(|row| row.value[0] == 4)));
    }
}

#[test]
fn the_sectors_that_return_give_their_rows_back_though_one_between_them_stays_bad() {
    let mut disk = Disk::new();
    let fault = hide(&mut disk);
    disk.write(StoreEdit::Write(put(0..ROWS, 2))).unwrap();
    disk.store().flush().unwrap();
    drop(fault);
    let last = Fault::new(&disk.files("damaged", ".sst")[0], 4 * SECTOR..5 * SECTOR);
    disk.reopen(&[]);
    assert!((1..50).contains(&disk.count_lost()), "its rows stay lost");
    drop(last);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 0);
}

/// The bit is flipped back in the file that was kept.
#[test]
fn the_rows_of_a_whole_table_come_back_with_its_index() {
    let mut disk = Disk::new();
    disk.store = None;
    let table = disk.tables().remove(0);
    let place = find(&table, b"rocksdb.").unwrap() - 30;
    flip(&table, place);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), ROWS as usize);
    disk.write(StoreEdit::Write(delete(1..2))).unwrap();
    disk.store().flush().unwrap();
    flip(&disk.files("damaged", ".sst")[0], place);
    disk.reopen(&[]);
    assert_eq!((labels(&disk, 0..3), &disk.lost), (vec![Some(2), None, Some(2)], &vec![]));
}

#[test]
fn a_start_that_ends_while_it_takes_rows_back_leaves_them_to_a_later_one() {
    let mut disk = Disk::new();
    drop(hide(&mut disk));
    disk.store = None;
    // The rows are rebuilt and flushed, but the list of losses cannot be replaced.
    let obstacle = disk.folder.path().join("lost.new");
    fs::create_dir(&obstacle).unwrap();
    let open = || Store::open(disk.folder.path(), &Options::small()).unwrap();
    open().finish_replay().unwrap_err();
    fs::remove_dir(obstacle).unwrap();

    let store = open();
    store.write(&[Step::Delete(50..51).batch(store.applied_position().next())]).unwrap();
    assert_eq!(store.finish_replay().unwrap(), []);
    disk.store = Some(store);
    assert_eq!(labels(&disk, 49..52), [Some(2), None, Some(2)]);
}

/// Otherwise a journal that has lost its end would pass, and a write of that end would be taken back with the rows.
#[test]
fn a_write_that_is_noted_lies_within_the_reach() {
    let mut disk = Disk::new();
    let _fault = hide(&mut disk);
    disk.write(StoreEdit::Write(put(50..51, 3))).unwrap();
    let position = disk.store().applied_position();
    disk.reopen(&[]);
    assert!(disk.store().applied_position() < position && disk.store().reach().unwrap() == position);
}

/// A journal, and what its batches make of a store that never fails.
struct Model {
    journal: Vec<(Position, Step)>,
    rows: BTreeMap<Cell, u8>,
}

#[derive(Clone)]
pub enum Step {
    Put(std::ops::Range<u32>, u8),
    Delete(std::ops::Range<u32>),
    Clear(std::ops::Range<u32>),
}

impl Step {
    pub fn apply_to(&self, rows: &mut BTreeMap<Cell, u8>) {
        match self.clone() {
            Self::Put(keys, byte) => rows.extend(cells(keys).map(|cell| (cell, byte))),
            Self::Delete(keys) | Self::Clear(keys) => cells(keys).for_each(|cell| _ = rows.remove(&cell)),
        }
    }

    pub fn batch(&self, position: Position) -> StoreBatch {
        let edit = match self.clone() {
            Self::Put(keys, byte) => StoreEdit::Write(put(keys, byte)),
            Self::Delete(keys) => StoreEdit::Write(delete(keys)),
            Self::Clear(keys) => StoreEdit::Clear(span(keys)),
        };
        StoreBatch { position, edits: vec![edit] }
    }
}

impl Model {
    fn record(&mut self, step: Step) -> StoreBatch {
        step.apply_to(&mut self.rows);
        let position = self.journal.last().map_or(Position(2), |(last, _)| *last).next();
        self.journal.push((position, step.clone()));
        step.batch(position)
    }

    /// Starts as a node does, and compares every row that is not reported lost.
    fn start(&self, disk: &mut Disk) {
        loop {
            disk.store = None;
            let incarnation = Store::open(disk.folder.path(), &Options::small()).and_then(|store| {
                let unstored =
                    self.journal.iter().filter(|(position, _)| *position > store.applied_position());
                store.write(&Vec::from_iter(unstored.map(|(position, step)| step.batch(*position))))?;
                (disk.lost, disk.store) = (store.finish_replay()?, Some(store));
                disk.load()
            });
            let Err(report) = incarnation.map(|rows| self.compare(rows, &disk.lost)) else { return };
            disk.store = None;
            let repaired = repair(disk.folder.path(), &Options::small(), &report);
            assert!(matches!(repaired, Ok(_) | Err(Error::Unfounded(_))), "{repaired:?}");
        }
    }

    fn compare(&self, rows: Vec<(ReadId, Option<Row>)>, lost: &[Span]) {
        for (cell, (_, row)) in cells(0..ROWS).zip(rows) {
            let is_lost = lost.iter().any(|span| span.contains(cell.key()));
            assert!(
                is_lost || row.map(|row| row.value[0]) == self.rows.get(&cell).copied(),
                "{cell:?} is wrong"
            );
        }
    }
}

/// The faults overlap, and come and go among writes, clears, flushes and restarts. `SEEDS` says how many stories are played.
#[test]
fn no_row_is_ever_wrong_and_all_come_back_in_the_end() {
    let mut repairs = 0;
    for seed in 0..std::env::var("SEEDS").map_or(6, |seeds| seeds.parse().unwrap()) {
        let (mut disk, mut random, mut faults) = (Disk::new(), Rng::with_seed(seed), vec![]);
        println!("seed {seed}");
        let mut model = Model { journal: vec![], rows: cells(0..ROWS).map(|cell| (cell, 2)).collect() };
        for byte in 3..80 {
            let first = random.u32(..ROWS);
            let keys = first..ROWS.min(first + random.choice([1, 10, 300]).unwrap());
            let mut write = |step| disk.store().write(&[model.record(step)]);
            let is_running = match random.u8(..12) {
                0..3 => write(Step::Put(keys, byte)).is_ok(),
                3..5 => write(Step::Delete(keys)).is_ok(),
                5 => write(Step::Clear(keys)).is_ok(),
                6..8 => disk.store().flush().is_ok(),
                8 => false,
                9 => {
                    faults.is_empty() || {
                        faults.swap_remove(random.usize(..faults.len()));
                        false
                    }
                }
                _ => {
                    disk.store = None;
                    let mut tables = disk.files("rows-v2", ".sst");
                    tables.retain(|table| table.metadata().unwrap().len() > 12 * SECTOR as u64);
                    // A fault among the notes may cost rows for good.
                    tables.retain(|table| fs::read(table).is_err() || find(table, b"written/").is_none());
                    let start = random.i64(..).rem_euclid(8) * SECTOR;
                    // With more, it would count as an outage.
                    if let Some(table) = random.choice(tables).filter(|_| faults.len() < 4) {
                        faults.push(Fault::new(&table, start..start + 2 * SECTOR));
                    }
                    false
                }
            };
            if !is_running {
                model.start(&mut disk);
            }
        }
        repairs += disk.files("", "damaged").first().map_or(0, |_| disk.files("damaged", ".sst").len());
        faults.clear();
        model.start(&mut disk);
        assert_eq!(disk.lost, [], "seed {seed}");
    }
    assert!(repairs > 6, "there were only {repairs} repairs");
}

/// Gives up every row, for a bit in an index. The bit is then flipped back in the file that was kept.
pub fn hide_all(disk: &mut Disk) {
    disk.store = None;
    let table = disk.tables().remove(0);
    let place = find(&table, b"rocksdb.").unwrap() - 30;
    flip(&table, place);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), ROWS as usize);
    disk.store = None;
    flip(&disk.files("damaged", ".sst")[0], place);
}

/// Otherwise the filter of one table, and any later repair of it, would take memory in proportion to the whole store.
#[test]
fn a_wide_span_is_rebuilt_in_tables_of_bounded_size() {
    let mut disk = Disk::new();
    hide_all(&mut disk);
    let before = disk.files("rows-v2", ".sst");
    let store = Store::open(disk.folder.path(), &Options { table_bytes: 8 << 10, ..Options::small() });
    disk.lost = store.as_ref().unwrap().finish_replay().unwrap();
    for table in disk.files("rows-v2", ".sst").iter().filter(|table| !before.contains(table)) {
        assert!(table.metadata().map_or(0, |file| file.len()) < 64 << 10);
    }
    disk.store = store.ok();
    assert_eq!(disk.count_lost(), 0);
}

#[test]
fn later_writes_lie_above_the_original_rows_however_the_tables_are_cut() {
    for table_bytes in [1, 1 << 10, 8 << 10] {
        let mut disk = Disk::new();
        let fault = hide(&mut disk);
        disk.write(StoreEdit::Write(put(20..120, 3))).unwrap();
        disk.write(StoreEdit::Write(delete(60..90))).unwrap();
        disk.store().flush().unwrap();
        disk.store = None;
        drop(fault);
        let store = Store::open(disk.folder.path(), &Options { table_bytes, ..Options::small() }).unwrap();
        assert_eq!(store.finish_replay().unwrap(), []);
        drop(store);
        disk.reopen(&[]);
        let right = |key| (!(60..90).contains(&key)).then_some(2 + u8::from((20..120).contains(&key)));
        assert_eq!(labels(&disk, 0..ROWS as usize), Vec::from_iter((0..ROWS).map(right)));
    }
}

#[test]
fn originals_that_a_crash_left_without_their_list_are_deleted() {
    let mut disk = Disk::new();
    let _fault = hide(&mut disk);
    fs::remove_file(disk.files("damaged", "originals")[0].join("spans")).unwrap();
    disk.reopen(&[]);
    assert!(!disk.lost.is_empty() && disk.files("damaged", "originals").is_empty());
}

#[test]
fn originals_that_are_themselves_damaged_give_no_wrong_row() {
    let mut disk = Disk::new();
    disk.write(StoreEdit::Write(delete(50..51))).unwrap();
    disk.store().flush().unwrap();
    hide_all(&mut disk);
    let harms: [fn(&PathBuf); 6] = [
        |file| fs::remove_file(file).unwrap(),
        |file| fs::write(file, fs::read(file).unwrap().split_last().unwrap().1).unwrap(),
        |file| {
            fs::write(file, &fs::read(file).unwrap()[..file.metadata().unwrap().len() as usize * 3 / 4])
                .unwrap()
        },
        |file| flip(file, 10),
        |file| flip(file, -20),
        |file| flip(file, -500),
    ];
    for file in disk.files("damaged/1-originals", "") {
        for harm in harms {
            let mut copy = Disk { folder: tempfile::tempdir().unwrap(), store: None, lost: vec![] };
            copy_folder(disk.folder.path(), copy.folder.path());
            harm(&copy.folder.path().join(file.strip_prefix(disk.folder.path()).unwrap()));
            copy.reopen(&[]);
            let right = Vec::from_iter((0..ROWS).map(|key| (key != 50).then_some(2)));
            assert!(!copy.lost.is_empty() || labels(&copy, 0..ROWS as usize) == right, "{file:?}");
        }
    }
}

/// The repair takes the table out of the copy, so the replay fails to install it.
#[test]
fn a_table_of_a_copy_that_is_installed_again_gives_its_rows_back() {
    let mut disk = Disk::new();
    let install = disk.stage(1);
    let table = disk.files("staged/1", "1.sst").remove(0);
    let fault = Fault::new(&table, 4 * SECTOR..8 * SECTOR);
    // A compaction may meet the fault before the last family is installed.
    _ = disk.store().write(&install);
    disk.repair(&Error::Corrupt("a compaction met it".into()), &install);
    drop(fault);
    disk.reopen(&install);
    assert!(disk.lost.is_empty(), "its rows stay lost");
    assert_eq!(disk.count_lost(), 0);
}

/// The copy and the writes are in one batch, and the fault outlasts the copy's place in the journal.
#[test]
fn later_writes_lie_above_a_copy_that_is_taken_back() {
    for file in ["seal", "1.sst"] {
        let mut disk = Disk::new();
        disk.write(StoreEdit::Write(put(0..ROWS, 9))).unwrap();
        disk.store().flush().unwrap();
        let mut install = disk.stage(1);
        install[0].edits.insert(0, StoreEdit::Write(put(0..9, 8)));
        install[0].edits.push(StoreEdit::Write(put(1..3, 3)));
        let fault: Vec<_> = disk.files("staged/1", file).iter().map(|file| Fault::new(file, ALL)).collect();
        disk.repair(&disk.store().write(&install).unwrap_err(), &install);
        disk.write(StoreEdit::Write(delete(2..3))).unwrap();
        disk.store().flush().unwrap();
        disk.reopen(&[]);
        disk.assert_copy_is_lost(file);
        drop(fault);
        disk.reopen(&[]);
        assert!(disk.lost.is_empty() && disk.has_no_originals_left());
        assert_eq!(labels(&disk, 0..4), [Some(2), Some(3), None, Some(2)]);
    }
}

#[test]
fn rows_whose_later_writes_were_hidden_too_come_back() {
    let mut disk = Disk::new();
    let rows = hide(&mut disk);
    disk.write(StoreEdit::Write(put(0..ROWS, 3))).unwrap();
    disk.store().flush().unwrap();
    disk.store = None;
    let has_them = |table: &PathBuf| fs::read(table).is_ok() && find(table, b"written/").is_some();
    let notes = Fault::new(
        &disk.files("rows-v2", ".sst").into_iter().find(has_them).unwrap(),
        4 * SECTOR..5 * SECTOR,
    );
    repair(disk.folder.path(), &Options::small(), &Error::Corrupt("a compaction met it".into())).unwrap();
    disk.reopen(&[]);
    disk.write(StoreEdit::Write(delete(50..51))).unwrap();
    disk.store().flush().unwrap();
    drop((rows, notes));
    disk.reopen(&[]);
    assert!(disk.lost.is_empty(), "its rows stay lost");
    assert_eq!(
        labels(&disk, 0..ROWS as usize),
        Vec::from_iter((0..ROWS).map(|key| (key != 50).then_some(3)))
    );
}

/// The first originals are still there, and can be read. They lack the write between the two losses.
#[test]
fn originals_that_have_stayed_undo_no_write_at_the_next_loss() {
    let mut disk = Disk::new();
    drop(hide(&mut disk));
    disk.reopen(&[]);
    assert!(disk.lost.is_empty() && !disk.files("damaged", "originals").is_empty());
    disk.write(StoreEdit::Write(put(0..ROWS, 3))).unwrap();
    disk.store().flush().unwrap();
    disk.store = None;
    let tables = disk.files("rows-v2", ".sst").into_iter().filter(|table| find(table, &label(3)).is_some());
    let faults = Vec::from_iter(tables.map(|table| Fault::new(&table, SECTOR..8 * SECTOR)));
    disk.repair(&Error::Corrupt("a compaction met it".into()), &[]);
    assert!(disk.lost.iter().any(|lost| lost.overlaps(&span(50..51))));
    drop(faults);
    disk.reopen(&[]);
    assert_eq!((disk.lost.len(), labels(&disk, 50..51)), (0, vec![Some(3)]));
}
