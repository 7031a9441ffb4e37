//! One replica has a wrong balance, with valid checksums.

use rustix::process::Signal;

use crate::check::tamper;
use crate::harness::{Dev, eventually};

/// Alice has 100, but 900 on that node. Zoe is in another range.
fn with_a_wrong_balance_on(wrong: &'static str) -> Dev {
    let mut dev = Dev::start("--nodes 3 --ranges 1");
    for line in ["range split m", "put alice 100", "put zoe 0"] {
        dev.run(line).succeeds();
    }
    tamper(&mut dev, wrong, "alice", Some("900"));
    dev.via = wrong;
    eventually("every replica answers", || {
        let shown = dev.run("check").stdout;
        (shown.contains("is damaged") && !shown.contains("unchecked")).then_some(())
    });
    dev
}

fn alarm(dev: &Dev, words: &str) -> String {
    eventually(words, || {
        dev.run("status")
            .stdout
            .lines()
            .find(|line| line.starts_with("ALARM") && line.contains(words))
            .map(String::from)
    })
}

#[test]
fn a_wrong_balance_pays_nobody_and_its_replica_is_named_and_repaired() {
    for (wrong, add) in [("n1", "add"), ("n2", "quiet-add"), ("n3", "add"), ("n3", "quiet-add")] {
        let dev = with_a_wrong_balance_on(wrong);
        let [debit, credit] = [format!("{add} alice -500"), format!("{add} zoe 500")];
        let answer = dev.spawn(["txn", "if alice >= 500", &debit, &credit]).wait();
        assert_eq!(answer.code, Some(6), "{answer:?}");

        let alarm = alarm(&dev, &format!("{wrong} had a wrong row in range 1, and has been repaired"));
        let uuid =
            alarm.split("request ").nth(1).and_then(|rest| rest.split_once(" of key alice")).unwrap().0;
        // The node that was started again no longer writes to its file.
        ["n1", "n2", "n3"]
            .into_iter()
            .filter(|name| *name != wrong)
            .for_each(|name| dev.wait_for_log(name, uuid));
        eventually("all replicas agree", || {
            dev.run("check").stdout.contains("all replicas agree").then_some(())
        });
        assert_eq!(["get alice", "get zoe"].map(|line| dev.run(line).succeeds()), ["100", "0"]);
    }
}

#[test]
fn two_replicas_that_differ_halt_until_an_operator_keeps_one() {
    let dev = with_a_wrong_balance_on("n1");
    dev.refuses("range resume 1 --keep n1", 4, "nothing was changed");
    dev.signal("n3", Signal::KILL);
    dev.spawn(["txn", "add alice -1"]).wait().succeeds();
    alarm(&dev, "n1, n2 differ in range 1");
    let halt = alarm(&dev, "Key alice is 899 on n1, 99 on n2.");
    assert!(halt.contains("`tessera range resume 1 --keep NODE`"), "{halt}");
    eventually("the range halts", || {
        dev.run("range resume 1").stderr.contains("--keep must name").then_some(())
    });
    let nodes = dev.json("status --probe")["nodes"].take();
    assert!(nodes.as_array().unwrap().iter().all(|node| node["health"] != "behind"), "{nodes}");
    eventually("n2 takes the word", || (dev.run("range resume 1 --keep n2").code == Some(0)).then_some(()));
    alarm(&dev, "n1 had a wrong row in range 1, and has been repaired");
    assert_eq!(dev.run("get alice").succeeds(), "99");
}

#[test]
fn no_replica_is_kept_unless_a_majority_can_say_that_no_other_was() {
    let dev = with_a_wrong_balance_on("n1");
    dev.signal("n3", Signal::KILL);
    dev.spawn(["txn", "add alice -1"]).wait().succeeds();
    alarm(&dev, "Key alice is 899 on n1, 99 on n2.");
    dev.signal("n2", Signal::KILL);
    dev.refuses("range resume 1 --keep n1", 4, "no majority of its replicas answers");
}
