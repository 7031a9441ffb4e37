//! Single parts of another store, put into this one. A machine that is set back with its memory draws the same random
//! names again, so the parts of its two histories have the same names.

#[path = "common/seals.rs"]
mod seals;

use std::fs;

use tempfile::TempDir;
use tessera_format::disk::{BulkWork, Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_format::trust::incarnation::Author;
use tessera_model::{
    Cell, ClusterId, CopyId, IncarnationId, JournalHash, Key, Position, Span, Value, Version,
};
use tessera_store::{Error, Options, Store, repair};
use xxhash_rust::xxh3::xxh3_64;

/// Two stores seal a copy of one row, and ours is given that `part` of the other before it replays its install.
/// Returns what it then has for the row, or `None` if it reports it as lost.
fn replay_with(part: &str, their_value: Option<&str>) -> Option<Option<Value>> {
    let (folder, cell, copy) = (tempfile::tempdir().unwrap(), Cell::Value(Key::new("key")), CopyId(1));
    let open = |history: &str| Store::open(&folder.path().join(history), &Options::small()).unwrap();
    let [hash, _] = [("ours", Some("ours")), ("theirs", their_value)].map(|(history, value)| {
        let (store, cells) = (open(history), [(cell.clone(), value.map(Value::new))]);
        store.bulk(BulkWork::StageTail(copy, vec![Writes::of(Version::default(), cells)])).unwrap();
        let Some(Completion::Sealed(_, hash)) = store.bulk(BulkWork::Seal(copy)).unwrap() else {
            panic!("a seal gives a hash")
        };
        hash
    });
    let [ours, theirs] = ["ours", "theirs"].map(|history| folder.path().join(history).join(part));
    fs::rename(&ours, folder.path().join("replaced")).unwrap();
    fs::rename(theirs, ours).unwrap();

    let edits = vec![StoreEdit::Verify(copy, hash), StoreEdit::Install(copy, Span::data())];
    let store = open("ours");
    store.write(&[StoreBatch { position: Position(1), edits }]).unwrap();
    let is_whole = store.finish_replay().unwrap().is_empty();
    let Completion::Loaded(mut rows) = store.read(ReadWork::Load(vec![(ReadId(0), cell)])).unwrap() else {
        panic!("a load gives rows")
    };
    seals::assert_none_is_broken(&store);
    is_whole.then(|| rows.remove(0).1.map(|row| row.value))
}

#[test]
fn a_staged_copy_from_another_history_is_not_installed_although_it_has_the_same_name() {
    // The second is the whole store.
    for part in ["staged", ""] {
        for their_value in [Some("theirs"), Some("same"), Some(""), None] {
            assert_eq!(replay_with(part, their_value), None, "the other history's row is served");
        }
        assert_eq!(replay_with(part, Some("ours")), Some(Some(Value::new("ours"))));
    }
}

#[test]
fn a_single_table_from_another_history_is_not_installed_although_it_has_the_same_name() {
    let row = replay_with("staged/1/1.sst", Some("theirs"));
    assert_ne!(row, Some(Some(Value::new("theirs"))), "the other history's row is served");
    assert_eq!(replay_with("staged/1/1.sst", None), None);
    assert_eq!(replay_with("staged/1/1.sst", Some("ours")), Some(Some(Value::new("ours"))));
}

/// Both histories have their tables given up, and ours is given that `part` of the other's kept folder. Returns what it
/// then takes back for the row, or `None` if that stays lost.
fn take_back_with(part: Option<&str>) -> Option<Value> {
    let (folder, cell) = (tempfile::tempdir().unwrap(), Cell::Value(Key::new("key")));
    let author = Author { member: (ClusterId(1), 1), incarnation: IncarnationId(1), first: Position(1) };
    let open = |history: &str| Store::open(&folder.path().join(history), &Options::small());
    let start = |history: &str| {
        let store = open(history).unwrap();
        store.begin_replay(&[(Position(1), JournalHash(history.len() as u64))].into());
        store.sign(author);
        store
    };
    let author_of = |position| (position >= author.first).then_some(author);
    let finish = |store: &Store| store.finish_replay_reporting(author_of, drop).unwrap();
    let [ours, theirs] = ["ours", "theirs"].map(|history| {
        let (store, place) = (start(history), folder.path().join(history));
        let cells = [(cell.clone(), Some(Value::new(history)))];
        let edits = vec![StoreEdit::Write(Writes::of(Version::default(), cells))];
        store.write(&[StoreBatch { position: Position(1), edits }]).and_then(|()| store.flush()).unwrap();
        drop(store);
        fs::rename(place.join("rows-v2/CURRENT"), place.join("hidden")).unwrap();
        let kept = repair(&place, &Options::small(), &open(history).err().unwrap()).unwrap().unwrap();

        let store = start(history);
        store.lose_all_before(Position(2)).unwrap();
        store.write(&[StoreBatch { position: Position(2), edits: vec![] }]).unwrap();
        assert_ne!(finish(&store), []);
        store.flush().unwrap();
        fs::rename(place.join("hidden"), kept.join("CURRENT")).unwrap();
        kept
    });
    if let Some(part) = part {
        fs::rename(ours.join(part), folder.path().join("replaced")).unwrap();
        fs::rename(theirs.join(part), ours.join(part)).unwrap();
    }

    let store = start("ours");
    let is_whole = finish(&store).is_empty();
    let Completion::Loaded(mut rows) = store.read(ReadWork::Load(vec![(ReadId(0), cell)])).unwrap() else {
        panic!("a load gives rows")
    };
    seals::assert_none_is_broken(&store);
    is_whole.then(|| rows.remove(0).1.unwrap().value)
}

/// The folder brings the hashes of its own journal.
#[test]
fn a_kept_folder_from_another_history_is_not_taken_back_although_it_has_the_same_name() {
    assert_eq!(take_back_with(None), Some(Value::new("ours")));
    assert_eq!(take_back_with(Some("journal-hashes")), None);
    assert_ne!(take_back_with(Some("")), Some(Value::new("theirs")), "the other history's row is served");
}

/// Both histories give a table the same identity and the same salt for its checksums, which two stores cannot be made to do.
/// So ours is given the other's only block, with our salt.
fn open_with_a_foreign_table() -> (Result<Store, Error>, TempDir) {
    let (folder, cell) = (tempfile::tempdir().unwrap(), Cell::Value(Key::new("key")));
    let open = |history: &str| Store::open(&folder.path().join(history), &Options::small());
    let [(table, mut ours), (_, theirs)] = ["first", "other"].map(|history| {
        let (store, cells) = (open(history).unwrap(), [(cell.clone(), Some(Value::new(history)))]);
        let edits = vec![StoreEdit::Write(Writes::of(Version::default(), cells))];
        store.write(&[StoreBatch { position: Position(1), edits }]).and_then(|()| store.flush()).unwrap();
        drop(store);
        let files = fs::read_dir(folder.path().join(history).join("rows-v2")).unwrap();
        let mut files =
            files.map(|file| file.unwrap().path()).map(|file| (file.clone(), fs::read(file).unwrap()));
        files.find(|(_, bytes)| bytes.get(3..6) == Some(b"key") && bytes[6] == 1).unwrap()
    });
    let salt = u32::from_le_bytes(*ours[ours.len() - 44..].first_chunk().unwrap());
    let checksum = |block: &[u8]| (xxh3_64(block) as u32).wrapping_add(salt).to_le_bytes();
    let end = (1..).find(|end| ours[end + 1..][..4] == checksum(&ours[..*end])).unwrap();
    ours.splice(..end + 5, [&theirs[..=end], &checksum(&theirs[..end])].concat());
    fs::write(table, ours).unwrap();

    (open("first"), folder)
}

/// A stated limit. See docs/promises.md.
#[test]
#[should_panic(expected = "the other history's row is served")]
fn a_live_table_from_another_history_is_not_read_although_it_has_the_same_identity() {
    let ((store, _folder), cell) = (open_with_a_foreign_table(), Cell::Value(Key::new("key")));
    let loaded = store.and_then(|store| store.read(ReadWork::Load(vec![(ReadId(0), cell)])));
    let Ok(Completion::Loaded(mut rows)) = loaded else { return };
    let row = rows.remove(0).1.map(|row| row.value);
    assert_ne!(row, Some(Value::new("other")), "the other history's row is served");
}

#[test]
fn a_live_table_from_another_history_fails_its_proof_and_gives_no_copy() {
    let (store, _folder) = open_with_a_foreign_table();
    seals::assert_is_found(&store.unwrap(), b"key");
}
