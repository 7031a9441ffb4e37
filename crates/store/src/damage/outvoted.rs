//! Keeping the rows of a replica that is outvoted. A copy and its source are one witness, so it may have been the right one.

use std::fs;
use std::path::Path;

use rocksdb::checkpoint::Checkpoint;
use tessera_budget::Work;
use tessera_model::CopyId;

use super::SHELF;
use crate::rows::Rows;
use crate::{Error, folder, tables};

const PREFIX: &str = "outvoted-";

/// Whether this is such a store, among the [damaged files](super::damaged_files).
pub fn has_outvoted_rows(place: &Path) -> bool {
    place.file_name().is_some_and(|name| name.to_string_lossy().starts_with(PREFIX))
}

/// Links all tables into a store of their own on the shelf, unless that was done for this copy before a restart.
pub fn keep_outvoted(store: &Path, rows: &Rows, copy: CopyId) -> Result<(), Error> {
    let place = store.join(SHELF).join(format!("{PREFIX}{copy}"));
    if !place.join(tables::FOLDER).try_exists()? {
        let _urgency = rows.tables.budget.urge(Work::Flush);
        rows.drain()?;
        fs::create_dir_all(&place)?;
        Checkpoint::new(&rows.tables.db)?.create_checkpoint(place.join(tables::FOLDER))?;
    }
    Ok(place.ancestors().take(3).try_for_each(folder::sync)?)
}
