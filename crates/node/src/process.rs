//! What lasts from one incarnation to the next.

use std::sync::Arc;

use tessera_map::{Map, Member, Standing};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tracing::{debug, info, warn};

use crate::folder::DataFolder;
use crate::inbox::Inbox;
use crate::peers::Peers;
use crate::{Archiver, Meters, Options, RevokedNames};

pub struct Process {
    /// Comes first, so that its threads end before the runtime does.
    pub peers: Peers<Inbox>,
    /// Runs the driver on the core thread, and the connections to peers while they have no other.
    pub runtime: Runtime,
    pub options: Options,
    pub folder: DataFolder,
    pub inbox: Arc<Inbox>,
    pub map: watch::Sender<Option<Map>>,
    pub revoked: Arc<RevokedNames>,
    pub meters: Arc<Meters>,
    pub archiver: Arc<Archiver>,
}

impl Process {
    /// Tells the rest of the process of a new map, or that there is none any more.
    pub fn publish(&self, map: Option<&Map>) {
        map.inspect(|map| _ = self.revoked.follow(map));
        self.peers.set_map(map);
        let previous = self.map.send_replace(map.cloned());
        let Some(map) = map else { return };
        let name = &self.options.config.profile.name;
        self.folder.fellows.lock().follow(map);
        self.folder.forget_exposed(|disk| !disk.may_come_back(map));
        if previous.is_some() {
            debug!(epoch = %map.epoch(), "new map");
        } else if let Some(member) = map.member_named(name) {
            info!(cluster = %format_args!("{:016x}", map.cluster().0), id = %member.id, epoch = %map.epoch(), "a member of the cluster");
            let (before, now) = (&member.profile.zone, &self.options.config.profile.zone);
            if before != now {
                warn!(
                    "this node's zone changes from {before} to {now}, and ranges that crowd a zone will move"
                );
            }
            if self.options.tls.is_some() && map.has_reused(name) {
                warn!(
                    "a removed node was also called {name}; if it had a certificate, replace the authority"
                );
            }
        }

        // A lost member is forgotten only when each range that it held has been filled elsewhere.
        let is_former_self =
            |member: &Arc<Member>| member.profile.name == *name && member.standing == Standing::Lost;
        self.folder.prune_if(|| map.member_named(name).is_some() && !map.members().any(is_former_self));
    }
}
