//! Clusters that begin with a cut of an archive.

mod failures;
pub mod founders;
mod newest;

use rustix::process::Signal;
use tessera_client::{Client, RequestId, Transaction};
use tokio::runtime::Runtime;

use self::founders::{Founders, import};
use super::bank::{Bank, assert_conserved, rows_of};
use super::place::{Place, SECRET, files_under};
use super::{assert_same, back_up, move_a_range, start, start_again};
use crate::harness::{Dev, Process, tessera};

#[track_caller]
fn assert_restored(address: &str, bank: &Bank, at: u64) {
    assert_same(&rows_of(address), &bank.cut(at), at);
    bank.resend(address, at);
    assert_conserved(&rows_of(address));
}

/// `RESTORED_MOMENTS=20` makes the run longer.
#[test]
fn any_moment_of_a_run_with_faults_is_restored_onto_fewer_nodes_and_onto_more() {
    let moments = std::env::var("RESTORED_MOMENTS").map_or(2, |number| number.parse().unwrap());
    let (place, mut dev) = (Place::folder(), Dev::start("--nodes 5 --ranges 4"));
    let mut bank = Bank::open_with_bursts(&dev, 8);
    bank.wait_for_transfers(100);
    let first = back_up(&dev, &bank, &format!("start --to {} --tick 200ms", place.url));
    let (mut times, mut revived) = (vec![], std::collections::BTreeMap::<_, Process>::new());
    for round in 0..moments / 2 {
        move_a_range(&dev);
        dev.run(&format!("range split acct/{:08}", fastrand::u32(..100_000_000) | 1)).succeeds();
        let victim = format!("n{}", 2 + round % 4);
        let signal = |signal| match revived.get(&victim) {
            Some(process) => rustix::process::kill_process(process.pid(), signal).unwrap(),
            None => dev.signal(&victim, signal),
        };
        for fault in [Signal::STOP, Signal::CONT, Signal::KILL] {
            signal(fault);
            bank.wait_for_transfers(100);
        }
        times.push(back_up(&dev, &bank, if round % 3 == 1 { "now --base" } else { "now" }));
        revived.remove(&victim).map_or_else(|| dev.wait_for_end(&victim), drop);
        revived.insert(victim.clone(), start_again(&dev, &victim, &place));
        bank.wait_for_transfers(200);
    }
    let last = back_up(&dev, &bank, "now");
    bank.close();
    assert!(dev.nodes().iter().any(|node| crate::harness::counter(node, "bundle") > 0));
    drop(revived);
    dev.stop();

    times.resize_with(moments, || fastrand::u64(first..=last));
    for (at, nodes) in times.into_iter().flat_map(|at| [(at, 3), (at, 9)]) {
        let restored = Dev::start(&format!("--nodes {nodes} --restore {} --at {at}", place.url));
        assert_restored(&restored.address(), &bank, at);
        assert!(
            restored.ranges().iter().any(|range| range["kept"] == true),
            "the operator's split is forgotten"
        );
        restored.run("check").succeeds();
        println!("{} rows at {at} are right on {nodes} nodes", bank.cut(at).len());
    }
}

#[test]
fn a_cluster_from_a_bucket_keeps_its_ranges_and_settings_and_survives_a_kill_of_all_nodes() {
    let place = Place::bucket();
    let (mut dev, mut bank, _) = start("--nodes 3 --ranges 5 --retention 2h", &place);
    dev.run("settings --moves-per-node 7 --verify-all-writes false").succeeds();
    let old_settings = dev.run("settings").succeeds();
    bank.close();
    let at = back_up(&dev, &bank, "now");
    dev.stop();

    let mut founders = Founders::start(4, &place);
    let founded = founders.restore(&place, "");
    assert!(founded.stderr.contains("loaded 15 of 15 replicas") && !founded.stderr.contains(SECRET));
    let founded = founded.succeeds();
    assert!(founded.contains("with 5 ranges"), "{founded}");
    for node in 0..4 {
        assert!(!founders.nodes[node].stderr().contains(SECRET));
        founders.kill(node);
    }
    for file in files_under(&place.path()).into_iter().chain(files_under(&founders.data(0))) {
        assert!(!String::from_utf8_lossy(&std::fs::read(&file).unwrap()).contains(SECRET), "{file:?}");
    }
    (0..4).for_each(|node| founders.start_again(node, &[]));
    assert_eq!(founders.restore(&place, "").succeeds(), founded, "the command may be run again");
    assert_restored(&founders.address(0), &bank, at);
    let settings = founders.spawn("settings", &place).wait().succeeds();
    assert_eq!(settings, old_settings);
    founders.restore(&place, &format!("--at {}", at - 1)).fails(4, "did not begin with this cut");
}

