//! `tessera upgrade`: which cluster versions the nodes' releases speak, and the one epoch that begins the newest.

use std::fmt;

use anyhow::Result;
use serde::Serialize;
use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tessera_map::{ClusterVersion, Member};

use crate::cluster::{Cluster, PATIENCE, ask_each};
use crate::common::Common;
use crate::exit::Exit;
use crate::output::some_of;

const NEWEST: ClusterVersion = ClusterVersion::NEWEST;

/// Follow a rolling upgrade, and make it final
#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the cluster version, and each node's release
    #[command(after_help = "Example:\n  tessera upgrade status")]
    Status,
    /// Begin the newest cluster version, once every node's release speaks it
    ///
    /// Until then the nodes write only what the older release reads, and each can go back to it with a restart.
    /// This cannot be undone: the older release then refuses the data folders, and the nodes refuse it as a peer.
    #[command(after_help = "Examples:\n  tessera upgrade finalize\n  tessera upgrade finalize --without n7")]
    Finalize {
        /// Nodes that need not answer. Each can come back only with a release that speaks the new version
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        without: Vec<String>,
    },
}

#[derive(Serialize)]
struct Status {
    version: u32,
    can_finalize: bool,
    nodes: Vec<Node>,
}

/// One that does not answer has only its name.
#[derive(Serialize)]
struct Node {
    name: String,
    newest_version: Option<u32>,
    release: Option<String>,
}

/// For `--version`.
pub fn release() -> String {
    format!("{} (cluster versions {} to {NEWEST})", env!("CARGO_PKG_VERSION"), ClusterVersion::OLDEST)
}

pub fn parse_version(text: &str) -> Result<ClusterVersion, String> {
    let unknown = || format!("this release speaks cluster versions {} to {NEWEST}", ClusterVersion::OLDEST);
    text.parse().ok().and_then(ClusterVersion::numbered).filter(|it| it.is_served()).ok_or_else(unknown)
}

pub async fn run(command: Command, common: &Common) -> Result<()> {
    let mut cluster = match command {
        Command::Status => Cluster::newest(&common.addr).await?,
        Command::Finalize { .. } => Cluster::current(&common.addr).await?,
    };
    let mut status = Status::of(&cluster).await;
    if let Command::Finalize { without } = command
        && cluster.map.version() < NEWEST
    {
        without.iter().try_for_each(|name| cluster.node(name).map(drop))?;
        if let Some(obstacle) = status.obstacle(&without) {
            return Err(Exit::Refused.because(format!("nothing was changed, since {obstacle}")));
        }
        let change = pb::Finalize { version: NEWEST.number(), last_node: cluster.map.last_node().0 };
        cluster.change(Change::Finalize(change), |map| map.version() == NEWEST).await?;
        status = Status { version: NEWEST.number(), can_finalize: false, ..status };
    }
    common.print(serde_json::to_value(&status)?, status);
    Ok(())
}

impl Status {
    async fn of(cluster: &Cluster) -> Self {
        let mut members: Vec<_> = cluster.present().collect();
        members.sort_by_key(|member| (member.profile.name.len(), &member.profile.name));
        let addresses = members.iter().map(|member| &member.profile.client_address);
        let answers =
            ask_each(addresses, PATIENCE, async |admin| admin.identify(pb::IdentifyRequest {}).await).await;
        let nodes =
            members.into_iter().zip(answers).map(|(member, answer)| Node::of(member, answer.ok())).collect();
        let status = Self { version: cluster.map.version().number(), can_finalize: false, nodes };
        Self { can_finalize: cluster.map.version() < NEWEST && status.obstacle(&[]).is_none(), ..status }
    }

    fn obstacle(&self, excused: &[String]) -> Option<String> {
        let those = |test: &dyn Fn(&Node) -> bool| {
            let names = some_of(self.nodes.iter().filter(|node| test(node)).map(|node| &node.name));
            Some(names).filter(|names| !names.is_empty())
        };
        let old = those(&|node| node.newest_version.is_some_and(|newest| newest < NEWEST.number()));
        let silent = those(&|node| node.newest_version.is_none() && !excused.contains(&node.name));
        match (old, silent) {
            (Some(old), _) => Some(format!(
                "these nodes do not speak version {NEWEST}: {old}. Restart each with this release"
            )),
            (None, Some(silent)) => Some(format!(
                "these nodes do not answer: {silent}. Start them, or name them with `tessera upgrade finalize --without`"
            )),
            (None, None) => None,
        }
    }
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "The cluster is at version {}", self.version)?;
        match self.obstacle(&[]) {
            _ if self.version == NEWEST.number() => writeln!(f, ", the newest that this command speaks.")?,
            Some(obstacle) => writeln!(f, ". It cannot be finalized yet, since {obstacle}.")?,
            None => {
                writeln!(f, ". `tessera upgrade finalize` begins version {NEWEST}, and cannot be undone.")?
            }
        }
        write!(f, "\nNODE\tRELEASE\tNEWEST VERSION")?;
        self.nodes.iter().try_for_each(|Node { name, newest_version, release }| {
            match release.as_ref().zip(*newest_version) {
                Some((release, newest)) if newest < self.version => {
                    write!(f, "\n{name}\t{release}\t{newest}: shut out until it is upgraded")
                }
                Some((release, newest)) => write!(f, "\n{name}\t{release}\t{newest}"),
                None => write!(f, "\n{name}\t-\tno answer"),
            }
        })
    }
}

impl Node {
    /// Another node may have taken the member's address.
    fn of(member: &Member, answer: Option<pb::IdentifyResponse>) -> Self {
        let name = member.profile.name.clone();
        let answer = answer.filter(|answer| answer.profile.as_ref().is_some_and(|it| it.name == name));
        let (newest_version, release) = answer.map(|it| (it.newest_version, it.version)).unzip();
        Self { name, newest_version, release }
    }
}
