//! `tessera init`: waits for the founders, founds their cluster, and waits until they serve.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;
use tessera_access::Privilege;
use tessera_map::{Autopilot, Map, Settings};

use crate::certificate;
use crate::common::Common;
use crate::exit::Exit;
use crate::output::{count, some_of};
use crate::restore::expiry::refusal_of_writes;
use crate::roll_call::{Answer, RollCall};
use crate::{exposure, founding};

/// What a founder's store may take over each range of a restore, beside `--timeout`.
const INSTALL_PATIENCE: Duration = Duration::from_secs(1);

/// Found a cluster from running nodes with empty data folders, once
///
/// --addr names every founder. Nodes that come later need only `serve --join`.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera init --addr db1:7401,db2:7401,db3:7401 --ranges 64
  tessera init --addr db1:7401,db2:7401,db3:7401 --restore s3://backups/ledger")]
pub struct Args {
    #[command(flatten)]
    founding: founding::Args,
    /// How long to wait for the founders to answer, and then to serve. A restore may take any time while they answer
    #[arg(long, default_value = "60s", value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Only check the founders, and say whether a zone or a region would have a majority, or writes would have to wait
    #[arg(long)]
    dry_run: bool,
}

pub async fn run(args: Args, common: &Common) -> Result<()> {
    let founding =
        args.founding.resolve(Settings { autopilot: Autopilot::ON, ..Settings::default() }).await?;
    founding.check(common.addr.len())?;
    certificate::require(Privilege::Administer)?;
    let mut answers = wait_for(RollCall::answering(&common.addr), args.timeout, Exit::Unreachable).await?;
    if args.dry_run {
        let map = founding.foresee(&mut answers).await?;
        let (mut warnings, (nodes, ranges)) = (exposure::warn_of_founding(&map), contents(&map));
        warnings.extend(map.restored().and_then(refusal_of_writes));
        common.print(
            json!({"dry_run": true, "nodes": nodes, "ranges": ranges, "warnings": warnings}),
            format_args!(
                "would found {} on {}; nothing was changed",
                count(ranges, "range"),
                some_of(&nodes)
            ),
        );
        return Ok(());
    }
    let map = match founding.restored_earlier(&answers).await? {
        Some(map) => map,
        None => founding.found(answers, args.timeout).await?,
    };
    let installs =
        map.restored().and_then(|_| map.members().map(|member| map.held_by(member.id).count()).max());
    let limit = args.timeout.saturating_add(INSTALL_PATIENCE * installs.unwrap_or(0) as u32);
    wait_for(RollCall::serving(&common.addr), limit, Exit::Unknown).await?;
    let (cluster, (nodes, ranges)) = (format!("{:016x}", map.cluster().0), contents(&map));
    let mut founded = json!({"cluster": cluster, "epoch": map.epoch(), "nodes": nodes, "ranges": ranges});
    let refusal = map.restored().and_then(refusal_of_writes);
    founded["warnings"] = exposure::present(&map).into_iter().chain(refusal.clone()).collect();
    map.restored().inspect(|cut| founded["at"] = cut.at.to_string().into());
    let cut = map.restored().map(|cut| format!(", restored at {}", crate::backup::time::with_date(cut.at)));
    let cut = cut.unwrap_or_default() + &refusal.map(|it| format!("; {it}")).unwrap_or_default();
    common.print(
        founded,
        format_args!("founded cluster {cluster} with {} on {}{cut}", count(ranges, "range"), some_of(&nodes)),
    );
    Ok(())
}

/// The names of the founders, and the number of data ranges.
fn contents(map: &Map) -> (Vec<&String>, usize) {
    (map.members().map(|member| &member.profile.name).collect(), map.ranges().count() - 1)
}

async fn wait_for(mut roll: RollCall, limit: Duration, exit: Exit) -> Result<Vec<Answer>> {
    let began = Instant::now();
    while !roll.round().await {
        if began.elapsed() > limit {
            return Err(exit.because(format!(
                "gave up {roll}; check that each runs, and read its log{}",
                certificate::hint()
            )));
        }
    }
    Ok(roll.into_answers())
}