#[test]
fn an_import_is_restored_and_older_ids_stay_refused_through_a_second_restore() {
    let ([imported, later], runtime) = ([(); 2].map(|()| Place::folder()), Runtime::new().unwrap());
    let old = RequestId::new("paid");
    let mut rows = import(&imported, 3000, 20);
    let pay = |dev: &Dev, id: &RequestId| {
        let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
        runtime.block_on(client.transact(Transaction::new().add("paid", 1).id(id.clone())))
    };
    let mut dev = Dev::start(&format!("--nodes 4 --restore {}", imported.url));
    assert_same(&rows_of(&dev.address()), &rows, 0);
    assert!(pay(&dev, &old).unwrap_err().to_string().contains("the id is older"));
    let version = pay(&dev, &RequestId::new("paid")).unwrap().version.unwrap();
    assert!(u128::from(version.at.0) < std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() + 60_000_000_000);
    rows.insert("paid".into(), ("1".into(), hex::encode(version.to_bytes())));

    dev.restart();
    move_a_range(&dev);
    dev.run(&format!("backup start --to {}", imported.url)).fails(4, "belongs to cluster");
    dev.run(&format!("backup start --to {} --tick 200ms", later.url)).succeeds();
    dev.stop();
    let again = Dev::start(&format!("--nodes 3 --restore {} --retention 30d", later.url));
    assert!(pay(&again, &old).unwrap_err().to_string().contains("the id is older"));
    assert_same(&rows_of(&again.address()), &rows, 0);
}

#[test]
fn a_node_that_was_removed_stays_shut_out() {
    let (place, mut dev) = (Place::folder(), Dev::start("--nodes 4 --ranges 2 --tls"));
    dev.run("put key value").succeeds();
    let at = super::time(&dev.json(&format!("backup start --to {} --tick 200ms", place.url))["at"]);
    for line in ["node drain n4", "node remove n4", "backup now"] {
        dev.run(line).succeeds();
    }
    dev.stop();

    let certs = |holder: &str| format!("--certs {}", dev.certs(holder).display());
    let start = |names: [&str; 3]| {
        Founders::named(&names, &place, |node| format!("--archives {} {}", place.url, certs(names[node])))
    };
    let options = format!("--at {at} {}", certs("admin"));
    start(["n1", "n2", "n4"]).restore(&place, &options).fails(4, "n4 was removed");
    let founders = start(["n1", "n2", "n3"]);
    founders.restore(&place, &options).succeeds();
    let run = |line, holder| tessera(&format!("{line} --addr {} {}", founders.address(0), certs(holder)));
    assert_eq!(run("get key", "admin").succeeds(), "value");
    run("range split m", "admin").succeeds();
    run("status", "n3").succeeds();
    run("status", "n4").fails(8, "removed");
}

#[test]
fn the_drill_in_the_manual_passes_beside_transfers() {
    let [place, new_place] = [(); 2].map(|()| Place::folder());
    let (dev, mut bank, _) = start("--nodes 3", &place);
    let founders =
        Founders::named(&["a", "b", "c"], &place, |_| format!("--archives {},{}", place.url, new_place.url));
    let variables =
        [("NEW_NODES", &*founders.addresses()), ("ARCHIVE", &place.url), ("NEW_ARCHIVE", &new_place.url)];
    assert!(super::disasters::drill("### A drill", &dev, &variables).contains("exactly the rows"));
    bank.close();
}

#[test]
fn a_member_of_the_archive_s_own_cluster_is_to_be_drained_and_not_emptied() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    let url = format!("file://{}/archive", dev.folder().display());
    dev.run(&format!("backup start --to {url}")).succeeds();
    let members = ["n1", "n2", "n3"].map(|name| dev.text(name, "addr")).join(",");
    let refused = crate::harness::tessera(&format!("init --restore {url} --addr {members}"));
    assert!(!refused.stderr.contains("empty"), "{refused:?}");
    refused.fails(4, "tessera node drain n");
}
