//! Single parts of another store, put into this one.

use std::fs;

use tessera_model::{Cell, CopyId, Key, Position, Span, Value, Version};
use tessera_protocol::disk::{BulkWork, Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_store::{Options, Store};

/// An open bug: a machine that is set back with its memory draws the same random names again. See "Known issues" in the README.
#[test]
#[should_panic(expected = "the other history's row is served")]
fn a_staged_copy_from_another_history_is_not_installed_although_it_has_the_same_name() {
    let (folder, cell) = (tempfile::tempdir().unwrap(), Cell::Value(Key::new("key")));
    let open = |history: &str| Store::open(&folder.path().join(history), &Options::small()).unwrap();
    for history in ["ours", "theirs"] {
        let (store, cells) = (open(history), [(cell.clone(), Some(Value::new(history)))]);
        store.bulk(BulkWork::StageTail(CopyId(1), vec![Writes::of(Version::default(), cells)])).unwrap();
        store.bulk(BulkWork::Seal(CopyId(1))).unwrap();
    }
    fs::remove_dir_all(folder.path().join("ours/staged")).unwrap();
    fs::rename(folder.path().join("theirs/staged"), folder.path().join("ours/staged")).unwrap();

    let (store, edits) = (open("ours"), vec![StoreEdit::Install(CopyId(1), Span::data())]);
    store.write(&[StoreBatch { position: Position(1), edits }]).unwrap();
    let is_lost = !store.finish_replay().unwrap().is_empty();
    let Completion::Loaded(rows) = store.read(ReadWork::Load(vec![(ReadId(0), cell)])).unwrap() else {
        panic!("a load gives rows")
    };
    let is_theirs = rows[0].1.as_ref().is_some_and(|row| row.value == Value::new("theirs"));
    assert!(is_lost || !is_theirs, "the other history's row is served");
}
