//! Where an archive ends, and archives that go away or are begun again.

use std::fs;
use std::time::Duration;

use tessera_archive::*;
use tessera_model::{Span, Timestamp};

use crate::support::*;

const SECOND: u64 = 1_000_000_000;

#[test]
fn later_writes_of_some_keys_are_told_from_a_ragged_end() {
    let folder = folder();
    let options = Options { period: Duration::from_secs(300), ..options() };
    let archive = Archive::create(&url(folder.path()), CLUSTER, options).unwrap();
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..SECOND), &[put(11, "a", "1")]);
    let beyond_after = |seconds: std::ops::Range<u64>, writes: &[Write]| {
        let [_, upper] = halves(seconds.start * SECOND..seconds.end * SECOND);
        ship(&archive, 1, upper, writes);
        let end = archive.end(archive.tick()).unwrap();
        assert_eq!((end.at, end.is_closed), (Timestamp(SECOND), false));
        end.beyond
    };
    assert_eq!(beyond_after(1..2, &[]), Beyond::Nothing);
    assert_eq!(beyond_after(2..60, &[put(2 * SECOND, "z", "1")]), Beyond::RaggedEnd);
    let [lower, upper] = halves(0..1).map(|region| region.span);
    let reaches = vec![(lower, Timestamp(SECOND)), (upper, Timestamp(61 * SECOND))];
    assert_eq!(beyond_after(60..61, &[put(60 * SECOND, "z", "2")]), Beyond::Writes(reaches));
    assert!(matches!(beyond_after(62..63, &[]), Beyond::Gap(_)));
}

#[test]
fn the_ragged_end_is_as_long_as_the_tick_needs() {
    let folder = folder();
    let options = Options { period: Duration::from_secs(30) * PERIOD_TICKS, ..options() };
    let archive = Archive::create(&url(folder.path()), CLUSTER, options).unwrap();
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..30 * SECOND), &[]);
    let [_, moving] = halves(30 * SECOND..60 * SECOND);
    ship(&archive, 1, moving, &[put(59 * SECOND, "z", "1")]);
    assert_eq!(archive.end(archive.tick()).unwrap().beyond, Beyond::RaggedEnd);
}

#[test]
fn an_archive_that_ends_before_it_was_closed_has_a_gap() {
    let (_folder, archive) = fresh();
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..20), &[]);
    archive.put_note(NoteKind::Closed, 30, &[]).unwrap();
    assert!(matches!(archive.end(archive.tick()).unwrap().beyond, Beyond::Gap(_)));
    assert!(archive.verify(drop).unwrap().problems[0].to_string().contains("between 20 and 30"));
    let options = FeedOptions { patience: Duration::ZERO, ..FeedOptions::default() };
    let mut feed = archive.follow(Some(since(20)), options).unwrap();
    fails_with((0..3).try_for_each(|_| feed.poll().map(drop)), &["between 20 and 30"]);

    ship(&archive, 1, all(20..30), &[]);
    assert_eq!(archive.end(archive.tick()).unwrap().beyond, Beyond::Nothing);
    assert!(archive.verify(drop).unwrap().problems.is_empty());
}

#[test]
fn a_folder_that_is_away_does_not_look_empty() {
    let (folder, archive) = fresh();
    archive.put_note(NoteKind::Settings, 1, b"revoked").unwrap();
    files(folder.path()).iter().try_for_each(fs::remove_file).unwrap();
    fails_with(archive.notes(NoteKind::Settings), &["no archive"]);
    fails_with(archive.verify(drop), &["no archive"]);
}

#[test]
fn a_trial_leaves_no_archive_behind() {
    let [shared, own] = [folder(), folder()];
    let probe = |folder: &tempfile::TempDir, is_first, is_trial| {
        Probe { nonce: 7, is_first, is_trial }.run(&url(folder.path()), CLUSTER, options()).unwrap()
    };
    assert!(probe(&shared, true, true) && probe(&shared, false, true));
    assert!(!probe(&own, false, true) && !probe(&own, false, false));
    for folder in [&shared, &own] {
        fails_with(Archive::open(&url(folder.path()), options()), &["no archive"]);
    }
    assert!(probe(&shared, false, false));
    Archive::open(&url(shared.path()), options()).unwrap();
}

#[test]
fn a_writer_goes_by_the_period_of_an_archive_that_was_begun_again() {
    let (folder, writer) = fresh();
    let mut misfiled = writer.slice_writer(node(1));
    misfiled.add(all(110..120), NEVER, []).unwrap();
    let begin_again = |cluster| {
        files(folder.path()).iter().try_for_each(fs::remove_file).unwrap();
        let options = Options { period: Duration::from_nanos(33), ..options() };
        Archive::create(&url(folder.path()), cluster, options).unwrap()
    };
    let reader = begin_again(CLUSTER);
    fails_with(writer.put(&mut misfiled.finish().unwrap()), &["begun again"]);
    base(110).write(&writer, &[]);
    ship(&writer, 1, all(110..120), &[put(115, "a", "1")]);
    reader.confirm(&[Span::data()], Timestamp(120)).unwrap();
    fails_with(reader.confirm(&[Span::data()], Timestamp(121)), &["lacks the writes"]);

    begin_again(tessera_model::ClusterId(5));
    fails_with(writer.put_note(NoteKind::Settings, 1, b""), &["belongs to cluster"]);
}

/// A backup that is started again at once may leave no gap.
#[test]
fn an_archive_is_closed_only_until_it_has_a_later_write() {
    let (_folder, archive) = fresh();
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..30), &[put(19, "a", "1")]);
    archive.put_note(NoteKind::Closed, 20, &[]).unwrap();
    assert!(archive.end(archive.tick()).unwrap().is_closed);
    ship(&archive, 1, all(30..40), &[put(35, "a", "2")]);
    assert!(!archive.end(archive.tick()).unwrap().is_closed);
}
