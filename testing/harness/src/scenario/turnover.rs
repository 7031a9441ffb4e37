//! Ranges and nodes change hands under load, and clients notice nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessera_map::Refusal;
use tessera_model::RangeId;
use tokio::time::{Instant, sleep};

use super::Stage;
use crate::archive::Archive;
use crate::cluster::MOMENT;
use crate::network::Flaw;

const BENCHMARK: &str = "bench transfer --accounts 10000 --skew uniform --cross-range 0.5 --rate 500 \
                         --seconds 15 --timeout 90 --moves-per-second 5 --any-cluster --json";
/// As many as one run of the benchmark asks for.
const MOVES: u64 = 75;
/// The benchmark's limits on moves go by the clock. They judge the machine if that has withheld a fifth of the run.
const STARVED: Duration = Duration::from_secs(3);
const LATENESS: Duration = Duration::from_millis(300);

impl Stage<'_> {
    pub(super) async fn old_map(&self) -> Result<()> {
        let (fleet, clients, late) = (self.fleet, self.open(7).await?, 6);
        fleet.network.spoil(&fleet.all(), &[late], Flaw::Delay(LATENESS));
        let mut lag_max = 0;
        let measure_lag = async {
            loop {
                let newest = self.cluster.map().epoch().0;
                let epoch = self.cluster.nodes[late].report().await.map_or(newest, |report| report.epoch);
                lag_max = lag_max.max(newest.saturating_sub(epoch));
                sleep(MOMENT).await;
            }
        };
        tokio::select! {
            end = clients.work_during(self.transfer_through_moves()) => end?,
            never = measure_lag => never,
        }
        say!("a coordinator was up to {lag_max} epochs behind");
        ensure!(lag_max > 0, "no coordinator had an old map");
        fleet.network.heal();
        self.close(&clients, &fleet.all()).await
    }

    /// Runs the benchmark until enough moves have ended under its load. No run may go wrong.
    async fn transfer_through_moves(&self) -> Result<()> {
        let (mut moves, mut unanswered) = (0, BTreeSet::new());
        while moves < MOVES {
            let tally = |what| self.cluster.tally.get("changes", what);
            let (watch, ended_before) = (self.fleet.stopwatch(), tally("moves"));
            let (printed, complaints) =
                self.fleet.command_with_complaints(BENCHMARK, self.fleet.all()).await?;
            let result: serde_json::Value = serde_json::from_str(&printed)?;
            let [started, completed] =
                ["moves_started", "moves_completed"].map(|figure| result[figure].as_u64().unwrap_or(0));
            say!("of {MOVES} moves that were due, {started} started and {completed} also ended");
            for figure in
                ["errors", "audit", "p99_ms", "moving_p99_ms", "longest_stall_ms", "longest_wait_ms"]
            {
                say!("  {figure}: {}", result[figure]);
            }
            ensure!(result["errors"] == 0 && result["audit"] == "ok", "the transfers went wrong: {result}");
            if completed > 0 && result["moves_failed"] == 0 {
                moves += completed;
                continue;
            }
            let (withheld, ended) = (watch.withheld(), tally("moves") - ended_before);
            say!("  the machine kept a node waiting for {withheld:.1?}, and the map shows {ended} moves");
            let were_only_late = withheld >= STARVED && ended > 0 && tally("moves turned back") == 0;
            ensure!(were_only_late, "the moves went wrong: {result}\n{complaints}");
            let late = count_late_moves(&complaints, &mut unanswered)?;
            ensure!(result["moves_failed"] == late, "the moves went wrong: {result}\n{complaints}");
            moves += ended as u64;
        }
        Ok(())
    }

    pub(super) async fn replacement(&self) -> Result<()> {
        let (fleet, all) = (self.fleet, self.fleet.all());
        let (founders, successors) = all.split_at(all.len() / 2);
        let clients = self.open(founders.len()).await?;
        let ballast = Archive::ballast(self.cluster).await?;
        let replace_all = async {
            for (&founder, &successor) in founders.iter().zip(successors) {
                let (began, name) = (Instant::now(), &fleet.machines[founder].name);
                fleet.machines[successor].start(false)?;
                self.cluster.serving(&[successor]).await?;
                clients.ask_only((founder..=successor).collect());
                fleet.command(&format!("node drain {name}"), [successor]).await?;
                fleet.machines[founder].kill();
                std::fs::remove_dir_all(fleet.machines[founder].data())?;
                fleet.command(&format!("node remove {name}"), [successor]).await?;
                say!("{name} was replaced and switched off in {:.1?}", began.elapsed());
            }
            anyhow::Ok(())
        };
        clients.work_during(replace_all).await?;
        self.close(&clients, successors).await?;
        ensure!(self.cluster.map().members().count() == successors.len(), "a founder is still a member");
        ballast.verify(self.cluster).await
    }
}

/// Fails for a move that the benchmark complains of for another reason. One that was not answered may still be made,
/// and only then may the next of its range find that range changed.
fn count_late_moves(complaints: &str, unanswered: &mut BTreeSet<RangeId>) -> Result<u64> {
    let mut late = 0;
    for complaint in complaints.lines().filter_map(|line| line.trim().strip_prefix("the move of range ")) {
        let (range, reason) = complaint.split_once(" failed: ").context("a complaint has no reason")?;
        let range = RangeId(range.parse()?);
        let changed = [
            Refusal::Busy(range),
            Refusal::NotAReplica(range, String::new()),
            Refusal::AlreadyAReplica(range, String::new()),
        ];
        if reason.contains("did not answer") {
            unanswered.insert(range);
        } else {
            let has_changed = changed.iter().any(|refusal| reason.ends_with(&refusal.to_string()));
            ensure!(has_changed && unanswered.contains(&range), "the move of range {complaint}");
        }
        late += 1;
    }
    Ok(late)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_refusal_passes_as_lateness_unless_a_late_move_explains_it() {
        let count = |reasons: &[&str]| {
            let lines = reasons.iter().map(|reason| format!("  the move of range 3 failed: {reason}\n"));
            count_late_moves(&String::from_iter(lines), &mut BTreeSet::new()).ok()
        };
        let (silence, busy) = ("n1 did not answer", &*format!("n2: {}", Refusal::Busy(RangeId(3))));
        assert_eq!(count(&[silence, busy]), Some(2));
        assert_eq!(count(&[busy, silence]), None);
        assert_eq!(count(&[silence, &format!("n2: {}", Refusal::Outdated)]), None);
        assert_eq!(count(&[silence, "it was turned back"]), None);
    }
}
