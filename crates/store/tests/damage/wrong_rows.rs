//! Rows that changed in memory, as during a compaction, and then got a block whose checksum holds.

use xxhash_rust::xxh3::xxh3_64;

use super::bad_sectors::{Fault, SECTOR};
use super::taking_back::span;
use super::*;

/// Changes the row that is so far into its family, and has RocksDB write it again.
fn change(disk: &mut Disk, family: &str, index: usize, change: impl FnOnce(&mut Vec<u8>, &mut Vec<u8>)) {
    disk.store = None;
    let db = by_hand::open(disk.folder.path());
    let family = db.cf_handle(family).unwrap();
    let (key, stored) = db.iterator_cf(family, rocksdb::IteratorMode::Start).nth(index).unwrap().unwrap();
    db.delete_cf(family, &key).unwrap();
    let (mut key, mut stored) = (key.into(), stored.into());
    change(&mut key, &mut stored);
    db.put_cf(family, key, stored).unwrap();
    db.flush_cf(family).unwrap();
    drop(db);
    disk.reopen(&[]);
}

/// Changes the first block of a table as it was before it got its checksum. The table's index and filter know nothing of that.
fn change_block(disk: &mut Disk, table: &PathBuf, change: impl FnOnce(&mut [u8])) {
    disk.store = None;
    let mut bytes = fs::read(table).unwrap();
    let salt = u32::from_le_bytes(*bytes[bytes.len() - 44..].first_chunk().unwrap());
    let checksum = |bytes: &[u8], end: usize| {
        let sum = xxh3_64(&bytes[..end]) as u32 ^ u32::from(bytes[end]).wrapping_mul(0x6b90_83d9);
        sum.wrapping_add(salt).to_le_bytes()
    };
    let end = (1..).find(|end| bytes[end + 1..][..4] == checksum(&bytes, *end)).unwrap();
    change(&mut bytes[..end]);
    let sum = checksum(&bytes, end);
    bytes[end + 1..][..4].copy_from_slice(&sum);
    fs::write(table, bytes).unwrap();
    disk.reopen(&[]);
}

fn chunk(disk: &Disk) -> Result<Opaque, Error> {
    let all = ReadWork::Chunk {
        copy: CopyId(0),
        span: Span::data(),
        cursor: None,
        bytes: 1 << 20,
        omission: None,
        proves: true,
    };
    let Completion::Chunk { rows, .. } = disk.store().read(all)? else { unreachable!() };
    Ok(rows)
}

fn mend(disk: &mut Disk, report: &Error) {
    assert!(matches!(report, Error::WrongRow(_)), "{report}");
    disk.store = None;
    repair(disk.folder.path(), &Options::small(), report).unwrap();
    disk.reopen(&[]);
}

/// The first byte of a value's row is its version's.
#[test]
fn a_wrong_row_is_neither_read_nor_copied_and_costs_only_its_key_until_a_copy_replaces_it() {
    for (family, place) in [("short", 0), ("short", 14), ("short", 100), ("outcomes", 0)] {
        let mut disk = Disk::new();
        change(&mut disk, family, 0, |_, stored| stored[place] ^= 1);
        assert!(matches!(chunk(&disk), Err(Error::WrongRow(_))), "the wrong row was copied");
        assert!(family == "outcomes" || matches!(disk.begin_scan().run(), Err(Error::WrongRow(_))));
        let report = disk.load().unwrap_err();
        mend(&mut disk, &report);
        assert_eq!((disk.count_lost(), disk.files("damaged", "-row").len()), (1, 1));
        disk.reopen(&[]);
        assert_eq!(disk.count_lost(), 1);

        disk.store().write(&disk.stage(1)).unwrap();
        disk.reopen(&[]);
        assert_eq!(disk.count_lost(), 0);
    }
}

