//! The nodes by which a client finds its region.

use std::collections::BTreeMap;

use tessera_api::pb;

/// With two, a client finds its region even while one node is down.
const LANDMARKS_PER_REGION: usize = 2;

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

    #[test]
    fn there_are_landmarks_only_if_all_nodes_have_regions_and_those_differ() {
        let node = |node| pb::NodeRoute { region: format!("r{}", node % 3), ..Default::default() };
        let mut nodes = Vec::from_iter((0..12).map(node));
        let regions = Vec::from_iter(landmarks(&nodes, 0..12).into_iter().map(|node| node % 3));
        assert_eq!(regions, [0, 0, 1, 1, 2, 2]);
        assert_eq!(landmarks(&nodes, [0, 3, 6].into_iter()), [0; 0]);
        nodes[5].region.clear();
        assert_eq!(landmarks(&nodes, 0..12), [0; 0]);
    }
}
