//! A clear or an install between any two steps of a drain, and a crash between any two.

use std::collections::BTreeMap;

use tempfile::TempDir;
use tessera_format::disk::{BulkWork, Completion, Met, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, CopyId, Key, Position, RequestId, Row, Span, Uuid, Value, Version};

use super::*;
use crate::{Options, Store, folder};

const OWNERS: std::ops::Range<u8> = 0..9;
const REPLACED: std::ops::Range<u8> = 3..6;
const COPY: CopyId = CopyId(1);
const STEPS: usize = 3 + 2 * Family::ALL.len();

#[derive(Clone, Copy, Debug)]
enum Edit {
    /// Gives this value to all cells of these owners.
    Put(u8, u8, u8),
    Clear,
    /// The copy has only the middle owner of its span, with the value 9.
    Install,
}

/// One in each family.
fn cells(owner: u8) -> [Cell; 3] {
    let outcome = Cell::Outcome(RequestId { home: Key::new([owner]), uuid: Uuid([owner; 16]) });
    [Cell::Value(Key::new([owner])), Cell::Value(Key::new([owner; 60])), outcome]
}

fn writes(owners: std::ops::Range<u8>, value: u8) -> Writes {
    let cells = owners.flat_map(cells).map(|cell| (cell, Some(Value::new([value]))));
    Writes::of(Version::default(), cells)
}

fn replay(store: &Store, journal: &[Edit]) {
    let span = || Span { start: Key::new([REPLACED.start]), end: Key::new([REPLACED.end]) };
    for (position, edit) in (1..).map(Position).zip(journal).skip(store.applied_position().0 as usize) {
        let edit = match *edit {
            // The odd owners' writes are blind.
            Edit::Put(start, end, value) => {
                let before = expected(&journal[..position.0 as usize - 1]);
                let met = |owner: u8| {
                    let row = before[3 * usize::from(owner)]
                        .map(|it| Row::new(Value::new([it]), Version::default()));
                    cells(owner).map(|cell| {
                        if owner % 2 == 1 { Met::UNKNOWN } else { Met::of(cell.view(), row.as_ref()) }
                    })
                };
                StoreEdit::Rewrite(writes(start..end, value), (start..end).flat_map(met).collect())
            }
            Edit::Clear => StoreEdit::Clear(span()),
            Edit::Install => StoreEdit::Install(COPY, span()),
        };
        store.write(&[StoreBatch { position, edits: vec![edit] }]).unwrap();
    }
}

fn expected(journal: &[Edit]) -> Vec<Option<u8>> {
    let mut values = BTreeMap::new();
    for edit in journal {
        match *edit {
            Edit::Put(start, end, value) => values.extend((start..end).map(|owner| (owner, value))),
            Edit::Clear | Edit::Install => values.retain(|owner, _| !REPLACED.contains(owner)),
        }
        values.extend(matches!(edit, Edit::Install).then_some((4, 9)));
    }
    OWNERS.flat_map(|owner| [values.get(&owner).copied(); 3]).collect()
}

fn stored(store: &Store) -> Vec<Option<u8>> {
    let cells = (0..).map(ReadId).zip(OWNERS.flat_map(cells)).collect();
    let Completion::Loaded(rows) = store.read(ReadWork::Load(cells)).unwrap() else { unreachable!() };
    rows.into_iter().map(|(_, row)| Some(row?.value[0])).collect()
}

fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let found = folder::list(folder).unwrap_or_default().into_iter().flat_map(|path| match path.metadata() {
        Ok(metadata) if metadata.is_dir() => files(&path),
        metadata => vec![(path, metadata.map_or(0, |metadata| metadata.len()))],
    });
    found.collect()
}

/// The files as they are at one moment.
fn image(folder: &Path) -> TempDir {
    loop {
        let (image, before) = (tempfile::tempdir().unwrap(), files(folder));
        let copied = before.iter().all(|(path, _)| {
            let target = image.path().join(path.strip_prefix(folder).unwrap());
            fs::create_dir_all(target.parent().unwrap()).and_then(|()| fs::copy(path, target)).is_ok()
        });
        if copied && before == files(folder) {
            return image;
        }
    }
}

