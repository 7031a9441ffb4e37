//! `tessera bench`: load with checked answers.

use anyhow::{Result, ensure};
use tessera_bench::{NotForDevelopment, Target, read, transfer};

use crate::certificate;
use crate::common::Common;
use crate::exit::Exit;

/// Measure a cluster under load, and check its answers
#[derive(clap::Subcommand)]
pub enum Command {
    /// Send wallet transfers, then audit every account
    #[command(
        after_help = "Examples:\n  tessera bench transfer --seconds 10\n  tessera bench transfer --rate 20000 --moves-per-second 2"
    )]
    Transfer(transfer::Args),
    /// Read single balances
    #[command(after_help = "Example:\n  tessera bench read --rate 50000")]
    Read(read::Args),
}

/// For opening and auditing accounts. The load has threads of its own.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(8)
}

pub async fn run(command: Command, common: &Common) -> Result<()> {
    let target =
        Target { addresses: common.addr.clone(), tls: certificate::tls().cloned(), cluster: common.cluster };
    // Its own stalls would count as the cluster's.
    #[cfg(target_os = "linux")]
    crate::allocator::keep_reserve(crate::serve::memory::limit_bytes())?;
    let report = match command {
        Command::Transfer(args) => transfer::run(target, args).await,
        Command::Read(args) => read::run(target, args).await,
    };
    let report =
        report.map_err(
            |error| if error.is::<NotForDevelopment>() { Exit::Refused.because(error) } else { error },
        )?;
    common.print(report.figures.clone().into(), report.to_string().trim_end());
    ensure!(
        !report.wrong,
        "the cluster's data or answers are wrong; unless something else writes to acct/, keep its folders and report a bug"
    );
    Ok(())
}
