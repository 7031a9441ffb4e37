//! Bits that are wrong at one start and right at a later one, as a failing cable or controller may make them.

#[path = "common/seals.rs"]
mod seals;

use std::fs;
use std::path::{Path, PathBuf};

use tessera_format::disk::{BulkWork, Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_format::trust::incarnation::Author;
use tessera_model::*;
use tessera_store::{Options, Origin, Store, keep_unnamed_tables, repair};

const AUTHOR: Author =
    Author { member: (ClusterId(1), 1), incarnation: IncarnationId(1), first: Position(1) };

fn flip(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[3] ^= 1;
    fs::write(file, bytes).unwrap();
}

fn row(value: &str) -> Writes {
    Writes::of(Version::default(), [(Cell::Value(Key::new("key")), Some(Value::new(value)))])
}

/// Ends the replay. `None` if the row is lost.
fn read(store: &Store) -> Option<Value> {
    let is_whole =
        store.finish_replay_reporting(|at| (at >= AUTHOR.first).then_some(AUTHOR), drop).unwrap().is_empty();
    let load = ReadWork::Load(vec![(ReadId(0), Cell::Value(Key::new("key")))]);
    let Completion::Loaded(mut rows) = store.read(load).unwrap() else { panic!("a load gives rows") };
    seals::assert_none_is_broken(store);
    is_whole.then(|| rows.remove(0).1.unwrap().value)
}

/// Our store is given that `part` of the copy that another history has sealed. The seal is bad while the install is replayed,
/// and sound after that.
fn take_back_a_copy_with(part: &str, their_value: &str) -> Option<Value> {
    let (folder, copy) = (tempfile::tempdir().unwrap(), CopyId(1));
    let [ours, theirs, aside] = ["ours", "theirs", "aside"].map(|name| folder.path().join(name));
    let open = |store: &Path| Store::open(store, &Options::small()).unwrap();
    let [hash, _] = [(&ours, "ours"), (&theirs, their_value)].map(|(store, value)| {
        let store = open(store);
        store.bulk(BulkWork::StageTail(copy, vec![row(value)])).unwrap();
        let Some(Completion::Sealed(_, hash)) = store.bulk(BulkWork::Seal(copy)).unwrap() else {
            panic!("a seal gives a hash")
        };
        hash
    });
    fs::rename(ours.join(part), folder.path().join("replaced")).unwrap();
    fs::rename(theirs.join(part), ours.join(part)).unwrap();
    fs::create_dir(&aside).unwrap();
    for file in fs::read_dir(ours.join("staged/1")).unwrap().map(Result::unwrap) {
        if file.file_name().to_string_lossy().starts_with("seal") {
            fs::hard_link(file.path(), aside.join(file.file_name())).unwrap();
        }
    }
    let flip_seals = || fs::read_dir(&aside).unwrap().for_each(|seal| flip(&seal.unwrap().path()));

    flip_seals();
    let (store, edits) =
        (open(&ours), vec![StoreEdit::Verify(copy, hash), StoreEdit::Install(copy, Span::data())]);
    store.write(&[StoreBatch { position: Position(1), edits }]).unwrap();
    assert_eq!(read(&store), None);
    store.flush().unwrap();
    drop(store);
    flip_seals();
    read(&open(&ours))
}

#[test]
fn a_copy_from_another_history_is_not_taken_back_because_its_seal_was_bad_during_the_replay() {
    assert_eq!(take_back_a_copy_with("staged", "ours"), Some(Value::new("ours")));
    assert_eq!(take_back_a_copy_with("staged", "theirs"), None, "the other history's row is served");
}

#[test]
fn a_table_from_another_history_is_not_taken_back_because_its_seal_was_bad_during_the_replay() {
    assert_eq!(take_back_a_copy_with("staged/1/1.sst", "ours"), Some(Value::new("ours")));
    assert_eq!(take_back_a_copy_with("staged/1/1.sst", "theirs"), None, "the other history's row is served");
}

/// Where the records of a small manifest begin. Each has a checksum, a length and a type.
fn records(manifest: &[u8]) -> Vec<usize> {
    let next =
        |at: &usize| Some(at + 7 + usize::from(u16::from_le_bytes(*manifest.get(at + 4..)?.first_chunk()?)));
    std::iter::successors(Some(0), next).take_while(|at| *at < manifest.len()).collect()
}

/// A manifest is harmed at the start of each of its records in turn, for one start. The journal has been trimmed.
fn harm_each_record(before_open: fn(&Path), harm: fn(&mut [u8])) {
    for record in 0.. {
        let (folder, options) = (tempfile::tempdir().unwrap(), Options::small());
        let [path, manifest] = ["store", "aside"].map(|name| folder.path().join(name));
        fs::hard_link(save_a_row(&path), &manifest).unwrap();
        let sound = fs::read(&manifest).unwrap();
        let Some(&start) = records(&sound).get(record) else { return };

        let start_with = |bytes: &[u8]| {
            fs::write(&manifest, bytes).unwrap();
            before_open(&path);
            let store = Store::open(&path, &options).unwrap_or_else(|report| {
                repair(&path, &options, &report).unwrap();
                Store::open(&path, &options).unwrap()
            });
            if store.applied_position() == Position(0) {
                store.lose_all_before(Position(2)).unwrap();
            }
            store.sign(AUTHOR);
            if store.applied_position() < Position(2) {
                store.write(&[StoreBatch { position: Position(2), edits: vec![] }]).unwrap();
            }
            let row = read(&store);
            store.flush().unwrap();
            row
        };
        let mut harmed = sound.clone();
        harm(&mut harmed[start..]);
        assert!(start_with(&harmed).is_none_or(|value| value == Value::new("saved")));
        assert_eq!(start_with(&sound), Some(Value::new("saved")), "the row is lost for good");
    }
}

/// As a node's start does, whose journal begins after the first batch.
fn keep_tables_if_behind(store: &Path) {
    if Origin::peek(store).is_some_and(|origin| origin.applied_position == Position(0)) {
        keep_unnamed_tables(store).unwrap();
    }
}

/// Returns the manifest of the closed store.
fn save_a_row(folder: &Path) -> PathBuf {
    let (store, rows) = (Store::open(folder, &Options::small()).unwrap(), folder.join("rows-v2"));
    store.sign(AUTHOR);
    let edits = vec![StoreEdit::Write(row("saved"))];
    store.write(&[StoreBatch { position: Position(1), edits }]).and_then(|()| store.flush()).unwrap();
    rows.join(fs::read_to_string(rows.join("CURRENT")).unwrap().trim_end())
}

/// The length then points beyond the end of the file, as that of a record does which a crash has cut short.
#[test]
fn a_flipped_bit_in_the_length_of_a_manifests_record_has_no_table_deleted() {
    harm_each_record(|_| {}, |records| records[5] ^= 64);
}

#[test]
fn a_length_in_the_manifest_that_stays_wrong_costs_no_row() {
    for from_end in 1..6 {
        let (folder, options) = (tempfile::tempdir().unwrap(), Options::small());
        let manifest = save_a_row(folder.path());
        let mut bytes = fs::read(&manifest).unwrap();
        let start = records(&bytes).into_iter().nth_back(from_end - 1).unwrap();
        bytes[start + 5] ^= 64;
        fs::write(manifest, bytes).unwrap();
        repair(folder.path(), &options, &Store::open(folder.path(), &options).err().unwrap()).unwrap();
        let store = Store::open(folder.path(), &options).unwrap();
        assert_eq!(store.applied_position(), Position(1), "the tables were given up");
        assert_eq!(read(&store), Some(Value::new("saved")));
    }
}

/// A crash can leave the same manifest, but not beside such a journal.
#[test]
fn a_manifest_whose_end_is_read_as_zeros_has_no_table_deleted() {
    harm_each_record(keep_tables_if_behind, |records| records.fill(0));
}

/// The journal still has the install, so nothing speaks against the manifest, and the replay needs the copy again.
#[test]
fn a_manifest_whose_end_is_read_as_zeros_has_no_table_of_a_recent_copy_deleted() {
    let (folder, options, copy) = (tempfile::tempdir().unwrap(), Options::small(), CopyId(1));
    let [path, manifest] = ["store", "aside"].map(|name| folder.path().join(name));
    let (store, rows) = (Store::open(&path, &options).unwrap(), path.join("rows-v2"));
    fs::hard_link(rows.join(fs::read_to_string(rows.join("CURRENT")).unwrap().trim_end()), &manifest)
        .unwrap();
    let mut harmed = fs::read(&manifest).unwrap();
    store.bulk(BulkWork::StageTail(copy, vec![row("copied")])).unwrap();
    store.bulk(BulkWork::Seal(copy)).unwrap();
    let install = [StoreBatch { position: Position(1), edits: vec![StoreEdit::Install(copy, Span::data())] }];
    store.write(&install).and_then(|()| store.flush()).unwrap();
    // The install may follow the checkpoint within the batch at which the journal starts.
    store.release(Position(1)).unwrap();
    drop(store);
    let sound = fs::read(&manifest).unwrap();
    harmed.resize(sound.len(), 0);

    let [_, row] = [harmed, sound].map(|bytes| {
        fs::write(&manifest, bytes).unwrap();
        let store = Store::open(&path, &options).unwrap();
        if store.applied_position() < Position(1) {
            store.write(&install).unwrap();
        }
        read(&store)
    });
    assert_eq!(row, Some(Value::new("copied")), "the row is lost for good");
}

#[test]
fn an_installed_copy_stays_through_flushes_and_restarts_until_the_journal_is_trimmed() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), CopyId(1));
    let open = || Store::open(folder.path(), &Options::small()).unwrap();
    let (store, staged) = (open(), folder.path().join("staged/1"));
    store.bulk(BulkWork::StageTail(copy, vec![row("copied")])).unwrap();
    store.bulk(BulkWork::Seal(copy)).unwrap();
    let install = [StoreBatch { position: Position(2), edits: vec![StoreEdit::Install(copy, Span::data())] }];
    store.write(&install).and_then(|()| store.flush()).unwrap();
    drop(store);
    let store = open();
    assert_eq!(read(&store), Some(Value::new("copied")));
    for (trimmed, stays) in [(1, true), (2, true), (3, false)] {
        store.release(Position(trimmed)).unwrap();
        assert_eq!(staged.exists(), stays);
    }
}

