//! Data folders that a release of each cluster version wrote, by `scripts/upgrade/write_folders.py`.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;

use serde_json::Value;
use tempfile::TempDir;

use crate::folders::shell;
use crate::harness::{Ended, Process, eventually, tessera};

/// The map in the folders has these addresses.
const PORTS: [u16; 5] = [19700, 19703, 19706, 19709, 19712];
const OPENING_BALANCE: i64 = 1_000_000_000_000;
const OPENED_EMPTY: &str = "acct/10000000";

struct Unpacked {
    path: String,
    _folder: TempDir,
    /// Keeps other runs of this test off the ports.
    _claim: TcpListener,
}

impl Unpacked {
    fn new(sample: &str) -> Self {
        let _claim = eventually("the ports are free", || TcpListener::bind(("127.0.0.1", PORTS[0] - 1)).ok());
        let folder = TempDir::new().unwrap();
        let path = folder.path().display().to_string();
        let samples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/formats/samples");
        shell(&format!("tar -xzf '{samples}/folders-{sample}.tar.gz' -C {path}"));
        let nodes = (1..=PORTS.len()).map(|number| format!("node n{number} --host 127.0.0.1"));
        for line in ["ca".into(), "admin admin".into()].into_iter().chain(nodes) {
            tessera(&format!("cert {line} --dir {path}/certs")).succeeds();
        }
        Self { path, _folder: folder, _claim }
    }

    fn start(&self, number: usize) -> Process {
        let (path, port) = (&self.path, PORTS[number - 1]);
        let line = format!(
            "serve --name n{number} --data-dir {path}/n{number} --listen 127.0.0.1:{port} --certs {path}/certs/n{number}"
        );
        Process::start(line.split(' '))
    }

    fn run(&self, line: &str) -> Ended {
        tessera(&format!("{line} --addr 127.0.0.1:{} --certs {}/certs/admin", PORTS[0], self.path))
    }

    fn json(&self, line: &str) -> Value {
        let ended =
            eventually(line, || Some(self.run(&format!("{line} --json"))).filter(|it| it.code == Some(0)));
        serde_json::from_str(&ended.stdout).unwrap()
    }

    /// The files are copies, which the nodes may ask an operator about.
    fn await_whole(&self) {
        eventually("every replica is whole", || {
            let status = self.run("status").stdout;
            let commands = status.split('`').filter_map(|part| part.strip_prefix("tessera "));
            commands
                .filter(|command| command.starts_with("node trust") && command.contains("--life"))
                .for_each(|word| _ = self.run(word));
            _ = self.run("settings --copy-rate 64MiB");
            (status.contains("5 of 5 nodes serving") && status.contains(" 0 moving")).then_some(())
        });
    }

    /// Each balance must follow from its account's ledger rows, and no money be made or lost. Returns the number of rows.
    fn audit(&self) -> usize {
        let scan = self.json("scan --prefix acct/ --limit 1000000");
        let (entries, mut unexplained, mut gains) =
            (scan["entries"].as_array().unwrap(), BTreeMap::from([(OPENED_EMPTY, 0)]), 0);
        for entry in entries {
            let (key, value) = (entry["key"].as_str().unwrap(), entry["value"].as_str().unwrap());
            let amount: i64 = value.split(' ').next().unwrap().parse().unwrap();
            let (account, row) = key.split_at("acct/00000000".len());
            *unexplained.entry(account).or_insert(-OPENING_BALANCE) +=
                if row.is_empty() { amount } else { -amount };
            gains += if row.is_empty() { 0 } else { amount };
        }
        assert_eq!((Vec::from_iter(unexplained.into_values()), gains), (vec![0; 100], 0));
        entries.len()
    }
}

#[test]
fn the_folders_of_each_version_open_whole_and_can_be_finalized() {
    open_whole_and_finalize("v7", 7);
    open_whole_and_finalize("v8", 8);
    open_whole_and_finalize("v8-last", 8);
    open_whole_and_finalize("v9", 9);
    open_whole_and_finalize("v10", 10);
}

fn open_whole_and_finalize(sample: &str, version: u64) {
    let cluster = Unpacked::new(sample);
    let facts: Value =
        serde_json::from_slice(&fs::read(format!("{}/facts.json", cluster.path)).unwrap()).unwrap();
    // Alone it can write no epoch.
    let mut nodes = vec![cluster.start(1)];
    let status = cluster.json("status");
    assert_eq!(
        (&status["map_hash"], status["cluster_version"].as_u64()),
        (&facts["map_hash"], Some(version))
    );
    assert!(status["moves"][0].is_object());
    let format = fs::read_to_string(format!("{}/n1/FORMAT", cluster.path)).unwrap();
    assert_eq!(format, format!("tessera data folder, format {:\n<2}", version.max(9)));
    nodes.extend((2..=5).map(|number| cluster.start(number)));

    let check = || {
        cluster.await_whole();
        cluster.run("check --dry-run").succeeds();
        for key in ["a/count", "z/count"] {
            assert_eq!(cluster.run(&format!("get {key}")).succeeds(), facts["count"].to_string());
        }
        assert!((0..10).all(|row| cluster.run(&format!("get a/{row}")).succeeds() == row.to_string().repeat(100_000)));
        let [home, uuid] = ["home_key", "uuid"].map(|field| facts["last_id"][field].as_str().unwrap());
        assert!(cluster.run(&format!("outcome {home} {uuid}")).succeeds().contains("committed"));
        cluster.audit()
    };
    let rows = check();
    assert!(rows > 4000, "{rows}");
    assert_eq!(cluster.json("status")["cluster_version"], version.max(9));

    cluster.run("upgrade finalize").succeeds();
    cluster.run("bench transfer --any-cluster --accounts 100 --rate 100 --seconds 1").succeeds();
    nodes.clear();
    nodes.extend((1..=5).map(|number| cluster.start(number)));
    assert!(check() > rows);
}
