//! Progress with a majority, and refusal without one, tried while the faults are still in force.
//! They stay in force until the trial ends, so a cluster cannot pass by sitting them out.
//!
//! The probe of one range closes a fresh id whose home is there. That takes a durable vote of a
//! quorum, and conflicts with nothing, so trouble on other ranges is no excuse. But it needs next to no room on a disk.
//! So while every range has a majority, each must also take a payment.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use tessera_api::pb::change_request::Change;
use tessera_map::{Map, Range};
use tessera_model::{Answer, Failure, Key, Operation, Reply, Request, Scan, Span, Transaction};
use tokio::time::{Instant, timeout};

use crate::clients::Clients;
use crate::cluster::{Cluster, eventually};
use crate::fleet::Fleet;
use crate::keys::{fresh_id, home_in};
use crate::node::ADMIN_TIMEOUT;

/// How long a range without a majority is given to commit something.
const TEMPTATION: Duration = Duration::from_millis(500);
const SCANS_MAX: usize = 32;

pub struct Trial<'a> {
    pub fleet: &'a Fleet,
    pub clients: &'a Arc<Clients>,
    /// Machines that work, however slowly, and all reach each other.
    pub sound: Vec<usize>,
    /// Machines that may be able to vote.
    pub alive: Vec<usize>,
}

impl Trial<'_> {
    pub async fn run(&self) -> Result<()> {
        let map = self.cluster().map();
        let ranges: Vec<_> = map.ranges().filter(|range| !range.is_system()).collect();
        tokio::try_join!(
            try_join_all(ranges.iter().map(|range| self.refuses(&map, range))),
            try_join_all(ranges.iter().map(|range| self.commits(home_in(range)))),
            self.carries_on(&map),
            try_join_all(ranges.iter().map(|range| self.pays(home_in(range)))),
        )?;
        Ok(())
    }

    fn cluster(&self) -> &Cluster {
        &self.clients.cluster
    }

    fn has_majority(&self, map: &Map, range: &Range) -> bool {
        let sound = |node| self.fleet.machine_of(map, node).is_some_and(|index| self.sound.contains(&index));
        range.generations().all(|generation| generation.quorum(sound))
    }

    async fn probe(&self, via: usize, home: Key) -> Reply {
        self.cluster().nodes[via].ask(&Request::Close(fresh_id(home))).await
    }

    async fn refuses(&self, map: &Map, range: &Range) -> Result<()> {
        let Some(&via) = fastrand::choice(&self.alive) else { return Ok(()) };
        let reached = self.fleet.network.reach(via, &self.alive);
        let may_vote = |node| self.fleet.machine_of(map, node).is_some_and(|index| reached.contains(&index));
        // A coordinator with an older map may stamp a generation that is still closing.
        if range.generations().any(|generation| generation.quorum(may_vote)) {
            return Ok(());
        }
        if let Ok(Ok(Answer::Recorded(outcome))) = timeout(TEMPTATION, self.probe(via, home_in(range))).await
        {
            let stamped = self.cluster().map_where(|map| map.epoch() >= outcome.epoch, TEMPTATION).await;
            if stamped.is_none_or(|map| map.range(range.id).is_some_and(|same| **same == *range)) {
                bail!("n{} committed without a majority, reaching only {reached:?} for {range:?}", via + 1);
            }
        }
        self.cluster().tally.add("trials", "a range refuses");
        Ok(())
    }

    async fn commits(&self, home: Key) -> Result<()> {
        eventually(&format!("the range of {home:?}, which has a majority, commits"), async || {
            let map = self.cluster().map();
            if self.has_majority(&map, map.range_of(&home)) {
                let via = *fastrand::choice(&self.sound).context("no machine is sound")?;
                self.probe(via, home.clone()).await.with_context(|| format!("asked n{}", via + 1))?;
                self.cluster().tally.add("trials", "a range commits");
            }
            Ok(())
        })
        .await
    }

    /// The money goes to a key that no workload has, and which is deleted in the same transaction, so no scan finds it.
    /// But scans cover it, and where they crawl, the clients' writers may take all the room behind them, time after time.
    /// Progress is the cluster's (promise 7), so one of their payments counts too, if it began after this one was refused as overload.
    async fn pays(&self, home: Key) -> Result<()> {
        let (account, refused_at) = (Key::new([&home[..], b"\0trial"].concat()), OnceCell::new());
        eventually(&format!("the range of {home:?} takes a payment, since all have a majority"), async || {
            let map = self.cluster().map();
            if map.ranges().all(|range| self.has_majority(&map, range)) {
                let via = *fastrand::choice(&self.sound).context("no machine is sound")?;
                let operations = vec![Operation::Add(account.clone(), 1), Operation::Delete(account.clone())];
                let payment = Transaction { id: Some(fresh_id(home.clone())), guards: vec![], operations };
                let reply = self.cluster().nodes[via].ask(&Request::Transact(payment)).await;
                let is_crowded_out = reply == Err(Failure::Overloaded)
                    && self
                        .clients
                        .have_paid_into(&map.range_of(&home).span, *refused_at.get_or_init(Instant::now));
                if !is_crowded_out {
                    reply.with_context(|| format!("asked n{}", via + 1))?;
                }
                self.cluster().tally.add("trials", "a range takes a payment");
            }
            Ok(())
        })
        .await
    }

    /// With a majority everywhere nothing may stay in doubt, and the map must go on changing. One read shows the
    /// first for good, so a change that fails does not call for another.
    async fn carries_on(&self, before: &Map) -> Result<()> {
        let has_read = Cell::new(false);
        eventually("the cluster, which has a majority in every range, carries on", async || {
            let map = self.cluster().map();
            if !map.ranges().all(|range| self.has_majority(&map, range)) {
                return Ok(());
            }
            let mut closing = before.ranges().flat_map(|range| &range.closing);
            if let Some(generation) = closing.find(|generation| map.generation(generation.id).is_some()) {
                bail!("generation {} is not retired", generation.id);
            }
            let via = *fastrand::choice(&self.sound).context("no machine is sound")?;
            has_read.set(has_read.get() || self.clients.call(via, &self.read_behind_all_writes()).await);
            ensure!(has_read.get(), "n{} cannot read", via + 1);
            let (change, watch) = (Change::Configure(Default::default()), self.fleet.stopwatch());
            let changed =
                self.cluster().nodes[via].change_before(change, watch.wait_for(ADMIN_TIMEOUT)).await;
            ensure!(changed, "n{} cannot change the map", via + 1);
            self.cluster().tally.add("trials", "the cluster carries on");
            Ok(())
        })
        .await
    }

    fn read_behind_all_writes(&self) -> Request {
        let keys = &self.clients.keys;
        let scan = |slot| {
            let span = Span { start: keys.slot_start(slot), end: keys.slot_start(slot + 1) };
            Operation::Scan(Scan { span, limit: 1, reverse: false })
        };
        let operations = (0..keys.slots).step_by(keys.slots.div_ceil(SCANS_MAX)).map(scan).collect();
        Request::Transact(Transaction { operations, ..Default::default() })
    }
}
