//! Deleting the *old files* of a disk that is short of room: disks that were set aside, and what a damaged store has kept.
//!
//! The protocol decides when, by what the other replicas hold (R17). Their word is only about this cluster and about
//! members of this name. So each disk has a label that says whose it was, and one with any other label, or none, is left alone.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tessera_map::Map;
use tracing::warn;

use super::{DataFolder, Halves, numbers_in};
use crate::threads;

const LABEL: &str = "MEMBER";

impl Halves {
    /// The disks that were set aside in the data folder of which these are the current halves.
    pub fn earlier_disks(&self) -> io::Result<Vec<PathBuf>> {
        let shelf = self.data_folder().join("set-aside");
        if !shelf.try_exists()? {
            return Ok(vec![]);
        }
        Ok(numbers_in(&shelf)?.iter().map(|number| shelf.join(number.to_string())).collect())
    }

    /// Has no power cut bring back a segment of the journal, or an earlier disk that was deleted.
    pub fn sync_other_folders(&self) -> io::Result<()> {
        let shelf = self.data_folder().join("set-aside");
        tessera_durable::sync_folder(&self.journal)?;
        tessera_durable::sync_folder(if shelf.try_exists()? { &shelf } else { self.data_folder() })
    }

    fn data_folder(&self) -> &Path {
        self.parent.parent().expect("it lies in a data folder")
    }
}

impl DataFolder {
    /// The current disk is a member's. If this fails, the disk is only kept for longer.
    pub fn label(&self, map: &Map) {
        let (path, label) = (self.path.join("current").join(LABEL), self.label_in(map));
        if !fs::read_to_string(&path).is_ok_and(|written| written == label) {
            _ = fs::write(path, label);
        }
    }

    fn label_in(&self, map: &Map) -> String {
        format!("{} of cluster {}\n", self.owner, map.cluster())
    }

    /// They are chosen now and deleted in the background, so nothing that is put by later is touched.
    pub fn free_old_files(&self, map: &Map) {
        let places = self.give_up_old_files(&self.label_in(map));
        let free = move || {
            for place in places {
                match delete(&place) {
                    Ok(()) => {
                        warn!("deleted {} to make room, since other nodes hold its ranges", place.display())
                    }
                    Err(error) => warn!("could not delete {}, which is in the way: {error}", place.display()),
                }
            }
        };
        if let Err(error) = threads::spawn("prune", free) {
            warn!("could not delete the old files that are in the way: {error}");
        }
    }

    /// None of those that it returns can be taken back any more.
    fn give_up_old_files(&self, label: &str) -> Vec<PathBuf> {
        self.forget_exposed(|_| true);
        let (shelf, noted) = (self.path.join("set-aside"), self.noted.lock());
        let disks =
            numbers_in(&shelf).unwrap_or_default().into_iter().map(|number| shelf.join(number.to_string()));
        let is_ours =
            |disk: &PathBuf| fs::read_to_string(disk.join(LABEL)).is_ok_and(|theirs| theirs == label);
        let store = Halves::under(&self.path.join("current"), &self.owner).store;
        let disks = disks.filter(|disk| is_ours(disk) && noted.iter().all(|(place, _)| place != disk));
        // Other nodes do not hold rows that were outvoted, so only an operator may let those go.
        let damaged = tessera_store::damaged_files(&store).into_iter();
        disks.chain(damaged.filter(|place| !tessera_store::has_outvoted_rows(place))).collect()
    }
}

/// A disk's label goes after its contents, so that what a crash leaves of it is deleted another time.
fn delete(place: &Path) -> io::Result<()> {
    if !place.is_dir() {
        return fs::remove_file(place);
    }
    let halves = ["journal", "store"].map(|half| place.join(half));
    halves.iter().filter(|half| half.exists()).try_for_each(fs::remove_dir_all)?;
    fs::remove_dir_all(place)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::Owner;

    #[test]
    fn only_the_disks_that_this_node_had_in_this_cluster_are_given_up() {
        let temporary = tempfile::tempdir().unwrap();
        let folder = DataFolder::lock(temporary.path(), Owner::default()).unwrap();
        let note = postcard::from_bytes(&[1; 32]).unwrap();
        let [_, _, ours] = [Some("theirs"), None, Some("ours")].map(|label| {
            folder.current().unwrap();
            label.inspect(|label| fs::write(temporary.path().join("current").join(LABEL), label).unwrap());
            folder.set_aside(Some(note), &|_| false).unwrap()
        });
        let damaged = folder.current().unwrap().store.join("damaged/1-rows-v2");
        fs::create_dir_all(&damaged).unwrap();
        fs::create_dir(damaged.with_file_name("outvoted-7")).unwrap();

        let places = folder.give_up_old_files("ours");
        assert_eq!((&places, folder.exposed()), (&vec![ours, damaged], vec![]));
        places.iter().for_each(|place| delete(place).unwrap());
        assert_eq!(numbers_in(&temporary.path().join("set-aside")).unwrap(), [1, 2]);
    }
}
