//! Spreading the copies of a repair over their sources.
//!
//! A dead node has few ranges, and a source's copies share its rate. Drawn at random, one source would often have several
//! while others have none, and the repair lasts as long as its slowest copy. So every learner deals them out in the same way.

use std::collections::BTreeMap;

use tessera_model::{NodeId, RangeId};

use crate::{Health, Map, Range};

/// The replica that the range's learner had best copy from. `None` if it has no others to keep out of the way of.
pub fn source_of_repair(map: &Map, id: RangeId) -> Option<NodeId> {
    let is_up = |node| map.is_present(node) && map.member(node).is_some_and(|it| it.health == Health::Up);
    let is_repair = |range: &&Range| {
        let leaver = range.movement.as_ref().and_then(|movement| movement.from);
        !range.is_system() && range.learners().next().is_some() && leaver.is_some_and(|node| !is_up(node))
    };
    let mut repairs = Vec::from_iter(map.moving().map(|range| &**range).filter(is_repair));
    repairs.get(1)?;
    repairs.sort_by_key(|range| range.movement.as_ref().map(|movement| movement.since));
    // For each node: the bytes that it has been dealt, and how many of the ranges yet to be dealt it could give.
    let mut duties = BTreeMap::<NodeId, (u64, usize)>::new();
    let sources =
        |range: &Range| Vec::from_iter(range.replicas().iter().copied().filter(|&node| is_up(node)));
    repairs.iter().flat_map(|range| sources(range)).for_each(|node| duties.entry(node).or_default().1 += 1);
    for range in repairs {
        let source = sources(range).into_iter().min_by_key(|node| duties[node]);
        if range.id == id {
            return source;
        }
        for node in sources(range) {
            let (dealt, left) = duties.entry(node).or_default();
            *left -= 1;
            if Some(node) == source {
                *dealt = dealt.saturating_add(map.gauge(range.id).usage.bytes.max(1));
            }
        }
    }
    None
}
