//! Attacks a node of a running `tessera dev`, and prints what that cost it. Run a benchmark beside it.

#[path = "../tests/commands/attacks.rs"]
mod attacks;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;

use self::attacks::{Attack, Target, allow_many_files};

#[derive(Parser)]
struct Args {
    /// Without one, it only writes the large values that the scans need
    attack: Option<Attack>,
    /// The folder of the dev cluster
    #[arg(long, default_value = "tessera-dev")]
    dir: PathBuf,
    /// The attacker's certificate, in a cluster with TLS
    #[arg(long)]
    certs: Option<PathBuf>,
    /// How long to keep the connections
    #[arg(long, default_value = "10")]
    seconds: u64,
    /// How many large values to write
    #[arg(long, default_value = "5")]
    values: usize,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let Args { attack, dir, certs, seconds, values } = Args::parse();
    allow_many_files();
    let listing: serde_json::Value = serde_json::from_slice(&std::fs::read(dir.join("cluster.json"))?)?;
    let target = Target::new(listing["nodes"][0].clone(), certs.as_deref());
    let Some(attack) = attack else {
        target.fill(values).await;
        return Ok(());
    };
    let (at_rest, began) = (target.mebibytes("VmRSS"), Instant::now());
    let _held = target.suffer(attack).await;
    let (took, files) = (began.elapsed(), target.open_files());
    tokio::time::sleep(Duration::from_secs(seconds).saturating_sub(took)).await;
    let peak = target.mebibytes("VmHWM");
    println!(
        "{attack:?}: sent in {took:.1?}; {files} open files; {at_rest} MiB before, {peak} MiB at the peak"
    );
    Ok(())
}