/// The row is missing where it belongs, and hides another.
#[test]
fn a_key_that_has_changed_costs_both_keys_or_all_if_the_first_cannot_be_told() {
    for (family, place, bits, lost) in [("short", 3, 4, 2), ("outcomes", 10, 1, 1), ("short", 3, 7, ROWS)] {
        let mut disk = Disk::new();
        change(&mut disk, family, 300, |key, _| key[place] ^= bits);
        let report = chunk(&disk).unwrap_err();
        mend(&mut disk, &report);
        let is_lost = |cell: &Cell| disk.lost.iter().any(|span| span.contains(cell.key()));
        assert!(cells(300..301).all(|cell| is_lost(&cell)));
        assert_eq!(disk.count_lost() as u32, lost);
    }
}

/// A search cannot find such a row, since the filter lacks its key, or it is out of order. The first key is at byte 4
/// of its block, and the next fifteen share its beginning.
#[test]
fn a_key_that_has_changed_within_its_block_costs_that_block() {
    for (place, bit) in [(4, 1), (6, 1), (6, 128), (7, 1), (7, 64)] {
        let mut disk = Disk::new();
        let table = disk.tables()[0].clone();
        change_block(&mut disk, &table, |block| block[place] ^= bit);
        let report = chunk(&disk).unwrap_err();
        mend(&mut disk, &report);
        assert!((1..50).contains(&disk.count_lost()));
        disk.reopen(&[]);
        assert!(disk.count_lost() > 0);

        disk.store().write(&disk.stage(1)).unwrap();
        disk.reopen(&[]);
        assert_eq!(disk.count_lost(), 0);
    }
}

/// A read in key order takes the table to have nothing more before the changed key, and gives the older rows of other tables.
#[test]
fn a_key_that_has_changed_within_its_block_hides_no_other_rows_from_a_copy() {
    for (place, bit, bytes) in [(4, 1, 1 << 20), (4, 1, 10_000), (7, 128, 10_000)] {
        let mut disk = Disk::new();
        let table = disk.tables()[0].clone();
        change_block(&mut disk, &table, |block| block[place] ^= bit);
        let (span, mut cursor) = (span(0..ROWS), None);
        let report = loop {
            match disk.store().read(ReadWork::Chunk {
                copy: CopyId(0),
                span: span.clone(),
                cursor,
                bytes,
                omission: None,
                proves: true,
            }) {
                Ok(Completion::Chunk { cursor: next @ Some(_), .. }) => cursor = next,
                end => break end.map(drop).expect_err("old rows were copied"),
            }
        };
        mend(&mut disk, &report);
        assert!((1..50).contains(&disk.count_lost()));
    }
}

/// It has no checksum, but its place gives it away.
fn with_a_deletion_out_of_order() -> Disk {
    let mut disk = Disk::new();
    let cells = cells(0..ROWS).filter(|cell| matches!(cell, Cell::Value(_)));
    let first_deleted = cells.zip(0..).map(|(cell, at)| (cell, (at > 0).then(|| Value::new(label(2)))));
    disk.write(StoreEdit::Write(Writes::of(Version::default(), first_deleted))).unwrap();
    disk.store().flush().unwrap();
    let table = disk.tables().pop().unwrap();
    change_block(&mut disk, &table, |block| block[6] ^= 128);
    disk
}

#[test]
fn the_rows_that_a_changed_key_hides_are_not_sealed_as_absent() {
    let mut disk = with_a_deletion_out_of_order();
    disk.store = None;
    fs::remove_file(disk.folder.path().join("drained/seals")).unwrap();
    disk.reopen(&[]);
    assert!(matches!(disk.store().tend_seals(|| true), Err(Error::WrongRow(_))));
}

#[test]
fn a_deletion_that_is_out_of_order_is_not_copied_and_costs_its_block() {
    let mut disk = with_a_deletion_out_of_order();
    let report = chunk(&disk).unwrap_err();
    mend(&mut disk, &report);
    assert!((1..200).contains(&disk.count_lost()) && disk.lost[0].contains(&span(0..1).start));
}

