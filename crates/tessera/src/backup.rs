//! `tessera backup`, and what it shares with `export`, `feed` and `import`.

mod access;
mod confirm;
mod control;
mod doubted;
mod health;
mod last_copy;
mod newest;
mod restorable;
pub mod time;
mod upkeep;

use std::time::Duration;

use anyhow::Result;
use tessera_archive::Checkpoint;

pub use self::access::{Access, Counts, Source, exit_of, to_stdout};
pub use self::confirm::wait_until_confirmed;
pub use self::health::ArchiveStatus;
pub use self::last_copy::{check_disowning, check_loss, check_removal, warn_of_unshipped_writes};
pub use self::newest::newest;
use crate::common::Common;

/// Back the cluster up continuously to a folder or a bucket, and look after that archive
#[derive(clap::Subcommand)]
pub enum Command {
    /// Have the nodes write all rows, and from then on every write, to an archive
    ///
    /// Each node must accept the URL (`serve --archives`), and takes its keys from its own AWS_* variables. A folder must
    /// be one that all nodes share. Returns once the archive can restore the present moment.
    ///
    /// With another URL than the running backup's, it first waits and refuses as `backup stop` does. The new archive begins
    /// with all rows, so the times until it has those cannot be restored.
    #[command(
        after_help = "Examples:\n  tessera backup start --to s3://backups/ledger\n  tessera backup start --to file:///mnt/archive"
    )]
    Start {
        /// The archive: file:///FOLDER, or s3://BUCKET/PREFIX
        #[arg(long, value_name = "URL")]
        to: String,
        /// How often each node ships an object [default: 1s, or as it is]
        #[arg(long, value_name = "DURATION", value_parser = parse_tick)]
        tick: Option<Duration>,
        /// Nodes that need not show that they reach the archive
        #[arg(long, value_name = "NAME", value_delimiter = ',')]
        without: Vec<String>,
    },
    /// Write nothing more to the archive, which stays as it is
    ///
    /// It first waits for 30 seconds at most until the archive has all that was answered so far, and refuses if it has not.
    #[command(after_help = "Example:\n  tessera backup stop")]
    Stop {
        /// Stop after ten seconds even so. The nodes then delete the writes that they have not shipped
        #[arg(long)]
        force: bool,
    },
    /// Wait until the archive has all that was answered so far, and print a time that has it
    #[command(after_help = "Example:\n  tessera backup now --json")]
    Now {
        /// Also write all rows anew, so that older objects can be pruned
        #[arg(long)]
        base: bool,
    },
    /// Read all of an archive, and show the times that it can restore
    ///
    /// Checks every checksum, that the writes leave no gap, that objects agree where they overlap, and that each base
    /// follows from the one before. Fails on any problem. Needs no cluster.
    ///
    /// A gap is a problem, and so is a range that has stopped shipping while others have later writes. It can run while the
    /// archive is written or pruned.
    #[command(after_help = "Example:\n  tessera backup verify --from s3://backups/ledger")]
    Verify {
        /// Skip what a run that was stopped had found sound. Its progress lines give this
        #[arg(long, value_name = "CHECKPOINT")]
        resume: Option<Checkpoint>,
        #[command(flatten)]
        source: Source,
    },
    /// Delete what no recent time needs
    ///
    /// Deletes only behind a base that follows from the one before it, and never the newest time that can be restored.
    /// It can run while the cluster writes, and can be stopped and run again. Needs no cluster.
    ///
    /// --keep counts from the archive's newest time, so a wrong clock cannot make it delete more. It leaves alone what is
    /// not the archive's, such as a file server's snapshots.
    #[command(after_help = "Example:\n  tessera backup prune --from s3://backups/ledger --keep 7d")]
    Prune {
        /// Every time within this long before now can still be restored
        #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
        keep: Duration,
        #[command(flatten)]
        source: Source,
    },
    /// Show, accept or discard writes that could fill a gap, but that may be false
    ///
    /// Under TLS, a node that was cut off together with one that is then removed does not ship what it has logged meanwhile.
    /// It sets that aside in the archive, where no feed or restore reads it. Needs no cluster.
    #[command(after_help = "\
Examples:
  tessera backup doubted --from s3://backups/ledger --writes
  tessera backup doubted --from s3://backups/ledger --accept")]
    Doubted(doubted::Args),
}

pub async fn run(command: Command, common: &Common) -> Result<()> {
    match command {
        Command::Start { to, tick, without } => control::start(&to, tick, &without, common).await,
        Command::Stop { force } => control::stop(force, common).await,
        Command::Now { base } => control::now(base, common).await,
        Command::Verify { resume, source } => {
            upkeep::verify(source, resume.unwrap_or_default(), common).await
        }
        Command::Prune { keep, source } => upkeep::prune(source, keep, common).await,
        Command::Doubted(args) => doubted::run(args, common).await,
    }
}

fn parse_tick(text: &str) -> Result<Duration, &'static str> {
    let fits = |tick: &Duration| {
        (10..=60_000).contains(&tick.as_millis()) && tick.subsec_nanos().is_multiple_of(1_000_000)
    };
    humantime::parse_duration(text).ok().filter(fits).ok_or("give whole milliseconds from 10ms to 1m")
}
