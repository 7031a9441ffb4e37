//! A feed waits for slices that are late, and stops where they are lost.

use std::time::Duration;

use tessera_archive::*;
use tessera_model::{Epoch, NodeId, Timestamp};

use crate::support::*;

pub fn follower(archive: &Archive, time: u64, acknowledged: u64) -> Feed {
    let options = FeedOptions {
        acknowledged: Timestamp(acknowledged),
        patience: Duration::ZERO,
        ..FeedOptions::default()
    };
    archive.follow(Some(since(time)), options).unwrap()
}

/// The times of the transactions, from as many polls as it takes to give up.
pub fn given(feed: &mut Feed) -> Result<Vec<u64>> {
    let all = [drain(feed)?.0, drain(feed)?.0, drain(feed)?.0].concat();
    Ok(all.iter().map(|transaction| transaction.cursor.version.at.0).collect())
}

/// The upper keys have no slices from 20 on, and the lower none from 100 to 200.
fn stuck(archive: &Archive) {
    base(10).write(archive, &[]);
    ship(archive, 1, all(10..20), &[put(15, "a", "1")]);
    for times in [20..100, 200..300, 300..400, 400..500, 500..510] {
        let [lower, _] = halves(times.clone());
        ship(archive, 1, lower, &[put(times.start + 5, "a", "2")]);
    }
}

fn go_on(archive: &Archive) {
    for times in [250..300, 300..400, 400..500, 500..510] {
        let [_, upper] = halves(times);
        ship(archive, 2, upper, &[]);
    }
}

/// The node says that it has nothing more to ship from before this time. Its map has the nodes from 1 to `members`.
fn owe(archive: &Archive, node: u32, from: u64, (epoch, members): (u64, u32)) {
    let members = (1..=members).map(|node| (NodeId(node), format!("n{node}"))).collect();
    let noted_at = Timestamp(fastrand::u64(..));
    archive
        .note_owed(Timestamp(from), &Debtor { node: NodeId(node), noted_at, epoch: Epoch(epoch), members })
        .unwrap();
}

pub fn pass_all(archive: &Archive, time: u64) {
    (1..=2).for_each(|node| owe(archive, node, time, (1, 2)));
}

/// Those that it names after many polls, none of which gives anything.
#[track_caller]
fn awaited(feed: &mut Feed) -> Vec<String> {
    let waits = (0..50).map(|_| match feed.poll() {
        Ok(Event::Waiting(wait)) => wait.debtors,
        other => panic!("{other:?}"),
    });
    Vec::from_iter(waits).pop().unwrap().unwrap()
}

#[test]
fn a_feed_calls_writes_lost_only_once_every_member_has_passed_them() {
    let (_folder, archive) = fresh();
    stuck(&archive);
    go_on(&archive);
    let mut feed = follower(&archive, 20, 0);
    assert!(awaited(&mut feed).is_empty());
    owe(&archive, 1, 510, (1, 1));
    owe(&archive, 2, 250, (2, 4));
    assert_eq!(awaited(&mut feed), ["n3", "n4"]);
    owe(&archive, 3, 249, (2, 4));
    assert_eq!(awaited(&mut feed), ["n3", "n4"]);
    owe(&archive, 3, 250, (2, 4));
    assert_eq!(awaited(&mut feed), ["n4"]);
    owe(&archive, 1, 510, (3, 3));
    assert!(matches!(feed.poll(), Err(Error::Interrupted { mark: Timestamp(250), .. })));
}

#[test]
fn a_gap_in_an_archive_that_was_closed_later_is_lost() {
    let (_folder, archive) = fresh();
    stuck(&archive);
    go_on(&archive);
    archive.put_note(NoteKind::Closed, 510, &[]).unwrap();
    fails_with(given(&mut follower(&archive, 20, 0)), &["between 20 and 250"]);
}

#[test]
fn a_feed_waits_for_a_range_that_is_stuck_and_stops_once_that_has_gone_on_without_some_writes() {
    let (_folder, archive) = fresh();
    stuck(&archive);
    let mut feed = follower(&archive, 10, 0);
    assert_eq!(given(&mut feed).unwrap(), [15]);
    go_on(&archive);
    pass_all(&archive, 510);
    assert!(matches!(feed.poll(), Ok(Event::Waiting(_))), "another holder may be about to ship them");
    for mut feed in [feed, follower(&archive, 10, 249), follower(&archive, 150, 0)] {
        let stopped = given(&mut feed);
        assert!(matches!(stopped, Err(Error::Interrupted { mark: Timestamp(250), .. })), "{stopped:?}");
    }
}

#[test]
fn a_feed_waits_at_a_gap_for_as_long_as_a_node_says_that_it_owes_that_time() {
    let (_folder, archive) = fresh();
    stuck(&archive);
    go_on(&archive);
    let mut feeds = [0, 250].map(|acknowledged| follower(&archive, 20, acknowledged));
    for _ in 0..50 {
        owe(&archive, 1, 20, (1, 2));
        feeds.iter_mut().for_each(|feed| assert!(matches!(feed.poll(), Ok(Event::Waiting(_)))));
    }
    pass_all(&archive, 250);
    assert!(matches!(feeds[0].poll(), Err(Error::Interrupted { .. })));
}

