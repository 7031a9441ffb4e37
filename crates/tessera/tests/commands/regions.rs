//! Regions, and what the commands say of a loss that the cluster would not outlast.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fastrand::Rng;
use rustix::process::Signal;
use serde_json::Value;

use crate::harness::{Dev, Process, eventually, free_ports, tessera};
use crate::relay::relay;

fn names_where(dev: &Dev, is_meant: impl Fn(&str, &str) -> bool) -> Vec<String> {
    let nodes =
        dev.nodes().into_iter().map(|node| ["name", "zone"].map(|it| node[it].as_str().unwrap().to_owned()));
    nodes.filter(|[name, zone]| is_meant(name, zone)).map(|[name, _]| name).collect()
}

fn kill(dev: &Dev, names: &[String]) {
    names.iter().for_each(|name| dev.signal(name, Signal::KILL));
    names.iter().for_each(|name| dev.wait_for_end(name));
}

fn serve_in(zones: [&str; 3], folder: &std::path::Path, addresses: &[String; 3]) -> [Process; 3] {
    std::array::from_fn(|number| {
        let (folder, zone, address) = (folder.display(), zones[number], &addresses[number]);
        let line = format!(
            "serve --small --name n{number} --zone {zone} --data-dir {folder}/{number} --listen {address}"
        );
        Process::start(line.split(' '))
    })
}

/// Each layout has up to two nodes down already. Then a site is lost, and each range is written to.
#[test]
fn if_lost_names_the_ranges_that_the_loss_then_stops() {
    let mut outcomes = [0, 0];
    for seed in 0..8 {
        let mut rng = Rng::with_seed(seed);
        let (nodes, zones, regions) = (rng.u8(5..=8), rng.u8(2..=6), rng.u8(2..=3));
        let layout = format!("--nodes {nodes} --zones {zones} --regions {regions} --ranges 5");
        let dev = Dev::start(&format!("{layout} --replicas {}", if rng.u8(..3) == 0 { 5 } else { 3 }));
        let site = ["r2", "r2/z2", "r2", "n2"][seed as usize % 4];
        let lost = names_where(&dev, |name, zone| name == site || zone.starts_with(site));
        let others = names_where(&dev, |name, _| name != "n1" && !lost.iter().any(|it| it == name));
        let down = rng.choose_multiple(others, seed as usize % 3);
        eventually("all are current", || dev.run("status --if-lost n1").code.filter(|&code| code == 0));
        kill(&dev, &down);

        let (ranges, asked) = (dev.ranges(), dev.run(&format!("status --json --if-lost {site}")));
        let said: Value = serde_json::from_str(&asked.stdout).unwrap();
        println!("{layout}, without {site} and {down:?}: {said}");
        let stopped = said["stopped_ranges"].as_array().unwrap();
        assert_eq!((asked.code, &said["lost"]), (Some(i32::from(!stopped.is_empty())), &lost.clone().into()));
        outcomes[usize::from(stopped.is_empty())] += 1;
        kill(&dev, &lost);

        let start = |line: String| Process::start(line.split(' ').chain(["--addr", &dev.address()]));
        let write = |range: &Value| match range["system"] == true {
            true => start("settings --moves-per-node 5".into()),
            false => start(format!("put {}0 1", range["start"].as_str().unwrap())),
        };
        for (range, mut writing) in ranges.iter().zip(Vec::from_iter(ranges.iter().map(write))) {
            let ended = writing.wait();
            assert_eq!(ended.code == Some(0), !stopped.contains(&range["id"]), "{range}: {ended:?}");
        }
    }
    assert!(outcomes.iter().all(|&count| count >= 2), "{outcomes:?}");
}

/// The low copy rate keeps most ranges at their first step until the region is lost.
#[test]
fn every_range_commits_when_a_region_is_lost_on_the_way_to_five_replicas() {
    let dev = Dev::start("--nodes 6 --zones 6 --regions 3 --ranges 24");
    dev.run("bench transfer --accounts 100000 --rate 100 --seconds 1").succeeds();
    dev.run("settings --copy-rate 1MiB --replicas 5").succeeds();
    let sizes = || Vec::from_iter(dev.ranges().iter().map(|it| it["replicas"].as_array().unwrap().len()));
    eventually("a few have grown", || (sizes().iter().filter(|&&size| size > 3).count() > 4).then_some(()));
    kill(&dev, &names_where(&dev, |_, zone| zone.starts_with("r2/")));
    assert!(!sizes().contains(&4));
    for range in dev.ranges().iter().filter(|range| range["system"] != true) {
        dev.run(&format!("put {}0 1", range["start"].as_str().unwrap())).succeeds();
    }
}

#[test]
fn if_lost_takes_several_names_and_refuses_one_that_it_does_not_know() {
    let dev = Dev::start("--nodes 6 --zones 6 --regions 3 --ranges 4");
    for region in ["r1", "r2", "r3"] {
        eventually("it would outlast", || {
            dev.run(&format!("status --if-lost {region}")).code.filter(|&it| it == 0)
        });
    }
    assert!(!dev.run("status").succeeds().contains("majority"));
    dev.run("status --if-lost r1,r2").fails(1, "would not outlast the loss of region r1, region r2");
    dev.run("status --if-lost r1,z1")
        .fails(2, "no region, zone or node is named \"z1\"; there are r1, r2, r3, r1/z1");
    dev.run("status --if-lost=").fails(2, "named \"\"");
}