/// The copy's seal is bad for one start. The next takes its rows back, and the manifest of that start is then misread.
#[test]
fn a_manifest_whose_end_is_read_as_zeros_costs_no_row_that_was_just_taken_back() {
    let (folder, copy) = (tempfile::tempdir().unwrap(), CopyId(1));
    let (path, seals) = (folder.path().join("store"), ["seal", "seal-2"]);
    let (open, rows) = (|| Store::open(&path, &Options::small()).unwrap(), path.join("rows-v2"));
    let store = open();
    store.bulk(BulkWork::StageTail(copy, vec![row("copied")])).unwrap();
    store.bulk(BulkWork::Seal(copy)).unwrap();
    for seal in seals {
        fs::hard_link(path.join("staged/1").join(seal), folder.path().join(seal)).unwrap();
        flip(&folder.path().join(seal));
    }
    let install = [StoreBatch { position: Position(1), edits: vec![StoreEdit::Install(copy, Span::data())] }];
    store.write(&install).and_then(|()| store.flush()).unwrap();
    assert_eq!(read(&store), None);
    drop(store);
    seals.iter().for_each(|seal| flip(&folder.path().join(seal)));

    let store = open();
    let manifest = rows.join(fs::read_to_string(rows.join("CURRENT")).unwrap().trim_end());
    let mut harmed = fs::read(&manifest).unwrap();
    assert_eq!(read(&store), Some(Value::new("copied")));
    store.release(Position(2)).unwrap();
    drop(store);
    harmed.resize(fs::read(&manifest).unwrap().len(), 0);
    fs::write(&manifest, harmed).unwrap();
    assert_eq!(read(&open()), Some(Value::new("copied")), "the row is lost for good");
}

/// A crash may end the manifest at any byte of its last record, which is no damage.
#[test]
fn a_manifest_whose_last_record_is_cut_short_opens() {
    for missing in 1..12 {
        let folder = tempfile::tempdir().unwrap();
        let manifest = save_a_row(folder.path());
        let bytes = fs::read(&manifest).unwrap();
        fs::write(manifest, &bytes[..bytes.len() - missing]).unwrap();
        Store::open(folder.path(), &Options::small()).unwrap();
    }
}
