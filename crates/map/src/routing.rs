//! The order in which clients ask each range's replicas.
//!
//! Requests that meet at one coordinator share attempts, and get their timestamps in order. So the order depends on the
//! map and the client's region alone, and every node gives the same. See `journal/decisions/preferred-coordinators.md`.

use std::cmp::Reverse;

use foldhash::{HashMap, HashMapExt};
use tessera_model::NodeId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Health, Map, Nodes, Range, Standing};

/// A range leaves its coordinator only if that has this share more work than another would. Most so stay when a load changes.
const TOLERANCE_DIVISOR: u64 = 32;
/// Evening out ends after so many passes over the ranges, if not before.
const PASSES_MAX: usize = 8;

impl Map {
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.room.slow)
    }

    /// At most a third of the nodes are flagged, since the others get their work and might be the next to seem slow.
    pub fn has_room_for_slow_flag(&self) -> bool {
        let present = || self.members().filter(|member| member.standing != Standing::Lost);
        present().filter(|member| member.room.slow && member.health == Health::Up).count()
            < present().count() / 3
    }
}

/// One range's replicas, best first.
struct Choice {
    nodes: Nodes,
    /// So many of them are equally fit to come first.
    equals: usize,
    weight: u64,
}

/// For each range in key order, its replicas that have their disks. `region` may also be a zone, or empty.
pub fn rank(map: &Map, region: &str) -> Vec<Nodes> {
    let loads = Vec::from_iter(map.ranges().map(|range| map.gauge(range.id).usage.load.min(u32::MAX.into())));
    // A range that is idle now may not stay so.
    let least = loads.iter().sum::<u64>() / loads.len() as u64 / 8 + 1;
    let choice = |(range, load): (&_, u64)| {
        Choice::of(map, range, region, if range.is_system() { 0 } else { load + least })
    };
    let mut choices = Vec::from_iter(map.ranges().map(|range| &**range).zip(loads).map(choice));
    let mut open = Vec::from_iter(choices.iter_mut().filter(|choice| !choice.nodes.is_empty()));
    open.sort_by_key(|choice| Reverse(choice.weight));
    let work = spread_coordinators(&mut open);
    spread_successors(&mut open, &work);
    choices.into_iter().map(|choice| choice.nodes).collect()
}

impl Choice {
    /// Equals are in the order of a rendezvous hash, which a change of the map seldom upsets.
    fn of(map: &Map, range: &Range, region: &str, weight: u64) -> Self {
        let members = range.replicas().iter().filter_map(|&node| map.member(node));
        let judged = members.filter(|member| member.standing != Standing::Lost).map(|member| {
            let profile = &member.profile;
            let is_near = !region.is_empty() && (profile.region() == Some(region) || profile.zone == region);
            let faults = [
                member.health != Health::Up,
                member.room.slow,
                !is_near,
                leaver(range) == Some(member.id),
                member.standing == Standing::Draining,
            ];
            (faults, xxh3_64_with_seed(profile.name.as_bytes(), range.id.0), member.id)
        });
        let mut judged = Vec::from_iter(judged);
        judged.sort_unstable();
        let equals = judged.iter().take_while(|(faults, ..)| *faults == judged[0].0).count();
        Self { nodes: judged.iter().map(|&(.., node)| node).collect(), equals, weight }
    }
}

/// The node that a move is taking the range from.
pub fn leaver(range: &Range) -> Option<NodeId> {
    range
        .movement
        .as_ref()
        .and_then(|movement| if movement.turned_back { movement.to } else { movement.from })
}

/// Returns each node's work. To coordinate a range counts as much as to hold it, so the replicas of a hot range coordinate
/// little else.
fn spread_coordinators(choices: &mut [&mut Choice]) -> HashMap<NodeId, u64> {
    let mut work = HashMap::new();
    for Choice { nodes, weight, .. } in choices.iter().map(|choice| &**choice) {
        nodes.iter().chain(&nodes[..1]).for_each(|&node| *work.entry(node).or_default() += weight);
    }
    for pass in 0..PASSES_MAX {
        let mut has_changed = false;
        for Choice { nodes, equals, weight } in choices.iter_mut().map(|choice| &mut **choice) {
            let idlest = (0..*equals).min_by_key(|&place| work[&nodes[place]]).unwrap_or_default();
            let (now, then) = (work[&nodes[0]], work[&nodes[idlest]] + *weight);
            // A step that gains nothing may let another follow, towards a node that has no range in common with this one.
            let is_detour = now == then && pass % 2 == 1 && *weight > now / TOLERANCE_DIVISOR;
            if idlest > 0 && (now > then + now / TOLERANCE_DIVISOR || is_detour) {
                work.extend([(nodes[0], now - *weight), (nodes[idlest], then)]);
                nodes[..=idlest].rotate_right(1);
                has_changed = true;
            }
        }
        if !has_changed && pass % 2 == 1 {
            break;
        }
    }
    work
}

/// When a coordinator fails, its ranges fall to as many different nodes as they can.
fn spread_successors(choices: &mut [&mut Choice], work: &HashMap<NodeId, u64>) {
    let mut inherited = HashMap::new();
    for Choice { nodes, equals, weight } in choices.iter_mut().map(|choice| &mut **choice) {
        let work_then = |node| work[&node] + inherited.get(&(nodes[0], node)).unwrap_or(&0);
        if let Some(place) = (1..*equals).min_by_key(|&place| work_then(nodes[place])) {
            nodes.swap(1, place);
            *inherited.entry((nodes[0], nodes[1])).or_default() += *weight;
        }
    }
}
