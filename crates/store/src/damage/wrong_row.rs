//! The repair of a row that fails [its own checksum](crate::row_checksum), in a block that passes its.
//!
//! The row is read again with nothing left in memory. If it is still wrong, its key is recorded as lost, like those of a
//! bad block. No later read can give the right row, so there are no originals to keep, but only the row as it was found.

use rocksdb::WriteBatch;

use super::Repair;
use crate::cell::Family;
use crate::tables::Tables;
use crate::{Error, Options, all_keys, folder, row_checksum};

impl Repair<'_> {
    /// Returns whether the tables had such a row.
    pub(super) fn drop_wrong_row(&self, options: &Options, key: &[u8]) -> Result<bool, Error> {
        let (tables, mut deletions) =
            (Tables::open(self.store, options, &Default::default())?, WriteBatch::default());
        for family in Family::ALL {
            let stored = tables.db.get_cf(tables.family(family), key)?;
            let Some(stored) = stored.filter(|stored| !row_checksum::holds(key, stored)) else { continue };
            // If the key has changed, the row is missing under its true key, and hides any other under this one.
            let missing = row_checksum::true_key(key, &stored);
            self.losses.add(&missing.map_or_else(all_keys, |key| family.span_over(&key, &key)))?;
            self.losses.add(&family.span_over(key, key))?;
            let place = self.place_for(&format!("{}-row", family.name()))?;
            folder::replace(
                &place,
                format!("{}\n{}\n", key.escape_ascii(), stored.escape_ascii()).as_bytes(),
            )?;
            deletions.delete_cf(tables.family(family), key);
        }
        let has_found = !deletions.is_empty();
        tables.write(deletions)?;
        tables.flush()?;
        Ok(has_found)
    }
}
