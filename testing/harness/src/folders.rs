//! An operator's slips with data folders, of the kind that must cost nothing once they are put right.
//!
//! They come at the start of a round, when no other fault could explain what the node does.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessera_map::Range;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::cluster::eventually;
use crate::machine::WRONG_FOLDER;
use crate::nemesis::{Fault, Nemesis};

/// Long enough for changes of the map that were under way to show.
const SETTLING: Duration = Duration::from_secs(1);
/// Long enough for a node on an empty folder to have asked for a place several times.
const TEMPTATION: Duration = Duration::from_secs(4);

impl Nemesis<'_> {
    pub async fn mix_up(&mut self, clients: &Clients, fault: Fault) -> Result<()> {
        let target = self.aim(clients, fault).await;
        let partner = self.partner_of(&clients.cluster.map(), target);
        say!("  with n{} down", partner + 1);
        let machines = [target, partner].map(|index| &self.fleet.machines[index]);
        machines.iter().for_each(|machine| machine.kill());
        match fault {
            Fault::ForeignFolder => self.start_on_folder_of(target, partner).await?,
            _ => self.start_on_empty_folder(clients, target, partner).await?,
        }
        machines.iter().try_for_each(|machine| machine.start(false))
    }

    async fn start_on_folder_of(&self, target: usize, owner: usize) -> Result<()> {
        let (machine, foreign) = (&self.fleet.machines[target], self.fleet.machines[owner].data());
        let own = machine.folder.join("own");
        fs::rename(machine.data(), &own)?;
        fs::rename(&foreign, machine.data())?;
        machine.start_to_fail(WRONG_FOLDER)?;
        eventually("a node on another's folder ends", async || {
            ensure!(!machine.is_running(), "{} does not", machine.name);
            Ok(())
        })
        .await?;
        fs::rename(machine.data(), foreign)?;
        Ok(fs::rename(own, machine.data())?)
    }

    /// With its partner down, a range needs the node's own disk, so that must keep its place (R16).
    async fn start_on_empty_folder(&self, clients: &Clients, target: usize, partner: usize) -> Result<()> {
        let (fleet, cluster) = (self.fleet, &clients.cluster);
        sleep(SETTLING).await;
        let map = cluster.map();
        let is_up =
            |node| fleet.machine_of(&map, node).is_some_and(|index| ![target, partner].contains(&index));
        let is_stuck = |range: &Range| !range.current[0].quorum(is_up);
        if !map.ranges().any(|range| is_stuck(range)) {
            say!("  no range needs it any more");
            return Ok(());
        }
        let (machine, identity) = (&fleet.machines[target], fleet.member_on(&map, target));
        let own = machine.folder.join("own");
        fs::rename(machine.data(), &own)?;
        machine.start_empty().await?;
        sleep(TEMPTATION).await;
        let report = cluster.nodes[target].report().await.context("a node on an empty folder is silent")?;
        ensure!(
            !report.serving && fleet.member_on(&cluster.map(), target) == identity,
            "{} took the place of its own disk, which a majority needs",
            machine.name
        );
        cluster.tally.add("trials", "an empty folder waits");
        machine.kill();
        machine.replace_data(&own)
    }
}
