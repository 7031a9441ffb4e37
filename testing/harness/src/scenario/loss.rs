//! Bad links slow conflicting transactions to a crawl. What cannot be served must then be refused,
//! or the queue outgrows every call's patience.

use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use tessera_check::Mix;
use tokio::time::{Instant, sleep};

use super::Stage;
use crate::clients::{Clients, Load};
use crate::cluster::PATIENCE;
use crate::keys::{region, splits};
use crate::network::Flaw;
use crate::operator::operate;
use crate::trial::Trial;

/// As in a campaign.
const LOAD: Load = Load { rate: 1000, clients: 4096 };
const CHANGES_PER_SECOND: u32 = 6;
/// The worst that a campaign deals.
const LOSS: Flaw = Flaw::Loss(19);
const TRIALS: usize = 6;
const PAUSE: Duration = Duration::from_secs(3);

impl Stage<'_> {
    pub(super) async fn lossy_majority(&self) -> Result<()> {
        let (fleet, cluster, keys) = (self.fleet, self.cluster, region("harness-a", LOAD.rate));
        fleet.found(fleet.machines.len(), 1, &splits(&keys).collect::<Vec<_>>()).await?;
        let map = cluster.map_where(|_| true, PATIENCE).await.context("no node has a map")?;
        let replicas = fleet.machines_of(&map, map.range_of(&keys.slot_start(0)));
        let (dead, lossy) = replicas.split_at(1);
        let clients = Clients::new(cluster.clone(), keys, LOAD, Mix::default(), self.seed);
        let trials = async {
            sleep(PAUSE).await;
            fleet.machines[dead[0]].kill();
            fleet.network.spoil_both_ways(lossy, &fleet.all(), LOSS);
            for _ in 0..TRIALS {
                sleep(PAUSE).await;
                let (began, sound) = (Instant::now(), fleet.all_but(dead));
                Trial { fleet, clients: &clients, sound: sound.clone(), alive: sound.clone() }.run().await?;
                say!("a trial took {:.1?}; {}", began.elapsed(), fleet.usage(cluster, &sound).await);
            }
            anyhow::Ok(())
        };
        let story = async {
            tokio::select! {
                never = operate(cluster, &clients.keys, CHANGES_PER_SECOND, Rng::with_seed(self.seed)) => never,
                end = trials => end,
            }
        };
        clients.work_during(story).await?;
        fleet.network.heal();
        fleet.machines[dead[0]].start(false)?;
        self.close(&clients, &fleet.all()).await
    }
}
