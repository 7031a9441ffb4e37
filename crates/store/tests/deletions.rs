//! Scans step over deleted rows, so many of them must go without waiting for other writes.

use std::time::Duration;
use std::{fs, thread};

use tessera_format::disk::{StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, Key, Position, Value, Version};
use tessera_store::{Options, Store};

#[test]
fn a_long_run_of_deleted_rows_is_drained_and_compacted_unasked() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path(), &Options::default()).unwrap();
    let write = |position, rows: u32, value: Option<Value>| {
        let cells = (0..rows).map(|row| (Cell::Value(Key::new(row.to_be_bytes())), value.clone()));
        let edits = vec![StoreEdit::Write(Writes::of(Version::default(), cells))];
        store.write(&[StoreBatch { position: Position(position), edits }]).unwrap();
    };
    let table_bytes = || -> u64 {
        let folders = fs::read_dir(folder.path()).unwrap().flatten();
        let files = folders.flat_map(|entry| fs::read_dir(entry.path())).flatten().flatten();
        let tables = files.filter(|file| file.path().extension().is_some_and(|extension| extension == "sst"));
        tables.flat_map(|file| file.metadata()).map(|metadata| metadata.len()).sum()
    };
    write(1, 150_000, Some(Value::new("1")));
    store.flush().unwrap();
    let full = table_bytes();
    write(2, 150_000, None);
    write(3, 0, None);
    let shrinks = (0..6000).any(|_| {
        thread::sleep(Duration::from_millis(10));
        table_bytes() < full / 100
    });
    assert!(shrinks, "{} of {full} bytes are left", table_bytes());
}
