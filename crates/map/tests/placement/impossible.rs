//! Maps and deltas in which some bytes were changed. Each is refused, or else can be worked with.

use fastrand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tessera_map::placement::{plan, steer};
use tessera_map::{Delta, Map};
use tessera_model::{Key, NodeId};

use crate::changes::{check_indexes, random_change};
use crate::cluster::{Cluster, key};

fn spoil<T: Serialize + DeserializeOwned>(sound: &T, rng: &mut Rng) -> Option<T> {
    let mut bytes = postcard::to_stdvec(sound).unwrap();
    for _ in 0..rng.u8(1..3) {
        let place = rng.usize(..bytes.len());
        match rng.u8(..4) {
            0 => _ = bytes.remove(place),
            1 => _ = bytes.splice(place..place, vec![0xFF; rng.usize(1..10)]),
            _ => bytes[place] = rng.u8(..12),
        }
    }
    postcard::from_bytes(&bytes).ok()
}

fn work_with(map: &Map, rng: &mut Rng) {
    if map.last_node() < NodeId(100) {
        check_indexes(map);
    }
    for key in [Key::default(), key(rng.usize(..20)), Key::new([0xFF, 1])] {
        assert!(map.range_of(&key).current_for(&key).span.contains(&key));
    }
    let planned = [plan(map, &|_| true), steer(map, 1, &|_| true, map.epoch())];
    let changes =
        Vec::from_iter(planned.into_iter().flatten().chain((0..10).map(|_| random_change(map, rng))));
    _ = map.draft(&changes);
}

#[test]
fn a_spoilt_map_or_delta_is_refused_or_harmless() {
    let (mut refused, mut taken) = (0, 0);
    for seed in 0..40 {
        println!("seed {seed}");
        let rng = &mut Rng::with_seed(seed);
        let mut map = Cluster::found(rng.u32(3..8), 1, rng.usize(1..6), 3).map;
        for _ in 0..200 {
            let changes = Vec::from_iter((0..3).map(|_| random_change(&map, rng)));
            let Some(delta) = map.draft(&changes).0 else { continue };
            for _ in 0..10 {
                let whole = spoil(&map, rng).map(|map| Some(map).filter(Map::is_possible));
                let next = spoil::<Delta>(&delta, rng).map(|delta| map.advance_if_possible(&delta));
                for outcome in whole.into_iter().chain(next) {
                    *(if outcome.is_some() { &mut taken } else { &mut refused }) += 1;
                    outcome.inspect(|map| assert!(map.is_possible())).inspect(|map| work_with(map, rng));
                }
            }
            map = map.advance(&delta).unwrap();
        }
    }
    assert!(refused > 1000 && taken > 1000, "{refused} refused, {taken} taken");
}
