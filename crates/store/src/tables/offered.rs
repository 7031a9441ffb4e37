//! Finished tables on their way into RocksDB.
//!
//! RocksDB links them into its folder, and then names them in its manifest. If the sync of that fails it
//! deletes its links, although the record may last, and it would never open again. So it is offered links
//! in a folder of their own, which it removes only on success, and what is left there can be put back.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use rocksdb::LiveFile;

use crate::folder;

pub struct Offered(PathBuf);

impl Offered {
    pub fn under(parent: &Path) -> io::Result<Self> {
        let folder = parent.join("offered");
        fs::create_dir_all(&folder)?;
        Ok(Self(folder))
    }

    /// Returns a new link to each table. One offer at a time.
    pub fn offer(&self, tables: &[PathBuf]) -> io::Result<Vec<PathBuf>> {
        self.withdraw()?;
        let link = |(index, table)| {
            let link = self.0.join(format!("{index:06}.sst"));
            fs::hard_link(table, &link).map(|()| link)
        };
        tables.iter().enumerate().map(link).collect()
    }

    pub fn is_pending(&self) -> io::Result<bool> {
        Ok(!folder::list(&self.0)?.is_empty())
    }

    /// Supplies those of the `named` tables that RocksDB's folder lacks. It numbers tables in the order of
    /// the offer, and checks the identity of each as it opens, so a wrong match cannot pass.
    pub fn put_back(&self, mut named: Vec<LiveFile>, rows: &Path) -> io::Result<()> {
        named.sort_by_key(|table| (table.name.len(), table.name.clone()));
        let mut links = folder::list(&self.0)?;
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
        folder::list(&self.0)?.into_iter().try_for_each(fs::remove_file)
    }
}
