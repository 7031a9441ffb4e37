//! An operator who never rests: moves, splits, merges, drains and second thoughts, asked of any node.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tessera_api::name_of;
use tessera_api::pb::{self, change_request::Change};
use tessera_check::Keys;
use tessera_map::{Map, Range, Standing};
use tessera_model::NodeId;
use tokio::time::interval;

use crate::cluster::Cluster;

const RANGES_MIN: usize = 8;
const RANGES_MAX: usize = 20;

/// Asks for this many changes a second, mostly where the keys are, until it is dropped.
pub async fn operate(cluster: &Arc<Cluster>, keys: &Keys, rate: u32, mut rng: Rng) -> ! {
    let mut beat = interval(Duration::from_secs(1) / rate);
    loop {
        beat.tick().await;
        if let Some(change) = draw(&cluster.map(), keys, &mut rng) {
            let cluster = cluster.clone();
            tokio::spawn(async move { cluster.any().change(change).await });
        }
    }
}

fn draw(map: &Map, keys: &Keys, rng: &mut Rng) -> Option<Change> {
    let [key, ..] = keys.group(rng.usize(..keys.slots), 0);
    let ranges: Vec<_> = map.ranges().collect();
    let draining = map.members().find(|member| member.standing == Standing::Draining);
    match rng.u32(..100) {
        0..15 if let Some(member) = draining => Some(Change::Activate(member.profile.name.clone())),
        0..2 => Some(Change::Drain(any_member(map, |_| true, rng)?)),
        2..6 => Some(Change::Configure(pb::SettingsChange {
            copy_bytes_per_second: rng.choice([4 << 20, 32 << 20, 256 << 20]),
            ..Default::default()
        })),
        15..21 => {
            let range = rng.choice(map.moving().collect::<Vec<_>>())?;
            Some(Change::Cancel(pb::CancelMove {
                range: range.id.0,
                since: range.movement.as_ref()?.since.0,
            }))
        }
        21..33 if ranges.len() < RANGES_MAX => {
            let group = keys.group(rng.usize(..keys.slots), rng.usize(..8));
            let inside = rng.choice(group)?;
            Some(Change::Split(if rng.bool() { key } else { inside }.to_vec().into()))
        }
        21..48 if ranges.len() > RANGES_MIN => merge(map, &ranges[..ranges.len() - 1], rng),
        48..56 => random_move(map, map.system_range(), rng),
        56..66 => random_move(map, rng.choice(ranges)?, rng),
        _ => random_move(map, map.range_of(&key), rng),
    }
}

fn random_move(map: &Map, range: &Range, rng: &mut Rng) -> Option<Change> {
    let from = name_of(map, *rng.choice(range.replicas())?);
    let to = any_member(map, |node| !range.replicas().contains(&node), rng)?;
    Some(Change::Move(pb::MoveRange { range: range.id.0, from, to, for_merge: false }))
}

fn any_member(map: &Map, test: impl Fn(NodeId) -> bool, rng: &mut Rng) -> Option<String> {
    let members = map.members().filter(|member| member.standing.stays() && test(member.id));
    Some(rng.choice(members.collect::<Vec<_>>())?.profile.name.clone())
}

/// Merges the neighbours that are nearest to being on the same nodes, or brings them nearer.
fn merge(map: &Map, ranges: &[&Arc<Range>], rng: &mut Rng) -> Option<Change> {
    let stray = |one: &Range, other: &Range| -> Vec<NodeId> {
        one.replicas().iter().copied().filter(|node| !other.replicas().contains(node)).collect()
    };
    let resting = ranges.array_windows().filter(|pair| pair.iter().all(|range| range.step().is_none()));
    let [left, right] = resting.min_by_key(|[left, right]| (stray(left, right).len(), rng.u32(..)))?;
    Some(match stray(left, right).first().zip(stray(right, left).first()) {
        None => Change::Merge(pb::MergeRanges { left: left.id.0, right: right.id.0 }),
        Some((&from, &to)) => {
            let (from, to) = (name_of(map, from), name_of(map, to));
            Change::Move(pb::MoveRange { range: left.id.0, from, to, for_merge: true })
        }
    })
}
