//! Slices that a removed node may have forged count only once an operator has accepted them, and only within a gap.

use std::time::Duration;

use tessera_archive::*;
use tessera_model::{NodeId, Timestamp};

use crate::gaps::{follower, given, pass_all};
use crate::support::*;

pub fn set_aside(archive: &Archive, writer: u32, region: Region, writes: &[Write]) -> String {
    let is_idle = region.times.end > archive.period_of(region.times.start).end;
    let mut object =
        if is_idle { archive.idle_writer(node(writer)) } else { archive.slice_writer(node(writer)) };
    object.add(region, NEVER, writes.to_vec()).unwrap();
    store(archive, object.finish().map(Sealed::doubted))
}

/// The gap is from 20 to 310. The doubted slices also have writes before it and after the archive's end.
fn with_a_gap(archive: &Archive) {
    base(10).write(archive, &[]);
    ship(archive, 1, all(10..20), &[put(15, "a", "1")]);
    ship(archive, 2, all(310..320), &[put(315, "a", "4")]);
    pass_all(archive, 320);
    set_aside(archive, 3, all(5..100), &[put(16, "a", "forged"), put(25, "a", "2"), put(25, "z", "2")]);
    set_aside(archive, 4, all(20..50), &[put(25, "a", "2"), put(25, "z", "2")]);
    set_aside(archive, 3, all(100..300), &[]);
    set_aside(archive, 3, all(300..400), &[put(305, "a", "3"), put(350, "a", "forged")]);
}

#[test]
fn doubted_writes_fill_a_gap_once_they_are_accepted_and_replace_nothing() {
    let (_folder, archive) = fresh();
    with_a_gap(&archive);
    archive.prune_keeping(Duration::from_nanos(1000), Timestamp(320)).unwrap();
    let mut feed = follower(&archive, 20, 0);
    fails_with(given(&mut feed), &["between 20 and 310", "tessera backup doubted"]);
    assert_eq!(restorable(&archive), [10..=20]);

    let doubted = archive.doubted().unwrap();
    let writers = [3, 4].map(NodeId).into();
    assert_eq!(doubted.gaps(), [DoubtedGap { region: all(20..310), writers, is_whole: true }]);
    let shown = doubted.transactions().unwrap().map(|it| it.unwrap().writes.len());
    assert_eq!(Vec::from_iter(shown), [2, 1]);
    doubted.accept().unwrap();

    assert_eq!(given(&mut feed).unwrap(), [25, 305, 315]);
    assert_eq!(given(&mut follower(&archive, 10, 0)).unwrap(), [15, 25, 305, 315]);
    assert_eq!((restorable(&archive), problems(&archive)), (vec![10..=320], vec![]));
    assert_eq!(archive.doubted().unwrap().gaps(), []);
    ship(&archive, 2, all(320..400), &[]);
    archive.prune_keeping(Duration::from_nanos(1000), Timestamp(400)).unwrap();
    assert!(archive.doubted().unwrap().is_empty());
}

#[test]
fn doubted_writes_that_differ_cannot_be_accepted_but_can_be_discarded() {
    let (_folder, archive) = fresh();
    with_a_gap(&archive);
    set_aside(&archive, 5, all(20..30), &[put(25, "a", "forged")]);
    fails_with(archive.doubted().unwrap().accept(), &["disagree", "node 5"]);
    assert_eq!(restorable(&archive), [10..=20]);
    archive.doubted().unwrap().discard().unwrap();
    assert!(archive.doubted().unwrap().is_empty());
    let stopped = given(&mut follower(&archive, 20, 0));
    assert!(matches!(stopped, Err(Error::Interrupted { mark: Timestamp(310), .. })), "{stopped:?}");
}
