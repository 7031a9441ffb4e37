//! Damage that does not wait for the repair of the last. Every row keeps a copy, so the range must come back by itself.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use tessera_api::pb::Condition;
use tessera_model::{Key, RangeId, Row};
use tokio::time::sleep;

use super::Stage;
use crate::archive::Archive;
use crate::cluster::{PATIENCE, eventually};
use crate::damage::{files_in, flip, was_repaired};
use crate::machine::Machine;
use crate::shim::Dial;

/// Long enough for the others to have forgotten writes that a node lacks.
const ABSENCE: Duration = Duration::from_secs(3);
const OUTAGE: Duration = Duration::from_secs(1);
/// Of a random value, and so in no other row. Compression leaves them as they are.
const TELLTALE: std::ops::Range<usize> = 500..516;

impl Stage<'_> {
    pub(super) async fn bad_blocks(&self) -> Result<()> {
        let (fleet, cluster, clients) = (self.fleet, self.cluster, self.open(7).await?);
        let ballast = Archive::ballast(cluster).await?;
        // So far apart that no block has two of them.
        let rows: Vec<_> = ballast.rows().iter().skip(400).step_by(800).collect();
        let map = cluster.map();
        let range = map.range_of(&rows[0].0);
        let replicas = fleet.machines_of(&map, range);
        let [lost, current, straggler] = [0, 1, 2].map(|index| &fleet.machines[replicas[index]]);
        let rng = &mut Rng::with_seed(self.seed);
        self.await_idle(range.id, &replicas).await?;

        let scattered = async {
            for (&index, row) in replicas.iter().zip(&rows) {
                let machine = &fleet.machines[index];
                stop(machine).await?;
                spoil(machine, row, rng)?;
                machine.start(false)?;
                cluster.serving(&[index]).await?;
            }
            let check = async || fleet.command("check --dry-run", fleet.all()).await.map(drop);
            eventually("a check has read every replica", check).await
        };
        clients.work_during(scattered).await?;
        self.await_idle(range.id, &replicas).await?;
        ballast.verify(cluster).await?;
        // One that took a copy for another reason may never have read its own.
        let repaired = [lost, current, straggler].into_iter().filter(|machine| was_repaired(machine)).count();
        say!("the range has got over a bad block on each replica, of which {repaired} were found");

        let refill = async {
            stop(straggler).await?;
            sleep(ABSENCE).await;
            spoil(straggler, rows[3], rng)?;
            stop(current).await?;
            let (table, offset) = places_of(current, rows[4])?.remove(0);
            current.shim.set(Dial::BadByte, offset as i64);
            current.shim.set(Dial::BadInode, table.metadata()?.ino() as i64);
            // The inode must not pass to another file.
            fs::hard_link(&table, current.folder.join("bad-sector"))?;
            lost.kill();
            fs::remove_dir_all(lost.data())?;
            current.start(true)?;
            straggler.start(true)?;
            lost.start_empty().await?;

            sleep(OUTAGE.mul_f64(rng.f64())).await;
            [current, straggler].iter().for_each(|machine| machine.shim.set(Dial::ReadsFail, 1));
            sleep(OUTAGE).await;
            for machine in [current, straggler] {
                machine.shim.set(Dial::ReadsFail, 0);
                machine.kill();
                machine.start(false)?;
            }
            let is_replaced =
                |now: &_| fleet.member_on(now, replicas[0]) != fleet.member_on(&map, replicas[0]);
            cluster.map_where(is_replaced, PATIENCE).await.context("the empty disk did not join")
        };
        clients.work_during(refill).await?;
        self.close(&clients, &fleet.all()).await?;
        ballast.verify(cluster).await
    }

    /// Until each replica is current, and has forgotten every attempt.
    async fn await_idle(&self, range: RangeId, replicas: &[usize]) -> Result<()> {
        eventually("the range is idle", async || {
            for &index in replicas {
                let report = self.cluster.nodes[index].report().await.unwrap_or_default();
                let replica = report.ranges.iter().find(|replica| replica.range == range.0);
                let is_idle =
                    replica.is_some_and(|one| one.condition() == Condition::Current && one.records == 0);
                ensure!(is_idle, "n{} has {replica:?}", index + 1);
            }
            Ok(())
        })
        .await
    }
}

/// Leaves all the node's rows in its tables.
async fn stop(machine: &Machine) -> Result<()> {
    machine.signal(Signal::TERM);
    eventually("a node ends", async || {
        ensure!(!machine.is_running(), "{} has not", machine.name);
        Ok(())
    })
    .await
}

fn spoil(machine: &Machine, row: &(Key, Row), rng: &mut Rng) -> Result<()> {
    places_of(machine, row)?.into_iter().try_for_each(|(table, offset)| flip(&table, offset, rng))
}

/// Each table that has the row, with an offset within its value. A compaction that was cut short may have left a second.
fn places_of(machine: &Machine, (key, row): &(Key, Row)) -> Result<Vec<(PathBuf, u64)>> {
    let mut places = vec![];
    for table in files_in(&machine.data().join("current/store/rows-v2"))? {
        let found = fs::read(&table)?.windows(TELLTALE.len()).position(|bytes| *bytes == row.value[TELLTALE]);
        places.extend(found.map(|offset| (table, offset as u64)));
    }
    ensure!(!places.is_empty(), "no table of {} has {key:?}", machine.name);
    Ok(places)
}
