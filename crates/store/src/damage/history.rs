//! Telling whether tables that a repair has kept are of the journal's history.
//!
//! They may have been unreadable ever since they were put there, so that no start has compared them with the journal, and
//! by the time that they can be read it has been trimmed. So the first start that finds them leaves its hashes with them.
//! It leaves them in a folder of the store too, since a kept folder that is replaced by another history's brings its own.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use rocksdb::DB;
use tessera_model::{JournalHash, Position};

use super::SHELF;
use super::kept::{Kept, Kind};
use crate::tables::Origin;
use crate::{Error, checksum, folder};

const FILE: &str = "journal-hashes";

type Hashes = BTreeMap<Position, JournalHash>;

/// A kept folder must not keep a node from starting, so one that cannot be written to is left for the next start.
pub fn leave_hashes(store: &Path, hashes: &Hashes) {
    for file in folder::list(&store.join(FILE)).unwrap_or_default() {
        if matches!(store.join(SHELF).join(file.file_name().unwrap_or_default()).try_exists(), Ok(false)) {
            _ = fs::remove_file(file);
        }
    }
    for kept in Kept::all(store).filter(|kept| !matches!(kept.list.kind, Kind::Copy(_))) {
        _ = fs::create_dir(store.join(FILE)).and_then(|()| folder::sync(store));
        for file in files_of(&kept.folder).into_iter().filter(|file| !file.exists()) {
            let encoded = postcard::to_stdvec(hashes).expect("hashes can be encoded");
            _ = folder::replace(&file, &checksum::append(encoded));
        }
    }
}

/// Call it before a folder gets this name, which one that was deleted since the last start may have had.
pub fn forget(kept: &Path) {
    let [_, in_store] = files_of(kept);
    _ = fs::remove_file(&in_store)
        .and_then(|()| folder::sync(in_store.parent().expect("it is in the store")));
}

fn files_of(kept: &Path) -> [PathBuf; 2] {
    let store = kept.ancestors().nth(2).expect("it is on the store's shelf");
    [kept.join(FILE), store.join(FILE).join(kept.file_name().unwrap_or_default())]
}

/// Fails if the hashes that were left for the kept folder contradict its tables. Where they say nothing, the authors decide.
pub fn check(kept: &Path, db: &DB) -> Result<(), Error> {
    let read = |file| postcard::from_bytes::<Hashes>(checksum::strip(&fs::read(file).ok()?)?).ok();
    for hashes in files_of(kept).into_iter().filter_map(read) {
        if !Origin::of(db)?.agrees_with(&hashes) {
            return Err(Error::Corrupt(format!("{} is of another history than the journal", kept.display())));
        }
    }
    Ok(())
}
