//! Folders that are moved to another machine, which is one with other anchors.

use std::fs;

use crate::folders::{anchor_of, await_word, kill, shell};
use crate::harness::{Dev, Process, anchors, eventually, free_ports, strings};

/// To the first machine and to n3, this is `a_copy_that_runs_while_its_node_is_down_leaves_it_its_anchor`.
#[test]
fn a_folder_stays_in_doubt_if_its_copy_was_tried_out_beside_it_and_then_moved() {
    let mut dev = Dev::start("--nodes 3");
    let answer = |dev: &Dev, line| eventually(line, || Some(dev.run(line)).filter(|it| it.code == Some(0)));
    dev.via = "n3";
    dev.run("put a/alice 100").succeeds();
    let (data, anchor, n2) = (dev.text("n2", "data_dir"), anchor_of(&dev, "n2"), dev.node("n2"));
    kill(&dev, "n2");
    shell(&format!("cp -a {data} {data}.copy"));
    // It follows the checksum.
    let number_of_the_incarnation = || fs::read(&anchor).unwrap()[8];
    let left = number_of_the_incarnation();
    let [zone, client, peer, http] = ["zone", "addr", "peer", "http"].map(|field| dev.text("n2", field));
    let line = format!(
        "serve --name n2 --zone {zone} --data-dir {data}.copy --listen 127.0.0.1:{} --small \
         --client-advertise {client} --peer-advertise {peer} --http-advertise {http}",
        free_ports()
    );
    let mut copy = Process::start(line.split_whitespace());
    eventually("the copy has taken the anchor", || (number_of_the_incarnation() != left).then_some(()));
    copy.stop();

    kill(&dev, "n3");
    dev.via = "n1";
    shell(&format!("mv {data} {data}.left; cp -a {data}.copy {data}"));
    let elsewhere = anchors().join("elsewhere");
    let line = strings(&n2["argv"]).into_iter().skip(1);
    let mut moved = Process::start_with(line, &[("TESSERA_ANCHORS", elsewhere.to_str().unwrap())]);
    dev.run(&await_word(&dev, "node trust n2")).succeeds();
    answer(&dev, "put a/alice 0");
    moved.stop();
    kill(&dev, "n1");

    shell(&format!("rm -r {data}; mv {data}.left {data}"));
    ["n2", "n3"].into_iter().for_each(|name| dev.revive(name));
    dev.via = "n3";
    eventually("the folder that was left waits", || {
        assert_ne!(dev.run("get a/alice").stdout.trim(), "100", "a confirmed write was lost");
        dev.run("status").stdout.contains("ALARM: n2 waits for n1").then_some(())
    });
}