/// The bit is in a length, in a row's type, in a restart's offset or in their count. The second table is compressed.
#[test]
fn a_block_that_is_malformed_though_its_checksum_holds_costs_its_rows() {
    let plain = [(0, 1), (1, 1), (2, 1), (3, 64), (8, 64), (-8, 1), (-1, 1)].map(|flip| (0, flip));
    let compressed = [(0, 1), (2, 64), (3, 1), (-8, 1), (-1, 64)].map(|flip| (1, flip));
    for (table, (place, bit)) in plain.into_iter().chain(compressed) {
        let mut disk = Disk::new();
        let table = disk.tables()[table].clone();
        change_block(&mut disk, &table, |block| {
            block[block.len().wrapping_add_signed(place) % block.len()] ^= bit
        });
        let report = chunk(&disk).and_then(|_| disk.load()).unwrap_err();
        disk.store = None;
        repair(disk.folder.path(), &Options::small(), &report).unwrap();
        let again = repair(disk.folder.path(), &Options::small(), &report);
        assert!(matches!(again, Err(Error::Unfounded(_))), "the emptied block is well formed");
        disk.reopen(&[]);
        assert!((1..50).contains(&disk.count_lost()));
    }
}

/// RocksDB stops writing, and calls that damage, although every block passes its checksum.
#[test]
fn a_key_that_a_compaction_finds_out_of_order_costs_its_block() {
    let mut disk = Disk::new();
    let table = disk.tables()[0].clone();
    change_block(&mut disk, &table, |block| block[4] ^= 1);
    let write = |_| disk.write(StoreEdit::Write(put(0..ROWS, 2))).and_then(|()| disk.store().flush()).err();
    let report = (0..1000).find_map(write).unwrap();
    disk.repair(&report, &[]);
    disk.compact_away(&[table]);
    assert!((1..50).contains(&disk.count_lost()));
}

/// Each repair stops the node for a while. In a compressed block, many rows are made from the same bytes.
#[test]
fn one_repair_drops_all_the_wrong_rows_of_a_table() {
    for table in [0, 1] {
        let mut disk = Disk::new();
        let table = disk.tables()[table].clone();
        change_block(&mut disk, &table, |block| {
            while let Some(place) = block.windows(7).position(|bytes| bytes == b"version") {
                block[place] ^= 1;
            }
        });
        let report = disk.load().unwrap_err();
        mend(&mut disk, &report);
        assert!((10..25).contains(&disk.count_lost()));
    }
}

/// The row was missing from its span before that was lost, so the originals lack it too.
#[test]
fn a_row_that_is_known_to_be_missing_is_not_taken_back() {
    let mut disk = Disk::new();
    let tables = disk.tables();
    change(&mut disk, "short", 50, |key, _| key[2] ^= 2);
    let fault = Fault::new(&tables[0], SECTOR..8 * SECTOR);
    disk.reopen(&[]);
    let first = ReadWork::Load((0..).map(ReadId).zip(cells(0..300)).collect());
    disk.repair(&disk.store().read(first).unwrap_err(), &[]);
    let report = chunk(&disk).unwrap_err();
    mend(&mut disk, &report);
    drop(fault);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 2);
}

#[test]
fn a_wrong_row_that_is_taken_back_is_found_and_then_stays_lost() {
    let mut disk = Disk::new();
    let table = disk.tables()[0].clone();
    change_block(&mut disk, &table, |block| block[100] ^= 1);
    let fault = Fault::new(&table, 0..SECTOR);
    disk.reopen(&[]);
    assert!(disk.count_lost() > 1);
    drop(fault);
    disk.reopen(&[]);
    let report = disk.load().unwrap_err();
    mend(&mut disk, &report);
    disk.reopen(&[]);
    assert_eq!(disk.count_lost(), 1);
}

#[test]
fn a_row_that_went_wrong_before_its_chunk_got_a_checksum_is_not_staged() {
    let disk = Disk::new();
    let mut bytes = chunk(&disk).unwrap().to_vec();
    bytes.truncate(bytes.len() - 8);
    bytes[100] ^= 1;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    let staged = disk.store().bulk(BulkWork::StageChunk(CopyId(1), Opaque::new(bytes)));
    assert!(matches!(staged, Err(Error::BadCopy(_))), "{staged:?}");
}

