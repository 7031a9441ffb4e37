//! What an operator sees and does when several nodes are gone.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::process::Signal;

use crate::harness::{Dev, Process, eventually, free_ports, strings};
use crate::relay::relay;

#[test]
fn status_names_the_ranges_that_have_no_majority() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    ["n2", "n3"].into_iter().for_each(|name| dev.signal(name, Signal::KILL));
    let has_outage = |text: &String| text.contains("2 WITHOUT A MAJORITY");
    let text = eventually("status shows the outage", || Some(dev.run("status").stdout).filter(has_outage));
    assert!(text.contains("n1 n2 n3  no majority") && text.contains("a majority in ranges 1"), "{text}");
}

#[test]
fn status_names_the_ranges_whose_majority_hears_nothing() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    static ARE_DEAF: AtomicBool = AtomicBool::new(false);
    let _nodes = ["n2", "n3"].map(|name| {
        crate::folders::kill(&dev, name);
        let (node, port, peer) =
            (dev.node(name), format!("127.0.0.1:{}", free_ports()), dev.text(name, "peer"));
        let flags = ["--peer-listen", &port, "--peer-advertise", &peer];
        relay(&peer, port.clone(), |_, _| !ARE_DEAF.load(Relaxed));
        Process::start(strings(&node["argv"]).into_iter().skip(1).chain(flags))
    });
    crate::folders::await_status(&dev, "3 of 3 nodes serving");
    ARE_DEAF.store(true, Relaxed);
    assert_ne!(dev.run("put key 1").code, Some(0));
    crate::folders::await_status(&dev, "2 WITHOUT A MAJORITY");
}

/// As the manual says. One drain alone would wait for the other node, which could keep the zones apart.
#[test]
fn the_nodes_of_a_lost_zone_are_drained_together() {
    let dev = Dev::start("--nodes 6 --ranges 4");
    let status = dev.json("status");
    let nodes = status["nodes"].as_array().unwrap();
    let lost = nodes.iter().filter(|node| node["zone"] == nodes[1]["zone"]);
    let lost: Vec<_> = lost.map(|node| node["name"].as_str().unwrap()).collect();
    assert_eq!(lost.len(), 2);
    lost.iter().for_each(|name| dev.signal(name, Signal::KILL));

    let drains: Vec<_> = lost.iter().map(|name| dev.spawn(["node", "drain", name])).collect();
    for mut drain in drains {
        drain.wait().succeeds();
    }
    for name in lost {
        dev.run(&format!("node remove {name}")).succeeds();
    }
}
