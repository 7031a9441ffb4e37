//! Disks that fill. A quota stands in for a small file system, which takes privileges to mount.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use tessera_client::{Client, Options, Transaction};

use crate::folders::{is_ready, offer_to_take_back};
use crate::harness::{Dev, Process, eventually, free_ports, strings, tessera};

const QUOTA_BYTES: u64 = 48 << 20;
const VALUE_BYTES: usize = 256 << 10;

/// Three nodes: `a`, `b` and `c`. One that is added is `d`.
struct Cluster {
    /// The names of those that have a quota.
    small: &'static str,
    nodes: Vec<Process>,
    first_port: u16,
    folder: TempDir,
}

impl Cluster {
    fn start(small: &'static str) -> Self {
        let mut cluster =
            Self { small, nodes: vec![], first_port: free_ports(), folder: TempDir::new().unwrap() };
        cluster.nodes = (0..3).map(|node| cluster.serve(node)).collect();
        let all = [0, 1, 2].map(|node| cluster.address(node, 0)).join(",");
        tessera(&format!("init --addr {all} --ranges 1")).succeeds();
        cluster.run("settings --range-size 1GiB");
        cluster
    }

    fn address(&self, node: u16, offset: u16) -> String {
        format!("127.0.0.1:{}", self.first_port + 3 * node + offset)
    }

