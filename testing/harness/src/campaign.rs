//! A run of any length, in *rounds* that are judged one by one, so that memory and disk stay bounded.
//!
//! Rounds use two regions of keys in turn. What one round leaves lies untouched through the next,
//! is compared with what it was, and is deleted.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use tessera_check::{Keys, Mix};
use tessera_map::Map;
use tokio::time::{Instant, sleep};

use crate::archive::{self, Archive};
use crate::clients::{Clients, Load};
use crate::cluster::{Cluster, PATIENCE};
use crate::deck::Deck;
use crate::fleet::Fleet;
use crate::keys::{region, splits};
use crate::nemesis::{Fault, Nemesis};
use crate::operator::operate;

/// Impatient enough to act within a round.
const AUTOPILOT: &str = "settings --autopilot on --repair-after 2s --merge-after 5s --range-size 3MiB";

#[derive(Clone, clap::Args)]
pub struct Options {
    /// No round begins after this
    #[arg(long, default_value = "2m", value_name = "DURATION", value_parser = humantime::parse_duration)]
    time: Duration,
    /// How long the load runs before each check
    #[arg(long, default_value = "20s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    round: Duration,
    #[command(flatten)]
    load: Load,
    /// Changes of the map that are asked for each second
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u32).range(1..))]
    changes: u32,
}

pub struct Campaign<'a> {
    pub options: &'a Options,
    pub cluster: &'a Arc<Cluster>,
    pub folder: &'a Path,
    pub seed: u64,
}

impl Campaign<'_> {
    fn regions(&self) -> [Keys; 2] {
        ["harness-a", "harness-b"].map(|prefix| region(prefix, self.options.load.rate))
    }

    pub async fn with_faults(&self, fleet: &Fleet, faults: &[Fault]) -> Result<()> {
        let splits: Vec<_> = self.regions().iter().flat_map(splits).collect();
        fleet.found(fleet.machines.len(), 1, &splits).await?;
        let nemesis = Nemesis::new(fleet, faults, Rng::with_seed(!self.seed));
        self.run(Some(nemesis), faults).await
    }

    pub async fn without_faults(&self) -> Result<()> {
        self.run(None, &[]).await
    }

    async fn run(&self, mut nemesis: Option<Nemesis<'_>>, faults: &[Fault]) -> Result<()> {
        let deck = |kind: fn(Fault) -> bool| Deck::new(faults.iter().copied().filter(|&fault| kind(fault)));
        let (mut mix_ups, mut damages) = (deck(Fault::is_mix_up), deck(Fault::is_damage));
        let Self { options, cluster, .. } = self;
        cluster.map_where(|_| true, PATIENCE).await.context("no node has a map")?;
        let ballast = Archive::ballast(cluster).await?;
        let (mut rng, mut left_behind) = (Rng::with_seed(self.seed), None::<Archive>);
        let last_start = Instant::now() + options.time;
        for (round, keys) in (1..).zip(self.regions().iter().cycle()) {
            archive::clear(cluster, &keys.span()).await?;
            say!("round {round}");
            let mix = if round % 3 == 0 { Mix::draw(&mut rng) } else { Mix::default() };
            let clients = Clients::new(Arc::clone(cluster), keys.clone(), options.load, mix, rng.u64(..));
            let piloted = nemesis.as_ref().map(|nemesis| nemesis.fleet).filter(|_| round % 4 == 0);
            if let Some(fleet) = piloted {
                say!("the autopilot is on");
                fleet.configure(AUTOPILOT).await?;
            }
            let (before, mix_up, damage) = (cluster.map(), mix_ups.deal(&mut rng), damages.deal(&mut rng));
            let storm = async {
                tokio::select! {
                    never = operate(cluster, keys, options.changes, rng.fork()) => never,
                    end = self.storm(&clients, nemesis.as_mut(), mix_up, damage, &before) => end,
                }
            };
            clients.work_during(clients.read_snapshots_during(storm)).await?;

            say!("checking");
            let outcomes = clients.judge(self.folder).await?;
            ensure!(!outcomes.is_empty(), "nothing was written");
            let left = Archive::take(cluster, keys.span(), outcomes).await?;
            if let Some(fleet) = piloted {
                fleet.configure("settings --autopilot paused").await?;
            }
            match &mut nemesis {
                Some(nemesis) => nemesis.make_good(cluster, &before).await?,
                None => cluster.rest(&cluster.all()).await?,
            }
            for archive in left_behind.replace(left).iter().chain([&ballast]) {
                archive.verify(cluster).await?;
            }
            let tally = &cluster.tally;
            let (calls, faults, moves) =
                (tally.total("calls"), tally.total("faults"), tally.get("changes", "moves"));
            say!("round {round} kept every promise; so far {calls} calls, {faults} faults, {moves} moves");
            if let Some(nemesis) = &nemesis {
                say!("  {}", nemesis.fleet.usage(cluster, &cluster.all()).await);
            }
            if Instant::now() >= last_start {
                break;
            }
        }
        if let Some(nemesis) = &nemesis {
            say!("proving all seals");
            nemesis.fleet.command("check --dry-run", nemesis.fleet.all()).await?;
        }
        Ok(())
    }

    async fn storm(
        &self,
        clients: &Arc<Clients>,
        nemesis: Option<&mut Nemesis<'_>>,
        mix_up: Option<Fault>,
        mut damage: Option<Fault>,
        before: &Map,
    ) -> Result<()> {
        let length = self.options.round;
        let Some(nemesis) = nemesis else {
            sleep(length).await;
            return Ok(());
        };
        if let Some(fault) = mix_up {
            nemesis.mix_up(clients, fault).await?;
        }
        let (began, damage_after) = (Instant::now(), length.mul_f64(nemesis.rng.f64()));
        while began.elapsed() < length {
            nemesis.episode(clients).await?;
            if let Some(fault) = damage.take_if(|_| began.elapsed() >= damage_after) {
                nemesis.damage(clients, fault, before).await?;
                // However late in the round it is, the damaged node meets other faults before its verdict.
                nemesis.episode(clients).await?;
            }
        }
        nemesis.end_storm();
        Ok(())
    }
}
