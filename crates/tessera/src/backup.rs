//! `tessera backup`, and what it shares with `export`, `feed` and `import`.

mod access;
pub mod time;
mod upkeep;

use std::time::Duration;

use anyhow::Result;

pub use self::access::{Access, Counts, Source, exit_of, to_stdout};
use crate::common::Common;

/// Back the cluster up continuously to a folder or a bucket, and look after that archive
#[derive(clap::Subcommand)]
pub enum Command {
    /// Read all of an archive, and show the times that it can restore
    ///
    /// Checks every checksum, that the writes leave no gap, that objects agree where they overlap, and that each base
    /// follows from the one before. Fails on any problem. Needs no cluster.
    #[command(after_help = "Example:\n  tessera backup verify --from s3://backups/ledger")]
    Verify(Source),
    /// Delete what no recent time needs
    ///
    /// Deletes only behind a base that follows from the one before it, and never the newest time that can be restored.
    /// It can run while the cluster writes, and can be stopped and run again. Needs no cluster.
    #[command(after_help = "Example:\n  tessera backup prune --from s3://backups/ledger --keep 7d")]
    Prune {
        /// Every time within this long before now can still be restored
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        keep: Duration,
        #[command(flatten)]
        source: Source,
    },
}

pub async fn run(command: Command, common: &Common) -> Result<()> {
    match command {
        Command::Verify(source) => upkeep::verify(source, common).await,
        Command::Prune { keep, source } => upkeep::prune(source, keep, common).await,
    }
}
