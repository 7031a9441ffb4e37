//! Disks that fail a call, or return something other than what they were given.

use std::process::Command;

use tempfile::TempDir;

use crate::harness::{Dev, eventually};

#[test]
#[cfg(target_os = "linux")]
fn a_failed_sync_during_an_install_costs_no_data() {
    let scratch = TempDir::new().unwrap();
    let library = scratch.path().join("failing.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/failing_manifest.c");
    let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());

    let dev = Dev::start_with("--nodes 4 --ranges 1", &[("LD_PRELOAD", library.to_str().unwrap())]);
    dev.run("put a 100").succeeds();
    let (holders, others) = dev.placement(&dev.ranges()[0]);
    let _moving = dev.spawn(format!("range move 1 --from {} --to {}", holders[0], others[0]).split(' '));
    dev.wait_for_end(&others[0]);
    assert!(dev.log(&others[0]).contains("MANIFEST"));

    let again = dev.start_again(&others[0]);
    let log =
        eventually("it starts", || Some(again.stderr()).filter(|log| log.contains("replayed the journal")));
    assert!(!log.contains("ERROR"), "{log}");
}
