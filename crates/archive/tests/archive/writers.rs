//! What nodes do beside storing: joining their small objects, and looking for the newest base.

use tessera_archive::*;
use tessera_model::{Span, Timestamp};

use crate::support::*;

fn slice_files(folder: &tempfile::TempDir) -> usize {
    files(&folder.path().join("slices")).len()
}

fn ship_and_join(archive: &Archive, joiner: &mut Joiner, slices: &[(Region, Vec<Write>)]) -> Result<()> {
    let mut object = archive.slice_writer(node(1));
    for (region, writes) in slices {
        object.add(region.clone(), NEVER, writes.clone()).unwrap();
    }
    let mut object = object.finish().unwrap();
    archive.put(&mut object).unwrap();
    joiner.add(archive, object.receipt())
}

/// The higher keys are idle in every other tick.
fn tick(at: u64) -> [(Region, Vec<Write>); 2] {
    let [low, high] = halves(at..at + 10);
    let writes = |key: &str, count| {
        (at..at + count).map(|at| put(at, &format!("{key}{}", at % 7), &"v".repeat(at as usize))).collect()
    };
    [(low, writes("a", 9)), (high, writes("x", at % 20))]
}

#[test]
fn joined_objects_give_the_same_cuts_and_feed_as_the_small_ones() {
    let ([(folder, joined), (_kept, plain)], mut joiner) = ([fresh(), fresh()], Joiner::default());
    _ = [&joined, &plain].map(|archive| base(0).write(archive, &[]));
    for at in (0..250).step_by(10) {
        ship_and_join(&joined, &mut joiner, &tick(at)).unwrap();
        tick(at).into_iter().for_each(|(region, writes)| drop(ship(&plain, 1, region, &writes)));
    }
    assert_eq!(slice_files(&folder), 2 + 5);
    // Another node's repeat is compared with the joined slice by its digest.
    let writes: Vec<_> = (0..100).step_by(10).flat_map(|at| tick(at)[0].1.clone()).collect();
    ship(&joined, 2, halves(0..100)[0].clone(), &writes);
    assert_eq!((problems(&joined), restorable(&joined)), (vec![], vec![0..=250]));
    for at in 0..=250 {
        assert_eq!(cut(&joined, at).unwrap(), cut(&plain, at).unwrap());
    }
    assert_eq!(feed(&joined, 33).unwrap(), feed(&plain, 33).unwrap());
}

#[test]
fn a_writer_that_is_shut_out_deletes_none_of_its_objects_that_count() {
    let ((_folder, archive), mut joiner) = (fresh(), Joiner::default());
    base(0).write(&archive, &[]);
    let mut ship_from = |times: std::ops::Range<u64>| {
        times.step_by(10).for_each(|at| ship_and_join(&archive, &mut joiner, &tick(at)).unwrap())
    };
    ship_from(0..50);
    archive.fence(&[node(1).writer], Timestamp(20)).unwrap();
    ship_from(50..250);
    assert_eq!(restorable(&archive), vec![0..=50]);
}

#[test]
fn a_join_bridges_no_gap() {
    let ((folder, archive), mut joiner) = (fresh(), Joiner::default());
    base(0).write(&archive, &[]);
    for at in [0, 10, 30, 40, 100, 110] {
        ship_and_join(&archive, &mut joiner, &tick(at)).unwrap();
    }
    assert_eq!((slice_files(&folder), restorable(&archive)), (3, vec![0..=20]));
}

#[test]
fn a_join_that_meets_damage_stores_and_deletes_nothing() {
    let ((folder, archive), mut joiner) = (fresh(), Joiner::default());
    _ = [80, 90].map(|at| ship_and_join(&archive, &mut joiner, &tick(at)).unwrap());
    let path = &files(&folder.path().join("slices"))[0];
    let mut bytes = std::fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(path, bytes).unwrap();
    fails_with(ship_and_join(&archive, &mut joiner, &tick(100)), &["is damaged"]);
    ship_and_join(&archive, &mut joiner, &tick(110)).unwrap();
    assert_eq!(slice_files(&folder), 4);
}

/// Their writer is about to delete the sources, and no slice of the joined object is longer than theirs.
#[test]
fn pruning_keeps_a_joined_object_and_not_its_sources() {
    let (folder, archive) = fresh();
    let mut joined = archive.slice_writer(node(1));
    for region in [halves(0..10)[0].clone(), halves(10..20)[1].clone()] {
        ship(&archive, 0, region.clone(), &[]);
        joined.add(region, NEVER, []).unwrap();
    }
    let name = store(&archive, joined.finish());
    archive.prune_repeats(times(0..100)).unwrap();
    assert_eq!(files(&folder.path().join("slices")), [folder.path().join(name)]);
}

#[test]
fn the_newest_parts_count_only_where_slices_continue_them() {
    let (_folder, archive) = fresh();
    let found = |span: &Span, at| {
        let parts = archive.newest_parts(&[(span.clone(), Timestamp(at))]).unwrap();
        assert!(parts.iter().all(|part| cells_of(span).contains(&part.cells)));
        parts.iter().map(|part| part.times.start.0).collect::<Vec<_>>()
    };
    let [low, high] = halves(100..200);
    assert!(found(&low.span, 0).is_empty());
    _ = [5, 50].map(|at| base(at).write(&archive, &[]));
    _ = [all(50..100), low.clone(), all(200..230)].map(|region| ship(&archive, 1, region, &[]));
    assert_eq!([found(&low.span, 20), found(&low.span, 230), found(&high.span, 100)], [[50, 50]; 3]);
    assert!(found(&low.span, 231).is_empty() && found(&high.span, 200).is_empty());
}

#[test]
fn the_newest_time_is_the_end_of_the_last_window() {
    let (_folder, archive) = fresh();
    fails_with(archive.newest(), &["no base"]);
    base(10).write(&archive, &[]);
    _ = [all(10..100), all(100..150), all(220..260)].map(|region| ship(&archive, 1, region, &[]));
    assert_eq!(archive.newest().unwrap(), Timestamp(150));
    base(230).write(&archive, &[]);
    assert_eq!(archive.newest().unwrap(), Timestamp(260));
}
