//! Without a majority Tessera refuses, keeps the trouble small, and goes on by itself afterwards.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use rustix::process::Signal;
use tessera_api::pb::{self, change_request::Change};
use tessera_check::Show;
use tessera_map::{Map, Range, Step};
use tessera_model::{Answer, Failure, Key, Operation, RangeId, Reply, Request, Transaction, Verdict};
use tokio::time::{Instant, sleep};

use super::Stage;
use crate::clients::Clients;
use crate::cluster::{PATIENCE, eventually};
use crate::keys::{fresh_id, home_in};
use crate::trial::Trial;

const OUTAGE: Duration = Duration::from_secs(4);
const PROBES: u32 = 40;
/// The joint step is short, and may be over before the nodes are stopped.
const TRIES_MAX: usize = 10;

pub(super) fn key_in(range: &Range, name: &str) -> Key {
    Key::new([&home_in(range), name.as_bytes()].concat())
}

pub(super) fn count_on(keys: &[Key]) -> Transaction {
    let operations = keys.iter().map(|key| Operation::Add(key.clone(), 1)).collect();
    Transaction { id: Some(fresh_id(keys[0].clone())), guards: vec![], operations }
}

impl Stage<'_> {
    pub(super) async fn lost_majority(&self) -> Result<()> {
        self.open(7).await?;
        self.cross_into_outage("killed", |index| self.fleet.machines[index].kill()).await?;
        self.cross_into_outage("paused", |index| self.fleet.machines[index].freeze()).await
    }

    async fn cross_into_outage(&self, how: &str, stop: impl Fn(usize)) -> Result<()> {
        let (cluster, map) = (self.cluster, self.cluster.map());
        let dead = map.ranges().next().context("there is no range")?;
        let stopped = self.fleet.machines_of(&map, dead)[..2].to_vec();
        let survives = |range: &&Arc<Range>| {
            !range.is_system()
                && !stopped.iter().all(|index| self.fleet.machines_of(&map, range).contains(index))
        };
        let living: Vec<_> = map.ranges().filter(survives).collect();
        let keys = [key_in(living[0], how), key_in(dead, how)];
        let (crossing, via) = (count_on(&keys), &cluster.nodes[self.fleet.all_but(&stopped)[0]]);

        stopped.iter().copied().for_each(stop);
        let began = Instant::now();
        let reply = via.ask(&Request::Transact(crossing.clone())).await;
        say!("with two replicas {how}, the transaction got {} after {:.0?}", Show(&reply), began.elapsed());
        ensure!(reply.is_err(), "a transaction was answered without a majority");

        let (others, began) = (living.iter().map(|range| key_in(range, "other")), Instant::now());
        let others = Request::Transact(count_on(&others.collect::<Vec<_>>()));
        eventually("other keys are written", async || Ok(via.ask(&others).await.map(drop)?)).await?;
        say!("one on other keys of {} ranges committed in {:.0?}", living.len(), began.elapsed());

        for machine in &self.fleet.machines {
            machine.signal(Signal::CONT);
            machine.start(false)?;
        }
        let outcome = cluster.insist(&Request::Close(crossing.id.context("a write has an id")?)).await?;
        let read = Transaction { operations: keys.map(Operation::Get).into(), ..Default::default() };
        let rows = cluster.insist(&Request::Transact(read)).await?;
        let (Answer::Recorded(outcome), Answer::Ran { results, .. }) = (&outcome, &rows) else {
            bail!("the answers are of the wrong kind: {outcome:?} and {rows:?}");
        };
        let expected = (outcome.verdict == Verdict::Committed).then_some(Some(1));
        for result in results {
            let found = result.entries.first().map(|(_, row)| row.value.integer());
            ensure!(found == expected, "the outcome is {outcome:?}, but the keys hold {results:?}");
        }
        say!("afterwards its outcome is {:?}, and both keys agree", outcome.verdict);
        cluster.rest(&self.fleet.all()).await
    }

    pub(super) async fn stalled_move(&self) -> Result<()> {
        let clients = self.open(7).await?;
        let range = self.cluster.map().range_of(&clients.keys.slot_start(0)).id;
        let story = async {
            'sets: for set in ["old", "new"] {
                for _ in 0..TRIES_MAX {
                    if self.stall_move(&clients, range, set).await? {
                        continue 'sets;
                    }
                }
                bail!("no move was caught in its joint step");
            }
            Ok(())
        };
        clients.work_during(story).await?;
        self.close(&clients, &self.fleet.all()).await
    }

    /// Returns whether the move was caught in its joint step.
    async fn stall_move(&self, clients: &Arc<Clients>, id: RangeId, set: &str) -> Result<bool> {
        let (fleet, cluster, before) = (self.fleet, self.cluster, self.cluster.map());
        let range = before.range(id).context("the range is gone")?;
        let step = |map: &Map| map.range(id).and_then(|range| range.step());
        let replicas = fleet.machines_of(&before, range);
        let (source, stayer, target) = (replicas[0], replicas[1], fleet.all_but(&replicas)[0]);
        let [from, to] = [source, target].map(|index| fleet.machines[index].name.clone());
        let change = Change::Move(pb::MoveRange { range: id.0, from, to, for_merge: false });
        let voting = |map: &Map| map.range(id).is_some_and(|now| now.current != range.current);
        let stopped = [stayer, if set == "old" { source } else { target }];
        let ask = eventually("the move is accepted", async || {
            ensure!(cluster.any().change(change.clone()).await, "it is refused");
            std::future::pending().await
        });
        let joint = tokio::select! {
            joint = cluster.map_where(voting, PATIENCE) => joint.context("the move never began")?.epoch(),
            Err(refusal) = ask => return Err(refusal),
        };
        stopped.iter().for_each(|&index| fleet.machines[index].freeze());
        let alive = fleet.all_but(&stopped);

        let probes = (0..PROBES).map(async |number| {
            sleep(OUTAGE * number / PROBES).await;
            let via = &cluster.nodes[alive[number as usize % alive.len()]];
            via.ask(&Request::Close(fresh_id(home_in(range)))).await
        });
        let replies = join_all(probes).await;
        let count = |test: &dyn Fn(&Reply) -> bool| replies.iter().filter(|reply| test(reply)).count();
        let committed =
            count(&|reply| matches!(reply, Ok(Answer::Recorded(outcome)) if outcome.epoch >= joint));
        let refused = count(&|reply| *reply == Err(Failure::Aborted));
        Trial { fleet, clients, sound: alive.clone(), alive }.run().await?;
        let caught = step(&cluster.map()) == Some(Step::Joint);
        ensure!(!caught || committed == 0, "{committed} committed without a majority of the {set} set");

        fleet.machines.iter().for_each(|machine| machine.signal(Signal::CONT));
        let woken = Instant::now();
        cluster.insist(&Request::Close(fresh_id(home_in(range)))).await?;
        let committing = woken.elapsed();
        let after =
            cluster.map_where(|map| step(map).is_none(), PATIENCE).await.context("the move never ends")?;
        if caught {
            let arrived =
                after.range(id).is_some_and(|range| fleet.machines_of(&after, range).contains(&target));
            ensure!(refused > 0, "nothing was refused without a majority of the {set} set");
            ensure!(arrived, "the move did not go on to its target");
            say!(
                "without a majority of the {set} set the move waited, and {refused} of {PROBES} transactions were refused outright"
            );
            say!(
                "with it back, one committed in {committing:.0?} and the move ended in {:.0?}",
                woken.elapsed()
            );
        }
        Ok(caught)
    }
}
