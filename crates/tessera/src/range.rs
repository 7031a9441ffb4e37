//! `tessera range`: moves, splits and merges.
//!
//! A command only writes the first step to the map. The replicas take the change from there, so
//! interrupting the command interrupts nothing.

use std::time::Instant;

use anyhow::Result;
use bytes::Bytes;
use serde_json::json;
use tessera_api::pb::change_request::Change;
use tessera_api::{name_of, pb};
use tessera_map::{self as map, Cause, Map, Range, Reason, Refusal, Step};
use tessera_model::{Key, NodeId, RangeId};

use crate::alarms;
use crate::cluster::Cluster;
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{escape, note, roughly, unescape};
use crate::progress::{Pending, wait};

/// Move, split and merge ranges while they serve
///
/// Each returns once its change is retired. Interrupting the command does not stop the change.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Replace one replica of a range by another
    #[command(after_help = "Example:\n  tessera range move 3 --from n1 --to n4")]
    Move {
        id: u64,
        /// The node that gives up its replica
        #[arg(long, value_name = "NAME")]
        from: String,
        /// The node that takes it
        #[arg(long, value_name = "NAME")]
        to: String,
    },
    /// Start a new range at a key, or keep one that starts there. The autopilot never merges it with its left neighbour
    #[command(after_help = "Example:\n  tessera range split acct/00420000")]
    Split {
        #[arg(value_parser = unescape)]
        key: Bytes,
    },
    /// Join a range and its right neighbour, which is first moved onto the same nodes
    #[command(after_help = "Example:\n  tessera range merge 3")]
    Merge { id: u64 },
    /// Turn a range's move back
    #[command(after_help = "Example:\n  tessera range cancel 3")]
    Cancel { id: u64 },
    /// Have a halted range serve again, whatever it has lost
    ///
    /// Transactions that it has lost may hold keys in other ranges. They are ended with no effect, and listed.
    #[command(after_help = "Examples:\n  tessera range resume 3\n  tessera range resume 3 --keep n2")]
    Resume {
        id: u64,
        /// If it has halted because its replicas differ: the node whose rows are right. The others take a copy
        #[arg(long, value_name = "NODE")]
        keep: Option<String>,
        /// Keep it although its rows do not add up, or others have outvoted it. That can make money or undo confirmed writes
        #[arg(long, requires = "keep")]
        force: bool,
    },
    /// Give a replica with wrong or lost rows those of another that match its own checksums
    ///
    /// It is for a range in which no replica can give a copy. The rows may come from one that is behind or outvoted. The
    /// command exits with 0 only once it has read them back.
    #[command(after_help = "Examples:\n  tessera range mend 3\n  tessera range mend 3 --apply")]
    Mend(crate::mend::Options),
    /// Found ranges anew from the archive, once most of their disks are lost for good
    ///
    /// With --lost it gives those disks up, frees the keys that other ranges hold for their sake, and writes a report of the
    /// transactions that are torn or dropped. That cannot be undone. With --accept it then founds the ranges as the report says.
    /// Either may be interrupted and run again. The command needs keys that may get, list and put the archive's objects.
    #[command(after_help = "Examples:
  tessera range recover --lost n1,n2 --report lost.json
  tessera range recover --accept 5e0c6f1d2b8a49c7a3f1e6d09b7c4a12")]
    Recover(crate::recover::Options),
}

