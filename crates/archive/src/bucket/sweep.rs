//! Removes what only a folder keeps: the files of uploads that never ended, and periods without objects.

use std::fs;
use std::io::{ErrorKind, Result};
use std::path::Path;
use std::time::SystemTime;

use super::entries::is_upload;
use crate::Pruned;
use crate::format::name::is_ours;

/// Spares the uploads that were written to since that time. One that is under way all the same fails, and is repeated.
/// Of the subfolders it enters only those of periods.
pub fn sweep(folder: &Path, before: SystemTime, pruned: &mut Pruned) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let Some(name) = entry.file_name().into_string().ok().filter(|name| is_ours(name)) else { continue };
        let mut remove = || {
            if entry.file_type()?.is_dir() {
                if name.parse::<u64>().is_ok() {
                    sweep(&entry.path(), before, pruned)?;
                    fs::remove_dir(entry.path())?;
                }
            } else if is_upload(&name) {
                let file = entry.metadata()?;
                if file.modified()? < before {
                    fs::remove_file(entry.path())?;
                    *pruned = Pruned { objects: pruned.objects + 1, bytes: pruned.bytes + file.len() };
                }
            }
            Result::Ok(())
        };
        match remove() {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::DirectoryNotEmpty) => {}
            removed => removed?,
        }
    }
    Ok(())
}
