//! A copy that cannot be installed may be all that a node has of its span, so it is kept.

use super::taking_back::{delete, labels};
use super::*;

/// To the files of the staged copy that have this in their names. It has two seals.
fn links_to(disk: &Disk, name: &str, aside: &TempDir) -> Vec<PathBuf> {
    let link = |file: &PathBuf| {
        let link = aside.path().join(file.file_name().unwrap());
        fs::hard_link(file, &link).unwrap();
        link
    };
    disk.files("staged/1", name).iter().map(link).collect()
}

/// The bit is wrong for longer than the journal has the install, as a failing cable or controller may make it.
#[test]
fn a_copy_that_failed_a_checksum_is_taken_back_once_it_passes() {
    for (file, place) in [("seal", 3), ("1.sst", -20), ("2.sst", -20)] {
        let (mut disk, aside) = (Disk::new(), tempfile::tempdir().unwrap());
        disk.write(StoreEdit::Write(put(0..ROWS + 1, 9))).unwrap();
        disk.store().flush().unwrap();
        let mut install = disk.stage(1);
        install[0].edits.insert(0, StoreEdit::Write(put(0..9, 8)));
        install[0].edits.push(StoreEdit::Write(put(1..3, 3)));
        let bad = links_to(&disk, file, &aside);
        bad.iter().for_each(|file| flip(file, place));
        disk.repair(&disk.store().write(&install).unwrap_err(), &install);
        disk.write(StoreEdit::Write(delete(2..3))).unwrap();
        disk.store().flush().unwrap();
        disk.reopen(&[]);
        disk.assert_copy_is_lost(file);
        let old_row = ReadWork::Load(vec![(ReadId(0), cells(ROWS..ROWS + 1).next().unwrap())]);
        let is_gone =
            matches!(disk.store().read(old_row), Ok(Completion::Loaded(rows)) if rows[0].1.is_none());
        assert!(is_gone || file == "seal", "a row that the copy lacks is neither gone nor lost");

        flip(&bad[0], place);
        disk.reopen(&[]);
        assert!(disk.lost.is_empty(), "its rows stay lost");
        assert_eq!(labels(&disk, 0..4), [Some(2), Some(3), None, Some(2)]);
        assert!(disk.has_no_originals_left());
    }
}

/// A replay first compares the seal with the journal's hash of it, which a bad bit changes too.
#[test]
fn a_copy_whose_seal_has_a_bad_bit_is_not_taken_for_another_historys() {
    let (mut disk, aside) = (Disk::new(), tempfile::tempdir().unwrap());
    disk.store().bulk(BulkWork::StageTail(CopyId(1), vec![put(0..3, 2)])).unwrap();
    let Some(Completion::Sealed(copy, hash)) = disk.store().bulk(BulkWork::Seal(CopyId(1))).unwrap() else {
        panic!("a seal gives a hash")
    };
    let edits = vec![StoreEdit::Verify(copy, hash), StoreEdit::Install(copy, Span::data())];
    let replay = [StoreBatch { position: disk.store().applied_position().next(), edits }];
    let bad = links_to(&disk, "seal", &aside);
    bad.iter().for_each(|file| flip(file, 3));
    disk.reopen(&replay);
    disk.store().flush().unwrap();
    assert_eq!(disk.lost, [Span::data()]);

    flip(&bad[0], 3);
    disk.reopen(&[]);
    assert!(disk.lost.is_empty(), "its rows stay lost");
    assert_eq!(labels(&disk, 0..4), [Some(2), Some(2), Some(2), None]);
}

/// An install looks for old rows in its span, and here meets a bad block of those.
#[test]
fn a_sound_copy_is_not_dropped_for_damage_to_the_rows_that_it_replaces() {
    let mut disk = Disk::new();
    disk.write(StoreEdit::Write(put(0..ROWS, 9))).unwrap();
    disk.store().flush().unwrap();
    let install = disk.stage(1);
    disk.store = None;
    flip(&disk.tables()[0], 10);
    let store = Store::open(disk.folder.path(), &Options::small()).unwrap();
    store.write(&install).unwrap();
    store.flush().unwrap();
    // This may meet the block again.
    let replayed = store.finish_replay();
    drop(store);
    match replayed {
        Ok(_) => disk.reopen(&[]),
        Err(report) => disk.repair(&report, &[]),
    }
    assert!(disk.lost.is_empty(), "its rows stay lost");
    assert_eq!(labels(&disk, 0..ROWS as usize), [Some(2); ROWS as usize]);
}

#[test]
fn a_block_of_a_copy_that_stays_bad_keeps_only_its_own_rows_lost() {
    let mut disk = Disk::new();
    disk.write(StoreEdit::Write(put(0..ROWS, 9))).unwrap();
    disk.store().flush().unwrap();
    let install = disk.stage(1);
    for (file, place) in [("1.sst", 30_000), ("1.sst", 100_000), ("2.sst", 60_000)] {
        flip(&disk.files("staged/1", file)[0], place);
    }
    // A compaction may meet the damage before the last family is installed.
    _ = disk.store().write(&install);
    disk.repair(&Error::Corrupt("a compaction met it".into()), &install);
    for _ in 0..2 {
        assert!((3..100).contains(&disk.count_lost()) && disk.lost.len() == 3, "its rows stay lost");
        disk.reopen(&[]);
    }
}

/// The copy has two tables with all the rows, and then two with a tail of sixty. Returns how many rows stay lost.
fn cost_of_a_lasting_flip_in_a_copy(file: &str, place: isize) -> usize {
    let mut disk = Disk::new();
    let all = ReadWork::Chunk {
        copy: CopyId(1),
        span: Span::data(),
        cursor: None,
        bytes: 1 << 20,
        omission: None,
        proves: true,
    };
    let Completion::Chunk { copy, rows, .. } = disk.store().read(all).unwrap() else { unreachable!() };
    let tail = BulkWork::StageTail(copy, vec![put(100..160, 2)]);
    for work in [BulkWork::StageChunk(copy, rows), tail, BulkWork::Seal(copy)] {
        disk.store().bulk(work).unwrap();
    }
    let edits = vec![StoreEdit::Install(copy, Span::data())];
    let install = [StoreBatch { position: disk.store().applied_position().next(), edits }];
    flip(&disk.files("staged/1", file)[0], place);
    disk.repair(&disk.store().write(&install).unwrap_err(), &install);
    disk.store().flush().unwrap();
    disk.reopen(&[]);
    disk.count_lost()
}

/// The seal says which keys the bad table has.
#[test]
fn a_table_of_a_copy_whose_end_stays_bad_keeps_only_its_own_rows_lost() {
    assert!(cost_of_a_lasting_flip_in_a_copy("3.sst", -20) <= 61, "its rows stay lost");
}

/// Every table of the copy is sound.
#[test]
fn a_copy_whose_seal_stays_bad_gives_its_rows_back() {
    assert_eq!(cost_of_a_lasting_flip_in_a_copy("seal", 3), 0, "its rows stay lost");
}

#[test]
fn the_spare_seal_of_another_historys_copy_gives_no_row_back() {
    let mut disk = Disk::new();
    let mut install = disk.stage(1);
    install[0].edits.insert(0, StoreEdit::Verify(CopyId(1), CopyHash(7)));
    flip(&disk.files("staged/1", "seal")[0], 3);
    disk.reopen(&install);
    assert_eq!(disk.lost, [Span::data()]);
}