/// The second start has no seals, as after a crash of an earlier release.
fn check_crash(folder: &Path, journal: &[Edit]) {
    check_start(image(folder), journal, true);
    let image = image(folder);
    fs::remove_file(image.path().join("drained/seals")).unwrap();
    check_start(image, journal, false);
}

fn check_start(image: TempDir, journal: &[Edit], has_seals: bool) {
    let store = Store::open(image.path(), &Options::small()).unwrap();
    // The second batch is the one that is being drained.
    assert!(!stored(&store).contains(&Some(2)) || store.reach().unwrap() >= Position(2));
    replay(&store, journal);
    assert_eq!(store.finish_replay().unwrap(), []);
    assert_eq!(stored(&store), expected(journal), "after a crash in {journal:?}");
    check_seals(&store, journal, has_seals);
}

/// Only a clear or an install unseals anything.
fn check_seals(store: &Store, journal: &[Edit], has_seals: bool) {
    let prove = || store.prove(vec![Span::data(), Span::data().listing()]).unwrap();
    let is_replaced = journal.iter().any(|edit| !matches!(edit, Edit::Put(..)));
    assert!(prove().broken.is_empty() && prove().rest.is_empty(), "after {journal:?}");
    assert!(is_replaced || !has_seals || prove().unsealed.is_empty(), "after {journal:?}");
    assert_eq!(store.tend_seals(|| true).unwrap(), []);
    store.flush().unwrap();
    assert!(prove().broken.is_empty() && prove().unsealed.is_empty(), "after {journal:?}");
}

fn drain_beside(edits: &[Edit]) {
    for interrupted in 0..STEPS {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), &Options::small()).unwrap();
        store.bulk(BulkWork::StageTail(COPY, vec![writes(4..5, 9)])).unwrap();
        store.bulk(BulkWork::Seal(COPY)).unwrap();
        let mut journal = vec![Edit::Put(0, 9, 1)];
        replay(&store, &journal);
        store.flush().unwrap();
        store.set_edges(&[&Span { start: Key::new([REPLACED.start]), end: Key::new([REPLACED.end]) }]);
        store.tend_seals(|| true).unwrap();
        journal.push(Edit::Put(1, 8, 2));
        replay(&store, &journal);

        let mut step = 0;
        let after_step = || {
            if step == interrupted {
                journal.extend(edits);
                replay(&store, &journal);
            }
            assert_eq!(stored(&store), expected(&journal), "at step {step}, with {edits:?} at {interrupted}");
            if step >= interrupted {
                check_crash(folder.path(), &journal);
            }
            step += 1;
        };
        store.rows.drain_in_steps(&store.rows.draining.lock(), after_step).unwrap();
        assert!(step >= STEPS);
        assert_eq!(stored(&store), expected(&journal), "with {edits:?} at {interrupted}");
        check_seals(&store, &journal, true);
        store.flush().unwrap();
        check_crash(folder.path(), &journal);
    }
}

#[test]
fn the_seals_outlast_a_crash_at_any_step_of_a_drain() {
    drain_beside(&[Edit::Put(2, 7, 3)]);
}

#[test]
fn seals_that_an_empty_drain_has_stored_fit_tables_whose_manifest_has_lost_the_drain_before() {
    let (folder, journal) = (tempfile::tempdir().unwrap(), [Edit::Put(0, 9, 1), Edit::Put(0, 0, 0)]);
    let (store, mut early) = (Store::open(folder.path(), &Options::small()).unwrap(), None);
    replay(&store, &journal[..1]);
    store
        .rows
        .drain_in_steps(&store.rows.draining.lock(), || _ = early.get_or_insert_with(|| image(folder.path())))
        .unwrap();
    replay(&store, &journal);
    store.flush().unwrap();
    let early = early.unwrap();
    fs::create_dir_all(early.path().join("drained")).unwrap();
    fs::copy(folder.path().join("drained/seals"), early.path().join("drained/seals")).unwrap();
    check_start(early, &journal, true);
}

