//! Changes that are safe only while other members keep their disks.
//!
//! Two commands may each find that the other's node has some writes. The cluster lets one through, and the other checks again.

use anyhow::Result;
use tessera_api::pb::change_request::Change;
use tessera_map::Map;
use tessera_model::NodeId;

use super::Cluster;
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
}
