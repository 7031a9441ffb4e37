//! What a repair has kept is replaced by what the same repair has kept in the other history of a machine that was set back
//! with its memory. Both have the same authors, and only their journals' hashes differ.

#[path = "common/seals.rs"]
mod seals;

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tessera_format::disk::{Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_format::trust::incarnation::Author;
use tessera_model::{Cell, ClusterId, IncarnationId, JournalHash, Key, Position, Value, Version};
use tessera_store::{Error, Options, Store, repair};
use xxhash_rust::xxh3::xxh3_64;

const AUTHOR: Author =
    Author { member: (ClusterId(1), 1), incarnation: IncarnationId(1), first: Position(1) };
/// They have one length, and so have their tables.
const OURS: &str = "first";
const THEIRS: &str = "other";

/// A store whose only row has the history's name for its value.
struct History {
    name: &'static str,
    folder: TempDir,
    /// The only batch that its journal still has.
    last: Position,
}

impl History {
    fn new(name: &'static str) -> Self {
        let mut history = Self { name, folder: tempfile::tempdir().unwrap(), last: Position(0) };
        history.write_row();
        history
    }

    fn open(&self) -> Result<Store, Error> {
        Store::open(self.folder.path(), &Options::small())
    }

    fn start(&self) -> Store {
        let store = self.open().unwrap();
        store.begin_replay(&[(self.last, JournalHash(xxh3_64(self.name.as_bytes())))].into());
        store.sign(AUTHOR);
        store
    }

    fn write_row(&mut self) {
        self.last = self.last.next();
        let (store, cells) = (self.start(), [(Cell::Value(Key::new("key")), Some(Value::new(self.name)))]);
        let edits = vec![StoreEdit::Write(Writes::of(Version::default(), cells))];
        store.write(&[StoreBatch { position: self.last, edits }]).and_then(|()| store.flush()).unwrap();
    }

    /// Starts without the row. Returns the kept folder, which can by then be read again.
    fn give_up_tables(&self) -> PathBuf {
        let [current, hidden] = ["rows-v2/CURRENT", "hidden"].map(|name| self.folder.path().join(name));
        fs::rename(current, &hidden).unwrap();
        let kept =
            repair(self.folder.path(), &Options::small(), &self.open().err().unwrap()).unwrap().unwrap();
        let store = self.start();
        store.lose_all_before(self.last.next()).unwrap();
        store.write(&[StoreBatch { position: self.last.next(), edits: vec![] }]).unwrap();
        assert_eq!(take_back(&store), None);
        store.flush().unwrap();
        fs::rename(hidden, kept.join("CURRENT")).unwrap();
        kept
    }

    /// The same, after a bad block.
    fn mend_table(&self) -> PathBuf {
        let (table, sound) = table_in(&self.folder.path().join("rows-v2"));
        fs::write(&table, [&[!sound[0]], &sound[1..]].concat()).unwrap();
        let report = load(&self.open().unwrap()).unwrap_err();
        let kept =
            repair(self.folder.path(), &Options::small(), &report).unwrap().unwrap().join("1-originals");
        assert_eq!(take_back(&self.start()), None);
        fs::write(kept.join(table.file_name().unwrap()), sound).unwrap();
        kept
    }
}

fn load(store: &Store) -> Result<Option<Value>, Error> {
    let loaded = store.read(ReadWork::Load(vec![(ReadId(0), Cell::Value(Key::new("key")))]))?;
    let Completion::Loaded(mut rows) = loaded else { panic!("a load gives rows") };
    Ok(rows.remove(0).1.map(|row| row.value))
}

/// `None` if the row stays lost.
fn take_back(store: &Store) -> Option<Value> {
    let author_of = |position| (position >= AUTHOR.first).then_some(AUTHOR);
    let lost = store.finish_replay_reporting(author_of, drop).unwrap();
    seals::assert_none_is_broken(store);
    lost.is_empty().then(|| load(store).unwrap().unwrap())
}

/// The one that has the row, with its bytes.
fn table_in(folder: &Path) -> (PathBuf, Vec<u8>) {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let mut files = files.filter_map(|file| Some((file.clone(), fs::read(file).ok()?)));
    files.find(|(_, bytes)| bytes.get(3..6) == Some(b"key") && bytes[6] == 1).unwrap()
}

fn replace_folder(ours: &Path, theirs: &Path) {
    fs::remove_dir_all(ours).unwrap();
    fs::rename(theirs, ours).unwrap();
}

/// Both histories give a table the same identity and the same salt for its checksums, which two stores cannot be made to do.
/// So ours is given the other's only block, with our salt.
fn replace_table(ours: &Path, theirs: &Path) {
    let [(table, mut ours), (_, theirs)] = [ours, theirs].map(table_in);
    let salt = u32::from_le_bytes(*ours[ours.len() - 44..].first_chunk().unwrap());
    let checksum = |block: &[u8]| (xxh3_64(block) as u32).wrapping_add(salt).to_le_bytes();
    let end = (1..).find(|end| ours[end + 1..][..4] == checksum(&ours[..*end])).unwrap();
    ours.splice(..end + 5, [&theirs[..=end], &checksum(&theirs[..end])].concat());
    fs::write(table, ours).unwrap();
}

fn assert_is_found_out(lose_row: fn(&History) -> PathBuf, replace: fn(&Path, &Path)) {
    let [untouched, ours, theirs] = [OURS, OURS, THEIRS].map(History::new);
    lose_row(&untouched);
    assert_eq!(take_back(&untouched.start()), Some(Value::new(OURS)));
    replace(&lose_row(&ours), &lose_row(&theirs));
    assert_ne!(take_back(&ours.start()), Some(Value::new(THEIRS)), "the other history's row is served");
}

#[test]
fn a_folder_of_originals_from_another_history_is_not_taken_back() {
    assert_is_found_out(History::mend_table, replace_folder);
}

/// A stated limit, as is the next. See docs/promises.md.
#[test]
#[should_panic(expected = "the other history's row is served")]
fn a_table_from_another_history_among_the_originals_is_not_taken_back() {
    assert_is_found_out(History::mend_table, replace_table);
}

#[test]
#[should_panic(expected = "the other history's row is served")]
fn a_table_from_another_history_among_those_given_up_is_not_taken_back() {
    assert_is_found_out(History::give_up_tables, replace_table);
}

/// An earlier folder of that name was deleted for its room, and no start has come since.
#[test]
fn given_up_tables_are_not_judged_by_the_hashes_of_an_earlier_folder_with_their_name() {
    let lose_row_twice = |name| {
        let mut history = History::new(name);
        let earlier = history.give_up_tables();
        assert_eq!(take_back(&history.start()), Some(Value::new(name)));
        history.last = history.last.next();
        history.write_row();
        fs::remove_dir_all(&earlier).unwrap();
        assert_eq!(history.give_up_tables(), earlier);
        (history, earlier)
    };
    let [(untouched, _), (ours, our_folder), (_theirs, their_folder)] =
        [OURS, OURS, THEIRS].map(lose_row_twice);
    assert_eq!(take_back(&untouched.start()), Some(Value::new(OURS)));
    replace_folder(&our_folder, &their_folder);
    assert_eq!(take_back(&ours.start()), None, "the other history's row is served");
}
