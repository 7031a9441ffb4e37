//! `tessera settings`: the settings that live in the map, and so change on every node without a restart.

use anyhow::Result;
use bytesize::ByteSize;
use serde_json::json;
use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tessera_protocol::map::Map;

use crate::Common;
use crate::cluster::Cluster;

/// Show the cluster's settings, or change them while it runs
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  tessera settings\n  tessera settings --copy-rate 64MiB")]
pub struct Args {
    /// Replicas of each range: 3 or 5
    #[arg(long)]
    replicas: Option<u32>,
    /// The most that one node sends for copies, each second
    #[arg(long, value_name = "BYTES")]
    copy_rate: Option<ByteSize>,
    /// Moves that the cluster starts by itself towards one node, at once
    #[arg(long, value_name = "MOVES")]
    moves_per_node: Option<u32>,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    let mut cluster = Cluster::open(&common.addr).await?;
    let change = pb::SettingsChange {
        replicas: args.replicas,
        copy_bytes_per_second: args.copy_rate.map(|rate| rate.as_u64()),
        moves_per_node: args.moves_per_node,
    };
    if change != pb::SettingsChange::default() {
        let made = |map: &Map| change.applied_to(map.settings()) == *map.settings();
        cluster.change(Change::Configure(change), made).await?;
    }
    let settings = cluster.map.settings();
    common.print(
        json!({
            "epoch": cluster.map.epoch(),
            "replicas": settings.replicas,
            "copy_bytes_per_second": settings.copy_bytes_per_second,
            "moves_per_node": settings.moves_per_node,
            "retention_seconds": settings.retention.as_secs(),
        }),
        format_args!(
            "replicas\t{}\ncopy-rate\t{}/s\nmoves-per-node\t{}\nretention\t{} (fixed at `tessera init`)",
            settings.replicas,
            ByteSize(settings.copy_bytes_per_second),
            settings.moves_per_node,
            humantime::format_duration(settings.retention),
        ),
    );
    Ok(())
}
