//! A prune deletes nothing that may still be needed.

use std::fs;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use tessera_archive::{Archive, NoteKind};
use tessera_model::Timestamp;

use crate::proxy;
use crate::s3::{Server, URL, at};
use crate::support::*;

#[test]
fn what_is_parked_stays_until_the_slices_have_caught_up() {
    let ((_folder, archive), name) = (fresh(), (Timestamp(30), 1));
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..20), &[]);
    let [stuck, other] = halves(20..90);
    ship(&archive, 1, other, &[]);
    archive.park(name, b"writes").unwrap();
    base(80).write(&archive, &[]);
    archive.prune(Timestamp(85)).unwrap();
    assert_eq!(archive.read_parked(name, 0..6).unwrap(), b"writes");

    let [_, other] = halves(79..90);
    [stuck, other].into_iter().for_each(|region| _ = ship(&archive, 1, region, &[]));
    archive.prune(Timestamp(85)).unwrap();
    assert_eq!(archive.read_parked(name, 0..6).unwrap(), b"");
}

#[test]
fn a_prune_counts_back_from_the_archives_own_time_if_the_clock_is_later() {
    for (now, oldest) in [(1_000_000, 40), (95, 40), (60, 10)] {
        let (_folder, archive) = fresh();
        ship(&archive, 1, all(10..90), &[]);
        [10, 40, 70].into_iter().for_each(|at| _ = base(at).write(&archive, &[]));
        archive.prune_keeping(Duration::from_nanos(30), Timestamp(now)).unwrap();
        assert_eq!(restorable(&archive), [oldest..=90]);
    }
}

#[test]
fn a_wrong_base_is_pruned_once_two_nodes_later_bases_agree() {
    let ((_folder, archive), right) = (fresh(), [put(5, "a", "1")]);
    ship(&archive, 1, all(10..90), &[]);
    base(10).write(&archive, &right);
    Base { writer: 3, ..base(20) }.write(&archive, &[put(5, "a", "9")]);
    for at in [30, 40] {
        Base { writer: 1, ..base(at) }.write(&archive, &right);
        fails_with(archive.prune(Timestamp(80)), &["does not follow"]);
    }
    Base { writer: 2, ..base(50) }.write(&archive, &right);
    archive.prune(Timestamp(80)).unwrap();
    assert_eq!((restorable(&archive), problems(&archive)), (vec![50..=90], vec![]));
}

#[test]
fn slices_that_disagree_are_pruned_once_two_nodes_later_bases_agree() {
    let (_folder, archive) = fresh();
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..100), &[]);
    ship(&archive, 3, all(20..30), &[put(25, "a", "made up")]);
    ship(&archive, 1, all(100..190), &[]);
    for at in [110, 120] {
        Base { writer: 1, ..base(at) }.write(&archive, &[]);
        fails_with(archive.prune(Timestamp(180)), &["disagree"]);
    }
    Base { writer: 2, ..base(130) }.write(&archive, &[]);
    archive.prune(Timestamp(180)).unwrap();
    assert_eq!((restorable(&archive), problems(&archive)), (vec![130..=190], vec![]));
}

#[test]
fn a_prune_of_a_folder_leaves_no_old_upload_and_no_empty_period() {
    let (folder, archive) = fresh();
    [10..100, 100..190].into_iter().for_each(|times| _ = ship(&archive, 1, all(times), &[]));
    [10, 150].into_iter().for_each(|at| _ = base(at).write(&archive, &[]));
    let periods = || fs::read_dir(folder.path().join("slices")).unwrap().map(|it| it.unwrap().path());
    let old = format!("{:020}-1-2-3#1", 10);
    let uploads = [periods().min().unwrap().join(&old), folder.path().join("bases").join(&old)];
    uploads.iter().for_each(|it| fs::File::create(it).unwrap().set_modified(UNIX_EPOCH).unwrap());
    let under_way = folder.path().join(format!("bases/{:020}-1-2-3#1", 190));
    fs::write(&under_way, "").unwrap();

    archive.prune_keeping(Duration::from_nanos(30), Timestamp(190)).unwrap();
    assert!(periods().count() == 1 && !uploads.iter().any(|it| it.exists()) && under_way.exists());
    assert_eq!(restorable(&archive), [150..=190]);
}

