//! Disks that fill. A quota stands in for a small file system, which takes privileges to mount.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use tempfile::TempDir;
use tessera_client::{Client, Options, Transaction};

use crate::harness::{Process, eventually, free_ports, tessera};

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
