//! `--out`: a file that gets its name only once it is whole and on disk.

use std::fs::{self, File, TryLockError};
use std::io::{self, BufWriter};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::exit::Exit;

/// It is deleted unless it is finished. One that a kill has left is written over by the next export.
pub struct Draft {
    file: File,
    path: PathBuf,
    target: PathBuf,
    is_finished: bool,
}

impl Draft {
    pub fn create(target: &Path) -> Result<Self> {
        Self::open(target)
            .map_err(|why| Exit::Invalid.because(format!("cannot export to {}: {why}", target.display())))
    }

    fn open(target: &Path) -> io::Result<Self> {
        let former = fs::metadata(target).ok();
        if former.as_ref().is_some_and(|it| !it.is_file()) {
            return Err(io::Error::other("it is not a plain file; without --out, the rows are printed"));
        }
        let target = fs::canonicalize(target).unwrap_or_else(|_| target.into());
        let path = target.with_added_extension("partial");
        let file = File::options().write(true).create(true).truncate(false).open(&path)?;
        // Some file systems have no locks.
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            return Err(io::Error::other("another export is writing it"));
        }
        let draft = Self { file, path, target, is_finished: false };
        draft.file.set_len(0)?;
        former.map(|it| draft.file.set_permissions(it.permissions())).transpose()?;
        Ok(draft)
    }

    pub fn fill(mut self, write: impl FnOnce(&mut BufWriter<File>) -> Result<()>) -> Result<()> {
        let mut file = BufWriter::with_capacity(256 << 10, self.file.try_clone()?);
        let filled = write(&mut file).and_then(|()| {
            file.into_inner().map_err(io::Error::from)?.sync_all()?;
            fs::rename(&self.path, &self.target)?;
            self.is_finished = true;
            Ok(tessera_durable::sync_name(&self.target)?)
        });
        match filled {
            Err(error) if error.is::<io::Error>() => {
                Err(error).context(format!("{} cannot be written", self.target.display()))
            }
            filled => filled,
        }
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        if !self.is_finished {
            _ = fs::remove_file(&self.path);
        }
    }
}
