//! Finished tables on their way into RocksDB.
//!
//! RocksDB links them into its folder, and then names them in its manifest. If the sync of that fails it
//! deletes its links, although the record may last, and it would never open again. So it is offered links
//! in a folder of their own, which it removes only on success, and what is left there can be put back.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use rocksdb::LiveFile;

use crate::folder;

pub struct Offered {
    folder: PathBuf,
    /// Why an offer has failed. Every later one fails with the same cause.
    failure: OnceLock<String>,
}

impl Offered {
    pub fn under(parent: &Path) -> io::Result<Self> {
        let folder = parent.join("offered");
        fs::create_dir_all(&folder)?;
        Ok(Self { folder, failure: OnceLock::new() })
    }

    /// Returns a new link to each table. One offer at a time.
    pub fn offer(&self, tables: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        if let Some(cause) = self.failure.get() {
            return Err(io::Error::other(cause.clone()));
        }
        self.withdraw()?;
        let link = |(index, table)| {
            let link = self.folder.join(format!("{index:06}.sst"));
            fs::hard_link(table, &link).map(|()| link)
        };
        tables.iter().enumerate().map(link).collect()
    }

    /// The last offer has failed, so its links must last until the store is next opened.
    pub fn keep(&self, cause: &impl ToString) {
        self.failure.get_or_init(|| cause.to_string());
    }

    pub fn is_pending(&self) -> io::Result<bool> {
        Ok(!folder::list(&self.folder)?.is_empty())
    }

    /// Supplies those of the `named` tables that RocksDB's folder lacks. It numbers tables in the order of
    /// the offer, and checks the identity of each as it opens, so a wrong match cannot pass.
    pub fn put_back(&self, mut named: Vec<LiveFile>, rows: &Path) -> io::Result<()> {
        named.sort_by_key(|table| (table.name.len(), table.name.clone()));
        let mut links = folder::list(&self.folder)?;
        // One that is in place already must not stand in for another of its size.
        let placed: Vec<_> = folder::list(rows)?.iter().filter_map(|table| inode(table)).collect();
        links.retain(|link| inode(link).is_none_or(|link| !placed.contains(&link)));
        for table in named.iter().rev() {
            let place = super::path_of(table, rows);
            let fits = |link: &PathBuf| link.metadata().is_ok_and(|link| link.len() == table.size as u64);
            if !place.try_exists()?
                && let Some(index) = links.iter().rposition(fits)
            {
                fs::hard_link(&links[index], place)?;
                links.truncate(index);
            }
        }
        folder::sync(rows)
    }

    pub fn withdraw(&self) -> io::Result<()> {
        folder::list(&self.folder)?.into_iter().try_for_each(fs::remove_file)
    }
}

fn inode(file: &Path) -> Option<u64> {
    file.metadata().ok().map(|file| file.ino())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first error may wait in another thread, and the node decides by the second whether to wait for room.
    #[test]
    fn every_offer_after_a_failed_one_gives_its_cause() {
        let parent = tempfile::tempdir().unwrap();
        let offered = Offered::under(parent.path()).unwrap();
        offered.keep(&"IO error: while link file: No space left on device");
        let later = offered.offer(&[]).unwrap_err().to_string();
        assert_eq!(tessera_budget::Failure::of_text(&later), tessera_budget::Failure::NoRoom);
    }

    #[test]
    fn a_table_that_is_in_place_does_not_stand_in_for_another_of_its_size() {
        let parent = tempfile::tempdir().unwrap();
        let (offered, rows) = (Offered::under(parent.path()).unwrap(), parent.path().join("rows"));
        let tables = ["first", "other"].map(|name| parent.path().join(name));
        tables.iter().zip(["first", "other"]).for_each(|(table, text)| fs::write(table, text).unwrap());
        offered.offer(&tables).unwrap();
        fs::create_dir(&rows).unwrap();
        fs::hard_link(&tables[1], rows.join("000008.sst")).unwrap();

        let named = ["/000007.sst", "/000008.sst"].map(|name| LiveFile {
            column_family_name: String::new(),
            name: name.into(),
            size: 5,
            level: 0,
            start_key: None,
            end_key: None,
            num_entries: 1,
            num_deletions: 0,
        });
        offered.put_back(named.into(), &rows).unwrap();
        assert_eq!(fs::read(rows.join("000007.sst")).unwrap(), b"first");
    }
}