    fn data(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn serve(&self, node: u16) -> Process {
        let name = ["a", "b", "c", "d"][usize::from(node)];
        let (data, listen, seed) = (self.data(name), self.address(node, 0), self.address(0, 1));
        let quota =
            if self.small.contains(name) { format!(" --disk-quota {QUOTA_BYTES}") } else { String::new() };
        let line = format!(
            "serve --small --name {name} --data-dir {} --listen {listen} --join {seed}{quota}",
            data.display()
        );
        Process::start(line.split(' '))
    }

    fn run(&self, line: &str) -> String {
        tessera(&format!("{line} --addr {}", self.address(0, 0))).succeeds()
    }

    fn await_status(&self, words: &str) {
        eventually(words, || self.run("status").contains(words).then_some(()));
    }
}

fn put(row: usize) -> Transaction {
    Transaction::new().put(format!("row/{row}"), vec![7; VALUE_BYTES])
}

#[tokio::test]
async fn one_small_disk_stops_no_writes_and_is_not_filled_by_them() {
    let cluster = Cluster::start("c");
    let options = Options { timeout: Duration::from_secs(120), ..Options::default() };
    let client = Client::connect_with([cluster.address(0, 0)], options).await.unwrap();
    for row in 0..QUOTA_BYTES as usize / VALUE_BYTES * 5 / 4 {
        assert!(client.transact(put(row)).await.unwrap().is_committed());
    }
    assert!(!cluster.nodes[2].stderr().contains("the disk is full"));
}

#[tokio::test]
async fn growth_stops_before_two_disks_are_full_and_deletes_let_it_resume() {
    let cluster = Cluster::start("bc");
    let connect =
        |timeout| Client::connect_with([cluster.address(0, 0)], Options { timeout, ..Options::default() });
    let (hasty, patient) = (connect(Duration::from_secs(4)), connect(Duration::from_secs(120)));
    let (hasty, patient) = (hasty.await.unwrap(), patient.await.unwrap());

    let mut rows = 0;
    loop {
        match hasty.transact(put(rows)).await {
            Ok(_) => rows += 1,
            Err(error) if error.to_string().contains("is nearly full") => break,
            Err(_) => {}
        }
        assert!(((rows * VALUE_BYTES) as u64) < QUOTA_BYTES, "more was written than the disk holds");
    }
    assert_eq!(patient.get("row/0").await.unwrap().unwrap().value.len(), VALUE_BYTES);

    let deletes = (0..=rows).fold(Transaction::new(), |deletes, row| deletes.delete(format!("row/{row}")));
    assert!(patient.transact(deletes).await.unwrap().is_committed());
    for row in 0..rows * 2 / 3 {
        assert!(patient.transact(put(1000 + row)).await.unwrap().is_committed());
    }
    assert!(!cluster.nodes.iter().any(|node| node.stderr().contains("the disk is full")));
}

#[test]
fn a_node_whose_disk_was_filled_by_something_else_starts_and_waits_for_room() {
    let mut cluster = Cluster::start("c");
    cluster.run("put key old");
    let junk = cluster.data("c").join("junk");
    File::create(&junk).unwrap().set_len(QUOTA_BYTES).unwrap();
    cluster.await_status("the disk of c is full");
    cluster.run("put key new");

    cluster.nodes[2].stop().succeeds();
    cluster.nodes[2] = cluster.serve(2);
    cluster.await_status("the disk of c is full");
    fs::remove_file(junk).unwrap();
    cluster.await_status("3 of 3 nodes serving");
    cluster.nodes[1].stop().succeeds();
    assert_eq!(cluster.run("get key"), "new");
    assert!(!cluster.data("c").join("set-aside").exists());
}

#[test]
fn a_drain_that_does_not_fit_on_the_other_disks_says_so() {
    let mut cluster = Cluster::start("d");
    cluster.run("settings --autopilot paused");
    cluster.run("put key value");
    cluster.nodes.push(cluster.serve(3));
    cluster.await_status("4 of 4 nodes serving");
    File::create(cluster.data("d").join("junk")).unwrap().set_len(QUOTA_BYTES / 8 * 7).unwrap();
    cluster.await_status("the disk of d is nearly full");
    let drain = Process::start(format!("node drain c --addr {}", cluster.address(0, 0)).split(' '));
    eventually("the drain says so", || drain.stderr().contains("does not fit on d").then_some(()));
}

#[test]
fn if_lost_does_not_count_on_a_disk_that_is_low_on_room() {
    let mut cluster = Cluster::start("b");
    let (address, junk) = (cluster.address(0, 0), File::create(cluster.data("b").join("junk")).unwrap());
    let run = |line: &str| tessera(&format!("{line} --addr {address}"));
    eventually("it would outlast", || run("status --if-lost c").code.filter(|&code| code == 0));
    let (mut bytes, mut lows) = (QUOTA_BYTES / 2, 0);
    eventually("the disk stays low", || {
        let status: serde_json::Value = serde_json::from_str(&cluster.run("status --json --probe")).unwrap();
        (bytes, lows) = match status["nodes"][1]["headroom"].as_str() {
            None => (bytes + (1 << 19), 0),
            Some("low") => (bytes, lows + 1),
            Some(_) => (bytes - (1 << 19), 0),
        };
        junk.set_len(bytes).unwrap();
        (lows == 10).then_some(())
    });
    let asked = run("status --if-lost c");
    assert!(asked.code == Some(1) && asked.stdout.contains("1 of 2 ranges would stop"), "{asked:?}");
    cluster.nodes[2].stop().succeeds();
    eventually("writes are refused", || run("put key 1").stderr.contains("nearly full").then_some(()));
}

/// Tries until the command succeeds, while the node must keep running.
fn insist(dev: &Dev, node: &mut Process, line: &str, words: &str) -> String {
    eventually(line, || {
        assert!(!node.has_ended(), "the node has ended");
        let ended = dev.run(line);
        (ended.code == Some(0) && ended.stdout.contains(words)).then_some(ended.stdout)
    })
}

/// Kills n1, so that the test can start it in its own way. Returns its folder.
fn kill_n1(dev: &mut Dev) -> PathBuf {
    dev.via = "n3";
    dev.signal("n1", Signal::KILL);
    dev.wait_for_end("n1");
    dev.text("n1", "data_dir").into()
}

fn build_shim(folder: &Path) -> PathBuf {
    let (source, shim) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/commands/no_room.c"), folder.join("no_room.so"));
    let built = Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&shim).status();
    assert!(built.unwrap().success());
    shim
}

