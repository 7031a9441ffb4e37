//! The file that keeps the seals through a restart. It is written whole at each drain.
//!
//! Nothing depends on it but proofs, so one that is damaged, missing or of another format counts as absent, and all is seeded
//! again. That is why the seals are not among the notes, of which any damage costs all rows.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tessera_budget::{DiskBudget, Work};
use tessera_model::{Position, Timestamp};

use super::stretches::Stretches;
use crate::cell::Family;
use crate::{checksum, folder};

const NAME: &str = "seals";
/// Raise it with any change to what is stored, to a row's hash or to a key's suffix.
const FORMAT: u8 = 4;

#[derive(Serialize, Deserialize)]
pub struct Stored {
    /// They have the writes up to this batch.
    pub position: Position,
    /// The tables' at the time. If it has gone back, they are not the tables that these speak of.
    pub reach: Position,
    pub counted_from: Timestamp,
    pub families: [Stretches; Family::ALL.len()],
}

pub fn path_in(folder: &Path) -> PathBuf {
    folder.join(NAME)
}

pub fn is_file_of_seals(file: &Path) -> bool {
    file.ends_with(NAME)
}

pub fn remove(file: &Path) -> io::Result<()> {
    match fs::remove_file(file) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| sync_folder_of(file)),
    }
}

fn sync_folder_of(file: &Path) -> io::Result<()> {
    folder::sync(file.parent().expect("it lies in the folder of the drains"))
}

impl Stored {
    pub fn read(file: &Path) -> Option<Self> {
        postcard::from_bytes(checksum::strip(&fs::read(file).ok()?)?.strip_prefix(&[FORMAT])?).ok()
    }

    /// That of a large store has megabytes, which go at the pace of the budget.
    pub fn write(&self, file: &Path, budget: &DiskBudget) -> io::Result<()> {
        let bytes = checksum::append(postcard::to_extend(self, vec![FORMAT]).expect("seals can be encoded"));
        let path = tessera_durable::draft_of(file);
        let draft = File::create(&path)?;
        let written = budget.write(Work::Flush, &draft, 0, &bytes).and_then(|()| draft.sync_all());
        written.inspect_err(|_| _ = fs::remove_file(&path))?;
        fs::rename(path, file)?;
        sync_folder_of(file)
    }
}