/// A file server shows old objects in snapshots, and has entries that cannot be looked at.
#[test]
fn what_others_keep_in_the_archives_folders_is_neither_read_nor_deleted() {
    let server = Server::start();
    let path = server.folder.path().join(URL.trim_start_matches("s3://"));
    let direct = Archive::create(&url(&path), CLUSTER, options()).unwrap();
    [10..100, 100..190].into_iter().for_each(|times| _ = ship(&direct, 1, all(times), &[]));
    [10, 150].into_iter().for_each(|at| _ = base(at).write(&direct, &[]));
    direct.park((Timestamp(20), 1), b"parked").unwrap();
    direct.put_note(NoteKind::Closed, 190, &[]).unwrap();
    let mut foreign = vec![];
    for object in files(&path) {
        for name in [".snapshot/hourly.0", "~snapshot", "2027-01-10"] {
            let copy = object.with_file_name(name).join(object.file_name().unwrap());
            fs::create_dir_all(copy.with_file_name("empty")).unwrap();
            fs::copy(&object, &copy).unwrap();
            foreign.extend([copy.with_file_name("empty"), copy]);
        }
        let draft = object.with_file_name("draft#1");
        fs::File::create(&draft).unwrap().set_modified(UNIX_EPOCH).unwrap();
        foreign.push(draft);
    }
    let check = |archive: &Archive| {
        assert_eq!(problems(archive), [""; 0]);
        archive.prune_keeping(Duration::from_nanos(30), Timestamp(190)).unwrap();
        assert_eq!(restorable(archive), [150..=190]);
        assert_eq!(foreign.iter().find(|it| !it.exists()), None);
    };
    check(&Archive::open(URL, at(&server.endpoint, &[])).unwrap());
    for folder in ["slices", "bases"].map(|name| path.join(name)) {
        std::os::unix::fs::symlink("lost+found", folder.join("lost+found")).unwrap();
    }
    check(&direct);
}

#[test]
fn a_prune_ends_well_whenever_another_overtakes_it() {
    let server = Server::start();
    let path = server.folder.path().join(URL.trim_start_matches("s3://"));
    let direct = Archive::create(&url(&path), CLUSTER, options()).unwrap();
    let prune = |archive: &Archive| archive.prune_keeping(Duration::ZERO, Timestamp(500));
    let requests_left = Arc::new(Mutex::new(0));
    let (left, rival) = (requests_left.clone(), direct.clone());
    let endpoint = proxy::start(&server.endpoint, move |request| {
        let mut left = left.lock().unwrap();
        *left -= 1;
        if *left == 0 {
            prune(&rival).unwrap();
        }
        request.forward()
    });
    let overtaken = Archive::open(URL, at(&endpoint, &[])).unwrap();
    for moment in 1.. {
        _ = fs::remove_dir_all(path.join("notes"));
        for start in [100, 200, 300] {
            let write = [put(start + 50, "a", "1")];
            base(start).write(&direct, &[put(start - 50, "a", "1")]);
            ship(&direct, 1, all(start..start + 100), &write);
            ship(&direct, 2, all(start + 40..start + 60), &write);
        }
        ship(&direct, 1, all(400..500), &[]);
        *requests_left.lock().unwrap() = moment;
        let pruned = prune(&overtaken);
        assert!(pruned.is_ok(), "at request {moment}: {pruned:?}");
        assert_eq!(
            (restorable(&direct), problems(&direct)),
            (vec![300..=500], vec![]),
            "at request {moment}"
        );
        if *requests_left.lock().unwrap() > 0 {
            return assert!(moment > 30);
        }
    }
}
