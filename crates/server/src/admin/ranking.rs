//! The order in which clients ask each range's replicas.
//!
//! Transactions on one key that meet at one coordinator get their timestamps in order, and so keep to the fast path.
//! The order therefore depends on the map and the client's region alone, and every node gives the same.

use std::collections::BTreeMap;

use tessera_api::pb;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// With two, a client finds its region even while one node is down.
const LANDMARKS_PER_REGION: usize = 2;

/// Rendezvous hashing keeps the choices stable as the map changes, and a cap keeps them even. Without a region, the
/// order is the one that the clients of releases up to 0.9 work out for themselves.
pub fn rank(routes: &mut [pb::RangeRoute], nodes: &[pb::NodeRoute], region: &str) {
    let is_near = |node: &pb::NodeRoute| !region.is_empty() && (node.region == region || node.zone == region);
    let near = Vec::from_iter(nodes.iter().map(is_near));
    let (mut held, mut chosen) = (vec![0.0; nodes.len()], vec![0.0; nodes.len()]);
    for route in routes.iter_mut().filter(|route| !route.system) {
        route.replicas.sort_by_key(|&node| !near[node as usize]);
        let preferred = match route.replicas.iter().filter(|&&node| near[node as usize]).count() {
            0 => route.replicas.len(),
            some => some,
        };
        route.replicas[..preferred].iter().for_each(|&node| held[node as usize] += 1.0 / preferred as f64);
        route.fallbacks = (route.replicas.len() - preferred) as u32;
    }
    for route in routes.iter_mut().filter(|route| !route.system) {
        route.replicas.sort_by_cached_key(|&index| {
            let (node, at) = (&nodes[index as usize], index as usize);
            let (is_leaving, is_full) = (route.leaving == Some(index), chosen[at] + 0.5 > held[at]);
            (!near[at], is_leaving, node.draining, is_full, xxh3_64_with_seed(node.name.as_bytes(), route.id))
        });
        route.replicas.first().into_iter().for_each(|&first| chosen[first as usize] += 1.0);
    }
}

/// A few of each region's nodes that are up, drawn anew for each client. There are none if there is nothing to choose.
pub fn landmarks(nodes: &[pb::NodeRoute], up: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut regions = BTreeMap::<&str, Vec<u32>>::new();
    up.for_each(|node| regions.entry(&nodes[node as usize].region).or_default().push(node));
    // While some nodes have no region, a client beside them would settle on a far one.
    if regions.len() < 2 || regions.contains_key("") {
        return vec![];
    }
    regions.into_values().flat_map(|nodes| fastrand::choose_multiple(nodes, LANDMARKS_PER_REGION)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Node `n` is in region `n % 3`, and each range is on so many nodes in a row.
    fn cluster(nodes: u32, ranges: u32, replicas: u32) -> (Vec<pb::RangeRoute>, Vec<pb::NodeRoute>) {
        let node = |node| pb::NodeRoute {
            name: format!("n{node}"),
            region: format!("r{}", node % 3),
            zone: format!("r{}/z{node}", node % 3),
            ..Default::default()
        };
        let range = |range: u32| pb::RangeRoute {
            id: range.into(),
            replicas: (range..range + replicas).map(|node| node % nodes).collect(),
            ..Default::default()
        };
        ((0..ranges).map(range).collect(), (0..nodes).map(node).collect())
    }

    fn choices(mut routes: Vec<pb::RangeRoute>, nodes: &[pb::NodeRoute], region: &str) -> Vec<u32> {
        rank(&mut routes, nodes, region);
        routes.iter().map(|route| route.replicas[0]).collect()
    }

    #[test]
    fn choices_are_even_among_the_nodes_that_are_near() {
        let (routes, nodes) = cluster(6, 600, 5);
        for (region, near) in
            [("", &[0, 1, 2, 3, 4, 5][..]), ("nowhere", &[0, 1, 2, 3, 4, 5]), ("r1", &[1, 4])]
        {
            let (choices, fair) = (choices(routes.clone(), &nodes, region), 600 / near.len());
            for node in near {
                let share = choices.iter().filter(|&choice| choice == node).count();
                assert!(share.abs_diff(fair) <= 10, "n{node} coordinates {share} ranges for {region:?}");
            }
        }
    }

    #[test]
    fn far_replicas_are_fallbacks_unless_none_is_near() {
        let (mut routes, nodes) = cluster(6, 6, 3);
        routes[1].leaving = Some(1);
        rank(&mut routes, &nodes, "r1/z1");
        assert_eq!(Vec::from_iter(routes.iter().map(|route| route.fallbacks)), [2, 2, 0, 0, 0, 2]);
        assert_eq!([0, 1, 5].map(|range| routes[range].replicas[0]), [1; 3]);
    }

    #[test]
    fn a_move_shifts_its_own_range_and_few_others() {
        let (mut routes, nodes) = cluster(6, 600, 3);
        let before = choices(routes.clone(), &nodes, "");
        routes[7].leaving = Some(before[7]);
        let after = choices(routes, &nodes, "");
        assert_ne!(before[7], after[7]);
        assert!(before.iter().zip(&after).filter(|(before, after)| before != after).count() < 10);
    }

    #[test]
    fn there_are_landmarks_only_if_all_nodes_have_regions_and_those_differ() {
        let (_, mut nodes) = cluster(12, 0, 3);
        let regions = Vec::from_iter(landmarks(&nodes, 0..12).into_iter().map(|node| node % 3));
        assert_eq!(regions, [0, 0, 1, 1, 2, 2]);
        assert_eq!(landmarks(&nodes, [0, 3, 6].into_iter()), [0; 0]);
        nodes[5].region.clear();
        assert_eq!(landmarks(&nodes, 0..12), [0; 0]);
    }
}
