//! Scripted stories on real processes. Each fails on a wrong answer or a wait without end. How long
//! things took is only printed, since that depends on the machine.

mod absence;
mod bad_blocks;
mod crowd;
mod loss;
mod majority;
mod merchant;
mod turnover;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tessera_check::Mix;

use crate::clients::{Clients, Load};
use crate::cluster::{Cluster, PATIENCE};
use crate::fleet::Fleet;
use crate::keys::{region, splits};

const LOAD: Load = Load { rate: 300, clients: 32 };

#[derive(Clone, Copy, Debug, strum::EnumIter, strum::Display, clap::ValueEnum)]
#[strum(serialize_all = "kebab-case")]
pub enum Scenario {
    /// A transaction crosses into a range that has lost two replicas of three
    LostMajority,
    /// A range without a majority gets more requests than a node or a client has room for
    CrowdedOutage,
    /// A move loses the majority of its old set, and then one of its new set
    StalledMove,
    /// One replica is dead, and the other two have links that keep breaking
    LossyMajority,
    /// Five ranges a second move while a coordinator hears of everything late
    OldMap,
    /// Every founder is replaced and switched off
    Replacement,
    /// A node sleeps through a thousand epochs
    FrozenNode,
    /// Every replica of a range has bad blocks, in different rows, and more come while one is refilled
    BadBlocks,
    /// One account's transfers form stars, while nodes fail and ranges move
    Merchant,
}

pub struct Stage<'a> {
    pub fleet: &'a Fleet,
    pub cluster: &'a Arc<Cluster>,
    pub folder: &'a Path,
    pub seed: u64,
}

impl Scenario {
    pub fn machines(self) -> usize {
        if let Self::Replacement = self { 10 } else { 7 }
    }

    pub async fn play(self, stage: &Stage<'_>) -> Result<()> {
        match self {
            Self::LostMajority => stage.lost_majority().await,
            Self::CrowdedOutage => stage.crowded_outage().await,
            Self::StalledMove => stage.stalled_move().await,
            Self::LossyMajority => stage.lossy_majority().await,
            Self::OldMap => stage.old_map().await,
            Self::Replacement => stage.replacement().await,
            Self::FrozenNode => stage.frozen_node().await,
            Self::BadBlocks => stage.bad_blocks().await,
            Self::Merchant => stage.merchant().await,
        }
    }
}

impl Stage<'_> {
    /// Founds a cluster, with four ranges for the benchmark's accounts and four for the clients' keys.
    async fn open(&self, founders: usize) -> Result<Arc<Clients>> {
        let keys = region("harness-a", LOAD.rate);
        self.fleet.found(founders, 4, &splits(&keys).collect::<Vec<_>>()).await?;
        self.cluster.map_where(|_| true, PATIENCE).await.context("no node has a map")?;
        Ok(Clients::new(self.cluster.clone(), keys, LOAD, Mix::default(), self.seed))
    }

    async fn close(&self, clients: &Arc<Clients>, machines: &[usize]) -> Result<()> {
        clients.judge(self.folder).await?;
        self.cluster.rest(machines).await
    }
}
