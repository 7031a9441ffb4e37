//! `tessera range mend`: giving a replica those of its fellows' rows with which its seals add up.
//!
//! The command only carries rows. Each node finds out for itself which of them fit, and takes no others.

mod plan;
mod replica;

use anyhow::Result;
use futures_util::future::join_all;
use serde_json::json;
use tessera_model::RangeId;

use self::plan::Plan;
pub use self::plan::in_words;
pub use self::replica::Replica;
use crate::cluster::Cluster;
use crate::common::Common;
use crate::exit::{self, Exit};
use crate::output::{count, note};

#[derive(clap::Args)]
pub struct Options {
    id: u64,
    /// Make the changes. Without this they are only listed, and the exit code is 4
    #[arg(long)]
    apply: bool,
    /// Also go back to an older row, delete one, or mend one that a transaction has used. That can undo confirmed writes
    #[arg(long, requires = "apply")]
    force: bool,
}

pub async fn run(cluster: &Cluster, Options { id, apply, force }: Options, common: &Common) -> Result<()> {
    let range = cluster.range(RangeId(id))?;
    if !cluster.map.version().has_mends() {
        return Err(cluster.refusal("mending needs `tessera upgrade finalize` first".to_string()));
    }
    let replicas = Replica::all_that_answer(cluster, &range).await?;
    let mut plans = Vec::new();
    for replica in replicas.iter().filter(|it| it.is_flawed()) {
        plans.push(Plan::make(replica, &replicas).await?);
    }
    if plans.is_empty() {
        return Err(Exit::Refused.because(format!(
            "no replica of range {id} that answers has lost rows or failed a proof, so nothing was changed"
        )));
    }
    let listing = Vec::from_iter(plans.iter().flat_map(Plan::lines)).join("\n");
    let report =
        json!({"range": id, "mended": false, "replicas": Vec::from_iter(plans.iter().map(Plan::json))});
    if let Some(reason) = obstacle(&plans, apply, force) {
        common.print(report, listing);
        return Err(Exit::Refused.because(format!("{reason}; nothing was changed")));
    }

    note(listing);
    // Side by side, since the range may go on once one replica is mended, which outdates the others' plans.
    let mends = plans.iter().filter(|plan| plan.mends_anything()).map(|plan| async move {
        plan.apply(force).await?;
        exit::note_change();
        plan.read_back().await
    });
    join_all(mends).await.into_iter().collect::<Result<()>>()?;
    let (rows, is_whole) = (plans.iter().map(Plan::row_count).sum(), plans.iter().all(Plan::mends_all));
    common.print(
        json!({"range": id, "mended": is_whole, "replicas": report["replicas"]}),
        format_args!(
            "range {id} has {} mended and read back. If `tessera status` still shows it halted, keep a replica with \
             `tessera range resume {id} --keep NODE`",
            count(rows, "row")
        ),
    );
    match is_whole {
        true => Ok(()),
        false => Err(Exit::Differ.because(format!("some keys of range {id} could not be mended"))),
    }
}

fn obstacle(plans: &[Plan], apply: bool, force: bool) -> Option<&'static str> {
    if !plans.iter().any(Plan::mends_anything) {
        Some("no fellow that answers has rows that fit, so bring back any that is absent")
    } else if !force && plans.iter().any(Plan::goes_back) {
        Some(
            "this would go back to an older row or delete one. If a seal has missed a write, that undoes the write. \
             Check your own records, and then add --apply --force",
        )
    } else {
        (!apply).then_some("add --apply to make these changes")
    }
}
