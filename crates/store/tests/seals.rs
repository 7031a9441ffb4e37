//! Seals find a row that was wrong, stale or lost, and raise no alarm whatever else happens to the store.

#[path = "common/by_hand.rs"]
mod by_hand;
#[path = "seals/model.rs"]
mod model;
#[path = "common/seals.rs"]
mod seals;

use std::fs;
use std::ops::Range;

use rocksdb::DB;
use tempfile::TempDir;
use tessera_format::disk::{BulkWork, Completion, Met, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::*;
use tessera_store::{Options, SealCounts, Store, repair};

use crate::seals::{assert_all_hold, prove, prove_all};

const ROWS: u32 = 3_000;
const FAMILIES: [fn(u32) -> Cell; 3] = [balance, entry, outcome];

fn key(number: u32) -> Key {
    Key::new(format!("acct/{number:06}"))
}

fn span(numbers: Range<u32>) -> Span {
    Span { start: key(numbers.start), end: key(numbers.end) }
}

fn balance(number: u32) -> Cell {
    Cell::Value(key(number))
}

fn entry(number: u32) -> Cell {
    Cell::Value(Key::new(format!("acct/{number:06}/{:032x}", 7)))
}

fn outcome(number: u32) -> Cell {
    Cell::Outcome(RequestId { home: key(number), uuid: Uuid((u128::from(number) << 80).to_be_bytes()) })
}

fn row(byte: u8) -> Option<Row> {
    Some(Row::new(Value::new([byte; 300]), Version::default()))
}

fn writes(cells: impl IntoIterator<Item = Cell>, row: &Option<Row>) -> Writes {
    Writes::of(Version::default(), cells.into_iter().map(|cell| (cell, row.clone().map(|row| row.value))))
}

struct Disk {
    store: Store,
    folder: TempDir,
}

impl Disk {
    /// Each family has many stretches, and every row is `row(1)`.
    fn new() -> Self {
        let disk = Self::open(tempfile::tempdir().unwrap());
        for family in FAMILIES {
            disk.apply(StoreEdit::Write(writes((0..ROWS).map(family), &row(1))));
        }
        // It seeds stretches that are smaller than it lets them grow.
        let disk = disk.restart(|folder| _ = fs::remove_file(folder.join("drained/seals")));
        assert_all_hold(&disk.store);
        assert!(disk.counts().sealed > 30);
        disk
    }

    fn open(folder: TempDir) -> Self {
        let store = Store::open(folder.path(), &Options::small()).unwrap();
        store.finish_replay().unwrap();
        Self { store, folder }
    }

    /// Stops it cleanly, and has something done to its folder.
    fn restart(self, meanwhile: impl FnOnce(&std::path::Path)) -> Self {
        self.store.flush().unwrap();
        drop(self.store);
        meanwhile(self.folder.path());
        Self::open(self.folder)
    }

    fn apply(&self, edit: StoreEdit) {
        let position = self.store.applied_position().next();
        self.store.write(&[StoreBatch { position, edits: vec![edit] }]).unwrap();
    }

    fn rewrite(&self, cell: &Cell, met: &Option<Row>, row: &Option<Row>) {
        self.apply(StoreEdit::Rewrite(writes([cell.clone()], row), vec![Met::of(cell.view(), met.as_ref())]));
    }

    /// Changes a row in the tables and not its seal.
    fn plant(&self, cell: &Cell, row: &Option<Row>) {
        self.apply(StoreEdit::WriteBack(writes([cell.clone()], row)));
        self.store.flush().unwrap();
    }

    fn counts(&self) -> SealCounts {
        self.store.seal_counts().unwrap()
    }

    #[track_caller]
    fn assert_broken_only_at(&self, cell: &Cell) {
        let broken = prove_all(&self.store).unwrap().broken;
        assert!(matches!(&broken[..], [span] if span.contains(&cell.listed())), "{cell:?}: {broken:?}");
        assert_eq!(prove(&self.store, vec![Span::only(&cell.listed())]).unwrap().broken, broken);
        assert_eq!(self.counts().broken, 1);
    }

    /// The rows that leave before the copy ends, and whether it ends well.
    fn copy(&self, span: &Span, bytes: usize) -> (Vec<Opaque>, bool) {
        let (mut chunks, mut next) = (vec![], Some(None));
        while let Some(cursor) = next {
            let (copy, span) = (CopyId(1), span.clone());
            match self.store.read(ReadWork::Chunk { copy, span, cursor, bytes, omission: None, proves: true })
            {
                Ok(Completion::Chunk { rows, cursor, .. }) => {
                    (_, next) = (chunks.push(rows), cursor.map(Some))
                }
                Ok(Completion::Broken(Some(CopyId(1)), spans)) if !spans.is_empty() => {
                    return (chunks, false);
                }
                other => panic!("{other:?}"),
            }
        }
        (chunks, true)
    }
}

#[test]
fn a_wrong_or_lost_row_breaks_its_stretch_for_good_even_if_it_is_written_over() {
    for (family, wrong) in FAMILIES.into_iter().flat_map(|family| [(family, row(2)), (family, None)]) {
        let (disk, cell) = (Disk::new(), family(1_500));
        disk.plant(&cell, &wrong);
        disk.assert_broken_only_at(&cell);
        disk.apply(StoreEdit::Write(writes([cell.clone()], &row(3))));
        disk.assert_broken_only_at(&cell);
        let disk = disk.restart(|_| {});
        assert_eq!(disk.counts().broken, 1);
        disk.assert_broken_only_at(&cell);
    }
}

/// The tables are right all along. The write is the first to its key in the buffer, or lies between others that a split folds.
#[test]
fn a_wrong_load_that_was_written_over_is_found_before_and_after_the_drain() {
    for (family, others) in FAMILIES.into_iter().flat_map(|family| [(family, 0), (family, 300)]) {
        let (disk, cell) = (Disk::new(), family(1_500));
        let write_others = |byte| (0..others).for_each(|_| disk.rewrite(&cell, &row(byte), &row(byte)));
        write_others(1);
        assert_all_hold(&disk.store);
        disk.rewrite(&cell, &row(2), &row(3));
        write_others(3);
        disk.assert_broken_only_at(&cell);
        disk.store.flush().unwrap();
        disk.assert_broken_only_at(&cell);
    }
}

#[test]
fn no_wrong_row_leaves_in_a_chunk_however_small_and_the_spans_beside_it_can_still_be_copied() {
    for (family, bytes) in FAMILIES.into_iter().flat_map(|family| [(family, 2_000), (family, 1 << 30)]) {
        for wrong in [row(2), None] {
            let disk = Disk::new();
            disk.plant(&family(1_500), &wrong);
            let (chunks, is_whole) = disk.copy(&span(1_450..1_550), bytes);
            assert!(!is_whole && chunks.iter().all(|chunk| !chunk.windows(300).any(|it| it == [2; 300])));
            assert!(disk.copy(&span(0..1_000), bytes).1 && disk.copy(&span(2_000..ROWS), bytes).1);
            assert!(!disk.copy(&span(1_500..1_501), bytes).1, "a copy may have no row at all");
        }
    }
}

#[test]
fn the_piece_of_a_base_that_has_a_wrong_row_or_lacks_one_fails_its_proof() {
    for (family, wrong) in FAMILIES.into_iter().flat_map(|family| [(family, row(2)), (family, None)]) {
        let (disk, span, mut cursor) = (Disk::new(), span(1_499..1_700), None);
        disk.plant(&family(1_500), &wrong);
        loop {
            let work =
                ReadWork::Cells { id: ReadId(1), span: span.clone(), cursor: cursor.clone(), bytes: 2_000 };
            let Completion::Cells { cursor: next, .. } = disk.store.read(work).unwrap() else {
                unreachable!()
            };
            if !disk.store.prove_cells(&span, cursor.as_ref(), next.as_ref()).unwrap().is_empty() {
                break;
            }
            assert!(next.as_ref().is_some_and(|next| *next <= family(1_500)), "it has passed the row");
            cursor = next;
        }
    }
}

#[test]
fn a_row_that_goes_wrong_after_its_stretch_was_first_proved_still_ends_the_copy() {
    let disk = Disk::new();
    let chunk = |cursor| {
        let (copy, span) = (CopyId(1), span(0..20));
        disk.store
            .read(ReadWork::Chunk { copy, span, cursor, bytes: 1, omission: None, proves: true })
            .unwrap()
    };
    let mut read = chunk(None);
    disk.plant(&balance(10), &row(2));
    while let Completion::Chunk { cursor, .. } = read {
        read = chunk(Some(cursor.expect("the copy has ended well")));
    }
}

#[test]
fn a_sound_stretch_is_cut_at_the_edges_of_ranges_and_a_broken_one_stays_broken_beside_a_copy() {
    let (disk, [left, right]) = (Disk::new(), [span(0..1_501), span(1_501..ROWS)]);
    disk.store.set_edges(&[&left, &right]);
    assert_all_hold(&disk.store);
    disk.plant(&balance(1_500), &row(2));
    assert_eq!(prove(&disk.store, vec![right.clone()]).unwrap().broken, []);

    let disk = Disk::new();
    disk.plant(&balance(1_500), &row(2));
    disk.store.set_edges(&[&left, &right]);
    assert_eq!(disk.store.tend_seals(|| true).unwrap().len(), 1);
    disk.apply(StoreEdit::Clear(right));
    disk.store.tend_seals(|| true).unwrap();
    disk.assert_broken_only_at(&balance(1_500));
    disk.store.bulk(BulkWork::Seal(CopyId(1))).unwrap();
    disk.apply(StoreEdit::Install(CopyId(1), left));
    assert_all_hold(&disk.store);
}

/// A range is split, and one half leaves before the stretches are cut there.
#[test]
fn a_clear_does_not_have_a_wrong_row_beside_it_sealed() {
    for family in FAMILIES {
        let disk = Disk::new();
        disk.plant(&family(1_500), &row(2));
        disk.apply(StoreEdit::Clear(span(1_501..ROWS)));
        let found = disk.store.tend_seals(|| true).unwrap();
        assert!(matches!(&found[..], [span] if span.contains(&family(1_500).listed())), "{found:?}");
        disk.assert_broken_only_at(&family(1_500));
    }
}

#[test]
fn sealing_anew_takes_the_rows_as_right_with_the_writes_that_are_still_in_memory() {
    for family in FAMILIES {
        let (disk, cell) = (Disk::new(), family(1_500));
        disk.rewrite(&cell, &row(2), &row(3));
        disk.assert_broken_only_at(&cell);
        disk.apply(StoreEdit::Reseal(Span::only(&family(1_501).listed())));
        assert_eq!(prove(&disk.store, vec![Span::only(&cell.listed())]).unwrap().broken.len(), 1);
        let span = span(1_000..2_000);
        disk.apply(StoreEdit::Reseal(if matches!(cell, Cell::Outcome(_)) { span.listing() } else { span }));
        assert!(disk.counts().broken == 0 && disk.counts().unsealed <= 3);
        assert_all_hold(&disk.store);
        assert_all_hold(&disk.restart(|_| {}).store);
    }
}

#[test]
fn only_the_right_rows_of_another_store_fit() {
    for (family, wrong) in FAMILIES.into_iter().flat_map(|family| [(family, row(2)), (family, None)]) {
        let (disk, cell) = (Disk::new(), family(1_500));
        disk.plant(&cell, &wrong);
        let fit =
            |rows: &[(Cell, Option<Row>)]| disk.store.fit(&Span::only(&cell.listed()), rows.into()).unwrap();
        let (right, stale) = ((cell.clone(), row(1)), (family(1_501), row(0)));
        assert_eq!(fit(&[(cell.clone(), row(3)), stale.clone()]), None);
        assert_eq!(fit(&[stale, right.clone()]), Some(vec![right]));
        disk.apply(StoreEdit::WriteBack(writes([cell], &row(1))));
        assert_all_hold(&disk.store);
        assert_eq!(disk.counts().broken, 0);
    }
}

#[test]
fn the_lost_rows_of_a_hole_fit_until_a_blind_write_has_replaced_one() {
    let Disk { store, folder } = Disk::new().restart(|folder| {
        let tables = fs::read_dir(folder.join("rows-v2")).unwrap().map(|file| file.unwrap().path());
        let table = tables.max_by_key(|file| file.metadata().unwrap().len()).unwrap();
        let mut bytes = fs::read(&table).unwrap();
        bytes[500_000] ^= 1;
        fs::write(table, bytes).unwrap();
    });
    let report = prove_all(&store).unwrap_err();
    drop(store);
    repair(folder.path(), &Options::small(), &report).unwrap();
    let disk = Disk::open(folder);
    let [hole] = &disk.store.finish_replay().unwrap()[..] else { panic!("one block is lost") };
    assert!(seals::try_all(&disk.store).unwrap().iter().any(|span| span.overlaps(hole)));

    let lost: Vec<_> =
        (0..ROWS).flat_map(|it| [balance(it), entry(it)]).filter(|it| hole.contains(it.key())).collect();
    let theirs: Vec<_> = lost.iter().map(|cell| (cell.clone(), row(1))).collect();
    assert_eq!(disk.store.fit(hole, theirs.clone()).unwrap().map(|rows| rows.len()), Some(lost.len()));
    assert_eq!(disk.store.fit(hole, theirs[1..].into()).unwrap(), None);
    disk.apply(StoreEdit::Write(writes([lost[4].clone(), lost[5].clone()], &row(1))));
    disk.store.flush().unwrap();
    assert_eq!(disk.store.fit(hole, theirs).unwrap(), None);
    disk.apply(StoreEdit::Clear(hole.clone()));
    assert_all_hold(&disk.store);
}

#[test]
fn outcomes_may_expire_and_one_that_has_not_may_not_go() {
    let disk = Disk::new();
    let Cell::Outcome(id) = outcome(1_000) else { unreachable!() };
    disk.apply(StoreEdit::Expire(Span::data(), id.uuid.time()));
    let disk = disk.restart(|folder| {
        let db = by_hand::open(folder);
        let family = db.cf_handle("outcomes").unwrap();
        for number in (0..1_000).step_by(3).chain([1_100]) {
            db.delete_cf(family, &outcome(number).listed()[LISTING_PREFIX.len()..]).unwrap();
        }
        db.flush_cf(family).unwrap();
    });
    disk.assert_broken_only_at(&outcome(1_100));
}

/// A build without seals empties the folder that has them.
#[test]
fn seals_that_are_missing_damaged_or_old_are_seeded_again() {
    let changes: [fn(&std::path::Path, &[u8]); 3] = [
        |file, _| fs::remove_file(file).unwrap(),
        |file, _| fs::write(file, &fs::read(file).unwrap()[1..]).unwrap(),
        |file, old| fs::write(file, old).unwrap(),
    ];
    for change in changes {
        let disk = Disk::new();
        let old = fs::read(disk.folder.path().join("drained/seals")).unwrap();
        disk.rewrite(&balance(7), &row(1), &row(2));
        let disk = disk.restart(|folder| change(&folder.join("drained/seals"), &old));
        assert_eq!(disk.counts(), SealCounts { sealed: 0, unsealed: 3, broken: 0 });
        assert!(disk.copy(&Span::data(), 1 << 20).1);
        assert_all_hold(&disk.store);
        disk.plant(&balance(7), &row(1));
        disk.assert_broken_only_at(&balance(7));
    }
}

/// Accounts with long keys lie among their ledger rows, and the archive may ask for the proof of one at every tick.
#[test]
fn a_key_that_is_proved_alone_comes_to_have_a_stretch_of_its_own() {
    let (disk, only) = (Disk::open(tempfile::tempdir().unwrap()), Span::only(entry(1_500).key()));
    disk.apply(StoreEdit::Write(writes((0..ROWS).map(entry), &row(1))));
    disk.store.flush().unwrap();
    disk.store.set_edges(&[&Span::data()]);
    assert_eq!(prove(&disk.store, vec![only.clone()]).unwrap().broken, []);
    for _ in 0..2 {
        assert_all_hold(&disk.store);
        disk.rewrite(&entry(1_500), &row(1), &row(1));
        disk.store.flush().unwrap();
    }
    disk.plant(&entry(1_500), &row(2));
    assert_eq!(prove_all(&disk.store).unwrap().broken, [only]);
}

#[test]
fn a_proof_of_many_stretches_comes_in_parts_and_leaves_none_out() {
    let disk = Disk::new();
    let planted: Vec<_> =
        (0..ROWS).step_by(100).flat_map(|number| FAMILIES.map(|family| family(number))).collect();
    planted.iter().for_each(|cell| disk.apply(StoreEdit::WriteBack(writes([cell.clone()], &row(2)))));
    let first = disk
        .store
        .read(ReadWork::Prove { id: ReadId(1), spans: vec![Span::data()], longest_key: usize::MAX })
        .unwrap();
    assert!(matches!(first, Completion::Proved { rest, .. } if !rest.is_empty()));
    let broken = prove_all(&disk.store).unwrap().broken;
    assert_eq!(broken.len() as u64, disk.counts().broken, "each is proved once");
    let alone = |cell: &Cell| prove(&disk.store, vec![Span::only(&cell.listed())]).unwrap().broken;
    assert!(planted.iter().all(|cell| matches!(&alone(cell)[..], [span] if broken.contains(span))));
}

#[test]
fn a_proof_of_short_keys_leaves_out_only_the_long_ones() {
    let disk = Disk::new();
    let planted = [FAMILIES[0](700), FAMILIES[1](700)];
    disk.apply(StoreEdit::WriteBack(writes(planted.clone(), &row(2))));
    for (index, cell) in planted.iter().enumerate() {
        let (mut spans, longest_key) = (vec![Span::data()], cell.key().len());
        while !spans.is_empty() {
            let done = disk.store.read(ReadWork::Prove { id: ReadId(1), spans, longest_key }).unwrap();
            let Completion::Proved { rest, .. } = done else { unreachable!() };
            spans = rest;
        }
        assert_eq!(disk.counts().broken, index as u64 + 1);
    }
}

/// Their suffixes begin with more bytes than a stretch has runs for, through drains, cuts, joins and restarts.
#[test]
fn blind_writes_find_the_rows_that_they_replace_whatever_their_keys_end_in() {
    let (mut disk, mut random) = (Disk::new(), fastrand::Rng::with_seed(1));
    for round in 0..12 {
        let initials = round + 1;
        let mut draw = || {
            let (account, initial) = (key(random.u32(..60) * 50), random.u8(..initials) * 21);
            let tail = vec![b'a' + random.u8(..3); [1, 40][random.usize(..2)]];
            Cell::Value(Key::new([&account[..], &[b'/', initial], &tail].concat()))
        };
        let cells: Vec<_> = (0..2_000).map(|_| draw()).collect();
        disk.apply(StoreEdit::Write(writes(cells, &row(round).filter(|_| round % 4 != 3))));
        disk.store.flush().unwrap();
        assert_all_hold(&disk.store);
        if round % 3 == 2 {
            disk = disk.restart(|_| {});
        }
    }
}
