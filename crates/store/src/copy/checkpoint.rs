//! The file by which an unsealed copy outlasts a restart.
//!
//! It lists finished tables, which never change. So it stays true whatever is added to the draft later.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use serde::{Deserialize, Serialize};
use tessera_format::disk::CopyNote;

use super::draft::Finished;
use crate::{checksum, folder};

const NAME: &str = "checkpoint";

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub draft: Finished,
    pub note: CopyNote,
}

impl Checkpoint {
    pub fn write(&self, copy: &Path) -> io::Result<()> {
        let bytes = postcard::to_stdvec(self).expect("a checkpoint can be encoded");
        folder::replace(&copy.join(NAME), &checksum::append(bytes))
    }

    /// `None` too if it is unreadable, since the copy can begin anew.
    pub fn read(copy: &Path) -> Option<Self> {
        postcard::from_bytes(checksum::strip(&fs::read(copy.join(NAME)).ok()?)?).ok()
    }

    /// Removes the files that came after it.
    pub fn rewind(&self, copy: &Path) -> io::Result<()> {
        let is_kept =
            |file: &Path| file.ends_with(NAME) || self.draft.tables().any(|it| file.ends_with(&it.name));
        folder::list(copy)?.into_iter().filter(|file| !is_kept(file)).try_for_each(fs::remove_file)
    }

    pub fn remove(copy: &Path) -> io::Result<()> {
        match fs::remove_file(copy.join(NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}
