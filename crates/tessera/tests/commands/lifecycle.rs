use std::fs;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{Dev, Process, eventually, free_ports, strings, tessera};

#[test]
fn a_cluster_is_founded_once_and_later_nodes_join() {
    let (folder, first) = (TempDir::new().unwrap(), free_ports());
    let address = |node: u16, offset| format!("127.0.0.1:{}", first + 3 * node + offset);
    let serve = |name: &str, node| {
        let (data, seed) = (folder.path().join(name), address(0, 1));
        format!(
            "serve --name {name} --data-dir {} --listen {} --join {seed}",
            data.display(),
            address(node, 0)
        )
    };
    let mut nodes = Vec::from(
        [("a", 0), ("b", 1), ("c", 2)].map(|(name, node)| Process::start(serve(name, node).split(' '))),
    );
    let [a, b, c, d] = [0, 1, 2, 3].map(|node| address(node, 0));

    tessera(&format!("init --addr {a},{b}")).fails(2, "at least 3 nodes");
    tessera(&format!("init --addr {a},{b},{b}")).fails(4, "b answered twice");
    tessera(&format!("status --addr {a}")).fails(3, "tessera init");
    tessera(&format!("init --addr {a},{b},{c} --ranges 2 --retention 1h")).succeeds();
    tessera(&format!("init --addr {a},{b},{c}")).fails(4, "already has a cluster");
    assert!(tessera(&format!("settings --addr {c}")).succeeds().contains("1h"));
    tessera(&format!("put key value --addr {b}")).succeeds();

    tessera(&serve("a", 4)).fails(75, "another process is using");
    tessera(&serve("e", 1)).fails(69, "free that port");
    nodes.push(Process::start(serve("d", 3).split(' ')));
    let read = eventually("d serves", || {
        Some(tessera(&format!("get key --addr {d}"))).filter(|read| read.code == Some(0))
    });
    assert_eq!(read.succeeds(), "value");
    nodes.iter_mut().for_each(|node| _ = node.stop().succeeds());
}

#[test]
fn a_node_is_not_opened_to_the_network_by_accident() {
    let serve = "serve --name a --data-dir /nonexistent --listen 0.0.0.0:7401";
    tessera(serve).fails(2, "--insecure");
    tessera(&format!("{serve} --insecure")).fails(2, "--advertise");
}

#[test]
fn dev_cuts_the_accounts_evenly_and_resumes_its_folder() {
    let mut dev = Dev::start("--nodes 3 --ranges 4");
    let ranges = dev.ranges();
    let starts: Vec<_> = ranges.iter().map(|range| range["start"].as_str().unwrap()).collect();
    assert_eq!(starts, ["", "acct/25000000", "acct/50000000", "acct/75000000", r"\xff"]);
    assert_eq!(ranges[4]["system"], true);
    tessera(&format!("dev --dir {}", dev.folder().display())).fails(4, "already runs");

    dev.run("put key value").succeeds();
    dev.restart();
    assert_eq!(dev.run("get key").succeeds(), "value");
}

#[test]
fn a_node_that_lost_its_disk_comes_back_by_its_command_line() {
    let mut dev = Dev::start("--nodes 3 --ranges 2");
    dev.run("put key value").succeeds();
    dev.signal("n1", Signal::KILL);
    dev.wait_for_end("n1");
    fs::remove_dir_all(dev.node("n1")["data_dir"].as_str().unwrap()).unwrap();
    dev.revive("n1");

    eventually("n1 has a map", || (dev.run("status --json").code == Some(0)).then_some(()));
    eventually("n1 is refilled", || dev.ranges().iter().all(|range| range["moving"] == false).then_some(()));
    assert_eq!(dev.json("status")["nodes"].as_array().unwrap().len(), 3);
    assert!(dev.ranges().iter().all(|range| strings(&range["replicas"]).contains(&"n1")));
    dev.signal("n2", Signal::KILL);
    assert_eq!(dev.run("get key").succeeds(), "value");
}
