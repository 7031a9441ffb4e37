//! Nodes that do not answer, and are removed.

use super::*;

fn kill(dev: &Dev, name: &str) {
    dev.signal(name, Signal::KILL);
    dev.wait_for_end(name);
}

/// Moves the only range to these nodes.
fn place_on<const N: usize>(dev: &Dev, wanted: [&str; N]) {
    let range = dev.ranges().remove(0);
    let holders = strings(&range["replicas"]);
    let leavers = holders.iter().filter(|node| !wanted.contains(node));
    for (from, to) in leavers.zip(wanted.iter().filter(|node| !holders.contains(node))) {
        dev.run(&format!("range move {} --from {from} --to {to}", range["id"])).succeeds();
    }
}

/// The archive is left away. n4 to n6 are drained and killed with unshipped writes.
fn with_last_copies_on_dead_nodes(place: &mut Place) -> (Dev, Bank, u64) {
    let old = ["n4", "n5", "n6"];
    let (dev, mut bank, first) = start("--nodes 6 --zones 1 --ranges 1", place);
    dev.run("settings --autopilot paused").succeeds();
    place_on(&dev, old);
    place.go_away();
    bank.wait_for_transfers(100);
    bank.close();
    let drains = old.map(|name| dev.spawn(["node", "drain", name]));
    drains.into_iter().for_each(|mut drain| drop(drain.wait().succeeds()));
    old.into_iter().for_each(|name| kill(&dev, name));
    (dev, bank, first)
}

#[test]
fn a_silent_node_is_not_removed_while_it_may_have_the_last_copy_of_some_writes() {
    let mut place = Place::folder();
    let (dev, bank, first) = with_last_copies_on_dead_nodes(&mut place);
    dev.run("node remove n4").fails(4, "may have the last copy of unshipped writes");
    place.come_back();
    back_up(&dev, &bank, "now");
    dev.run("node remove n4").fails(4, "may have the last copy of unshipped writes");
    place.go_away();
    dev.run("node remove n4").fails(4, "may have the last copy of unshipped writes");
    place.come_back();
    dev.run("node disown n4").fails(4, "may have the last copy of unshipped writes");

    let mut feed = place.spawn(&format!("feed --since {first}"));
    dev.run("backup stop").fails(4, "the backup goes on");
    eventually("the feed names them", || feed.stderr().contains("may yet ship these").then_some(()));
    let _revived = start_again(&dev, "n5", &place);
    eventually("it is removed", || (dev.run("node remove n4").code == Some(0)).then_some(()));
    let last = back_up(&dev, &bank, "stop");
    assert!(place.window().contains(&first) && !feed.has_ended());
    assert_exports(&place, &bank, [bank.acknowledged(), last]);
}

#[test]
fn a_feed_fails_while_the_only_nodes_with_some_writes_are_down_and_goes_on_once_one_is_back() {
    use tessera_client::feed::{Feed, Options};
    let mut place = Place::folder();
    let (dev, bank, first) = with_last_copies_on_dead_nodes(&mut place);
    place.come_back();

    let mut command = place.spawn(&format!("feed --since {first} --patience 1s"));
    let (_server, address) = crate::feeds::serve(&format!("feed serve --from {} --patience 1s", place.url));
    let (runtime, mut given) = (tokio::runtime::Runtime::new().unwrap(), vec![]);
    let mut feed = Feed::new([address], Options { since_unix_ns: first, ..Options::default() }).unwrap();
    let mut follow = || {
        let batch = runtime.block_on(feed.next())?;
        given.extend(batch.transactions.into_iter().map(|transaction| transaction.cursor));
        Ok(batch.resolved_unix_ns)
    };
    let error = eventually("the client hears of it", || follow().err());
    assert!(matches!(error, tessera_client::Error::NotApplied(_)), "{error}");
    assert!(error.to_string().contains("n4, n5, n6 may yet ship these"), "{error}");
    let ended = command.wait();
    let mut printed = lines_of(&ended.stdout);
    ended.fails(3, "follow again after the last cursor");

    let _revived = start_again(&dev, "n5", &place);
    let last = back_up(&dev, &bank, "now");
    eventually("the client goes on", || follow().ok().filter(|&resolved| resolved >= last));
    let start = printed
        .last()
        .map_or(format!("--since {first}"), |it| format!("--after {}", it["cursor"].as_str().unwrap()));
    printed.extend(lines_of(&place.run(&format!("feed {start} --until {last}")).succeeds()));
    printed.retain(|line| line["resolved"].is_null());
    assert_eq!(given, Vec::from_iter(printed.iter().map(|line| line["cursor"].as_str().unwrap())));
    let mut rows = place.export(first);
    replay(&mut rows, &printed);
    assert_same(&rows, &bank.cut(last), last);
}

