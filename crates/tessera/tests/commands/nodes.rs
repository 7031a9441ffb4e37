use std::time::Duration;
use std::{fs, thread};

use rustix::process::Signal;

use crate::harness::{Dev, eventually, strings, tessera};

fn ranges_on(dev: &Dev, name: &str) -> usize {
    dev.ranges().iter().filter(|range| strings(&range["replicas"]).contains(&name)).count()
}

#[test]
fn a_node_is_added_and_another_drained_and_forgotten() {
    let mut dev = Dev::start("--nodes 3 --ranges 6");
    dev.run("put acct/5 value").succeeds();
    tessera(&format!("node add --dir {}", dev.folder().display())).succeeds();
    dev.via = "n4";
    assert!(ranges_on(&dev, "n4") > 0);

    let plan = dev.json("node drain n1 --dry-run");
    assert_eq!(plan["moves"].as_array().unwrap().len(), ranges_on(&dev, "n1"));
    dev.run("node drain n1").succeeds();
    eventually("n4 has heard", || (ranges_on(&dev, "n1") == 0).then_some(()));
    dev.run("node remove n1").succeeds();
    dev.wait_for_end("n1");

    dev.restart();
    assert_eq!(dev.run("get acct/5").succeeds(), "value");
}

#[test]
fn a_dead_node_can_be_drained() {
    let dev = Dev::start("--nodes 4 --ranges 4");
    dev.run("put acct/5 value").succeeds();
    dev.signal("n2", Signal::KILL);
    dev.run("node drain n2").succeeds();
    dev.signal("n3", Signal::KILL);
    assert_eq!(dev.run("get acct/5").succeeds(), "value");
}

#[test]
fn a_drain_that_cannot_go_on_says_why_and_can_be_called_off() {
    let dev = Dev::start("--nodes 4 --zones 1 --ranges 4");
    dev.signal("n4", Signal::KILL);
    let mut draining = dev.spawn(["node", "drain", "n2"]);
    eventually("the drain says why", || {
        let said = draining.stderr();
        (said.contains("no answer from n4") || said.contains("start those that are down")).then_some(())
    });
    dev.run("node drain n2 --cancel").succeeds();
    draining.wait().fails(6, "called off");
}

fn a_disowned_node_returns_without_seeds(options: &str, is_forgotten_first: bool) {
    let dev = Dev::start(&format!("--nodes 4 --ranges 2{options}"));
    let serves = || dev.run("status").stdout.contains("4 of 4 nodes serving").then_some(());
    dev.signal("n4", Signal::TERM);
    dev.wait_for_end("n4");
    if is_forgotten_first {
        dev.run("node disown n4 --force").succeeds();
        dev.wait_until_forgotten("n4");
    }
    let mut n4 = dev.start_without_seeds("n4");
    if !is_forgotten_first {
        eventually("n4 serves", serves);
        dev.run("node disown n4 --force").succeeds();
    }
    eventually("n4 has joined again", || {
        assert!(!n4.has_ended(), "n4 has ended");
        (n4.stderr().matches("a member of the cluster").count() == 2).then(serves)?
    });
}

#[test]
fn a_running_node_that_is_disowned_returns_without_seeds() {
    a_disowned_node_returns_without_seeds("", false);
}

#[test]
fn a_node_that_was_disowned_and_forgotten_while_down_returns_without_seeds_under_tls() {
    a_disowned_node_returns_without_seeds(" --tls", true);
}

/// The folder is as a process leaves it that ends just after it has set its disk aside.
fn a_disowned_node_returns_without_seeds_after_a_restart(options: &str) {
    let dev = Dev::start(&format!("--nodes 4 --ranges 2{options}"));
    dev.signal("n4", Signal::TERM);
    dev.wait_for_end("n4");
    dev.run("node disown n4 --force").succeeds();
    dev.wait_until_forgotten("n4");
    let data = dev.text("n4", "data_dir");
    fs::create_dir_all(format!("{data}/set-aside")).unwrap();
    fs::rename(format!("{data}/current"), format!("{data}/set-aside/1")).unwrap();
    let mut n4 = dev.start_without_seeds("n4");
    thread::sleep(Duration::from_secs(5));
    assert!(!n4.has_ended(), "n4 has ended");
    assert!(n4.stderr().contains("a member of the cluster"), "n4 never joins again");
}

#[test]
fn a_disowned_node_that_is_restarted_before_it_has_a_place_returns_without_seeds() {
    a_disowned_node_returns_without_seeds_after_a_restart("");
}

#[test]
fn a_disowned_node_that_is_restarted_before_it_has_a_place_returns_without_seeds_under_tls() {
    a_disowned_node_returns_without_seeds_after_a_restart(" --tls");
}