#[test]
fn each_write_that_makes_a_disk_sets_it_aside_or_takes_it_back_may_find_no_room() {
    let mut dev = Dev::start("--nodes 3 --ranges 1");
    dev.run("put a/alice 100").succeeds();
    dev.run(&format!("put a/ballast {}", "x".repeat(100_000))).succeeds();
    let (data, shim, n1) = (kill_n1(&mut dev), build_shim(dev.folder()), dev.node("n1"));
    fs::remove_dir_all(&data).unwrap();
    let variables = [("LD_PRELOAD", shim.to_str().unwrap()), ("NO_ROOM_IN", data.to_str().unwrap())];
    let node = &mut Process::start_with(strings(&n1["argv"]).into_iter().skip(1), &variables);
    eventually("it joins", || (node.has_ended() || node.stderr().contains("while writing to")).then_some(()));
    insist(&dev, node, "status", "3 of 3 nodes serving");
    eventually("it is refilled", || is_ready(&dev, "n1").then_some(()));

    dev.run("settings --copy-rate 1").succeeds();
    insist(&dev, node, "node disown n1", "");
    eventually("the disk is set aside", || {
        (node.has_ended() || data.join("set-aside/1").exists()).then_some(())
    });
    insist(&dev, node, "status", "refilling");
    dev.signal("n2", Signal::KILL);
    let status = insist(&dev, node, "status", "--set-aside");
    eventually("the word is heard", || {
        dev.run(offer_to_take_back(&status).unwrap());
        node.stderr().contains("while taking back").then_some(())
    });
    insist(&dev, node, "get a/alice", "100");
    for words in ["while opening", "while preparing", "while setting", "No space left", "uota exceeded"] {
        assert!(node.stderr().contains(words), "{words}");
    }
    assert_eq!(fs::read_dir(data.join("set-aside")).unwrap().count(), 1);
}

#[test]
fn a_node_that_has_no_room_to_set_its_disk_aside_ends_only_by_a_signal_or_another_failure() {
    let mut dev = Dev::start("--nodes 3 --ranges 1");
    let data = kill_n1(&mut dev);
    let (note, mut node) = (data.join("current/NOTE"), dev.start_again("n1"));
    std::os::unix::fs::symlink("/dev/full", &note).unwrap();
    insist(&dev, &mut node, "node disown n1", "");
    let await_retry = |node: &mut Process| {
        eventually("it tries again", || {
            assert!(!node.has_ended(), "the node has ended");
            (node.stderr().matches("while setting damaged data aside").count() > 1).then_some(())
        })
    };
    await_retry(&mut node);
    node.stop().succeeds();

    node = dev.start_again("n1");
    await_retry(&mut node);
    // Every write to this fails as on a broken disk.
    std::os::unix::fs::symlink("/proc/self/mem", data.join("broken")).unwrap();
    fs::rename(data.join("broken"), &note).unwrap();
    node.wait().fails(74, "Input/output error");
}

#[test]
fn a_node_that_has_no_room_for_its_first_file_waits_until_it_is_stopped() {
    let data = TempDir::new().unwrap();
    std::os::unix::fs::symlink("/dev/full", data.path().join("FORMAT.new")).unwrap();
    let line = format!(
        "serve --small --name a --data-dir {} --listen 127.0.0.1:{}",
        data.path().display(),
        free_ports()
    );
    let mut node = Process::start(line.split(' '));
    eventually("it finds no room", || node.stderr().contains("No space left").then_some(()));
    node.stop().succeeds();
}

#[test]
fn the_name_of_a_new_folder_is_synced_although_the_first_try_finds_no_room() {
    let parent = TempDir::new().unwrap();
    let (shim, parent) = (build_shim(parent.path()), parent.path().to_str().unwrap());
    let line = format!("serve --small --name a --data-dir {parent}/data --listen 127.0.0.1:{}", free_ports());
    let variables = [("LD_PRELOAD", shim.to_str().unwrap()), ("NO_ROOM_IN", parent)];
    let node = Process::start_with(line.split(' '), &variables);
    eventually("it has its folder", || node.stderr().contains("listening").then_some(()));
    assert!(node.stderr().contains("NO_ROOM_IN is synced"));
}
