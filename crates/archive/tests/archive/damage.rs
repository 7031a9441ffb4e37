//! Objects that were changed, moved or mixed up.

use std::fs;

use tessera_archive::*;
use tessera_model::{ClusterId, Span, Timestamp};

use crate::model::{END, History, START, each_seed};
use crate::support::*;

#[test]
fn every_changed_byte_and_every_other_length_is_found_and_named() {
    let (folder, archive) = fresh();
    let [part, _] = base(10).write(&archive, &[put(5, "a", "1")]);
    for name in [part, ship(&archive, 1, all(10..20), &[put(11, "a", "2"), put(12, "b", "3")])] {
        let path = folder.path().join(&name);
        let good = fs::read(&path).unwrap();
        for place in 0..good.len() {
            let mut flipped = good.clone();
            flipped[place] ^= 1 << (place % 8);
            for bad in [flipped, good[..place].to_vec(), [&good, &good[place..]].concat()] {
                fs::write(&path, bad).unwrap();
                fails_with(cut(&archive, 20), &[&name, "damaged"]);
                assert!(problems(&archive)[0].contains(&name));
            }
        }
        fs::write(&path, good).unwrap();
    }
}

#[test]
fn random_damage_gives_the_right_answer_or_names_the_object() {
    each_seed(|seed| {
        let ((folder, archive), mut history) = (fresh(), History::new(seed));
        for length in [50, 300] {
            history.slices(&archive, length).iter_mut().for_each(|(_, object)| archive.put(object).unwrap());
        }
        [START, 200].into_iter().for_each(|time| history.base(&archive, time));
        for _ in 0..6 {
            let path = history.rng.choice(files(folder.path()).split_off(1)).unwrap();
            let (name, good) = (path.file_name().unwrap().to_str().unwrap(), fs::read(&path).unwrap());
            let mut bad = good.clone();
            bad[history.rng.usize(..good.len())] ^= history.rng.u8(1..);
            let mut follower = archive.feed(since(START), FeedOptions::default()).unwrap();
            fs::write(&path, bad).unwrap();

            assert!(problems(&archive)[0].contains(name));
            match cut(&archive, END) {
                Ok(rows) => assert_eq!(rows, history.cut(&Span::data(), END)),
                failed => drop(fails_with(failed, &[name])),
            }
            // The feed goes on where it was, once the object is put back.
            let mut followed = Vec::new();
            loop {
                match follower.poll() {
                    Ok(Event::Transaction(transaction)) => followed.push(transaction),
                    Ok(Event::Resolved(..)) => {}
                    Ok(Event::Waiting(_)) => break,
                    failed => {
                        fails_with(failed, &[name]);
                        assert_ne!(fs::read(&path).unwrap(), good);
                        replace(&path, &good);
                    }
                }
            }
            assert_eq!(followed, history.feed(since(START)));
            replace(&path, &good);
        }
    });
}

fn replace(path: &std::path::Path, bytes: &[u8]) {
    fs::write(path.with_extension("new"), bytes).unwrap();
    fs::rename(path.with_extension("new"), path).unwrap();
}

#[test]
fn a_repeat_neither_overwrites_nor_trusts_a_damaged_object() {
    let (folder, archive) = fresh();
    let mut object = archive.slice_writer(node(1));
    object.add(all(10..20), NEVER, [put(11, "a", "1")]).unwrap();
    let mut object = object.finish().unwrap();
    archive.put(&mut object).unwrap();
    let path = folder.path().join(object.name());
    let bad = spoil_end(&path);
    fails_with(archive.put(&mut object), &["damaged"]);
    assert_eq!(fs::read(path).unwrap(), bad);
}

fn spoil_end(path: &std::path::Path) -> Vec<u8> {
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, &bytes).unwrap();
    bytes
}

#[test]
fn nothing_is_pruned_behind_a_damaged_object() {
    let (folder, archive) = fresh();
    let write = [put(11, "a", "1")];
    base(10).write(&archive, &[]);
    ship(&archive, 1, all(10..20), &write);
    let (long, [part, _]) = (ship(&archive, 1, all(10..100), &write), base(50).write(&archive, &write));
    let before = files(folder.path());
    spoil_end(&folder.path().join(&part));
    fails_with(archive.prune(Timestamp(100)), &[&part]);
    spoil_end(&folder.path().join(&long));
    fails_with(archive.prune_repeats(times(0..100)), &[&long]);
    assert_eq!(files(folder.path()), before);
}

