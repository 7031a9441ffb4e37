//! The revoked clients, as a process knows them: a node from its map, and the feed's server from the archive.
//!
//! Every call and request is checked against the list. A process that does not know the list serves nobody.

use std::time::Duration;
use std::{io, thread};

use tessera_access::{Identity, Role};
use tessera_archive::Archive;
use tessera_map::Revoked;
use tessera_node::{ArchivedSettings, Handle, RevocationList};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::warn;

const ARCHIVE_READ_EVERY: Duration = Duration::from_secs(1);
const PEERS_CHECKED_EVERY: Duration = Duration::from_millis(50);
/// A node that hears from nobody must still take an operator's word, so this is short.
pub const REPAIR_PATIENCE: Duration = Duration::from_secs(1);
/// As long as a change waits for the system range by default.
pub const CHANGE_PATIENCE: Duration = Duration::from_secs(5);

/// Cheap to clone. It wakes connections only when the list has changed, and not for every epoch.
#[derive(Clone)]
pub struct Revocations(pub(crate) watch::Receiver<RevocationList>);

/// What the list says of a certificate. Each allows more than those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Clearance {
    Revoked,
    Unknown,
    Provisional,
    Full,
}

impl Revocations {
    pub fn of_node(node: &Handle) -> Self {
        Self(node.revoked().list())
    }

    /// It blocks, and fails if the archive cannot be read at first.
    pub fn of_archive(archive: Archive) -> io::Result<Self> {
        let (sender, receiver) = watch::channel(RevocationList::Unknown);
        let mut follower = Follower { archive, sender, number: None };
        follower.read().map_err(io::Error::other)?;
        thread::Builder::new().name("revocations".into()).spawn(move || {
            let mut has_warned = false;
            while !follower.sender.is_closed() {
                thread::sleep(ARCHIVE_READ_EVERY);
                let result = follower.read();
                if !std::mem::replace(&mut has_warned, result.is_err())
                    && let Err(error) = result
                {
                    warn!("keeping the last list of revoked certificates: {error}");
                }
            }
        })?;
        Ok(Self(receiver))
    }

    pub fn clearance(&self, holder: &Identity) -> Clearance {
        clearance(&self.0.borrow(), holder)
    }

    /// Returns once the holder is revoked, or once it is not.
    pub async fn until(&self, holder: &Identity, is_revoked: bool) {
        let has_come = |list: &RevocationList| (clearance(list, holder) == Clearance::Revoked) == is_revoked;
        if self.0.clone().wait_for(has_come).await.is_err() {
            std::future::pending().await
        }
    }
}

/// A member that has just started may have missed a revocation. Returns whether its peers have told it in time.
pub async fn hear_from_peers(node: &Handle, patience: Duration) -> bool {
    let heard = async {
        while node.map().borrow().is_some() && !node.revoked().has_caught_up() {
            sleep(PEERS_CHECKED_EVERY).await;
        }
    };
    _ = timeout(patience, heard).await;
    node.revoked().has_caught_up()
}

/// Whether a node's certificate is void is for the map to say, since a member may have the name of a revoked client.
fn clearance(list: &RevocationList, holder: &Identity) -> Clearance {
    let (names, otherwise) = match list {
        RevocationList::Unknown => return Clearance::Unknown,
        RevocationList::Provisional(names) => (names, Clearance::Provisional),
        RevocationList::Known(names) => (names, Clearance::Full),
    };
    if holder.role != Role::Node && names.contains(&holder.name) { Clearance::Revoked } else { otherwise }
}

struct Follower {
    archive: Archive,
    sender: watch::Sender<RevocationList>,
    /// Of the note that the list is from.
    number: Option<u64>,
}

impl Follower {
    /// The list stays while there is no later note, as when a folder is not mounted, or was emptied.
    fn read(&mut self) -> tessera_archive::Result<()> {
        if let Some((number, settings)) = ArchivedSettings::read_after(&self.archive, self.number)? {
            self.number = Some(number);
            self.sender.send_replace(RevocationList::Known(settings.revoked));
        } else if *self.sender.borrow() == RevocationList::Unknown && self.archive.is_import()? {
            self.sender.send_replace(RevocationList::Known(Revoked::default()));
        }
        Ok(())
    }
}
