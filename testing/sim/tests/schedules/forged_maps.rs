//! Node 3 was away while node 7 was removed, and has taken a map from it. `forks.rs` has the first stories of this kind.

use std::collections::HashMap;
use std::sync::Arc;

use tessera_map::{Change, Map, Member, SettingsChange};
use tessera_model::{codec, digest};

use super::forks::{add_epochs, revoke, split_at};
use super::*;

const BITS: u32 = 17;

fn bytes_of(value: &impl serde::Serialize) -> Vec<u8> {
    let mut bytes = vec![];
    codec::encode(&mut bytes, value);
    bytes
}

/// Other tokens for these members, and what they add to the hash, of which the lowest `zeros` bits are zero.
fn search(members: &[Arc<Member>], zeros: u32) -> Vec<(u64, Vec<u64>)> {
    if let [member] = members {
        let change = |token| digest(&Member { token, ..(**member).clone() }).wrapping_sub(digest(member));
        return (0..1 << BITS).map(|token| (change(token), vec![token])).collect();
    }
    let (left, right) = members.split_at(members.len() / 2);
    let [left, right] = [left, right].map(|half| search(half, BITS * half.len().ilog2()));
    let mut by_low_bits = HashMap::<_, Vec<_>>::new();
    right.iter().for_each(|one| by_low_bits.entry(one.0 << (64 - zeros)).or_default().push(one));
    let pairs = left.iter().flat_map(|(sum, tokens)| {
        let partners = by_low_bits.get(&(sum.wrapping_neg() << (64 - zeros))).into_iter().flatten();
        partners.map(|(more, others)| (sum.wrapping_add(*more), [&tokens[..], others].concat()))
    });
    pairs.collect()
}

/// Another map with the same hash.
fn twin_of(map: &Map) -> Map {
    let (members, mut bytes): (Vec<_>, _) = (map.members().skip(3).take(8).cloned().collect(), bytes_of(map));
    for (member, &token) in members.iter().zip(&search(&members, 64)[0].1) {
        let old = bytes_of(member);
        let at = bytes.windows(old.len()).position(|it| it == old).unwrap();
        bytes.splice(at..at + old.len(), bytes_of(&Member { token, ..(**member).clone() }));
    }
    postcard::from_bytes(&bytes).unwrap()
}

/// The map is forged from the last before the removal, and comes to node 3 as an invitation. Then all meet again.
fn deceived_by(forge: impl FnOnce(&Map) -> Map) -> Script {
    let mut cluster = split_at(&[]);
    revoke(&mut cluster, 6);
    cluster.run_for(ms(3000));
    let packets = cluster.hold(|parcel| parcel.to.0 == 3);
    cluster.run_until(|cluster| !cluster.held(packets).is_empty());
    let mut parcel = cluster.held(packets)[0].clone();
    cluster.lift(packets);
    let away = cluster.isolate(&[3]);
    add_epochs(&mut cluster, 1);
    cluster.run_for(ms(1000));
    let forged = forge(cluster.map());
    revoke(&mut cluster, 7);
    add_epochs(&mut cluster, 3);
    cluster.run_for(ms(1000));
    cluster.lift(away);
    // A tuple is encoded as the variant with that number is.
    parcel.envelope = postcard::from_bytes(&bytes_of(&(5u8, &forged))).unwrap();
    cluster.deliver(parcel);
    cluster.run_for(ms(20_000));
    cluster.commit(1, &["k0"]);
    cluster
}

#[test]
fn a_node_whose_forged_map_has_the_hash_of_a_true_one_stops_when_it_hears_from_a_member() {
    let mut cluster = deceived_by(twin_of);
    for _ in 0..40 {
        cluster.run_for(ms(500));
        assert!(!cluster.report(3).serving, "the deceived node goes on serving");
        assert!(cluster.report(1).serving && cluster.report(2).serving);
    }
}

/// A stated limit. See docs/promises.md. Node 3 sees what it would if those members had been removed, and their keys stolen.
#[test]
#[should_panic(expected = "the deceived node goes on serving")]
fn a_node_whose_forged_map_has_removed_members_stops_when_it_hears_from_them() {
    let cluster = deceived_by(|map| {
        let removals = [4, 5].map(|node| Change::Revoke {
            name: format!("m{node}"),
            member: Some(NodeId(node)),
            removal_secret: Some(node.into()),
        });
        let mut map = map.advance(&map.draft(&removals).0.unwrap()).unwrap();
        // The simulator would refuse two maps for one epoch.
        for moves in 1..20 {
            let change =
                Change::Configure(SettingsChange { moves_per_node: Some(100 + moves), ..Default::default() });
            map = map.advance(&map.draft([&change]).0.unwrap()).unwrap();
        }
        map
    });
    assert!(!cluster.report(3).serving, "the deceived node goes on serving");
}
