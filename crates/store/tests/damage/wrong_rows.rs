//! Rows that changed in memory, as during a compaction, and then got a block whose checksum holds.

use rocksdb::DB;
use xxhash_rust::xxh3::xxh3_64;

use super::*;

/// Changes the row that is so far into its family, and has RocksDB write it again.
fn change(disk: &mut Disk, family: &str, index: usize, change: impl FnOnce(&mut Vec<u8>, &mut Vec<u8>)) {
    disk.store = None;
    let rows = disk.folder.path().join("rows-v2");
    let db = DB::open_cf(&rocksdb::Options::default(), rows, ["short", "long", "outcomes"]).unwrap();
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

fn chunk(disk: &Disk) -> Result<Opaque, Error> {
    let all = ReadWork::Chunk { copy: CopyId(0), span: Span::data(), cursor: None, bytes: 1 << 20 };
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

/// An open bug. See "Known issues" in the README. A load looks only under the true key, where no row is left to check.
#[test]
#[should_panic(expected = "the row is read as absent")]
fn a_row_whose_key_has_changed_is_not_read_as_absent() {
    let mut disk = Disk::new();
    change(&mut disk, "short", 300, |key, _| key[0] ^= 1);
    assert!(disk.load().map_or(true, |rows| rows[600].1.is_some()), "the row is read as absent");
}
