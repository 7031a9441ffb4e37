//! RocksDB trusts the offsets at the end of a block whose checksum holds.
//!
//! The test is a program of its own, since a process that is being started holds the locks of other tests' stores for a moment.

use std::path::Path;
use std::process::Command;
use std::{env, fs};

use tessera_model::*;
use tessera_protocol::disk::{ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_store::{Options, Store};
use xxhash_rust::xxh3::xxh3_64;

/// Flips a bit near the end of the first block, as if before that got its checksum.
fn change_block(table: &Path, from_end: usize) {
    let mut bytes = fs::read(table).unwrap();
    let salt = u32::from_le_bytes(*bytes[bytes.len() - 44..].first_chunk().unwrap());
    let checksum = |block: &[u8]| (xxh3_64(block) as u32).wrapping_add(salt).to_le_bytes();
    let end = (1..).find(|end| bytes[end + 1..][..4] == checksum(&bytes[..*end])).unwrap();
    bytes[end - from_end] ^= 64;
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
    change_block(&files.max_by_key(|file| file.metadata().unwrap().len()).unwrap(), from_end);
    _ = open().read(ReadWork::Chunk { copy: CopyId(0), span: Span::data(), cursor: None, bytes: 1 << 20 });
}

/// An open bug. See "Known issues" in the README. The test runs itself again, in processes that may crash.
#[test]
#[should_panic(expected = "the process crashed")]
fn a_changed_offset_in_a_block_does_not_crash_its_reader() {
    if let Ok(from_end) = env::var("FROM_END") {
        return read_a_changed_block(&env::current_dir().unwrap(), from_end.parse().unwrap());
    }
    for from_end in ["4", "5", "6", "9", "10", "11"] {
        let folder = tempfile::tempdir().unwrap();
        let mut child = Command::new(env::current_exe().unwrap());
        let output = child.env("FROM_END", from_end).current_dir(folder.path()).output().unwrap();
        assert!(output.status.code().is_some(), "the process crashed");
    }
}
