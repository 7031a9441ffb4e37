//! Nothing waits for a node that is away, and nothing piles up for it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use tessera_map::{Map, Range};
use tessera_model::Epoch;
use tokio::time::{Instant, sleep};

use super::Stage;
use crate::cluster::{MOMENT, PATIENCE, eventually};
use crate::fleet::Usage;
use crate::operator::operate;

const SLEEPER: usize = 0;
const EPOCHS: u64 = 1000;
const EPOCHS_PER_LINE: usize = 200;
/// After this many epochs, memory and disk stay within this share of the most that they were.
const EPOCHS_SETTLING: u64 = 400;
const LEVEL_PERCENT: u64 = 140;
/// A small node's journal may take this much before it goes round, however early that is.
const JOURNAL_MIB: u64 = 32;
/// A peer may report this often before a woken node has the newest map. On an idle machine that takes under five seconds.
const WAKING_REPORTS_MAX: u32 = 200;
const CHANGES_PER_SECOND: u32 = 100;
/// Requests gather in the sleeper's sockets for this long, and are the first thing that it sees.
const AMBUSH: Duration = Duration::from_millis(200);

impl Stage<'_> {
    pub(super) async fn frozen_node(&self) -> Result<()> {
        let (fleet, cluster, clients) = (self.fleet, self.cluster, self.open(7).await?);
        let (before, others) = (cluster.map(), fleet.all_but(&[SLEEPER]));
        let sleeper = fleet.member_on(&before, SLEEPER).context("the sleeper is no member")?;
        let story = async {
            clients.ask_only(others.clone());
            fleet.machines[SLEEPER].freeze();
            tokio::select! {
                never = operate(cluster, &clients.keys, CHANGES_PER_SECOND, Rng::with_seed(self.seed)) => never,
                end = self.watch_epochs_pass(before.epoch().0, &others) => end?,
            }
            let at_rest = |map: &Map| map.ranges().all(|range| range.step().is_none());
            let after = cluster.map_where(at_rest, PATIENCE).await.context("moves wait for the sleeper")?;
            // Splits and merges change how many ranges it holds, but only a move takes keys from it.
            let was_its =
                |range: &&Arc<Range>| before.held_by(sleeper).any(|old| old.span.overlaps(&range.span));
            let moved =
                after.ranges().filter(was_its).filter(|range| !range.holders().contains(&sleeper)).count();
            say!("every move has ended, and {moved} ranges have left the sleeper");
            ensure!(moved > 0, "none of its ranges moved");

            clients.ask_only(vec![SLEEPER]);
            sleep(AMBUSH).await;
            fleet.machines[SLEEPER].signal(Signal::CONT);
            let woken = Instant::now();
            self.watch_waking(after.epoch(), others[0]).await?;
            say!("woken, it had epoch {} after {} ms", after.epoch(), woken.elapsed().as_millis());
            clients.ask_only(fleet.all());
            sleep(AMBUSH * 5).await;
            Ok(())
        };
        clients.work_during(story).await?;
        self.close(&clients, &fleet.all()).await
    }

    /// Waits until the sleeper has the epoch. The reports of a peer are the measure, since they slow down
    /// with the machine, and go on whether the sleeper answers with an old map or not at all.
    async fn watch_waking(&self, newest: Epoch, peer: usize) -> Result<()> {
        let nodes = &self.cluster.nodes;
        let waking = eventually("the sleeper has the newest map", async || {
            let epoch = nodes[SLEEPER].report().await.context("it does not answer")?.epoch;
            ensure!(epoch >= newest.0, "it has epoch {epoch}");
            Ok(())
        });
        let reports = async {
            for _ in 0..WAKING_REPORTS_MAX {
                nodes[peer].report().await;
                sleep(MOMENT).await;
            }
        };
        tokio::select! {
            end = waking => end,
            () = reports => bail!("a peer reported {WAKING_REPORTS_MAX} times before the sleeper had the map"),
        }
    }

    /// Fails unless what the machines use has levelled off, and generations keep being retired.
    async fn watch_epochs_pass(&self, first: u64, machines: &[usize]) -> Result<()> {
        let (mut settling, mut maps) = (Usage::default(), Vec::new());
        for passed in (0..=EPOCHS).step_by(EPOCHS_PER_LINE) {
            let map = self.cluster.map_where(|map| map.epoch().0 >= first + passed, PATIENCE).await;
            let map = map.context("the map has stopped changing")?;
            let open: usize = map.ranges().map(|range| range.generations().count()).sum();
            let (ranges, usage) = (map.ranges().count(), self.fleet.usage(self.cluster, machines).await);
            say!("after {passed} epochs: {open} open generations in {ranges} ranges; {usage}");
            if passed <= EPOCHS_SETTLING {
                settling = settling.max(usage);
            }
            let is_level =
                |measure: fn(Usage) -> u64| measure(usage) * 100 <= measure(settling) * LEVEL_PERCENT;
            ensure!(is_level(|usage| usage.memory_mib), "memory is still growing; at first {settling}");
            ensure!(
                is_level(|usage| usage.disk_mib.max(JOURNAL_MIB)),
                "disk use is still growing; at first {settling}"
            );
            let earlier = maps.iter().rev().nth(1).into_iter().flat_map(Map::ranges);
            if let Some(old) =
                earlier.flat_map(|range| &range.closing).find(|old| map.generation(old.id).is_some())
            {
                bail!("generation {} has been closing for {} epochs", old.id, 2 * EPOCHS_PER_LINE);
            }
            maps.push(map);
        }
        Ok(())
    }
}
