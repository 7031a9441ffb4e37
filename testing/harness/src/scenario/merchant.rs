//! Stars among faults. No other load has a key that is busy enough at one coordinator, with enough ranges around it.

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::join_all;
use tessera_check::Mix;

use super::{LOAD, Stage};
use crate::clients::{Clients, Load};
use crate::cluster::{PATIENCE, eventually};
use crate::keys::{region, splits};
use crate::nemesis::{Fault, Nemesis};
use crate::operator::operate;

const EPISODES: usize = 4;
const CHANGES_PER_SECOND: u32 = 4;
const FAULTS: [Fault; 8] = {
    use Fault::*;
    [Kill, KillMajority, PowerCut, Pause, Isolate, OneWay, Loss, ResendFlood]
};

impl Stage<'_> {
    pub(super) async fn merchant(&self) -> Result<()> {
        let keys = region("harness-a", LOAD.rate);
        let mix = Mix { merchant: true, quiet_percent: 100, ..Mix::default() };
        let load = Load { rate: 100, clients: 256 };
        let clients = Clients::new(self.cluster.clone(), keys.clone(), load, mix, self.seed);
        self.fleet.found(7, 1, &Vec::from_iter(splits(&keys).take(1).chain(clients.balances()))).await?;
        self.cluster.map_where(|_| true, PATIENCE).await.context("no node has a map")?;

        let mut rng = Rng::with_seed(self.seed);
        let (mut nemesis, operator) = (Nemesis::new(self.fleet, &FAULTS, rng.fork()), rng.fork());
        let storm = async {
            for _ in 0..EPISODES {
                let coordinator = rng.usize(..self.fleet.machines.len());
                clients.ask_only(vec![coordinator]);
                self.await_stars(coordinator).await?;
                nemesis.episode(&clients).await?;
            }
            anyhow::Ok(())
        };
        let among_changes = async {
            tokio::select! {
                never = operate(self.cluster, &keys, CHANGES_PER_SECOND, operator) => never,
                end = storm => end,
            }
        };
        clients.work_during(among_changes).await?;
        self.close(&clients, &self.fleet.all()).await?;
        let stars = join_all(self.fleet.all().into_iter().map(|node| self.stars_of(node))).await;
        say!("the nodes have begun {} stars since their last starts", stars.iter().flatten().sum::<u64>());
        Ok(())
    }

    async fn stars_of(&self, node: usize) -> Option<u64> {
        self.cluster.nodes[node].report().await?.counters.get("star").copied()
    }

    async fn await_stars(&self, coordinator: usize) -> Result<()> {
        let before = self.stars_of(coordinator).await.unwrap_or(0);
        eventually("the merchant's transfers form a star", async || {
            ensure!(self.stars_of(coordinator).await > Some(before), "n{} has begun none", coordinator + 1);
            Ok(())
        })
        .await
    }
}
