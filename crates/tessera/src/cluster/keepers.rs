//! Changes that are safe only while other members keep their disks.
//!
//! Two commands may each find that the other's node has some writes. The cluster lets one through, and the other checks again.

use anyhow::Result;
use futures_util::{StreamExt, stream};
use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tessera_map::Map;
use tessera_model::NodeId;
use tonic::Status;

use super::currency::map_after_a_read;
use super::{Admin, CALLS_AT_ONCE, Cluster, PATIENCE, ask};
use crate::exit::Exit;

/// The members on whose disks a check may have counted.
#[derive(Default)]
pub struct Keepers(Vec<NodeId>);

impl Keepers {
    pub fn all_but(cluster: &Cluster, leavers: &[NodeId]) -> Self {
        Self(cluster.present().map(|member| member.id).filter(|node| !leavers.contains(node)).collect())
    }

    pub(super) fn numbers(&self) -> Vec<u32> {
        self.0.iter().map(|node| node.0).collect()
    }
}

impl Cluster {
    /// As [`Cluster::change`], if the check passes.
    pub async fn change_if(
        &mut self,
        check: impl AsyncFn(&Self) -> Result<Keepers>,
        change: Change,
        made: impl Fn(&Map) -> bool,
    ) -> Result<()> {
        loop {
            let keepers = check(self).await?;
            let failure = match self.change_beside(&keepers, change.clone(), &made).await {
                Err(error) if !keepers.0.is_empty() => error,
                ended => return ended,
            };
            match Exit::of(&failure) {
                // The node that has refused has the map that says why.
                Some(Exit::Refused) => {
                    self.next_followed = None;
                    self.refresh().await;
                }
                // The node that was asked may be the keeper that went. The map lacks the change, which has then lapsed.
                Some(Exit::Unknown) => {}
                _ => return Err(failure),
            }
            if keepers.0.iter().all(|&node| self.map.is_present(node)) {
                return Err(failure);
            }
        }
    }

    /// A node of release 0.8.0 ignores keepers. Unless the followed node can find writes, as later ones do, this turns to a
    /// keeper at one of these addresses that can, and that is not cut off.
    pub(super) async fn turn_to_one_that_heeds(
        &mut self,
        keepers: &[u32],
        allowed: &[String],
    ) -> Result<(), Status> {
        let find = async |admin: &mut Admin| admin.find_writes(pb::FindWritesRequest::default()).await;
        if ask(&self.address, PATIENCE, find).await.is_ok() {
            return Ok(());
        }
        let keepers = self.present().filter(|member| keepers.contains(&member.id.0));
        let addresses = keepers.map(|member| member.profile.client_address.to_string());
        let addresses = Vec::from_iter(addresses.filter(|address| allowed.contains(address)));
        let find_and_read = async |admin: &mut Admin| {
            find(admin).await?;
            map_after_a_read(admin).await
        };
        let mut answers = stream::iter(addresses)
            .map(async |address| ask(&address, PATIENCE, &find_and_read).await.map(|_| address))
            .buffer_unordered(CALLS_AT_ONCE);
        while let Some(answer) = answers.next().await {
            if let Ok(address) = answer {
                self.address = address;
                return Ok(());
            }
        }
        Err(Status::failed_precondition(
            "no node that knows of unshipped writes reaches the system range; try again",
        ))
    }
}
