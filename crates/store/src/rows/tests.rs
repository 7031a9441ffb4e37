//! A bit flips in a row that is only in memory. The journal still has the right one, so that costs no rows.

use tempfile::TempDir;
use tessera_format::disk::{Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, CopyId, Key, Position, Value, Version};

use super::*;
use crate::{Store, repair};

const KEY: &[u8] = b"alice";

fn replayed(folder: &TempDir) -> Store {
    let store = Store::open(folder.path(), &Options::small()).unwrap();
    let writes = Writes::of(Version::default(), [(Cell::Value(Key::new(KEY)), Some(Value::new("100")))]);
    store.write(&[StoreBatch { position: Position(1), edits: vec![StoreEdit::Write(writes)] }]).unwrap();
    assert_eq!(store.finish_replay().unwrap(), []);
    store
}

fn balance(store: &Store) -> Result<Value, Error> {
    let loaded = store.read(ReadWork::Load(vec![(ReadId(0), Cell::Value(Key::new(KEY)))]))?;
    let Completion::Loaded(mut rows) = loaded else { unreachable!() };
    Ok(rows.remove(0).1.unwrap().value)
}

/// Makes 900 of the balance among the recent values, and returns that row.
fn flip_recent(store: &Store) -> Vec<u8> {
    let mut stored = store.rows.newest().get(Family::Short, KEY, <[u8]>::to_vec).flatten().unwrap();
    let at = stored.windows(3).position(|bytes| bytes == b"100").unwrap();
    stored[at] ^= 8;
    store.rows.recent.read().write(&[((KEY, Some(&stored)), Family::Short.hash(KEY))]);
    stored
}

#[test]
fn a_wrong_row_among_the_recent_values_is_passed_over() {
    let folder = TempDir::new().unwrap();
    let store = replayed(&folder);
    flip_recent(&store);
    assert_eq!(store.load_now(&mut vec![(ReadId(0), Cell::Value(Key::new(KEY)))]), []);
    assert_eq!(balance(&store).unwrap(), Value::new("100"));
}

#[test]
fn a_wrong_row_in_a_buffer_is_neither_read_nor_copied_nor_drained() {
    let folder = TempDir::new().unwrap();
    let store = replayed(&folder);
    let stored = flip_recent(&store);
    store.rows.newest().write_one(Family::Short, (KEY, Some(&stored)));
    let chunk = ReadWork::Chunk {
        copy: CopyId(0),
        span: Span::data(),
        cursor: None,
        bytes: 1 << 20,
        omission: None,
        proves: true,
    };
    assert!(matches!(balance(&store), Err(Error::WrongRow(_))));
    assert!(matches!(store.read(chunk), Err(Error::WrongRow(_))));
    let report = store.flush().unwrap_err();
    drop(store);
    assert!(matches!(repair(folder.path(), &Options::small(), &report), Err(Error::Unfounded(_))));
    assert_eq!(balance(&replayed(&folder)).unwrap(), Value::new("100"));
}
