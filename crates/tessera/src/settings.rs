//! `tessera settings`: the settings that live in the map, and so change on every node without a restart.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use humantime::format_duration;
use serde_json::json;
use tessera_api::pb;
use tessera_api::pb::change_request::Change;
use tessera_map::{Map, SettingsChange};

use crate::cluster::Cluster;
use crate::common::Common;
use crate::exit::Exit;
use crate::exposure;
use crate::output::note;

const PASSES_THROUGH_FOUR: &str = "until `tessera upgrade finalize`, each range has four replicas on the way, and may not \
                                   outlast the loss of a zone meanwhile";

/// Show the cluster's settings, or change them while it runs
///
/// With `auto` limits, the autopilot splits no range under 256 MiB just to have enough of them, and splits for load only
/// above 10,000 transactions a second. If either limit is a number, it splits exactly there, and merges only below an
/// eighth of it. A node with no processor time to spare merges slowly, and is balanced only by giving ranges away.
#[derive(clap::Args)]
#[command(
    after_help = "Examples:\n  tessera settings\n  tessera settings --copy-rate 64MiB\n  tessera settings --balance paused"
)]
pub struct Args {
    /// Replicas of each range: 3 or 5
    #[arg(long)]
    replicas: Option<u32>,
    /// The most that one node sends for copies, each second, unless a range's writers have outrun its copy
    #[arg(long, value_name = "BYTES")]
    copy_rate: Option<ByteSize>,
    /// Copies of ranges that the cluster starts by itself towards one node, at once
    #[arg(long, value_name = "MOVES")]
    moves_per_node: Option<u32>,
    /// Have a node wait for absent replicas after a reboot. Turn it off only if no disk is ever restored from a snapshot
    #[arg(long, value_name = "BOOL")]
    strict_restarts: Option<bool>,
    /// Answer a write within one range only when two replicas have found the same, as for a write over several. It can cost a round trip
    #[arg(long, value_name = "BOOL")]
    verify_all_writes: Option<bool>,
    /// Only check the change, say whether it would give a zone or a region a majority, and show the settings as they are
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    autopilot: AutopilotArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Autopilot")]
struct AutopilotArgs {
    /// All four parts at once
    #[arg(long)]
    autopilot: Option<Switch>,
    /// Replace the replicas of nodes that stay down
    #[arg(long)]
    repair: Option<Switch>,
    /// Split large and busy ranges
    #[arg(long)]
    split: Option<Switch>,
    /// Merge narrow ranges
    #[arg(long)]
    merge: Option<Switch>,
    /// Even out bytes and load, and keep replica sets few
    #[arg(long)]
    balance: Option<Switch>,
    /// How long a node is quiet before its replicas are replaced
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    repair_after: Option<Duration>,
    /// How long a range stays narrow before it may be merged
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    merge_after: Option<Duration>,
    /// The size above which a range is split, or `auto`, which goes by the cluster's data and disks
    #[arg(long, value_name = "BYTES", value_parser = |text: &str| limit(text, |text| text.parse().map(|ByteSize(it)| it)))]
    range_size: Option<u64>,
    /// The transactions a second above which a range is split, or `auto`, which goes by its nodes' threads
    #[arg(long, value_name = "RATE", value_parser = |text: &str| limit(text, str::parse))]
    range_load: Option<u64>,
    /// Merges leave at least this many ranges for each node, and --range-size auto splits up to half as many
    #[arg(long, value_name = "RANGES")]
    ranges_per_node: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    On,
    #[value(alias = "off")]
    Paused,
}

impl AutopilotArgs {
    fn change(&self) -> pb::SettingsChange {
        let switch = |part: Option<Switch>| part.or(self.autopilot).map(|switch| switch == Switch::On);
        let millis = |duration: Duration| duration.as_millis().try_into().unwrap_or(u64::MAX);
        pb::SettingsChange {
            repair: switch(self.repair),
            split: switch(self.split),
            merge: switch(self.merge),
            balance: switch(self.balance),
            repair_after_ms: self.repair_after.map(millis),
            merge_after_ms: self.merge_after.map(millis),
            range_bytes_max: self.range_size,
            range_load_max: self.range_load,
            ranges_per_node_min: self.ranges_per_node,
            ..Default::default()
        }
    }
}

fn limit<E: ToString>(text: &str, parse: fn(&str) -> Result<u64, E>) -> Result<u64, String> {
    if text == "auto" {
        return Ok(SettingsChange::AUTO);
    }
    let limit = parse(text).map_err(|error| error.to_string())?;
    (limit > 0).then_some(limit).ok_or_else(|| "a limit must be positive, or `auto`".into())
}

fn describe(map: &Map) -> String {
    let (autopilot, auto, limits) = (map.settings().autopilot, map.auto_limits(), map.limits());
    let (size, load) = (ByteSize(limits.split.bytes), limits.split.load);
    let switch = |on| if on { "on" } else { "paused" };
    [
        ("repair", switch(autopilot.repair).into()),
        ("split", switch(autopilot.split).into()),
        ("merge", switch(autopilot.merge).into()),
        ("balance", switch(autopilot.balance).into()),
        ("repair-after", format_duration(autopilot.repair_after).to_string()),
        ("merge-after", format_duration(autopilot.merge_after).to_string()),
        ("range-size", if auto.bytes { format!("auto (now {size})") } else { size.to_string() }),
        ("range-load", if auto.load { "auto".into() } else { format!("{load}/s") }),
        ("ranges-per-node", autopilot.ranges_per_node_min.to_string()),
    ]
    .map(|(name, value)| format!("{name}\t{value}"))
    .join("\n")
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    let change = pb::SettingsChange {
        replicas: args.replicas,
        copy_bytes_per_second: args.copy_rate.map(|rate| rate.as_u64()),
        moves_per_node: args.moves_per_node,
        strict_restarts: args.strict_restarts,
        ..args.autopilot.change()
    };
    let mut cluster = match change == pb::SettingsChange::default() && args.verify_all_writes.is_none() {
        true => Cluster::newest(&common.addr).await?,
        false => Cluster::current(&common.addr).await?,
    };
    let configure = tessera_map::Change::Configure(change.into());
    let mut warnings = vec![];
    if args.replicas.is_some_and(|replicas| replicas as usize != cluster.map.settings().replicas) {
        warnings = exposure::warn_of_change(&cluster.map, &configure);
        if !cluster.map.version().has_pairs() {
            warnings.extend(exposure::warn([PASSES_THROUGH_FOUR.into()]));
        }
    }
    if args.dry_run {
        cluster.map.draft([&configure]).1.remove(0).map_err(|refusal| Exit::Refused.because(refusal))?;
        note("the change is allowed; nothing was changed");
    } else if change != pb::SettingsChange::default() {
        let asked = SettingsChange::from(change);
        let made = |map: &Map| {
            asked.applied_to(map.settings()) == *map.settings()
                && (!map.version().has_wide_ranges() || map.auto_limits().after(&asked) == map.auto_limits())
        };
        cluster.change(Change::Configure(change), made).await?;
    }
    if let Some(is_on) = args.verify_all_writes.filter(|_| !args.dry_run) {
        cluster.change(Change::VerifyAllWrites(is_on), |map| map.verifies_all_writes() == is_on).await?;
    }
    let settings = cluster.map.settings();
    let autopilot = &settings.autopilot;
    common.print(
        json!({
            "epoch": cluster.map.epoch(),
            "replicas": settings.replicas,
            "copy_bytes_per_second": settings.copy_bytes_per_second,
            "moves_per_node": settings.moves_per_node,
            "strict_restarts": settings.strict_restarts,
            "verify_all_writes": cluster.map.verifies_all_writes(),
            "retention_seconds": settings.retention.as_secs(),
            "repair": autopilot.repair,
            "split": autopilot.split,
            "merge": autopilot.merge,
            "balance": autopilot.balance,
            "repair_after_seconds": autopilot.repair_after.as_secs(),
            "merge_after_seconds": autopilot.merge_after.as_secs(),
            "range_bytes_max": cluster.map.limits().split.bytes,
            "range_bytes_auto": cluster.map.auto_limits().bytes,
            "range_load_max": autopilot.range_max.load,
            "range_load_auto": cluster.map.auto_limits().load,
            "ranges_per_node_min": autopilot.ranges_per_node_min,
            "warnings": warnings,
        }),
        format_args!(
            "replicas\t{}\ncopy-rate\t{}/s\nmoves-per-node\t{}\nstrict-restarts\t{}\nverify-all-writes\t{}\n\
             retention\t{} (fixed at `tessera init`)\n{}",
            settings.replicas,
            ByteSize(settings.copy_bytes_per_second),
            settings.moves_per_node,
            settings.strict_restarts,
            cluster.map.verifies_all_writes(),
            format_duration(settings.retention),
            describe(&cluster.map),
        ),
    );
    Ok(())
}
