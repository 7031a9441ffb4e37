//! Bits that are wrong at one start and right at a later one, as a failing cable or controller may make them.

use std::fs;
use std::path::Path;

use tessera_model::*;
use tessera_protocol::Author;
use tessera_protocol::disk::{BulkWork, Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_store::{Options, Store};

const AUTHOR: Author = Author { member: (ClusterId(1), 1), boot: BootId(1), first: Position(1) };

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
    is_whole.then(|| rows.remove(0).1.unwrap().value)
}

/// Our store is given the copy that another history has sealed. Its seal is bad while the install is replayed, and sound after that.
fn take_back_a_copy_of(their_value: &str) -> Option<Value> {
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
    fs::remove_dir_all(ours.join("staged")).unwrap();
    fs::rename(theirs.join("staged"), ours.join("staged")).unwrap();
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
    assert_eq!(take_back_a_copy_of("ours"), Some(Value::new("ours")));
    assert_eq!(take_back_a_copy_of("theirs"), None, "the other history's row is served");
}
