//! Telling whether tables that were given up are of the journal's history.
//!
//! They may have been unreadable ever since they were put there, so that no start has compared them with the journal, and
//! by the time that they can be read it has been trimmed. So the first start that finds them leaves its hashes with them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rocksdb::DB;
use tessera_model::{JournalHash, Position};

use super::kept::{Kept, Kind};
use crate::tables::Origin;
use crate::{Error, checksum, folder};

const FILE: &str = "journal-hashes";

type Hashes = BTreeMap<Position, JournalHash>;

/// A kept folder must not keep a node from starting, so one that cannot be written to is left for the next start.
pub fn leave_hashes(store: &Path, hashes: &Hashes) {
    for kept in Kept::all(store).filter(|kept| kept.list.kind == Kind::GivenUp) {
        let file = kept.folder.join(FILE);
        if !file.exists() {
            let encoded = postcard::to_stdvec(hashes).expect("hashes can be encoded");
            _ = folder::replace(&file, &checksum::append(encoded));
        }
    }
}

/// Fails if the hashes that were left in the kept folder contradict its tables. Where they say nothing, the authors decide.
pub fn check(kept: &Path, db: &DB) -> Result<(), Error> {
    let read = || postcard::from_bytes::<Hashes>(checksum::strip(&fs::read(kept.join(FILE)).ok()?)?).ok();
    match read() {
        Some(hashes) if !Origin::of(db)?.agrees_with(&hashes) => {
            Err(Error::Corrupt(format!("{} is of another history than the journal", kept.display())))
        }
        _ => Ok(()),
    }
}