/// Whoever answers at a listed address is heard, so a removed node must not stay listed.
#[test]
fn the_folder_follows_the_members_of_the_map() {
    let dev = Dev::start("--nodes 4 --ranges 2");
    let listed =
        || Some(fs::read_to_string(format!("{}/PEERS", dev.text("n1", "data_dir"))).ok()?.lines().count());
    eventually("all are listed", || (listed() == Some(4)).then_some(()));
    dev.run("node drain n4").succeeds();
    dev.run("node remove n4").succeeds();
    eventually("the removed node is not listed", || (listed() == Some(3)).then_some(()));
}

/// Returns its name, and that of another replica of the one range. Commands go to the third.
fn disown_a_replica_that_is_never_refilled() -> (Dev, [String; 2]) {
    let mut dev = Dev::start("--nodes 5 --ranges 1");
    dev.run("settings --copy-rate 1").succeeds();
    for number in 0..40 {
        let value = String::from_iter((0..3000).map(|_| uuid::Uuid::now_v7().simple().to_string()));
        dev.run(&format!("put papers/{number} {value}")).succeeds();
    }
    let (replicas, _) = dev.placement(&dev.ranges()[0]);
    let [survivor, leaver, dead] = &replicas[..] else { panic!("{replicas:?}") };
    dev.via = survivor.clone().leak();
    dev.signal(leaver, Signal::KILL);
    // It is refused while the others are slow to say that they have all that this disk has.
    eventually("it is disowned", || match dev.run(&format!("node disown {leaver}")) {
        ended if ended.code == Some(0) => Some(()),
        ended => {
            ended.fails(4, "bring its other replicas back");
            None
        }
    });
    (dev, [leaver.clone(), dead.clone()])
}

#[test]
fn a_disowned_node_is_removed_only_by_force_while_a_range_needs_its_disk() {
    let (dev, [leaver, dead]) = disown_a_replica_that_is_never_refilled();
    dev.signal(&dead, Signal::KILL);
    dev.wait_for_end(&dead);
    dev.run(&format!("node disown {leaver} --force")).fails(4, "there is no node");
    dev.run(&format!("node remove {leaver}")).fails(4, "would have no majority without");
    dev.run(&format!("node disown {leaver} --earlier --force")).succeeds();
    assert!(dev.run(&format!("node remove {leaver}")).succeeds().contains("still being replaced"));
}

#[test]
fn a_disk_comes_back_at_either_address_after_its_node_has_rejoined_at_a_new_one() {
    for is_moved in [false, true] {
        let (dev, [mover, dead]) = disown_a_replica_that_is_never_refilled();
        let (listed, new_address) = (dev.node(&mover), format!("127.0.0.1:{}", crate::harness::free_ports()));
        let start = |flags: &[&str]| {
            let line = crate::harness::strings(&listed["argv"]);
            crate::harness::Process::start(line[1..].iter().chain(flags).copied())
        };
        let empty =
            start(&["--listen", &new_address, "--data-dir", &format!("{}/empty", dev.folder().display())]);
        eventually("it joins", || empty.stderr().contains("a member of the cluster").then_some(()));
        dev.signal(&dead, Signal::KILL);
        rustix::process::kill_process(empty.pid(), Signal::KILL).unwrap();
        drop(empty);

        let _sound = start(&["--listen", &if is_moved { new_address } else { dev.text(&mover, "addr") }]);
        eventually("the disk is taken back", || {
            let status = dev.run("status").stdout;
            let offer = status
                .split('`')
                .find_map(|it| it.strip_prefix("tessera ").filter(|it| it.contains("--set-aside")))?;
            (dev.run(offer).code == Some(0)).then_some(())
        });
        eventually("the range serves", || (dev.run("get papers/0").code == Some(0)).then_some(()));
    }
}

#[test]
fn an_earlier_disk_is_given_up_without_the_present_one() {
    let (dev, [leaver, dead]) = disown_a_replica_that_is_never_refilled();
    let folder = dev.folder().join(&leaver);
    std::fs::rename(folder.join("data"), folder.join("earlier")).unwrap();
    let empty = dev.start_again(&leaver);
    eventually("it joins", || empty.stderr().contains("a member of the cluster").then_some(()));
    let _drain = dev.spawn(["node", "drain", &leaver]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually("its present disk holds nothing", || {
        let status = async {
            tessera_client::admin(&dev.address(), None)
                .unwrap()
                .status(tessera_api::pb::StatusRequest::default())
                .await
        };
        let map = tessera_api::decode_map(&runtime.block_on(status).ok()?.get_ref().map).unwrap();
        let member = map.member_named(&leaver)?;
        (!member.standing.stays() && map.held_by(member.id).next().is_none()).then_some(())
    });
    dev.signal(&dead, Signal::KILL);
    dev.wait_for_end(&dead);
    dev.run(&format!("node remove {leaver}")).fails(4, "would have no majority without");
    dev.run(&format!("node disown {leaver} --earlier --force")).succeeds();
    dev.run(&format!("node remove {leaver}")).succeeds();
}