/// Nothing reaches n0, whose own packets still leave. No node has a reason to notice that.
#[test]
fn if_lost_tries_the_links_and_sees_at_once_one_that_fails_in_one_direction() {
    let (folder, port, is_cut) =
        (tempfile::TempDir::new().unwrap(), free_ports(), Arc::new(AtomicBool::new(false)));
    let [addresses, peers] = [0, 1].map(|kind| [0, 3, 6].map(|it| format!("127.0.0.1:{}", port + it + kind)));
    let cut = is_cut.clone();
    let relayed = relay("127.0.0.1:0", peers[0].clone(), move |_, _| !cut.load(Relaxed));
    let serve = |number: usize| {
        let (folder, address) = (folder.path().display(), &addresses[number]);
        let peer = if number == 0 { &relayed } else { &peers[number] };
        let line = format!(
            "serve --small --name n{number} --data-dir {folder}/{number} --listen {address} --peer-advertise {peer}"
        );
        Process::start(line.split(' '))
    };
    let _nodes = [0, 1, 2].map(serve);
    let run = |line: &str| tessera(&format!("{line} --addr {}", addresses.join(",")));
    run("init").succeeds();
    eventually("it would outlast", || run("status --if-lost n2").code.filter(|&code| code == 0));
    is_cut.store(true, Relaxed);
    run("status --if-lost n2").fails(1, "would not outlast");
    eventually("the others need no n0", || run("status --if-lost n0").code.filter(|&code| code == 0));
}

/// n1 and n2 stand in one zone, and only n1 has been told of its region so far.
#[test]
fn if_lost_counts_the_nodes_that_have_yet_to_be_given_the_region() {
    let (folder, port) = (tempfile::TempDir::new().unwrap(), free_ports());
    let addresses = [0, 3, 6].map(|offset| format!("127.0.0.1:{}", port + offset));
    let _nodes = serve_in(["us/b", "eu/a", "a"], folder.path(), &addresses);
    let run = |line: &str| tessera(&format!("{line} --addr {}", addresses.join(",")));
    run("init").succeeds();
    for site in ["n1", "n2", "us/b"] {
        eventually("it would outlast", || {
            run(&format!("status --if-lost {site}")).code.filter(|&it| it == 0)
        });
    }
    for site in ["eu", "eu/a", "a"] {
        run(&format!("status --if-lost {site}")).fails(1, "only some nodes have a region");
    }
}

#[test]
fn a_drain_says_beforehand_that_it_gives_a_zone_a_majority() {
    let dev = Dev::start("--nodes 5 --zones 3 --ranges 4");
    assert_eq!(dev.json("node drain n1 --dry-run")["warnings"], Value::Array(vec![]));
    for line in ["node drain n3 --dry-run", "node drain n3"] {
        let ended = dev.run(line);
        assert!(ended.stderr.starts_with("warning: zone z1 would have a majority of ranges "), "{ended:?}");
        ended.succeeds();
    }
    assert!(dev.run("status").succeeds().contains("zone z1 has a majority of ranges "));
}

#[test]
fn five_replicas_on_uneven_zones_are_warned_of_and_a_dry_run_changes_nothing() {
    let dev = Dev::start("--nodes 7 --zones 3 --ranges 2");
    assert_eq!(dev.json("settings --replicas 5 --dry-run")["warnings"], Value::Array(vec![]));
    dev.run("node drain n5").succeeds();
    dev.run("node drain n6").succeeds();
    let said = dev.json("settings --replicas 5 --verify-all-writes false --dry-run");
    assert!(said["warnings"][0].as_str().unwrap().starts_with("zone z1 would have a majority"), "{said}");
    dev.run("settings --replicas 4 --dry-run").fails(4, "must be 3 or 5");
    let settings = dev.json("settings");
    assert_eq!((&settings["replicas"], &settings["verify_all_writes"]), (&3.into(), &true.into()));
    assert!(dev.run("settings --replicas 5").stderr.starts_with("warning: zone z1 would have a majority"));
}

#[test]
fn founding_on_two_regions_is_warned_of_and_a_dry_run_founds_nothing() {
    let (folder, port) = (tempfile::TempDir::new().unwrap(), free_ports());
    let addresses = [0, 3, 6].map(|offset| format!("127.0.0.1:{}", port + offset));
    let _nodes = serve_in(["eu/a", "eu/b", "us/a"], folder.path(), &addresses);
    for flag in [" --dry-run", ""] {
        let ended = tessera(&format!("init --addr {}{flag}", addresses.join(",")));
        assert!(
            ended.stderr.contains("warning: region eu would have a majority of ranges 1, 2,"),
            "{ended:?}"
        );
        assert!(ended.succeeds().starts_with(if flag.is_empty() { "founded" } else { "would found" }));
    }
}

#[test]
fn a_zone_is_one_label_or_two() {
    for zone in ["eu/", "/a", "eu/a/b", "eu//a"] {
        tessera(&format!("serve --name n1 --data-dir /nowhere --zone {zone}"))
            .fails(2, "write ZONE or REGION/ZONE");
    }
}
