//! `tessera check`: finds replicas that differ from their peers, and has those filled afresh that an operator names.
//!
//! A majority does not show who is right, since one of it may have been copied from another.

mod proofs;
pub mod walk;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde_json::json;
use tessera_access::Privilege;
use tessera_api::pb::Finding;
use tessera_api::pb::change_request::Change;
use tessera_api::{is_moving, name_of};
use tessera_map::{Map, Range};
use tessera_model::{NodeId, RangeId, RequestId};

use self::proofs::{Proofs, prove};
use self::walk::{Checked, walk};
use crate::certificate;
use crate::cluster::Cluster;
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{count, escape, note};
use crate::progress::{Pending, wait};

/// Compare the replicas of every range, and name those that differ
///
/// Keys, values, versions and the outcomes of request ids are compared while the cluster serves, and each node adds
/// up its rows to see that they match their seals. Nothing is changed without --repair or --replace: a repair copies one
/// replica, so the one that differs may be the last that is right.
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera check\n  tessera check --range 3 --replace n2")]
pub struct Args {
    /// Check this range alone
    #[arg(long, value_name = "ID")]
    range: Option<u64>,
    /// If this node differs from a majority, have it set its whole disk aside and be filled again, provided
    /// that each of its ranges has a sound majority without it
    #[arg(long, value_name = "NAME")]
    replace: Vec<String>,
    /// Have each replica whose rows do not match their seals compare them with its peers, and take a copy if they differ
    #[arg(long)]
    repair: bool,
    /// Change nothing, which is the default
    #[arg(long, conflicts_with_all = ["replace", "repair"])]
    dry_run: bool,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    certificate::require(Privilege::Administer)?;
    let cluster = &mut Cluster::newest(&common.addr).await?;
    let only = args.range.map(|id| cluster.range(RangeId(id))).transpose()?;
    let wanted = |range: &Range| only.as_ref().is_none_or(|only| only.span.overlaps(&range.span));
    let mut checked = walk(cluster, wanted).await?;
    let mut replaced = BTreeMap::new();
    let mut spared = BTreeSet::new();
    // A node is replaced once at most, so a disk that goes on doing damage ends the command.
    while let Some((node, name)) = damaged(&checked).into_iter().find(|(node, name)| {
        args.replace.contains(name) && !spared.contains(node) && !replaced.contains_key(name)
    }) {
        let flaws: Vec<_> = flaws(&checked).filter(|flaw| flaw.node == name).collect();
        flaws.iter().for_each(note);
        if replace(cluster, node).await? {
            replaced.insert(name, flaws);
            checked = walk(cluster, wanted).await?;
        } else {
            spared.insert(node);
        }
    }
    let proofs = prove(&cluster.map, &checked, args.repair).await;
    report(&checked, &proofs, replaced.into_values().flatten().collect(), common)
}

fn damaged(checked: &[Checked]) -> BTreeMap<NodeId, String> {
    let replicas = checked.iter().flat_map(|range| &range.replicas);
    replicas
        .filter(|(_, it)| it.finding == Finding::Damaged)
        .map(|(&node, it)| (node, it.name.clone()))
        .collect()
}

/// Returns whether the node was replaced. The ranges that it holds are compared once more first, since
/// each will depend on its other replicas, and be copied from one of them.
async fn replace(cluster: &mut Cluster, node: NodeId) -> Result<bool> {
    let name = name_of(&cluster.map, node);
    let held = walk(cluster, |range| range.holders().contains(&node)).await?;
    if let Some(weak) = held.iter().find(|range| !range.is_sound_without(node)) {
        note(format_args!(
            "{name} is left as it is: range {} has no sound majority without it",
            weak.range.id
        ));
        return Ok(false);
    }
    let check = async |cluster: &Cluster| {
        let keepers = crate::backup::check_loss(cluster, &[node]).await;
        keepers.inspect(|_| note(format_args!("{name} sets its disk aside, and is filled again")))
    };
    cluster.avoid(&name).await;
    match cluster.change_if(check, Change::Condemn(node.0), |map| !map.is_present(node)).await {
        Err(refusal) if Exit::of(&refusal) == Some(Exit::Refused) => {
            note(format_args!("{name} is left as it is: {refusal}"));
            return Ok(false);
        }
        made => made?,
    }
    wait(cluster, |map: &Map| {
        let ranges = held.iter().flat_map(|checked| map.ranges_over(&checked.range.span));
        let ranges: Vec<_> = ranges.filter(|range| is_moving(map, range)).map(|range| range.id).collect();
        map.held_by(node).next().map(|_| Pending { summary: None, ranges, leaving: vec![node] })
    })
    .await;
    Ok(true)
}

