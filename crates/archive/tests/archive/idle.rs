//! One object vouches for many periods without a write.

use std::ops::Range;
use std::time::Duration;

use tessera_archive::*;
use tessera_model::{Span, Timestamp};

use crate::support::*;

/// Ten million periods on.
const LATER: u64 = 1_000_000_000;

fn ship_idle(archive: &Archive, region: Region) -> String {
    let mut object = archive.idle_writer(node(1));
    object.add(region, NEVER, []).unwrap();
    store(archive, object.finish())
}

fn feed_times(archive: &Archive, time: u64) -> Vec<u64> {
    feed(archive, time).unwrap().iter().map(|transaction| transaction.cursor.version.at.0).collect()
}

/// The low keys are idle for all the time between, and the high ones have one write in its middle.
fn with_a_jump(archive: &Archive) -> [Write; 3] {
    let writes = [put(15, "a", "1"), put(5050, "z", "2"), put(LATER + 5, "b", "3")];
    let high = |between: Range<u64>| halves(between)[1].clone();
    base(10).write(archive, &[]);
    ship(archive, 1, all(10..20), &writes[..1]);
    ship_idle(archive, halves(20..LATER + 5)[0].clone());
    ship_idle(archive, high(20..5050));
    ship(archive, 2, high(5050..5100), &writes[1..2]);
    ship_idle(archive, high(5100..LATER + 5));
    ship(archive, 1, all(LATER + 5..LATER + 50), &writes[2..]);
    writes
}

#[test]
fn every_reader_passes_idle_times_or_begins_within_them() {
    let (_folder, archive) = fresh();
    let [first, second, third] = with_a_jump(&archive);
    assert_eq!(restorable(&archive), [10..=LATER + 50]);
    assert_eq!(problems(&archive), [""; 0]);
    assert_eq!(archive.end(archive.tick()).unwrap().at, Timestamp(LATER + 50));
    assert_eq!(cut(&archive, 3000).unwrap(), [row(&first)]);
    assert_eq!(cut(&archive, 70_000).unwrap(), [&first, &second].map(row));
    let planned = archive.plan(&[Span::data()], Timestamp(LATER + 50)).unwrap();
    let rows = Vec::from_iter(archive.planned_cut(planned[0].note).unwrap().map(Result::unwrap));
    assert_eq!(rows, [&first, &third, &second].map(row));
    assert_eq!(archive.newest_parts(&[(Span::data(), Timestamp(LATER + 50))]).unwrap().len(), 2);
    assert_eq!(feed_times(&archive, 10), [15, 5050, LATER + 5]);
    assert_eq!(feed_times(&archive, 3000), [5050, LATER + 5]);
    assert_eq!(feed_times(&archive, 70_000), [LATER + 5]);
}

#[test]
fn a_prune_deletes_only_the_idle_objects_that_no_time_needs() {
    let (folder, archive) = fresh();
    let writes = with_a_jump(&archive);
    Base { writer: 2, ..base(70_000) }.write(&archive, &writes[..2]);
    archive.prune(Timestamp(80_000)).unwrap();
    assert_eq!(files(&folder.path().join("slices/idle")).len(), 2);
    assert_eq!(restorable(&archive), [70_000..=LATER + 50]);
    assert_eq!(archive.newest().unwrap(), Timestamp(LATER + 50));
    assert_eq!(cut(&archive, LATER + 50).unwrap().len(), 3);
}

#[test]
fn a_feed_that_waits_finds_an_idle_object_that_comes_late_and_sees_no_gap() {
    for patience in [Duration::ZERO, Duration::from_secs(3600)] {
        let (_folder, archive) = fresh();
        ship(&archive, 1, all(10..20), &[]);
        let mut feed = archive.feed(since(10), FeedOptions { patience, ..FeedOptions::default() }).unwrap();
        assert_eq!(drain(&mut feed).unwrap().1.region.times.start, Timestamp(20));
        ship_idle(&archive, all(20..LATER));
        ship(&archive, 1, all(LATER..LATER + 9), &[put(LATER, "a", "1")]);
        assert_eq!((0..16).flat_map(|_| drain(&mut feed).unwrap().0).count(), 1);
    }
}

#[test]
fn an_idle_object_that_is_lost_or_false_stops_the_readers() {
    let (folder, archive) = fresh();
    with_a_jump(&archive);
    let name = ship_idle(&archive, all(4000..6000));
    fails_with(cut(&archive, LATER), &[&name, "disagree"]);
    assert!(problems(&archive)[0].contains(&name));

    std::fs::remove_dir_all(folder.path().join("slices/idle")).unwrap();
    assert_eq!(restorable(&archive), [10..=20]);
    fails_with(cut(&archive, LATER + 50), &["lacks the writes"]);
    assert_eq!(feed_times(&archive, 10), [15]);
}

#[test]
fn an_idle_object_takes_no_write() {
    let (_folder, archive) = fresh();
    fails_with(archive.idle_writer(node(1)).add(all(10..900), NEVER, [put(15, "a", "1")]), &["no write"]);
}

/// Every later build must read what this one writes.
#[test]
fn an_idle_object_keeps_its_format() {
    let (folder, archive) = fresh();
    let name = ship_idle(&archive, all(20..LATER));
    assert_eq!(name, "slices/idle/00000000001000000000-1-64-54a6bfe29848430e7211f8349f863507");
    let sample = "5445535341524348000000014d0103bc150100010001ff08000000000000001408000000003b9aca00\
                  08000000000000000000000001dbd9bbbac0fef7a5c40100";
    assert_eq!(hex::encode(std::fs::read(folder.path().join(&name)).unwrap()), sample);
}
