//! Decides whether what clients sent and got back could have come from one machine that runs one
//! transaction at a time. It sees only the calls, so it serves the simulator and real clusters alike.
//!
//! Keys come in *groups*: a list such as `k3`, and fields such as `k3/account`. Whoever writes any
//! key of a group also appends a unique word to its list. The longest list ever read therefore
//! gives the order of the group's writers, and replaying them gives every state that the group was
//! in, through puts, deletes and additions. What a transaction saw (values, gaps in a scan, guards
//! that held or failed) then places it among those writers, and all the placings together with
//! real time must leave no cycle. The versions of the transactions must give the same placings.
//!
//! Quiet adds that pass one another have no such order, so they go to *balances*, which are audited.
//! A snapshot must show both as the versions below its time leave them.
//!
//! [`Workload`] makes such transactions, and [`check`] judges the [`History`].

mod anomaly;
mod balances;
mod fit;
mod graph;
mod group;
mod history;
mod model;
mod outcome;
mod placing;
mod show;
mod snapshots;
mod versions;
mod workload;

pub use anomaly::{Anomaly, Kind};
pub use balances::uses_balances;
pub use history::{Call, History};
pub use show::Show;
pub use snapshots::{Page, Snapshot};
pub use workload::{Keys, Mix, Shape, Workload};

use tessera_model::Verdict;

/// What a sound history held.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub calls: usize,
    pub reads: usize,
    pub committed: usize,
    /// By a guard or an operation.
    pub failed: usize,
    pub cancelled: usize,
    /// Writes whose outcome nobody learned, and that nobody saw.
    pub undecided: usize,
    /// Looks at a group that could not be judged, because its list was never read afterwards.
    /// There are none in a history that ends by closing the ids in doubt, and then with
    /// [`Workload::final_reads`].
    pub unjudged: usize,
}

/// Finds the plainest anomaly of the history, in time about proportional to its size.
pub fn check(history: &History) -> Result<Summary, Anomaly> {
    judge(history).map_err(|anomaly| anomaly.quoting(&history.calls))
}

fn judge(History { calls, snapshots }: &History) -> Result<Summary, Anomaly> {
    let (audited, mut runs): (Vec<_>, _) =
        outcome::runs(calls)?.into_iter().partition(|run| uses_balances(run.transaction));
    balances::audit(&audited)?;
    versions::check_balances(&audited)?;
    let groups = group::Groups::order(&mut runs)?;
    let (graph, unjudged) = placing::place(&runs, &groups)?;
    runs.iter().try_for_each(versions::check_deadlines)?;
    graph.acyclic(&runs, &groups)?;
    snapshots::check(snapshots, &runs, &groups, &audited)?;

    let mut summary = Summary { calls: calls.len(), unjudged, ..Summary::default() };
    for run in runs.iter().chain(&audited) {
        *match run.verdict {
            _ if run.transaction.id.is_none() => &mut summary.reads,
            Some(Verdict::Committed) => &mut summary.committed,
            Some(Verdict::GuardFailed(_) | Verdict::OperationFailed(_)) => &mut summary.failed,
            Some(Verdict::Cancelled) => &mut summary.cancelled,
            None => &mut summary.undecided,
        } += 1;
    }
    Ok(summary)
}
