//! Archives that are written, joined and pruned while they are verified. Its checkpoints say when.

use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

use tessera_archive::*;
use tessera_model::Timestamp;

use crate::support::*;

/// Verifies, and makes the change at the checkpoint of that number.
fn problems_with(archive: &Archive, checkpoint: usize, mut change: impl FnMut()) -> Option<Vec<String>> {
    let mut reached = 0;
    let verified = archive.verify(|_| {
        if reached == checkpoint {
            change();
        }
        reached += 1;
    });
    let problems = verified.unwrap().problems.iter().map(Error::to_string).collect();
    (reached > checkpoint).then_some(problems)
}

#[test]
fn a_prune_at_any_moment_of_a_verification_is_no_problem() {
    for checkpoint in 0.. {
        let (_folder, archive) = fresh();
        for start in [100, 200, 300, 400] {
            Base { writer: start as u32, ..base(start) }.write(&archive, &[put(start - 50, "a", "1")]);
            ship(&archive, 1, all(start..start + 100), &[put(start + 50, "a", "1")]);
        }
        let prune = || assert!(archive.prune(Timestamp(450)).unwrap().objects > 0);
        let Some(problems) = problems_with(&archive, checkpoint, prune) else {
            return assert!(checkpoint > 5);
        };
        assert_eq!(problems, [""; 0], "at checkpoint {checkpoint}");
    }
}

#[test]
fn slices_that_come_between_two_listings_leave_no_gap() {
    let (_folder, archive) = fresh();
    base(110).write(&archive, &[]);
    ship(&archive, 1, all(110..150), &[]);
    ship(&archive, 1, all(200..210), &[]);
    // The part has the first, and each period the next once it is listed.
    assert_eq!(problems_with(&archive, 1, || drop(ship(&archive, 1, all(150..200), &[]))), Some(vec![]));
}

#[test]
fn an_object_that_goes_unreplaced_is_a_problem() {
    let (folder, archive) = fresh();
    base(110).write(&archive, &[]);
    let lost = ship(&archive, 1, all(110..150), &[put(115, "a", "1")]);
    ship(&archive, 1, all(150..160), &[]);
    let problems =
        problems_with(&archive, 1, || fs::remove_file(folder.path().join(&lost)).unwrap()).unwrap();
    assert!(problems.len() == 1 && problems[0].contains("between 110 and 150"), "{problems:?}");
}

#[test]
fn work_is_repeated_only_while_other_objects_go() {
    let mut names = ["a", "b", "c", "b", "d"].into_iter();
    let failed = despite_deletions(|| Err::<(), _>(Error::Missing { object: names.next().unwrap().into() }));
    fails_with(failed, &["b is missing"]);
    assert_eq!(names.len(), 1);
}

/// After a move, the new replica may ship its first slice before the others have shipped their last.
#[test]
fn a_hole_that_has_only_just_opened_is_given_time_to_be_filled() {
    let (folder, period) = (folder(), Duration::from_secs(3600));
    let archive = Archive::create(&url(folder.path()), CLUSTER, Options { period, ..options() }).unwrap();
    let now = Timestamp(0) + UNIX_EPOCH.elapsed().unwrap();
    let start = archive.period_of(now).end.0;
    base(start).write(&archive, &[]);
    ship(&archive, 1, all(start..start + 10), &[]);
    ship(&archive, 2, all(start + 20..start + 30), &[]);
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(500));
            ship(&archive, 1, all(start + 10..start + 20), &[]);
        });
        scope.spawn(|| assert_eq!(archive.end(period).unwrap().beyond, Beyond::Nothing));
        assert_eq!(problems(&archive), [""; 0]);
    });
    ship(&archive, 2, all(start + 40..start + 50), &[]);
    assert_eq!(problems(&archive).len(), 1, "a hole that stays is a problem");
}