/// A replica that is not known to be sound.
#[derive(serde::Serialize)]
struct Flaw {
    range: RangeId,
    node: String,
    finding: &'static str,
    /// The key of a value, or the home key of an outcome.
    first_difference: Option<String>,
    /// The UUID, if the difference is in an outcome.
    request: Option<String>,
    held: Option<String>,
    held_by_majority: Option<String>,
}

impl std::fmt::Display for Flaw {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "range {} on {} is {}", self.range, self.node, self.finding)?;
        let Some(key) = &self.first_difference else { return Ok(()) };
        match &self.request {
            Some(uuid) => write!(f, ", first at the outcome of request {uuid} of key {key}")?,
            None => write!(f, ", first at key {key}")?,
        }
        let shown =
            |held: &Option<String>| held.as_ref().map_or("nothing".into(), |held| format!("\"{held}\""));
        write!(f, ", where it has {}", shown(&self.held))?;
        if self.finding == "damaged" {
            write!(f, " and the majority has {}", shown(&self.held_by_majority))?;
        }
        Ok(())
    }
}

fn flaws(checked: &[Checked]) -> impl Iterator<Item = Flaw> {
    checked.iter().flat_map(|checked| {
        checked.replicas.values().filter_map(|replica| {
            let key = Some(escape(&replica.first_difference.home()));
            let (finding, first_difference) = match replica.finding {
                Finding::Sound => return None,
                Finding::Unspecified | Finding::Unchecked => ("unchecked", None),
                Finding::Damaged => ("damaged", key),
                Finding::Disputed => ("disputed", key),
            };
            let id = RequestId::listed_at(&replica.first_difference);
            let request = id.map(|id| uuid::Uuid::from_bytes(id.uuid.0).to_string());
            let [held, held_by_majority] =
                [&replica.held, &replica.held_by_majority].map(|it| it.as_deref().map(escape));
            Some(Flaw {
                range: checked.range.id,
                node: replica.name.clone(),
                finding,
                first_difference,
                request,
                held,
                held_by_majority,
            })
        })
    })
}

fn report(checked: &[Checked], proofs: &Proofs, replaced: Vec<Flaw>, common: &Common) -> Result<()> {
    let (left, rows): (Vec<_>, u64) = (flaws(checked).collect(), checked.iter().map(|it| it.rows).sum());
    let mut lines: Vec<_> = replaced.iter().map(|flaw| format!("{flaw}; it was replaced")).collect();
    lines.extend(left.iter().map(Flaw::to_string));
    lines.extend(proofs.lines());
    let (all, some) = (count(rows as usize, "row"), count(checked.len(), "range"));
    let outcomes: u64 = checked.iter().map(|it| it.outcomes).sum();
    lines.push(format!(
        "compared {all} and {} in {some}{}",
        count(outcomes as usize, "outcome"),
        if left.is_empty() { "; all replicas agree" } else { "" }
    ));
    let json = json!({"ranges": checked.len(), "rows": rows, "outcomes": outcomes, "replaced": replaced, "flaws": left, "seals": proofs});
    common.print(json, lines.join("\n"));
    if left.iter().any(|flaw| flaw.first_difference.is_some()) {
        Err(Exit::Differ.because("replicas differ, and the majority may be the wrong one; see \"Check the replicas\" in docs/troubleshooting.md \
             before you use --replace"))
    } else if !proofs.broken.is_empty() {
        Err(Exit::Differ.because(
            "some rows do not match their seals; see \"Check the replicas\" in docs/troubleshooting.md",
        ))
    } else if !left.is_empty() || proofs.is_cut_short {
        Err(Exit::Unchecked.because("some replicas did not answer; check again once they are up and current"))
    } else {
        Ok(())
    }
}