#[test]
fn a_dead_node_whose_fellows_have_its_writes_is_removed_though_the_archive_is_away() {
    let mut place = Place::folder();
    let (dev, mut bank, first) = start("--nodes 4 --zones 1 --ranges 1", &place);
    dev.run("settings --autopilot paused").succeeds();
    place_on(&dev, ["n2", "n3", "n4"]);
    place.go_away();
    bank.wait_for_transfers(100);
    bank.close();
    kill(&dev, "n4");
    dev.run("node drain n4").succeeds();
    dev.run("node remove n4").succeeds();
    place.come_back();
    back_up(&dev, &bank, "stop");
    assert!(place.window().contains(&first));
}

#[test]
fn a_node_that_died_before_the_backup_was_started_again_owes_it_nothing() {
    let place = Place::folder();
    let (dev, mut bank, _) = start("--nodes 4 --zones 1 --ranges 1", &place);
    place_on(&dev, ["n2", "n3", "n4"]);
    kill(&dev, "n4");
    let again = format!("start --to {} --tick 200ms --without n4", place.url);
    for line in ["stop", &again, "stop", &again] {
        back_up(&dev, &bank, line);
        bank.wait_for_transfers(100);
    }
    bank.close();
    dev.run("node drain n4").succeeds();
    dev.run("node remove n4").succeeds();
}

#[test]
fn a_stolen_node_takes_the_last_copy_of_no_write_with_it_unless_that_is_forced() {
    let (mut place, old) = (Place::folder(), ["n4", "n5", "n6"]);
    let dev = Dev::start("--nodes 6 --zones 1 --ranges 1 --tls");
    dev.run(&format!("backup start --to {} --tick 200ms", place.url)).succeeds();
    place_on(&dev, old);
    place.go_away();
    dev.run("put a/alice 100").succeeds();
    let drains = old.map(|name| dev.spawn(["node", "drain", name]));
    drains.into_iter().for_each(|mut drain| drop(drain.wait().succeeds()));
    for mut removal in old.map(|name| dev.spawn(["node", "remove", name, "--stolen"])) {
        removal.wait().fails(4, "may have the last copy of unshipped writes");
    }
    old.into_iter().for_each(|name| kill(&dev, name));
    dev.run("node remove n4 --stolen").fails(4, "may have the last copy of unshipped writes");
    dev.run("node remove n4 --force").succeeds();
    dev.run("node remove n4 --stolen").fails(1, "may have the last copy of unshipped writes");
    assert_eq!(strings(&dev.json("node remove n4 --stolen --force")["disowned"]), ["n5", "n6"]);
}

/// Each command waits for the frozen node after it has heard that the other's node has the writes.
#[test]
fn of_two_nodes_with_the_last_copies_that_are_disowned_at_once_one_keeps_its_disk() {
    let mut place = Place::folder();
    let (dev, mut bank, first) = start("--nodes 9 --zones 1 --ranges 1 --replicas 5", &place);
    dev.run("settings --autopilot paused").succeeds();
    dev.run("node drain n9").succeeds();
    place_on(&dev, ["n4", "n5", "n6", "n7", "n8"]);
    place.go_away();
    bank.wait_for_transfers(100);
    bank.close();
    for step in ["node drain", "node remove --force"] {
        let commands = ["n4", "n5", "n6"].map(|name| dev.spawn(step.split(' ').chain([name])));
        commands.into_iter().for_each(|mut command| drop(command.wait().succeeds()));
    }

    dev.signal("n9", Signal::STOP);
    let commands = ["n7", "n8"].map(|name| dev.spawn(["node", "disown", name]));
    let mut ends = commands.map(|mut command| command.wait());
    dev.signal("n9", Signal::CONT);
    ends.sort_by_key(|ended| ended.code);
    let [made, refused] = ends;
    made.succeeds();
    refused.fails(4, "may have the last copy of unshipped writes");

    place.come_back();
    let last = back_up(&dev, &bank, "stop");
    assert!(place.window().contains(&first));
    assert_exports(&place, &bank, [bank.acknowledged(), last]);
}
