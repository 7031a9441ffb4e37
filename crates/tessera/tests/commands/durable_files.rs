//! The files that commands write, judged by the order of the calls that a power cut could separate.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use tempfile::TempDir;

use crate::harness::{Dev, Process, preload};

/// Each file was synced before it got its name, and that name and those above it were synced afterwards.
#[track_caller]
pub fn assert_durable(log: &str, folder: &Path, files: &[&str]) {
    let calls = fs::read_to_string(log).unwrap();
    let (mut synced, mut whole, mut unsynced_names) =
        (BTreeSet::new(), BTreeSet::new(), BTreeSet::<&Path>::new());
    for line in calls.lines() {
        let [call, path, draft] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        let path = Path::new(path);
        if call == "fsync" {
            synced.insert(path);
            unsynced_names.retain(|name| name.parent() != Some(path));
        } else {
            unsynced_names.insert(path);
            whole.extend(synced.remove(Path::new(draft)).then_some(path));
        }
    }
    for file in files.iter().map(|file| folder.join(file)) {
        assert!(whole.contains(&*file), "{file:?} got its name before it was synced");
        assert_eq!(file.ancestors().find(|name| unsynced_names.contains(name)), None);
    }
}

#[test]
fn certificates_are_durable_when_the_command_ends() {
    let folder = TempDir::new().unwrap();
    let (library, log) = (preload("note_syncs", folder.path()), format!("{}/log", folder.path().display()));
    let certs = folder.path().join("new/certs");
    for (words, files) in [("ca", ["ca.crt", "ca.key"]), ("admin alice", ["alice/tls.crt", "alice/tls.key"])]
    {
        let line = format!("cert {words} --dir {}", certs.display());
        Process::start_with(line.split(' '), &[("LD_PRELOAD", &library), ("SYNCS", &log)]).wait().succeeds();
        assert_durable(&log, &certs, &files);
    }
}

#[test]
fn the_plan_and_the_folders_of_a_dev_cluster_are_durable() {
    let folder = TempDir::new().unwrap();
    let (library, log) = (preload("note_syncs", folder.path()), format!("{}/log", folder.path().display()));
    let mut dev = Dev::start_with("--nodes 3 --tls", &[("LD_PRELOAD", &library), ("SYNCS", &log)]);
    dev.stop();
    assert_durable(&log, dev.folder(), &["dev.json", "certs/ca.key", "n3/data/FORMAT"]);
}
