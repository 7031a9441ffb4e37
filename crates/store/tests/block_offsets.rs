//! RocksDB trusts the offsets at the end of a block whose checksum holds.
//!
//! The test is a program of its own, since a process that is being started holds the locks of other tests' stores for a moment.

#[path = "common/seals.rs"]
mod seals;

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use tessera_format::disk::{Completion, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::*;
use tessera_store::{Options, Store};
use xxhash_rust::xxh3::xxh3_64;

/// Flips a bit near the end of the first block, as if before that got its checksum.
fn change_block(table: &Path, from_end: usize, bit: u8) {
    let mut bytes = fs::read(table).unwrap();
    let salt = u32::from_le_bytes(*bytes[bytes.len() - 44..].first_chunk().unwrap());
    let checksum = |block: &[u8]| (xxh3_64(block) as u32).wrapping_add(salt).to_le_bytes();
    let end = (1..).find(|end| bytes[end + 1..][..4] == checksum(&bytes[..*end])).unwrap();
    bytes[end - from_end] ^= bit;
    let sum = checksum(&bytes[..end]);
    bytes[end + 1..][..4].copy_from_slice(&sum);
    fs::write(table, bytes).unwrap();
}

fn read_a_changed_block(folder: &Path, from_end: usize) {
    let open = || Store::open(folder, &Options::small()).unwrap();
    let cells =
        (0..600_u32).map(|key| (Cell::Value(Key::new(key.to_be_bytes())), Some(Value::new([7; 200]))));
    let edits = vec![StoreEdit::Write(Writes::of(Version::default(), cells))];
    let store = open();
    store.write(&[StoreBatch { position: Position(1), edits }]).and_then(|()| store.flush()).unwrap();
    drop(store);
    let files = fs::read_dir(folder.join("rows-v2")).unwrap().map(|entry| entry.unwrap().path());
    change_block(&files.max_by_key(|file| file.metadata().unwrap().len()).unwrap(), from_end, 64);
    _ = open().read(ReadWork::Chunk {
        copy: CopyId(0),
        span: Span::data(),
        cursor: None,
        bytes: 1 << 20,
        omission: None,
        proves: true,
    });
}

/// A stated limit. See docs/promises.md. The test runs itself again, in processes that may crash.
#[test]
#[should_panic(expected = "the process crashed")]
fn a_changed_offset_in_a_block_does_not_crash_its_reader() {
    if let Ok(from_end) = env::var("FROM_END") {
        return read_a_changed_block(&env::current_dir().unwrap(), from_end.parse().unwrap());
    }
    for from_end in ["4", "5", "6", "9", "10", "11"] {
        let folder = tempfile::tempdir().unwrap();
        let mut child = Command::new(env::current_exe().unwrap());
        let output = child
            .arg("changed_offset")
            .env("FROM_END", from_end)
            .current_dir(folder.path())
            .output()
            .unwrap();
        assert!(output.status.code().is_some(), "the process crashed");
    }
}

/// The block's two restarts become none, and RocksDB takes such a block for empty.
fn open_with_a_block_without_restarts(folder: &Path) -> Store {
    let open = || Store::open(folder, &Options::small()).unwrap();
    let (store, cell) = (open(), |key: u32| Cell::Value(Key::new(key.to_be_bytes())));
    for byte in [1, 2] {
        let cells = (0..300 * u32::from(byte)).map(|key| (cell(key), Some(Value::new([byte; 200]))));
        let edits = vec![StoreEdit::Write(Writes::of(Version::default(), cells))];
        store.write(&[StoreBatch { position: Position(byte.into()), edits }]).unwrap();
        store.flush().unwrap();
    }
    drop(store);
    let files = fs::read_dir(folder.join("rows-v2")).unwrap().map(|entry| entry.unwrap().path());
    change_block(&files.max_by_key(|file| file.metadata().unwrap().len()).unwrap(), 4, 2);
    open()
}

fn load_from_a_block_without_restarts(folder: &Path) {
    let load = ReadWork::Load(vec![(ReadId(0), Cell::Value(Key::new([0; 4])))]);
    if let Ok(Completion::Loaded(rows)) = open_with_a_block_without_restarts(folder).read(load) {
        assert_eq!(rows[0].1.as_ref().map(|row| row.value[0]), Some(2), "an old row is loaded");
    }
}

/// The same open bug. A search of such a block follows a pointer that RocksDB has not set, so what the stack happens to hold
/// decides between a crash and an old row.
#[test]
#[should_panic(expected = "the process crashed, or an old row is loaded")]
fn a_changed_count_of_restarts_does_not_hide_its_block() {
    if env::var("IS_CHILD").is_ok() {
        return load_from_a_block_without_restarts(&env::current_dir().unwrap());
    }
    let (folder, mut child) = (tempfile::tempdir().unwrap(), Command::new(env::current_exe().unwrap()));
    child.args(["count_of_restarts", "--nocapture"]).env("IS_CHILD", "1").current_dir(folder.path());
    let output = child.output().unwrap();
    let is_old = String::from_utf8_lossy(&output.stderr).contains("failed: an old row is loaded");
    assert!(output.status.code().is_some() && !is_old, "the process crashed, or an old row is loaded");
    assert!(output.status.success(), "{output:?}");
}

/// Both ways through the table pass over the block alike, so only the seal can tell. It is a process of its own like the others.
#[test]
fn the_old_rows_that_a_hidden_block_uncovers_fail_their_proof_and_give_no_copy() {
    if env::var("IS_CHILD").is_ok() {
        return seals::assert_is_found(
            &open_with_a_block_without_restarts(&env::current_dir().unwrap()),
            &[0; 4],
        );
    }
    let (folder, mut child) = (tempfile::tempdir().unwrap(), Command::new(env::current_exe().unwrap()));
    let output =
        child.arg("hidden_block_uncovers").env("IS_CHILD", "1").current_dir(folder.path()).output().unwrap();
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains("1 passed"),
        "{output:?}"
    );
}