pub async fn run(command: Command, common: &Common) -> Result<()> {
    let cluster = &mut match command {
        Command::Resume { .. } | Command::Mend(_) | Command::Recover(_) => {
            Cluster::newest(&common.addr).await?
        }
        _ => Cluster::current(&common.addr).await?,
    };
    let began = Instant::now();
    let (key, done) = match command {
        Command::Move { id, from, to } => {
            let range = cluster.range(RangeId(id))?;
            relocate(cluster, &range, &from, &to, false).await?;
            (range.span.start, format!("moved from {from} to {to}"))
        }
        Command::Split { key } => {
            split(cluster, key.clone()).await?;
            (Key::new(&key), format!("split off at {}", escape(&key)))
        }
        Command::Merge { id } => {
            let range = cluster.range(RangeId(id))?;
            let absorbed = merge(cluster, &range).await?;
            (range.span.start, format!("merged with range {absorbed}"))
        }
        Command::Resume { id, keep: Some(name), force } => {
            return crate::disputes::keep(cluster, RangeId(id), &name, force, common).await;
        }
        Command::Recover(options) => return crate::recover::run(cluster, options, common).await,
        Command::Mend(options) => return crate::mend::run(cluster, options, common).await,
        Command::Resume { id, keep: None, .. } => return alarms::resume(cluster, RangeId(id), common).await,
        Command::Cancel { id } => {
            let range = cluster.range(RangeId(id))?;
            cancel(cluster, &range).await?;
            (range.span.start, "turned back".into())
        }
    };
    let (map, took) = (&cluster.map, began.elapsed());
    let range = map.range_of(&key);
    let replicas = replica_names(map, range);
    common.print(
        json!({"range": range.id, "replicas": replicas, "epoch": map.epoch(), "seconds": took.as_secs_f64()}),
        format_args!("range {} {done} in {}, and is on {}", range.id, roughly(took), replicas.join(" ")),
    );
    Ok(())
}

fn replica_names(map: &Map, range: &Range) -> Vec<String> {
    range.replicas().iter().map(|&node| name_of(map, node)).collect()
}

async fn relocate(cluster: &mut Cluster, range: &Range, from: &str, to: &str, for_merge: bool) -> Result<()> {
    let (id, start) = (range.id, &range.span.start);
    let under_way = |map: &Map| {
        let movement = map.range(id).and_then(|range| range.movement.as_ref());
        let ends = movement.and_then(|movement| movement.from.zip(movement.to));
        ends.is_some_and(|ends| name_of(map, ends.0) == from && name_of(map, ends.1) == to)
    };
    let arrived = |map: &Map| {
        let replicas = replica_names(map, map.range_of(start));
        replicas.iter().any(|name| name == to) && (from == to || replicas.iter().all(|name| name != from))
    };
    if let [from @ Some(_), to @ Some(_)] = [from, to].map(|name| Some(cluster.map.member_named(name)?.id)) {
        let change = map::Change::Move { range: id, from, to, reason: Reason::Operator };
        crate::exposure::warn_of_change(&cluster.map, &change);
    }
    let change = Change::Move(pb::MoveRange { range: id.0, from: from.into(), to: to.into(), for_merge });
    cluster.change(change, |map| under_way(map) || arrived(map)).await?;
    wait(cluster, |map| under_way(map).then(|| Pending::range(id))).await;
    if !arrived(&cluster.map) {
        let (map, range) = (&cluster.map, cluster.map.range_of(start));
        let is_ours = |(node, _): &(NodeId, _)| name_of(map, *node) == to && range.aborted_moves.bars(*node);
        let why = match range.aborted_moves.iter().find(is_ours) {
            Some((_, cause @ Cause::TooSlow)) => {
                format!("because {to} {cause}; look at its disk, its link and `tessera settings --copy-rate`")
            }
            Some((_, cause)) => format!("because {to} {cause}"),
            None => format!("by `tessera range cancel`, or because {to} is leaving; see `tessera status`"),
        };
        return Err(Exit::Declined.because(format!("the move of range {id} was turned back, {why}")));
    }
    Ok(())
}

async fn split(cluster: &mut Cluster, at: Bytes) -> Result<()> {
    let key = tessera_api::checked_key("key", &at).map_err(|invalid| Exit::Invalid.because(invalid))?;
    let begun = |map: &Map| map.range_of(&key).current.iter().any(|half| half.span.start == key);
    cluster.change(Change::Split(at), begun).await?;
    wait(cluster, |map| {
        let range = map.range_of(&key);
        (begun(map) && range.span.start != key).then(|| Pending::range(range.id))
    })
    .await;
    Ok(())
}