/// A stated limit. See docs/promises.md. New tables are read back, so here and below the changed table stands for
/// a block that changes just after it was checked. A load looks only under the true key, where no row is left to check.
#[test]
#[should_panic(expected = "the row is read as absent")]
fn a_row_whose_key_has_changed_is_not_read_as_absent() {
    let mut disk = Disk::new();
    change(&mut disk, "short", 300, |key, _| key[0] ^= 1);
    assert!(disk.load().map_or(true, |rows| rows[600].1.is_some()), "the row is read as absent");
}

/// The same open bug. The type that follows a key says whether it is deleted, and a deletion has no checksum.
#[test]
#[should_panic(expected = "the row is read as absent")]
fn a_row_whose_type_has_changed_is_not_read_as_absent() {
    let mut disk = Disk::new();
    let table = disk.tables()[0].clone();
    change_block(&mut disk, &table, |block| block[8] ^= 1);
    assert!(disk.load().map_or(true, |rows| rows[0].1.is_some()), "the row is read as absent");
}

/// The same open bug. A scan takes the table to have nothing more before the changed key, which it never reaches.
#[test]
#[should_panic(expected = "an old row is scanned")]
fn a_key_that_has_changed_within_its_block_hides_no_other_rows_from_a_scan() {
    let mut disk = Disk::new();
    let table = disk.tables()[0].clone();
    change_block(&mut disk, &table, |block| block[4] ^= 1);
    let scan = ScanRead {
        span: span(0..ROWS),
        reverse: false,
        rows_max: 100,
        unstored: vec![],
        age: Default::default(),
    };
    let budget = ScanBudget { rows: 100, bytes: 1 << 20 };
    let Ok(Completion::Scanned(_, pages)) = disk.store().begin_scans(ReadId(0), vec![scan], budget).run()
    else {
        return;
    };
    assert!(pages[0].rows.iter().all(|(_, row)| row.value[0] == 2), "an old row is scanned");
}

/// What an empty store has for the first key once it has installed the chunk, unless it refuses that.
fn first_row_after_a_copy(chunk: Opaque) -> Result<Option<u8>, Error> {
    let mut receiver = Disk { folder: tempfile::tempdir().unwrap(), store: None, lost: vec![] };
    receiver.reopen(&[]);
    receiver.store().bulk(BulkWork::StageChunk(CopyId(1), chunk))?;
    receiver.store().bulk(BulkWork::Seal(CopyId(1)))?;
    receiver.write(StoreEdit::Install(CopyId(1), Span::data()))?;
    Ok(receiver.load()?.remove(0).1.map(|row| row.value[0]))
}

/// The first sixteen keys have all moved beyond the span's end, so both ways miss them alike, and only the proof can tell.
#[test]
fn a_key_that_has_changed_at_the_edge_of_a_chunk_hides_no_rows_from_a_copy() {
    let copy = |disk: &Disk| {
        let work = ReadWork::Chunk {
            copy: CopyId(0),
            span: span(0..8),
            cursor: None,
            bytes: 1 << 20,
            omission: None,
            proves: true,
        };
        let Completion::Chunk { rows, .. } = disk.store().read(work)? else { unreachable!() };
        first_row_after_a_copy(rows)
    };
    let mut disk = Disk::new();
    assert_eq!(copy(&disk).unwrap(), Some(2));
    let table = disk.tables()[0].clone();
    change_block(&mut disk, &table, |block| block[6] ^= 1);
    let Ok(row) = copy(&disk) else { return };
    assert_ne!(row, Some(1), "an old row is copied");
    assert_eq!(row, Some(2));
}

/// A row's checksum leaves out its family, so the row would be put where no load looks for it.
#[test]
fn a_row_whose_family_changed_before_its_chunk_got_a_checksum_is_not_read_as_absent() {
    let sound = chunk(&Disk::new()).unwrap();
    let mut bytes = sound[..sound.len() - 8].to_vec();
    assert_eq!(first_row_after_a_copy(sound).unwrap(), Some(2));
    bytes[1] ^= 1;
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    let Ok(row) = first_row_after_a_copy(Opaque::new(bytes)) else { return };
    assert!(row.is_some(), "the row is read as absent");
}
