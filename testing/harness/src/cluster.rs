//! A cluster from outside: its nodes' public services, and every map that they show.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tessera_api::pb::change_request::Change;
use tessera_api::{decode_map, is_moving, pb};
use tessera_map::{Map, Range, Standing, Step};
use tessera_model::{Answer, Epoch, Failure, Request};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::node::Node;
use crate::tally::Tally;

/// Only ends a wait that would never end. Nothing here judges speed.
pub const PATIENCE: Duration = Duration::from_secs(90);
pub const MOMENT: Duration = Duration::from_millis(20);
const EPOCHS_REMEMBERED: usize = 100_000;

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub tally: Tally,
    newest: watch::Sender<Option<Map>>,
    /// Each epoch's hash, and the node that showed it first.
    hashes: Mutex<BTreeMap<Epoch, (u64, usize)>>,
}

/// Tries until the attempt gives no reason to wait, and fails with its last one.
pub async fn eventually<F: Future<Output = Result<()>>>(what: &str, attempt: impl Fn() -> F) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(MOMENT).await,
            end => return end.with_context(|| format!("waited {PATIENCE:?} in vain until {what}")),
        }
    }
}

impl Cluster {
    pub fn new(addresses: &[String]) -> Result<Self> {
        let nodes = addresses.iter().map(|address| Node::new(address)).collect::<Result<_>>()?;
        Ok(Self { nodes, tally: Tally::default(), newest: Default::default(), hashes: Default::default() })
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    pub fn any(&self) -> &Node {
        &self.nodes[fastrand::usize(..self.nodes.len())]
    }

    /// The newest that any node has shown.
    pub fn map(&self) -> Map {
        self.newest.borrow().clone().expect("a run begins by waiting for a map")
    }

    pub async fn map_where(&self, test: impl Fn(&Map) -> bool, patience: Duration) -> Option<Map> {
        let mut maps = self.newest.subscribe();
        timeout(patience, maps.wait_for(|map| map.as_ref().is_some_and(&test))).await.ok()?.ok()?.clone()
    }

    /// Follows every node's map, and returns only if two of one epoch differ.
    pub async fn watch(&self) -> Result<()> {
        try_join_all((0..self.nodes.len()).map(|index| self.follow(index))).await.map(drop)
    }

    async fn follow(&self, index: usize) -> Result<()> {
        let (mut admin, mut known_epoch) = (self.nodes[index].admin.clone(), 0);
        loop {
            let Ok(status) = admin.status(pb::StatusRequest { known_epoch, wait_ms: 1000 }).await else {
                known_epoch = 0;
                sleep(MOMENT).await;
                continue;
            };
            known_epoch = status.get_ref().epoch;
            if !status.get_ref().map.is_empty() {
                self.compare(decode_map(&status.get_ref().map)?, index)?;
            }
        }
    }

    fn compare(&self, map: Map, index: usize) -> Result<()> {
        let (mut hashes, epoch) = (self.hashes.lock(), map.epoch());
        let (hash, first) = *hashes.entry(epoch).or_insert((map.hash(), index));
        ensure!(hash == map.hash(), "n{} and n{} have different maps of epoch {epoch}", first + 1, index + 1);
        if hashes.len() > EPOCHS_REMEMBERED {
            hashes.pop_first();
        }
        if self.newest.borrow().as_ref().is_none_or(|newest| newest.epoch() < epoch) {
            let before = self.newest.send_replace(Some(map.clone()));
            let ranges = before.iter().flat_map(Map::ranges);
            ranges.filter_map(|range| finished(range, &map)).for_each(|what| self.tally.add("changes", what));
        }
        Ok(())
    }

    /// Sends the request to one node after another until it is answered.
    pub async fn insist(&self, request: &Request) -> Result<Answer> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            match self.any().ask(request).await {
                Ok(answer) => return Ok(answer),
                Err(failure) if failure == Failure::IdExpired || Instant::now() > deadline => {
                    bail!("no answer to {:.300}: {failure}", tessera_check::Show(request).to_string())
                }
                Err(_) => sleep(MOMENT).await,
            }
        }
    }

    /// Waits until these nodes serve, with nothing else asked of them.
    pub async fn serving(&self, nodes: &[usize]) -> Result<()> {
        eventually("all nodes serve", async || {
            for &index in nodes {
                let serving = self.nodes[index].report().await.is_some_and(|report| report.serving);
                ensure!(serving, "n{} does not", index + 1);
            }
            Ok(())
        })
        .await
    }

    /// Waits until every change has ended, and each of these nodes has the newest map, holds just what
    /// that gives it, and has forgotten every attempt.
    pub async fn rest(&self, nodes: &[usize]) -> Result<()> {
        eventually("the cluster is at rest", async || {
            let map = self.map();
            for member in map.members().filter(|member| member.standing == Standing::Draining) {
                self.any().change(Change::Activate(member.profile.name.clone())).await;
            }
            for &index in nodes {
                let report = self.nodes[index].report().await;
                let report = report.with_context(|| format!("n{} does not answer", index + 1))?;
                is_at_rest(&report, &map).with_context(|| report.name.clone())?;
            }
            ensure!(!map.ranges().any(|range| is_moving(&map, range)), "a range is still changing");
            ensure!(map.members().all(|member| member.standing.stays()), "a member is lost or draining");
            Ok(())
        })
        .await
    }

    /// What each node has to say for itself, for whoever must find the fault.
    pub async fn describe(&self) -> Result<String> {
        let mut text = String::new();
        if let Some(map) = self.newest.borrow().clone() {
            writeln!(text, "epoch {}", map.epoch())?;
            for member in map.members() {
                writeln!(text, "member {} is {}, {:?}", member.id, member.profile.name, member.standing)?;
            }
            map.ranges().try_for_each(|range| writeln!(text, "{range:?}"))?;
        }
        let accounts = self.nodes.iter().map(async |node| tokio::join!(node.report(), node.stuck()));
        for (report, stuck) in join_all(accounts).await {
            let Some(mut report) = report else { continue };
            let ranges = std::mem::take(&mut report.ranges);
            report.counters.retain(|_, count| *count > 0);
            writeln!(text, "\n{report:?}")?;
            ranges.iter().try_for_each(|range| writeln!(text, "  {range:?}"))?;
            stuck.iter().flatten().try_for_each(|attempt| writeln!(text, "  {attempt:?}"))?;
        }
        Ok(text)
    }
}

fn is_at_rest(report: &pb::ReportResponse, map: &Map) -> Result<()> {
    ensure!(report.serving, "it does not serve");
    ensure!(report.epoch == map.epoch().0, "it has epoch {}, not {}", report.epoch, map.epoch());
    let member = map.member_named(&report.name).context("it is no member")?;
    for range in &report.ranges {
        let held = map.held_by(member.id).any(|held| held.id.0 == range.range);
        let idle = range.condition() == pb::Condition::Current && range.records == 0;
        ensure!(held && idle && range.waits_for.is_empty(), "it has {range:?}");
    }
    ensure!(report.ranges.len() == map.held_by(member.id).count(), "it lacks a range");
    Ok(())
}

/// The change of the range that the later map has retired.
fn finished(range: &Range, later: &Map) -> Option<&'static str> {
    let retired = later.generation(range.closing.first()?.id).is_none();
    Some(match range.step().filter(|_| retired)? {
        Step::New if range.movement.as_ref()?.turned_back => "moves turned back",
        Step::New => "moves",
        Step::Splitting => "splits",
        Step::Merging => "merges",
        Step::Copying | Step::Joint => return None,
    })
}
