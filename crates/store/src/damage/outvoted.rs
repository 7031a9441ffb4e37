//! Keeping the rows of a replica that is outvoted. A copy and its source are one witness, so it may have been the right one.

use std::fs;
use std::path::Path;

use rocksdb::checkpoint::Checkpoint;
use tessera_budget::Work;
use tessera_model::CopyId;

use super::SHELF;
use crate::rows::Rows;
use crate::{Error, folder, tables};

/// Links all tables into a store of their own on the shelf, unless that was done for this copy before a restart.
pub fn keep_outvoted(store: &Path, rows: &Rows, copy: CopyId) -> Result<(), Error> {
    let place = store.join(SHELF).join(format!("outvoted-{copy}"));
    if !place.join(tables::FOLDER).try_exists()? {
        let _urgency = rows.tables.budget.urge(Work::Flush);
        rows.drain()?;
        fs::create_dir_all(&place)?;
        Checkpoint::new(&rows.tables.db)?.create_checkpoint(place.join(tables::FOLDER))?;
    }
    Ok(place.ancestors().take(3).try_for_each(folder::sync)?)
}
