//! The scripts and settings of docs/disasters.md, as they are written there.

use std::process::Command;
use std::sync::{Arc, Mutex};

use rustix::process::Signal;

use super::bank::{assert_conserved, rows_of};
use super::place::Place;
use super::restoring::founders::Founders;
use super::storms::proxy;
use super::{back_up, start};
use crate::harness::{Dev, eventually, strings, tessera};

/// Runs the first script below that heading, and returns what it has printed.
pub fn drill(heading: &str, dev: &Dev, variables: &[(&str, &str)]) -> String {
    let (_, section) = include_str!("../../../../../docs/disasters.md").split_once(heading).unwrap();
    let (script, _) = section.split_once("```bash\n").and_then(|(_, rest)| rest.split_once("```")).unwrap();
    let programs = std::path::Path::new(env!("CARGO_BIN_EXE_tessera")).parent().unwrap();
    let ran = Command::new("bash")
        .args(["-c", script])
        .current_dir(dev.folder())
        .env("PATH", format!("{}:{}", programs.display(), std::env::var("PATH").unwrap()))
        .env("TESSERA_ADDR", dev.address())
        .envs(variables.iter().copied())
        .output()
        .unwrap();
    assert!(ran.status.success(), "{ran:?}");
    String::from_utf8(ran.stdout).unwrap()
}

pub fn kill(dev: &Dev, names: &[&str]) {
    names.iter().for_each(|name| dev.signal(name, Signal::KILL));
    names.iter().for_each(|name| dev.wait_for_end(name));
}

#[test]
fn a_lost_zone_is_drained_and_removed_beside_transfers() {
    let place = Place::folder();
    let (dev, mut bank, _) = start("--nodes 6 --ranges 3", &place);
    dev.run("status --if-lost z3").succeeds();
    kill(&dev, &["n3", "n6"]);
    drill("## A lost zone or region", &dev, &[("LOST", "n3,n6")]);
    bank.wait_for_transfers(100);
    bank.close();
    assert!(dev.ranges().iter().flat_map(|it| strings(&it["replicas"])).all(|it| it != "n3" && it != "n6"));
    assert_eq!(rows_of(&dev.address()), bank.cut(u64::MAX));
}

#[test]
fn lost_ranges_are_recovered() {
    let place = Place::folder();
    let (mut dev, mut bank, _) = start("--nodes 5 --ranges 5", &place);
    bank.close();
    let (holders, rows) = (dev.placement(&dev.ranges()[0]).0, rows_of(&dev.address()));
    dev.via = ["n1", "n2", "n3", "n4", "n5"].into_iter().find(|it| *it == holders[2]).unwrap();
    kill(&dev, &[&holders[0], &holders[1]]);
    drill("## Lost ranges", &dev, &[("LOST", &holders[..2].join(",")), ("ARCHIVE", &place.url)]);
    assert_conserved(&rows);
    assert_eq!(rows_of(&dev.address()), rows);
    holders[..2].iter().for_each(|name| _ = dev.run(&format!("node remove {name}")).succeeds());
    eventually("all replicas agree", || (dev.run("check").code == Some(0)).then_some(()));
}

#[test]
fn every_upload_asks_for_the_encryption_that_the_variables_name() {
    let (mut place, uploads) = (Place::bucket(), Arc::new(Mutex::new(Vec::new())));
    let seen = uploads.clone();
    place.put_behind(|endpoint| {
        proxy::start(endpoint, move |request| {
            seen.lock().unwrap().extend(request.head.starts_with("PUT ").then(|| request.head.clone()));
            request.forward()
        })
    });
    let encryption = [("AWS_SERVER_SIDE_ENCRYPTION", "aws:kms"), ("AWS_SSE_KMS_KEY_ID", "our-key")];
    let dev = Dev::start_with("--nodes 3 --ranges 1", &[&place.variables()[..], &encryption].concat());
    let mut bank = super::Bank::open(&dev);
    back_up(&dev, &bank, &format!("start --to {} --tick 200ms", place.url));
    bank.close();
    let uploads = uploads.lock().unwrap();
    assert!(
        ["/bases/", "/slices/", "/notes/"].iter().all(|folder| uploads.iter().any(|it| it.contains(folder)))
    );
    for head in uploads.iter() {
        assert!(head.contains("x-amz-server-side-encryption: aws:kms\r\n"), "{head}");
        assert!(head.contains("x-amz-server-side-encryption-aws-kms-key-id: our-key\r\n"), "{head}");
    }
}

#[test]
fn the_restore_drill_passes_while_rows_go() {
    let (dev, [place, new]) =
        (Dev::start("--nodes 3 --ranges 1 --retention 1min"), [(); 2].map(|()| Place::folder()));
    let accepted = |_| format!("--archives {},{}", place.url, new.url);
    let spares = Founders::named(&["m0", "m1", "m2"], &place, accepted);
    // One goes in each tick of the next two minutes.
    let steps =
        Vec::from_iter((0..500).map(|number| format!("put-for {}ms k{number:03} 1", number * 234 + 1)));
    dev.spawn(["txn", "put kept 1"].into_iter().chain(steps.iter().map(String::as_str))).wait().succeeds();
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    eventually("rows have begun to go", || (dev.run("get k000").code != Some(0)).then_some(()));
    let variables = [("ARCHIVE", &*place.url), ("NEW_ARCHIVE", &new.url), ("NEW_NODES", &spares.addresses())];
    assert!(drill("### A drill", &dev, &variables).contains("the restored cluster has exactly the rows"));
}

#[test]
fn the_nodes_of_a_restore_need_only_keys_that_may_get_objects() {
    let mut place = Place::bucket();
    let dev = Dev::start_with("--nodes 3 --ranges 1", &place.variables());
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    dev.run("put greeting hello").succeeds();
    dev.run("backup stop").succeeds();
    place.put_behind(|endpoint| {
        proxy::start(endpoint, |request| {
            let reads = ["GET ", "HEAD "].iter().any(|verb| request.head.starts_with(verb));
            if reads && !request.head.contains("list-type") {
                return request.forward();
            }
            Ok(request.answer(("403 Forbidden", "<Error><Code>AccessDenied</Code></Error>")))
        })
    });
    let founders = Founders::start(3, &place);
    // The command itself has all rights.
    place.put_behind(str::to_owned);
    founders.restore(&place, "").succeeds();
    assert_eq!(tessera(&format!("get greeting --addr {}", founders.address(0))).succeeds().trim(), "hello");
}
