//! The revoked clients, as a process knows them: a node from its map, and the feed's server from the archive.

use std::time::Duration;
use std::{io, thread};

use tessera_access::{Identity, Role};
use tessera_archive::Archive;
use tessera_map::{Map, Revoked};
use tessera_node::{ArchivedSettings, Handle};
use tokio::sync::watch;
use tracing::warn;

const ARCHIVE_READ_EVERY: Duration = Duration::from_secs(1);

/// Cheap to clone. It wakes connections only when the list has changed, and not for every epoch.
#[derive(Clone)]
pub struct Revocations(watch::Receiver<Revoked>);

impl Revocations {
    pub fn of_node(node: &Handle) -> Self {
        let (mut maps, list) = (node.map(), |map: &Map| map.revoked().clone());
        let (sender, receiver) =
            watch::channel(maps.borrow_and_update().as_ref().map(list).unwrap_or_default());
        tokio::spawn(async move {
            while maps.changed().await.is_ok() {
                publish(&sender, maps.borrow_and_update().as_ref().map(list));
            }
        });
        Self(receiver)
    }

    /// It blocks, and fails if the list cannot be read at first.
    pub fn of_archive(archive: Archive) -> io::Result<Self> {
        let read = move || ArchivedSettings::read(&archive).map(|kept| kept.map(|kept| kept.revoked));
        let (sender, receiver) = watch::channel(read().map_err(io::Error::other)?.unwrap_or_default());
        thread::Builder::new().name("revocations".into()).spawn(move || {
            let mut has_warned = false;
            while !sender.is_closed() {
                thread::sleep(ARCHIVE_READ_EVERY);
                let result = read().map(|list| publish(&sender, list));
                if !std::mem::replace(&mut has_warned, result.is_err())
                    && let Err(error) = result
                {
                    warn!("keeping the last list of revoked certificates: {error}");
                }
            }
        })?;
        Ok(Self(receiver))
    }

    pub fn cover(&self, holder: &Identity) -> bool {
        covers(&self.0.borrow(), holder)
    }

    /// Returns once [`cover`](Self::cover) gives this answer.
    pub async fn until(&self, holder: &Identity, is_revoked: bool) {
        if self.0.clone().wait_for(|list| covers(list, holder) == is_revoked).await.is_err() {
            std::future::pending().await
        }
    }
}

/// A node is shut out by its removal, and never because a client has its name.
fn covers(list: &Revoked, holder: &Identity) -> bool {
    holder.role != Role::Node && list.contains(&holder.name)
}

/// The last list stays while there is none, as when a node has set its disk aside, or a folder is not mounted.
fn publish(sender: &watch::Sender<Revoked>, list: Option<Revoked>) {
    if let Some(list) = list.filter(|list| *list != *sender.borrow()) {
        sender.send_replace(list);
    }
}
