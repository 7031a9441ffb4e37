//! A cluster of the harness's own: its machines, and the network between them.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tessera_map::{Map, Range};
use tessera_model::{Key, NodeId};
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, PATIENCE, eventually};
use crate::machine::{Machine, QUOTA_BYTES, bytes_in};
use crate::network::{Network, address_of};
use crate::shim::Dial;
use crate::stopwatch::Stopwatch;

/// Longer than any round, and short enough that a long run reaches it.
const RETENTION: &str = "15m";
/// For clients, peers, HTTP and the proxy.
const PORTS_PER_MACHINE: u16 = 4;

#[derive(Clone, clap::Args)]
pub struct Options {
    /// The program to test [default: the one beside this one]
    #[arg(long, value_name = "PATH")]
    tessera: Option<PathBuf>,
    /// Further options for `tessera serve`
    #[arg(long, default_value = "--small", value_name = "OPTIONS", allow_hyphen_values = true)]
    serve: String,
    /// Each node takes four ports from here on
    #[arg(long, default_value_t = 8000, value_name = "PORT")]
    base_port: u16,
}

impl Options {
    /// So that a sparse file can fill a node's disk.
    pub fn with_quota(self) -> Self {
        Self { serve: format!("--disk-quota {QUOTA_BYTES} {}", self.serve), ..self }
    }
}

pub struct Fleet {
    pub machines: Vec<Machine>,
    pub network: Network,
    pub addresses: Vec<String>,
    /// What a node keeps free of its disk.
    pub reserve_bytes: u64,
    tessera: PathBuf,
}

/// The most that any of some machines uses.
#[derive(Clone, Copy, Default)]
pub struct Usage {
    pub memory_mib: u64,
    pub disk_mib: u64,
    pub records: u64,
}

impl Usage {
    pub fn max(self, other: Self) -> Self {
        Self {
            memory_mib: self.memory_mib.max(other.memory_mib),
            disk_mib: self.disk_mib.max(other.disk_mib),
            records: self.records.max(other.records),
        }
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { memory_mib, disk_mib, records } = self;
        write!(
            f,
            "at most {memory_mib} MiB of memory, {disk_mib} MiB of disk and {records} records on a node"
        )
    }
}

impl Fleet {
    pub async fn new(options: &Options, folder: &Path, size: usize) -> Result<Self> {
        let beside = std::env::current_exe()?.with_file_name("tessera");
        let tessera = folder.join("tessera");
        // A copy, so that a build during the run changes nothing.
        std::fs::copy(options.tessera.as_ref().unwrap_or(&beside), &tessera)
            .context("there is no program to test; run `cargo build --release`, or give --tessera")?;
        let port = |machine: usize, offset| options.base_port + machine as u16 * PORTS_PER_MACHINE + offset;
        let address = |machine, offset| format!("127.0.0.1:{}", port(machine, offset));
        let proxies: Vec<_> = (0..size).map(|machine| address(machine, 3)).collect();
        let (mut machines, mut network) = (vec![], Network::default());
        for (index, proxy) in proxies.iter().enumerate() {
            network.add_proxy(index, port(index, 3), port(index, 1)).await?;
            let mut command = Command::new(&tessera);
            command.args(["serve", "--listen", &address(index, 0), "--peer-advertise", proxy]);
            command.args(["--join", &proxies.join(",")]).args(options.serve.split_whitespace());
            let name = format!("n{}", index + 1);
            let machine = Machine::new(name.clone(), folder.join(name), command)?;
            machine.shim.set(Dial::Address, address_of(index).to_bits().into());
            machines.push(machine);
        }
        let reserve_bytes = if options.serve.contains("--small") { 256 << 20 } else { 3 << 30 };
        Ok(Self {
            machines,
            network,
            reserve_bytes,
            addresses: (0..size).map(|index| address(index, 0)).collect(),
            tessera,
        })
    }

    /// Starts the first few machines, and makes a cluster of them that leaves its ranges where they are.
    pub async fn found(&self, founders: usize, account_ranges: usize, splits: &[Key]) -> Result<()> {
        self.machines[..founders].iter().try_for_each(|machine| machine.start(false))?;
        let splits = splits.iter().map(|key| format!(" --split-at {}", key.escape_ascii()));
        let line = format!("init --ranges {account_ranges} --retention {RETENTION}");
        self.command(&(line + &splits.collect::<String>()), 0..founders).await?;
        self.configure("settings --autopilot paused").await
    }

    /// Runs a command that does no harm if it takes effect twice, until it is known to have done so.
    pub async fn configure(&self, line: &str) -> Result<()> {
        eventually("the settings change", async || self.command(line, self.all()).await.map(drop)).await
    }

    pub async fn usage(&self, cluster: &Cluster, machines: &[usize]) -> Usage {
        let mut most = Usage::default();
        for &index in machines {
            let report = cluster.nodes[index].report().await.unwrap_or_default();
            let disk_mib = bytes_in(&self.machines[index].data().join("current")) >> 20;
            most = most.max(Usage {
                memory_mib: report.resident_bytes >> 20,
                disk_mib,
                records: report.records,
            });
        }
        most
    }

    /// Runs `tessera` against these machines, and returns what it printed.
    pub async fn command(&self, line: &str, via: impl IntoIterator<Item = usize>) -> Result<String> {
        Ok(self.command_with_complaints(line, via).await?.0)
    }

    /// Returns what it printed to stdout and to stderr.
    pub async fn command_with_complaints(
        &self,
        line: &str,
        via: impl IntoIterator<Item = usize>,
    ) -> Result<(String, String)> {
        let addresses: Vec<_> = via.into_iter().map(|index| self.addresses[index].as_str()).collect();
        let mut command = tokio::process::Command::new(&self.tessera);
        command.args(line.split_whitespace()).args(["--addr", &addresses.join(",")]).kill_on_drop(true);
        let output = timeout(PATIENCE * 2, command.output()).await;
        let output = output.with_context(|| format!("`tessera {line}` never ended"))??;
        let [printed, complaint] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
        ensure!(output.status.success(), "`tessera {line}` failed: {printed}{complaint}");
        Ok((printed.into(), complaint.into()))
    }

    pub fn stopwatch(&self) -> Stopwatch {
        Stopwatch::start(self.machines.iter().filter_map(Machine::pid))
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.machines.len()).collect()
    }

    pub fn all_but(&self, some: &[usize]) -> Vec<usize> {
        (0..self.machines.len()).filter(|index| !some.contains(index)).collect()
    }

    /// The machine on which a member runs, unless its disk is lost.
    pub fn machine_of(&self, map: &Map, node: NodeId) -> Option<usize> {
        let name = &map.member(node).filter(|_| map.is_present(node))?.profile.name;
        self.machines.iter().position(|machine| machine.name == *name)
    }

    pub fn machines_of(&self, map: &Map, range: &Range) -> Vec<usize> {
        range.replicas().iter().filter_map(|&node| self.machine_of(map, node)).collect()
    }

    pub fn member_on(&self, map: &Map, machine: usize) -> Option<NodeId> {
        map.member_named(&self.machines[machine].name).map(|member| member.id)
    }

    /// Returns only when a node has ended without a reason.
    pub async fn watch(&self) -> Result<()> {
        loop {
            self.machines.iter().try_for_each(Machine::examine)?;
            sleep(Duration::from_millis(10)).await;
        }
    }
}