#[test]
fn no_outcome_is_dropped_while_the_stored_seals_count_it() {
    let (folder, journal) = (tempfile::tempdir().unwrap(), [Edit::Put(0, 9, 1), Edit::Put(0, 9, 2)]);
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    for written in 1..=journal.len() {
        replay(&store, &journal[..written]);
        store.flush().unwrap();
    }
    let (tables, no_drain) = (&store.rows.tables, store.rows.hold_drains());
    let rows_after_a_compaction = || {
        let mut options = rocksdb::CompactOptions::default();
        options.set_bottommost_level_compaction(rocksdb::BottommostLevelCompaction::Force);
        tables.db.compact_range_cf_opt(
            tables.family(Family::Outcomes),
            None::<&[u8]>,
            None::<&[u8]>,
            &options,
        );
        stored(&store).iter().flatten().count()
    };
    store.reclaimer.expire(&Span::data(), Uuid([1; 16]).time());
    assert_eq!(rows_after_a_compaction(), 27);
    drop(no_drain);
    store.flush().unwrap();
    assert_eq!(rows_after_a_compaction(), 26);
    let image = image(folder.path());
    check_seals(&Store::open(image.path(), &Options::small()).unwrap(), &journal, true);
}

#[test]
fn a_span_that_is_cleared_during_a_drain_stays_empty() {
    drain_beside(&[Edit::Clear]);
}

#[test]
fn rows_written_after_such_a_clear_are_kept() {
    drain_beside(&[Edit::Clear, Edit::Put(3, 4, 3)]);
}

#[test]
fn a_copy_that_is_installed_during_a_drain_is_neither_overwritten_nor_buried() {
    drain_beside(&[Edit::Install]);
}

#[test]
fn nor_is_one_that_follows_a_clear() {
    drain_beside(&[Edit::Clear, Edit::Install]);
}

#[test]
fn a_drain_that_fails_leaves_no_files_and_loses_no_rows() {
    let (folder, journal) = (tempfile::tempdir().unwrap(), [Edit::Put(0, 9, 1)]);
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    replay(&store, &journal);
    let offered = folder.path().join("offered");
    fs::remove_dir(&offered).unwrap();
    assert!(store.flush().is_err());
    assert!(files(&folder.path().join("drained")).iter().all(|(file, _)| is_file_of_seals(file)));
    assert_eq!(stored(&store), expected(&journal));

    fs::create_dir(offered).unwrap();
    store.flush().unwrap();
    check_crash(folder.path(), &journal);
}

#[test]
fn the_reach_survives_a_replay_that_drains_less() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    store.rows.tables.store_reach(Position(7)).unwrap();
    replay(&store, &[Edit::Put(0, 9, 1)]);
    store.flush().unwrap();
    assert_eq!((store.applied_position(), store.reach().unwrap()), (Position(1), Position(7)));
}

#[test]
fn a_clear_or_an_install_is_within_the_reach_before_any_drain() {
    for edit in [Edit::Clear, Edit::Install] {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path(), &Options::small()).unwrap();
        store.bulk(BulkWork::Seal(COPY)).unwrap();
        replay(&store, &[Edit::Put(0, 9, 1), edit]);
        let image = image(folder.path());
        assert_eq!(Store::open(image.path(), &Options::small()).unwrap().reach().unwrap(), Position(2));
    }
}

#[test]
fn small_rows_bring_on_a_drain_sooner_if_one_transaction_writes_many() {
    let weight_for_each_byte = |rows_each: u32| {
        let folder = TempDir::new().unwrap();
        let rows = Rows::open(folder.path(), &Options::small(), &DiskBudget::default()).unwrap();
        let transaction = |number: u32| {
            let version = Version { at: tessera_model::Timestamp(number.into()), ..Version::default() };
            let keys = (0..rows_each).map(|row| Key::new((number * rows_each + row).to_be_bytes()));
            Writes::of(version, keys.map(|key| (Cell::Value(key), Some(Value::new([0; 200])))))
        };
        let transactions: Vec<_> = (0..1000 / rows_each).map(transaction).collect();
        rows.write(transactions.iter().flat_map(Writes::iter).map(|write| (write, None)));
        rows.newest().weight() / rows.newest().bytes()
    };
    assert_eq!([5, 200].map(weight_for_each_byte), [1, 3]);
}
