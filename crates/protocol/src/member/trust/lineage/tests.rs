use std::ops::RangeInclusive;

use tessera_map::{Candidate, Change, ClusterVersion, Profile, SettingsChange};
use tessera_model::{ClusterId, Span};

use super::*;

/// A node's lineage and map in this epoch, if version 8 begins in epoch 2,000.
fn upgraded(last: u64) -> (Lineage, Map) {
    let [peer_address, client_address, http_address] = Default::default();
    let profile = Profile { name: "n1".into(), zone: "z".into(), peer_address, client_address, http_address };
    let layout = [Span::data(), Span::system()].map(|span| (span, [NodeId(1)].into_iter().collect()));
    let founders = vec![Candidate { profile, token: 1 }];
    let mut map = Map::found(ClusterId(1), Default::default(), founders, layout.into())
        .beginning_at(ClusterVersion::V7);
    let mut lineage = Lineage::new(&map);
    for epoch in 2..=last as usize {
        let change = match epoch {
            2000 => Change::Finalize { version: 8, last_node: NodeId(1) },
            _ => Change::Configure(SettingsChange {
                moves_per_node: Some(7 + epoch % 2),
                ..Default::default()
            }),
        };
        map = map.advance(&map.draft([&change]).0.unwrap()).unwrap();
        lineage.extend(&map);
    }
    (lineage, map)
}

#[track_caller]
fn assert_keeps(lineage: &Lineage, runs: impl IntoIterator<Item = RangeInclusive<u64>>) {
    assert!(lineage.hashes.iter().map(|(epoch, _)| epoch.0).eq(runs.into_iter().flatten()));
}

#[test]
fn the_hashes_of_version_7_are_kept_for_as_long_as_that_version_keeps_them() {
    assert_keeps(&upgraded(1999).0, [1..=1999]);
    assert_keeps(&upgraded(5000).0, [1..=2000, 3976..=5000]);
    assert_keeps(&upgraded(66_535).0, [1000..=2000, 65_511..=66_535]);
    assert_keeps(&upgraded(70_000).0, [68_976..=70_000]);
}

#[test]
fn a_node_asks_for_the_hashes_of_version_7_and_not_for_those_that_it_can_look_up() {
    let (whole, map) = upgraded(5000);
    let mut lineage = Lineage::new(&map);
    assert_eq!(lineage.gap(&map, EPOCHS_MAX), Some(Epoch(5000)));
    assert!(lineage.restore(&map, whole.earlier(1025)));
    assert!(!lineage.restore(&map, vec![(Epoch(3000), 1)]));
    assert_eq!(lineage.gap(&map, EPOCHS_MAX), Some(Epoch(2000)));
    assert_eq!(lineage.gap(&map, 3000), None);
    assert!(lineage.restore(&map, whole.up_to(Epoch(2000), EPOCHS_MAX)));
    assert_eq!((lineage.gap(&map, EPOCHS_MAX), &lineage.hashes), (None, &whole.hashes));
}

#[test]
fn a_checkpoint_has_few_bytes_of_hashes_long_after_an_upgrade() {
    let hashes = upgraded(70_000).0.earlier(Limits::JOURNALED_EPOCHS_MAX);
    let bytes = postcard::to_stdvec(&hashes).unwrap().len();
    assert!((12_000..13_500).contains(&bytes), "{bytes}");
}
