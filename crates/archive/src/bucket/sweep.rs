//! Removes what only a folder keeps: the files of uploads that never ended, and subfolders without objects.

use std::fs;
use std::io::{ErrorKind, Result};
use std::path::Path;
use std::time::SystemTime;

use super::entries::is_upload;
use crate::Pruned;

/// Spares the uploads that were written to since that time. One that is under way all the same fails, and is repeated.
pub fn sweep(folder: &Path, before: SystemTime, pruned: &mut Pruned) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let mut remove = || {
            if entry.file_type()?.is_dir() {
                sweep(&entry.path(), before, pruned)?;
                return fs::remove_dir(entry.path());
            }
            if entry.file_name().to_str().is_some_and(is_upload) {
                let file = entry.metadata()?;
                if file.modified()? < before {
                    fs::remove_file(entry.path())?;
                    *pruned = Pruned { objects: pruned.objects + 1, bytes: pruned.bytes + file.len() };
                }
            }
            Ok(())
        };
        match remove() {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) => {}
            removed => removed?,
        }
    }
    Ok(())
}
