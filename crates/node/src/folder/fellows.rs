//! The addresses of the members in the latest map that this folder has had.
//!
//! Nobody writes to a node that was disowned, so once its disk is set aside it must ask for a place. The list is kept
//! beside the disks, where it outlasts both that and the process. It only says whom to ask, so a wrong one is harmless.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use tessera_map::{Address, Map};
use tracing::warn;

use crate::threads;

const FILE: &str = "PEERS";

pub struct Fellows {
    folder: PathBuf,
    addresses: Vec<Address>,
    /// The latest write, which waits for those before it. A disk that has stalled must not hold up the core thread.
    writer: Option<JoinHandle<()>>,
}

impl Fellows {
    pub fn read(folder: &Path) -> Self {
        let text = fs::read_to_string(folder.join(FILE)).unwrap_or_default();
        Self { folder: folder.into(), addresses: text.lines().map(Address::from).collect(), writer: None }
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.addresses.clone()
    }

    pub fn follow(&mut self, map: &Map) {
        let present = || {
            let members = map.members().filter(|member| map.is_present(member.id));
            members.map(|member| &member.profile.peer_address)
        };
        if !present().eq(&self.addresses) {
            self.addresses = present().cloned().collect();
            let (folder, addresses, earlier) = (self.folder.clone(), self.addresses(), self.writer.take());
            let work = move || {
                _ = earlier.map(JoinHandle::join);
                write_or_warn(&folder, &addresses);
            };
            self.writer = threads::spawn("peers", work).ok();
        }
    }

    /// Waits for the list to be on the disk, and writes it once more if it is not.
    pub fn settle(&mut self) {
        _ = self.writer.take().map(JoinHandle::join);
        if Self::read(&self.folder).addresses != self.addresses {
            write_or_warn(&self.folder, &self.addresses);
        }
    }
}

impl Drop for Fellows {
    fn drop(&mut self) {
        _ = self.writer.take().map(JoinHandle::join);
    }
}

fn write_or_warn(folder: &Path, addresses: &[Address]) {
    let lines: String = addresses.iter().map(|address| format!("{address}\n")).collect();
    if let Err(error) = tessera_durable::write(&folder.join(FILE), lines.as_bytes()) {
        warn!(
            "could not note the other nodes in {}: {error}; without its disk this node may need --join",
            folder.display()
        );
    }
}
