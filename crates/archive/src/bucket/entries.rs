//! Lists a folder. The library's listing leaves out every entry whose `stat` fails, whatever the error.

use std::fs::{self, Metadata};
use std::io::{ErrorKind, Result};
use std::path::Path;

use crate::format::name::is_ours;

/// The archive's own, whose names sort after `after`. A folder that does not exist has none.
pub fn entries(folder: &Path, after: &str) -> Result<Vec<(String, Metadata)>> {
    let mut all = Vec::new();
    for entry in unless_absent(|| fs::read_dir(folder))?.into_iter().flatten() {
        let entry = entry?;
        let name = entry.file_name().into_string().ok();
        if let Some(name) = name.filter(|name| is_ours(name) && **name > *after && !is_upload(name)) {
            all.extend(unless_absent(|| fs::metadata(entry.path()))?.map(|metadata| (name, metadata)));
        }
    }
    Ok(all)
}

/// The library writes an object under such a name, until it is whole.
pub fn is_upload(name: &str) -> bool {
    name.contains('#')
}

/// It looks twice, since all is absent for a moment while a share is mounted again.
fn unless_absent<T>(look: impl Fn() -> Result<T>) -> Result<Option<T>> {
    let is_absent =
        |found: &Result<T>| found.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound);
    std::iter::repeat_with(look).take(2).find(|found| !is_absent(found)).transpose()
}