#[test]
fn what_is_another_clusters_is_refused() {
    let ((ours, archive), theirs) = (fresh(), folder());
    let other = Archive::create(&url(theirs.path()), ClusterId(5), options()).unwrap();
    let words = &["cluster 5, not 77"];
    fails_with(Archive::create(&url(theirs.path()), CLUSTER, options()), words);
    fails_with(archive.feed(Cursor::since(ClusterId(5), NEVER), FeedOptions::default()), words);

    base(10).write(&archive, &[]);
    let [name, _] = base(10).write(&other, &[]);
    fs::copy(theirs.path().join(&name), ours.path().join(&name)).unwrap();
    fails_with(cut(&archive, 10), &[&name, words[0]]);
}

#[test]
fn a_renamed_object_is_refused_and_strangers_files_are_passed_over() {
    let (folder, archive) = fresh();
    let [name, _] = base(10).write(&archive, &[]);
    fs::create_dir_all(folder.path().join("slices/lost+found")).unwrap();
    fs::write(folder.path().join(format!("{name}.partial")), "half").unwrap();
    assert_eq!(problems(&archive), [""; 0]);
    fs::copy(folder.path().join(&name), folder.path().join(name.replacen("10-", "09-", 1))).unwrap();
    fails_with(cut(&archive, 10), &["renamed"]);
}

#[test]
fn a_missing_archive_is_neither_read_nor_made_anew() {
    let (folder, archive) = fresh();
    let open = || Archive::open(&url(folder.path()), options());
    assert_eq!(open().unwrap().cluster(), CLUSTER);
    spoil_end(&folder.path().join("ARCHIVE"));
    fails_with(open(), &["ARCHIVE is damaged"]);
    fs::remove_file(folder.path().join("ARCHIVE")).unwrap();
    fails_with(open(), &["no archive at", &url(folder.path())]);
    fs::remove_dir(folder.path()).unwrap();
    fails_with(open(), &["no archive at"]);
    fails_with(archive.put_note(NoteKind::Probe, 1, b""), &["no archive at"]);
    assert!(!folder.path().exists());
}

#[test]
fn a_verification_resumed_at_any_checkpoint_reads_less_and_finds_the_same_problems() {
    let (folder, archive) = fresh();
    let mut names = Vec::new();
    for at in [100, 200, 300] {
        let [values, _] = base(at).write(&archive, &[put(at - 50, "a", "1")]);
        names.extend([values, ship(&archive, 1, all(at..at + 100), &[put(at + 50, "a", "1")])]);
    }
    let verify = |start| {
        let (mut checkpoints, before) = (Vec::new(), archive.read_bytes());
        let found =
            archive.verify_from(start, |it| checkpoints.push(it.to_string().parse::<Checkpoint>().unwrap()));
        (format!("{:?}", found.unwrap()), checkpoints, archive.read_bytes() - before)
    };
    let assert_resumes = |expected: &str| {
        let (whole, checkpoints, _) = verify(Checkpoint::default());
        assert!(whole.contains(expected), "{whole}");
        checkpoints.iter().for_each(|&start| assert_eq!(verify(start).0, whole));
        checkpoints
    };
    let bytes = Vec::from_iter(assert_resumes("problems: []").into_iter().map(|start| verify(start).2));
    assert_eq!(bytes.windows(2).filter(|pair| pair[0] > pair[1]).count(), 5, "{bytes:?}");
    for name in names {
        let path = folder.path().join(&name);
        let good = fs::read(&path).unwrap();
        fs::write(&path, [&good[..good.len() - 1], &[!good[good.len() - 1]]].concat()).unwrap();
        assert_resumes(&name);
        fs::write(&path, good).unwrap();
    }
    base(250).write(&archive, &[put(150, "a", "wrong")]);
    assert_resumes("BasesDiffer");
}
