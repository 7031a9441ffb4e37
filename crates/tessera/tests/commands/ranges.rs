use rustix::process::Signal;

use crate::harness::{Dev, eventually, strings};

#[test]
fn a_range_is_split_moved_apart_and_merged_again() {
    let dev = Dev::start("--nodes 5 --ranges 1");
    dev.run("put a 1").succeeds();
    dev.run("put z 2").succeeds();
    let right = dev.json("range split m")["range"].clone();
    let (holders, others) = dev.placement(&dev.ranges()[1]);
    for (from, to) in holders.iter().zip(&others) {
        let moved = dev.json(&format!("range move {right} --from {from} --to {to}"));
        assert!(strings(&moved["replicas"]).contains(&to.as_str()));
        assert!(!strings(&moved["replicas"]).contains(&from.as_str()));
    }

    assert_eq!(strings(&dev.json("range merge 1")["replicas"]), holders);
    eventually("n1 has heard", || (dev.json("status")["open_generations"] == 2).then_some(()));
    assert_eq!(dev.run("scan").succeeds(), "a   1\nz   2");
}

#[test]
fn a_refusal_gives_its_reason_and_changes_nothing() {
    let dev = Dev::start("--nodes 3 --ranges 1 --split-at acct/50000000");
    dev.refuses("range move 9 --from n1 --to n2", 4, "there is no range 9");
    dev.refuses("range move 1 --from n1 --to n9", 4, "there is no node n9");
    dev.refuses("range move 1 --from n1 --to n2", 4, "n2 is already a replica of range 1");
    dev.refuses("range split acct/50000000", 4, "already starts");
    dev.refuses(r"range split \xff", 2, "reserved");
    dev.refuses("range merge 2", 4, "system range");
    dev.refuses("range cancel 1", 4, "no move");
    dev.refuses("node drain n1", 4, "add a node first");
    dev.refuses("node drain n1 --dry-run", 4, "add a node first");
    dev.refuses("node drain n1 --cancel", 4, "not being drained");
    dev.refuses("node remove n1", 4, "drain it first");
    dev.refuses("settings --replicas 4", 2, "3 or 5");
    assert_eq!(dev.json("settings --copy-rate 1MiB")["copy_bytes_per_second"], 1 << 20);
}

#[test]
fn a_stuck_move_names_the_silent_node_and_can_be_cancelled() {
    let dev = Dev::start("--nodes 4 --ranges 4 -- --newcomer-timeout 1h");
    let range = dev.ranges().into_iter().find(|range| dev.placement(range).1 != ["n1"]).unwrap();
    let (id, (holders, others)) = (&range["id"], dev.placement(&range));
    dev.signal(&others[0], Signal::STOP);
    let mut moving =
        dev.spawn(format!("range move {id} --from {} --to {}", holders[0], others[0]).split(' '));

    let silence = format!("no answer from {}", others[0]);
    eventually("the move says why", || moving.stderr().contains(&silence).then_some(()));
    for command in ["status", "explain"] {
        assert!(dev.run(command).succeeds().contains(&silence));
    }
    assert_eq!(strings(&dev.json(&format!("range cancel {id}"))["replicas"]), holders);
    moving.wait().fails(6, "turned back");
}

#[test]
fn a_node_without_peers_still_shows_its_map_and_what_is_missing() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    dev.signal("n2", Signal::STOP);
    dev.signal("n3", Signal::STOP);
    assert_eq!(dev.ranges().len(), 2);
    assert!(dev.run("explain").succeeds().contains("range 1 has no majority without n2, n3"));
}
