//! However many requests wait for a range without a majority, the other ranges go on.
//!
//! It is judged by order, and not by time: the others must commit while the crowd is still waiting.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use rustix::process::Signal;
use tessera_client::{Client, Options, Transaction};
use tessera_map::Range;
use tessera_model::{Failure, Key, Request};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Stage;
use super::majority::{count_on, key_in};
use crate::cluster::{MOMENT, PATIENCE, eventually};

/// More than an idle node has room for, at full size too.
const CROWD: usize = 1000;
const CLIENT_PLACES: usize = 64;

impl Stage<'_> {
    pub(super) async fn crowded_outage(&self) -> Result<()> {
        self.open(7).await?;
        let (fleet, map) = (self.fleet, self.cluster.map());
        let dead = map.ranges().next().context("there is no range")?;
        let [first, second, survivor, ..] = fleet.machines_of(&map, dead)[..] else {
            bail!("the range has too few replicas");
        };
        let survives = |range: &&Arc<Range>| {
            !range.is_system()
                && ![first, second].iter().all(|index| fleet.machines_of(&map, range).contains(index))
        };
        let living: Vec<_> = map.ranges().filter(survives).map(|range| key_in(range, "other")).collect();
        let options = Options { open_max: CLIENT_PLACES, timeout: PATIENCE * 2, ..Options::default() };
        let client = Client::connect_with(&fleet.addresses, options).await?;
        self.cluster.serving(&fleet.all()).await?;

        [first, second].iter().for_each(|&index| fleet.machines[index].freeze());
        self.crowd_node(survivor, dead, &living).await?;
        crowd_client(&client, dead, &living).await?;
        fleet.machines.iter().for_each(|machine| machine.signal(Signal::CONT));
        self.cluster.insist(&Request::Transact(count_on(&[key_in(dead, "after")]))).await?;
        self.cluster.rest(&fleet.all()).await
    }

    async fn crowd_node(&self, via: usize, dead: &Range, living: &[Key]) -> Result<()> {
        let (node, timed_out) = (&self.cluster.nodes[via], AtomicUsize::new(0));
        let crowd = (0..CROWD).map(async |number| {
            let reply = node.ask(&Request::Transact(count_on(&[key_in(dead, &number.to_string())]))).await;
            timed_out.fetch_add(usize::from(reply == Err(Failure::Unknown)), Relaxed);
            reply.is_ok()
        });
        let others = async {
            sleep(MOMENT * 5).await;
            let others = Request::Transact(count_on(living));
            eventually("other keys are written", async || Ok(node.ask(&others).await.map(drop)?)).await?;
            anyhow::Ok(timed_out.load(Relaxed))
        };
        let (answered, gone_before) = tokio::join!(join_all(crowd), others);
        ensure!(!answered.contains(&true), "a transaction was answered without a majority");
        ensure!(gone_before? == 0, "n{} refused other ranges until its calls timed out", via + 1);
        say!("other ranges committed on n{} while {} calls waited there", via + 1, timed_out.into_inner());
        Ok(())
    }
}

/// The crowd's deadline is later than the end of any wait, so only being displaced frees a place in time.
async fn crowd_client(client: &Client, dead: &Range, living: &[Key]) -> Result<()> {
    let mut crowd = JoinSet::new();
    for key in living {
        for number in 0..2 * CLIENT_PLACES {
            let (client, key) = (client.clone(), key_in(dead, &format!("client{number}")));
            crowd.spawn(async move { client.transact(Transaction::new().add(&*key, 1)).await });
        }
        sleep(MOMENT).await;
        let write = async || Ok(client.transact(Transaction::new().add(&**key, 1)).await.map(drop)?);
        eventually("a crowded client writes to another range", write).await?;
    }
    say!("a client with all its places taken wrote to {} other ranges", living.len());
    Ok(())
}
