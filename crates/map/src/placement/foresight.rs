//! Where the ranges will be once the cluster has done what a change calls for.

use std::sync::Arc;

use tessera_model::{NodeId, RangeId};

use super::ledger::Ledger;
use crate::{Change, Edit, Generation, Map, Nodes, Range, Reason, Refusal};

/// The map once the change is made, and the moves that have to happen have ended. It is good only for looking at.
/// The cluster itself may choose other, equally good nodes.
pub fn foresee(map: &Map, change: &Change) -> Result<Map, Refusal> {
    let mut map = after(map, change)?;
    let changing = map.ranges().filter(|range| range.step().is_some());
    let mut moves = Vec::from_iter(changing.map(|range| (range.id, range.destination())));
    loop {
        moves.into_iter().for_each(|(range, replicas)| put_at_rest(&mut map, range, replicas));
        let mut ledger = Ledger::open(&map, &|node| !map.is_present(node)).without_caps();
        ledger.repair();
        moves = ledger.destinations();
        if moves.is_empty() {
            return Ok(map);
        }
    }
}

/// Where each of the node's ranges would go if it were drained now, in key order. `None` means that
/// the range does without a replacement. The drain itself may choose other, equally good nodes.
pub fn drain_plan(map: &Map, node: NodeId) -> Result<Vec<(RangeId, Option<NodeId>)>, Refusal> {
    let map = after(map, &Change::Drain(node))?;
    let mut ledger = Ledger::open(&map, &|_| false).without_caps();
    let destination = |range: &Range| {
        if !range.destination().contains(&node) {
            let movement = range.movement.as_ref().expect("only a move takes a range from its holder");
            return Ok((range.id, movement.to.filter(|_| movement.from == Some(node))));
        }
        let short = Refusal::TooFewReplicas(map.settings().replicas);
        let prospect = ledger.replacement(range, node, Reason::Drain).map_err(|_| short)?;
        ledger.start(prospect);
        Ok((range.id, prospect.to))
    };
    map.held_by(node).map(|range| &**range).map(destination).collect()
}

fn after(map: &Map, change: &Change) -> Result<Map, Refusal> {
    let (delta, results) = map.draft([change]);
    results.into_iter().collect::<Result<(), _>>()?;
    Ok(delta.and_then(|delta| map.advance(&delta)).expect("a draft follows the map it was made from"))
}

fn put_at_rest(map: &mut Map, id: RangeId, replicas: Nodes) {
    let Range { span, current, .. } = &*map.by_id[&id];
    let only = Generation { span: span.clone(), sets: vec![replicas], spared: None, ..current[0].clone() };
    map.edit(&Edit::PutRange(Arc::new(Range::resting(id, only, Default::default()))));
}
