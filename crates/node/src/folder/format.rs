//! The two files `FORMAT`, which name the cluster version that a build must speak to open the folder.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use tessera_map::ClusterVersion;
use tracing::info;

use super::{DataFolder, failure};
use crate::Error;

const FORMAT: &str = "tessera data folder, format ";

impl DataFolder {
    /// What a build must speak to open it.
    pub fn version(&self) -> ClusterVersion {
        *self.version.lock()
    }

    /// Shuts out the builds that do not speak this version, before anything is written in it. The files are overwritten
    /// in place, which keeps their length, needs no room, and holds the node up for no more than two writes.
    pub fn require(&self, version: ClusterVersion) -> Result<(), Error> {
        let raise = |path: &Path| {
            if version_in(&fs::read_to_string(path)?) >= Some(version) {
                return Ok(());
            }
            let mut file = File::options().write(true).open(path)?;
            file.write_all(format_line(version).as_bytes())?;
            file.sync_data()
        };
        let (original, copy) = (self.path.join("FORMAT"), self.path.join("current/FORMAT"));
        // A copy that is missing or unreadable lets no build in.
        if fs::read_to_string(&copy).is_ok() {
            raise(&copy).map_err(failure("raising the data folder's format", &copy))?;
        }
        let mut known = self.version.lock();
        if *known < version {
            raise(&original).map_err(failure("raising the data folder's format", &original))?;
            *known = version;
            info!("the cluster is at version {version}, so no older release can open this data folder");
        }
        Ok(())
    }
}

/// All are of one length, so a second digit takes the place of the line's end.
pub fn format_line(version: ClusterVersion) -> String {
    format!("{FORMAT}{:\n<2}", version.number())
}

pub fn version_in(format: &str) -> Option<ClusterVersion> {
    ClusterVersion::numbered(format.trim_end().strip_prefix(FORMAT)?.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::owner::Owner;

    #[test]
    fn the_format_only_rises_and_reaches_a_disk_that_is_taken_back() {
        let temporary = tempfile::tempdir().unwrap();
        let open = || DataFolder::lock(temporary.path(), Owner::default()).unwrap();
        let read =
            |file| version_in(&fs::read_to_string(temporary.path().join(file)).unwrap()).unwrap().number();
        let formats = || ["FORMAT", "current/FORMAT"].map(read);
        let note = postcard::from_bytes(&[1; 32]).unwrap();
        fs::write(temporary.path().join("FORMAT"), format_line(ClusterVersion::V7)).unwrap();
        open().current().unwrap();
        open().set_aside(Some(note), &|_| false).unwrap();
        open().current().unwrap();
        open().require(ClusterVersion::V7).unwrap();
        assert_eq!(formats(), [7, 7]);

        open().require(ClusterVersion::V8).unwrap();
        open().require(ClusterVersion::V7).unwrap();
        assert_eq!(formats(), [8, 8]);
        open().set_aside(None, &|_| false).unwrap();
        open().current().unwrap();
        assert_eq!(formats(), [8, 8]);
        assert!(open().take_back(note, None, &|_| false).unwrap());
        assert_eq!(formats(), [8, 7]);
        open().require(ClusterVersion::V8).unwrap();
        assert_eq!(formats(), [8, 8]);

        let length = || fs::metadata(temporary.path().join("FORMAT")).unwrap().len();
        let before = length();
        open().require(ClusterVersion::V10).unwrap();
        assert_eq!((formats(), length()), ([10, 10], before));
    }
}