/// Returns the id of the neighbour.
async fn merge(cluster: &mut Cluster, left: &Range) -> Result<RangeId> {
    let seam = &left.span.end;
    let right = Range::clone(cluster.map.range_of(seam));
    let moves = reunion(&cluster.map, left, &right).map_err(|refusal| Exit::Refused.because(refusal))?;
    // Once a move is made, a refusal no longer means that nothing changed.
    let after = |moved: usize, error| match Exit::of(&error) {
        Some(Exit::Refused) if moved > 0 => {
            Exit::Declined.because(format!("range {} was moved, but not merged: {error}", right.id))
        }
        _ => error,
    };
    for (moved, &(from, to)) in moves.iter().enumerate() {
        let (from, to) = (name_of(&cluster.map, from), name_of(&cluster.map, to));
        note(format_args!("first moving range {} from {from} to {to}", right.id));
        relocate(cluster, &right, &from, &to, true).await.map_err(|error| after(moved, error))?;
    }
    let change = Change::Merge(pb::MergeRanges { left: left.id.0, right: right.id.0 });
    let begun = |map: &Map| map.range_of(seam).id == left.id;
    cluster.change(change, begun).await.map_err(|error| after(moves.len(), error))?;
    wait(cluster, |map| {
        let range = map.range_of(seam);
        let merging = range.step() == Some(Step::Merging) && range.closing[1].span.start == *seam;
        merging.then(|| Pending::range(range.id))
    })
    .await;
    Ok(right.id)
}

/// The moves that put `right` on the nodes of `left`, each within a zone or else a region, where it can be.
/// All are checked before the first is made, so that a refusal changes nothing.
fn reunion(map: &Map, left: &Range, right: &Range) -> Result<Vec<(NodeId, NodeId)>, Refusal> {
    let check = |change: map::Change| map.draft([&change]).1.remove(0);
    match check(map::Change::Merge(left.id, right.id)) {
        Err(Refusal::Apart(_)) if left.replicas().len() == right.replicas().len() => {}
        verdict => return verdict.map(|()| vec![]),
    }
    let only_in = |range: &Range, other: &Range| -> Vec<NodeId> {
        range.replicas().iter().copied().filter(|node| !other.replicas().contains(node)).collect()
    };
    let place = |node: NodeId| map.member(node).map(|it| (&it.profile.zone, it.profile.region()));
    let distance = |from, to| place(from).zip(place(to)).map(|(from, to)| (from.1 != to.1, from.0 != to.0));
    let mut targets = only_in(left, right);
    let moves = only_in(right, left).into_iter().map(|from| {
        let to =
            targets.remove((0..targets.len()).min_by_key(|&at| distance(from, targets[at])).unwrap_or(0));
        check(map::Change::Move { range: right.id, from: Some(from), to: Some(to), reason: Reason::Merge })?;
        Ok((from, to))
    });
    moves.collect()
}

async fn cancel(cluster: &mut Cluster, range: &Range) -> Result<()> {
    let id = range.id;
    let Some(cancelled) = &range.movement else {
        return Err(Exit::Refused.because(Refusal::NothingToCancel(id)));
    };
    // In a move's last step the replicas are the new ones, so without an answer its end would look like a turn back.
    let change = map::Change::Cancel(id, cancelled.since);
    cluster.map.draft([&change]).1.remove(0).map_err(|refusal| Exit::Refused.because(refusal))?;
    let movement = |map: &Map| map.range(id)?.movement.clone().filter(|now| now.since == cancelled.since);
    let unmoved = |map: &Map| map.range_of(&range.span.start).replicas() == range.replicas();
    let turned = |map: &Map| movement(map).map_or_else(|| unmoved(map), |movement| movement.turned_back);
    cluster.change(Change::Cancel(pb::CancelMove { range: id.0, since: cancelled.since.0 }), turned).await?;
    wait(cluster, |map| movement(map).map(|_| Pending::range(id))).await;
    Ok(())
}
