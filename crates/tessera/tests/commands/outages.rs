//! What an operator sees and does when several nodes are gone.

use rustix::process::Signal;

use crate::harness::{Dev, eventually};

#[test]
fn status_names_the_ranges_that_have_no_majority() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    ["n2", "n3"].into_iter().for_each(|name| dev.signal(name, Signal::KILL));
    let has_outage = |text: &String| text.contains("2 WITHOUT A MAJORITY");
    let text = eventually("status shows the outage", || Some(dev.run("status").stdout).filter(has_outage));
    assert!(text.contains("n1 n2 n3  no majority") && text.contains("a majority in ranges 1"), "{text}");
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
