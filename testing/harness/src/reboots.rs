//! A machine that has rebooted cannot prove that its disk is not old, so its replicas wait for the absent (R14).
//!
//! Once all are back it must go on by itself. An operator speaks only if it waits for a journal that was damaged,
//! and never for that journal. Nobody speaks for a process that was merely killed: the trials count on those.

use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::cluster::{Cluster, eventually};
use crate::nemesis::{Fault, Nemesis};

/// A doubt outlasts a kill until its end has been synced, which no report shows.
const DOUBT_SYNCED: Duration = Duration::from_secs(1);

impl Nemesis<'_> {
    /// Returns once progress may depend on the machines again.
    pub async fn see_through_reboots(&self, cluster: &Cluster, mut rebooted: Vec<usize>) -> Result<()> {
        let (machines, damaged) = (&self.fleet.machines, self.damaged.map(|(index, _)| index));
        rebooted.retain(|&index| Some(index) != damaged);
        if rebooted.is_empty() {
            return Ok(());
        }
        // A flip in the store leaves the node its votes, so it is only away while it is killed.
        let damaged = self.damaged.filter(|(_, fault)| *fault != Fault::DataFlip).map(|(index, _)| index);
        let sound = self.fleet.all_but(damaged.as_slice());
        let may_be_gone =
            |name: &String| damaged.is_some() && sound.iter().all(|&index| machines[index].name != *name);
        eventually("the nodes that have rebooted serve", async || {
            let mut waiting = vec![];
            for &index in &rebooted {
                let (node, name) = (&cluster.nodes[index], &machines[index].name);
                let report = node.report().await.with_context(|| format!("{name} does not answer"))?;
                if report.ranges.iter().flat_map(|range| &range.awaited).any(may_be_gone) {
                    node.trust_reboot(&report).await;
                    cluster.tally.add("words of the operator", "a reboot beside a damaged disk");
                }
                waiting.extend((!report.serving).then_some(name));
            }
            ensure!(waiting.is_empty(), "{waiting:?} do not");
            Ok(())
        })
        .await?;
        cluster.tally.add("trials", "a reboot ends");
        self.fleet.stopwatch().wait_for(DOUBT_SYNCED).await;
        Ok(())
    }
}