#[test]
fn an_acknowledged_gap_costs_only_the_writes_that_the_archive_lacks() {
    let (_folder, archive) = fresh();
    stuck(&archive);
    assert_eq!(given(&mut follower(&archive, 10, 1000)).unwrap(), [15], "late slices are not given up");
    go_on(&archive);
    assert_eq!(given(&mut follower(&archive, 10, 250)).unwrap(), [15, 25, 205, 305, 405, 505]);
    assert_eq!(given(&mut follower(&archive, 150, 250)).unwrap(), [205, 305, 405, 505]);

    ship(&archive, 1, all(520..530), &[]);
    pass_all(&archive, 530);
    fails_with(given(&mut follower(&archive, 10, 250)), &["between 510 and 520"]);
}

#[test]
fn a_feed_whose_archive_is_begun_again_stops_and_the_next_goes_by_the_new_period() {
    let (folder, archive) = fresh();
    base(10).write(&archive, &[]);
    let mut old = follower(&archive, 10, 0);
    files(folder.path()).iter().try_for_each(std::fs::remove_file).unwrap();
    fails_with(old.poll(), &["no archive"]);
    let options = Options { period: Duration::from_nanos(33), ..options() };
    let again = Archive::create(&url(folder.path()), CLUSTER, options).unwrap();
    base(110).write(&again, &[]);
    ship(&again, 1, all(110..120), &[put(115, "a", "1")]);
    pass_all(&again, 120);
    fails_with(given(&mut old), &["between 10 and 110"]);
    assert_eq!(given(&mut follower(&archive, 110, 0)).unwrap(), [115]);
}

#[test]
fn an_archive_wants_no_pruned_time_that_its_bases_do_without() {
    let (_folder, archive) = fresh();
    base(30).write(&archive, &[]);
    ship(&archive, 1, all(35..60), &[]);
    assert_eq!(archive.wants_from(Timestamp(10)).unwrap(), [all(10..35), all(60..u64::MAX)]);
    archive.put_note(NoteKind::Pruned, 50, &[]).unwrap();
    assert_eq!(archive.wants_from(Timestamp(10)).unwrap(), [all(30..35), all(60..u64::MAX)]);
}

fn impatient(archive: &Archive, time: u64) -> Feed {
    let (patience, silence_max) = Default::default();
    archive
        .follow(Some(since(time)), FeedOptions { patience, silence_max, ..FeedOptions::default() })
        .unwrap()
}

/// Nothing in the archive tells this from a member that will bring the writes. Without a note, the cluster is gone or is old.
#[test]
fn a_feed_stops_at_writes_that_are_lost_though_a_member_is_down() {
    for (notes, words) in
        [(&[(1, 510)][..], "n2 may"), (&[(1, 510), (2, 20)], "n2 may"), (&[], "no node has said")]
    {
        let (_folder, archive) = fresh();
        stuck(&archive);
        go_on(&archive);
        notes.iter().for_each(|&(node, from)| owe(&archive, node, from, (1, 2)));
        let stopped = given(&mut impatient(&archive, 20));
        assert!(matches!(stopped, Err(Error::Overdue { mark: Timestamp(250), .. })), "the feed still waits");
        fails_with(stopped, &[words, "follow again"]);
    }
}

#[test]
fn a_feed_whose_slices_were_overdue_goes_on_with_every_write_once_they_come() {
    let (_folder, archive) = fresh();
    stuck(&archive);
    go_on(&archive);
    let mut feed = impatient(&archive, 20);
    fails_with(given(&mut feed), &["follow again"]);
    for _ in 0..50 {
        owe(&archive, 2, 20, (1, 2));
        assert!(matches!(feed.poll(), Ok(Event::Waiting(_))), "a node is at work on them");
    }
    fails_with(given(&mut feed), &["follow again"]);
    [20..100, 100..200, 200..250].into_iter().for_each(|times| {
        let [lower, upper] = halves(times.clone());
        ship(&archive, 2, upper, &[put(times.start + 6, "z", "1")]);
        if times.start == 100 {
            ship(&archive, 2, lower, &[]);
        }
    });
    assert_eq!(given(&mut feed).unwrap(), [25, 26, 106, 205, 206, 305, 405, 505]);
}

#[test]
fn a_range_that_is_only_stuck_fails_no_feed_and_hides_no_earlier_gap() {
    let (_folder, archive) = fresh();
    stuck(&archive);
    let mut feed = impatient(&archive, 20);
    assert!(given(&mut feed).unwrap().is_empty());
    let [_, upper] = halves(250..300);
    ship(&archive, 2, upper, &[]);
    fails_with(given(&mut impatient(&archive, 20)), &["between 20 and 250"]);
}
