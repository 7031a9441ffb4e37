//! `tessera node remove --stolen`.

use rustix::process::Signal;

use crate::folders::kill;
use crate::harness::{Dev, eventually, strings};
use crate::revocation::{far_ahead, identify, invite, map_of};

/// A cluster in which this node holds nothing, and has ended.
fn without(name: &str, options: &str) -> Dev {
    let dev = Dev::start(&format!("{options} --ranges 2 --tls"));
    dev.run("put a/alice 100").succeeds();
    dev.run(&format!("node drain {name}")).succeeds();
    kill(&dev, name);
    dev
}

#[test]
fn members_that_confirm_keep_their_disks() {
    let dev = without("n4", "--nodes 4");
    dev.run("node remove n9 --stolen").fails(4, "there is no node n9");
    dev.run("node remove n3 --stolen").fails(4, "n3");
    for _ in 0..2 {
        assert!(strings(&dev.json("node remove n4 --stolen")["disowned"]).is_empty());
    }
    dev.run_as("n4", "status").fails(8, "was removed");
}

#[test]
fn no_key_is_stolen_without_tls() {
    Dev::start("--nodes 3").run("node remove n3 --stolen").fails(2, "needs a cluster with TLS");
}

/// It answers, and its epoch is higher than the removal's.
#[tokio::test]
async fn a_member_with_a_forged_map_is_given_up() {
    let dev = without("n4", "--nodes 4");
    let map = map_of(&dev, "n4").await;
    let n3 = map.member_named("n3").unwrap().id;
    kill(&dev, "n3");
    dev.run("node remove n4").succeeds();
    ["n1", "n2"].into_iter().for_each(|name| dev.signal(name, Signal::STOP));
    let _n3 = dev.start_again("n3");
    identify(&dev, "admin", &dev.text("n3", "addr")).await;
    invite(&dev, "n4", &dev.text("n3", "peer"), &far_ahead(map)).await;
    ["n1", "n2"].into_iter().for_each(|name| dev.signal(name, Signal::CONT));

    assert_eq!(strings(&dev.json("node remove n4 --stolen")["disowned"]), ["n3"]);
    assert!(!map_of(&dev, "admin").await.may_speak(n3));
    assert_eq!(dev.run("get a/alice").succeeds(), "100");
}

#[tokio::test]
async fn a_member_that_falls_silent_after_it_has_confirmed_is_given_up_too_and_both_are_refilled() {
    let mut dev = without("n6", "--nodes 6 --replicas 5");
    let before = map_of(&dev, "admin").await;
    kill(&dev, "n5");
    let mut command = dev.spawn("node remove n6 --stolen --json".split(' '));
    eventually("all but n5 have confirmed", || command.stderr().contains("waiting for n5 to").then_some(()));
    kill(&dev, "n4");
    let outcome: serde_json::Value = serde_json::from_str(&command.wait().succeeds()).unwrap();
    assert_eq!(strings(&outcome["disowned"]), ["n5", "n4"]);

    for name in ["n4", "n5"] {
        assert!(!map_of(&dev, "admin").await.may_speak(before.member_named(name).unwrap().id));
        dev.revive(name);
        dev.via = "n1";
        let is_back = |node: &serde_json::Value| node["name"] == name && node["health"] == "serving";
        eventually("it has joined again", || {
            dev.json("status --probe")["nodes"].as_array()?.iter().any(is_back).then_some(())
        });
        dev.via = name;
        eventually("it serves again", || (dev.run("get a/alice").stdout == "100\n").then_some(()));
        dev.run_as("n6", "status").fails(8, "was removed");
    }
}

#[tokio::test]
async fn no_disk_is_given_up_if_a_range_needs_a_member_that_has_not_confirmed() {
    let mut dev = without("n6", "--nodes 6");
    let (mut absent, _) = dev.placement(&dev.ranges()[0]);
    absent.retain(|name| name != "n1");
    absent.truncate(2);
    absent.iter().for_each(|name| kill(&dev, name));
    let ended = dev.run("node remove n6 --stolen");
    assert!(ended.stderr.contains("has no majority without it"), "{ended:?}");
    ended.fails(1, "Replace the authority");
    let map = map_of(&dev, "admin").await;
    assert!(map.has_removed("n6") && absent.iter().all(|name| map.member_named(name).is_some()));

    absent.iter().for_each(|name| dev.revive(name));
    crate::folders::await_status(&dev, "5 of 5");
    assert!(strings(&dev.json("node remove n6 --stolen")["disowned"]).is_empty());
}
