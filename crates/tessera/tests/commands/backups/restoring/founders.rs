//! Nodes with empty data folders, and rows to restore onto them.

use std::fs;
use std::path::PathBuf;

use base64::prelude::{BASE64_STANDARD, Engine};
use rustix::process::{Signal, kill_process};
use tempfile::TempDir;

use super::super::bank::Rows;
use super::super::place::{Place, files_under, time};
use crate::harness::{Ended, Process, free_ports};

pub struct Founders {
    pub nodes: Vec<Process>,
    lines: Vec<String>,
    first_port: u16,
    folder: TempDir,
}

impl Founders {
    /// They are called m0, m1 and so on, and accept the archive.
    pub fn start(count: usize, place: &Place) -> Self {
        Self::named(&["m0", "m1", "m2", "m3"][..count], place, |_| format!("--archives {}", place.url))
    }

    pub fn named(names: &[&str], place: &Place, options: impl Fn(usize) -> String) -> Self {
        let mut all =
            Self { nodes: vec![], lines: vec![], first_port: free_ports(), folder: TempDir::new().unwrap() };
        for (node, name) in names.iter().enumerate() {
            let (data, address, seed) = (all.data(node), all.address(node), all.first_port + 1);
            all.lines.push(format!(
                "serve --name {name} --data-dir {} --listen {address} --join 127.0.0.1:{seed} {}",
                data.display(),
                options(node)
            ));
            all.nodes.push(Process::start_with(all.lines[node].split_whitespace(), &place.variables()));
        }
        all
    }

    pub fn address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.first_port + 3 * node as u16)
    }

    pub fn addresses(&self) -> String {
        Vec::from_iter((0..self.nodes.len()).map(|node| self.address(node))).join(",")
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.folder.path().join(format!("m{node}"))
    }

    /// The table files of the copies that the node has loaded.
    pub fn staged(&self, node: usize) -> Vec<PathBuf> {
        let is_staged =
            |path: &PathBuf| path.iter().any(|it| it == "staged") && path.extension() == Some("sst".as_ref());
        files_under(&self.data(node)).into_iter().filter(is_staged).collect()
    }

    pub fn kill(&mut self, node: usize) {
        kill_process(self.nodes[node].pid(), Signal::KILL).unwrap();
        self.nodes[node].wait();
    }

    pub fn start_again(&mut self, node: usize, variables: &[(&str, &str)]) {
        self.nodes[node] = Process::start_with(self.lines[node].split_whitespace(), variables);
    }

    pub fn spawn(&self, line: &str, place: &Place) -> Process {
        Process::start_with(line.split_whitespace().chain(["--addr", &self.addresses()]), &place.variables())
    }

    pub fn begin_restore(&self, place: &Place, options: &str) -> Process {
        self.spawn(&format!("init --restore {} {options}", place.url), place)
    }

    #[track_caller]
    pub fn restore(&self, place: &Place, options: &str) -> Ended {
        self.begin_restore(place, options).wait()
    }
}

/// Short and long keys take turns, all over the accounts. The values do not compress.
pub fn import(place: &Place, rows: u64, value_bytes: usize) -> Rows {
    let line = |row: u64| {
        let key = format!("acct/{:08}{}", row * 100_000_000 / rows, "/long".repeat(row as usize % 2 * 9));
        let value = String::from_iter((0..value_bytes).map(|_| fastrand::alphanumeric()));
        let [key, value] = [key, value].map(|text| BASE64_STANDARD.encode(text));
        format!("{{\"key\":\"{key}\",\"value\":\"{value}\"}}\n")
    };
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, String::from_iter((0..rows).map(line))).unwrap();
    let line = format!("import {} --to {} --json", file.path().display(), place.url);
    let imported = Process::start_with(line.split(' '), &place.variables()).wait().succeeds();
    place.export(time(&serde_json::from_str::<serde_json::Value>(&imported).unwrap()["at"]))
}
