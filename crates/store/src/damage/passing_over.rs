//! Reading tables that were given up around those of level 0 that are missing, or bad at their end.
//!
//! RocksDB opens all of level 0 for any read of a family, so one such table would keep every row lost. The others are
//! therefore opened in a folder of links, under a manifest that goes on to delete it. That uncovers older versions of the
//! keys from its first to its last, so none of those may be read there. No other key can have an entry or a tombstone in it.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use rocksdb::{DB, LiveFile};

use super::blocks::Outline;
use super::kept::open_tables;
use crate::Error;
use crate::tables::{self, manifest};

/// Opens the rest of these tables in `place`, and returns those that it lacks. `None` if it would lack none.
pub fn open_the_rest(all: &DB, place: &Path) -> Result<Option<(DB, Vec<LiveFile>)>, Error> {
    if place.try_exists()? {
        fs::remove_dir_all(place)?;
    }
    let is_bad =
        |table: &LiveFile| table.level == 0 && !Outline::is_whole(&tables::path_of(table, all.path()));
    let (bad, rest): (Vec<_>, Vec<_>) = all.live_files()?.into_iter().partition(is_bad);
    if bad.is_empty() {
        return Ok(None);
    }
    fs::create_dir(place)?;
    for table in &rest {
        // A read that needs a table fails without it.
        _ = fs::hard_link(tables::path_of(table, all.path()), tables::path_of(table, place));
    }
    let (path, records) = manifest::read(all.path())?;
    fs::copy(all.path().join("CURRENT"), place.join("CURRENT"))?;
    for edited in manifest::without(&records, &bad) {
        fs::write(place.join(path.file_name().unwrap_or_default()), edited)?;
        if let Ok(db) = open_tables(place)
            && places_of(&db.live_files()?) == places_of(&rest)
        {
            return Ok(Some((db, bad)));
        }
    }
    Err(Error::Corrupt(format!("{} cannot be opened without its bad tables", all.path().display())))
}

fn places_of(tables: &[LiveFile]) -> BTreeSet<(&str, i32)> {
    tables.iter().map(|table| (&table.name[..], table.level)).collect()
}
