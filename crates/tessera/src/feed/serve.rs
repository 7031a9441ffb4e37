//! `tessera feed serve`: the feed as a gRPC call, so that applications need no keys to the archive.

use std::time::Duration;

use anyhow::Result;
use tokio_util::sync::CancellationToken;
use tracing::info;

use super::Gaps;
use crate::address::{Local, local};
use crate::backup::Source;
use crate::exit::Exit;
use crate::logging::Log;
use crate::serve::bind;
use crate::{certificate, signals};

/// A server whose mount hangs then ends its calls, so that their consumers go to another.
const FOLDER_PATIENCE: Duration = Duration::from_secs(20);

/// Serve an archive's feed to applications, over gRPC
///
/// With --certs, from `tessera cert feed`, a consumer gets only the keys that its certificate may read. A server keeps no
/// state, so run as many as you like. Needs no cluster.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tessera feed serve --from file:///mnt/archive
  tessera feed serve --from s3://backups/ledger --listen :7400 --certs certs/feed1")]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Where to listen for consumers
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7400")]
    #[arg(value_parser = local::<7400>)]
    listen: Local,
    /// Listen beyond loopback without TLS: whoever reaches the port can read every write
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    gaps: Gaps,
    #[command(flatten)]
    pub log: Log,
}

pub async fn run(Args { source, listen, insecure, gaps, .. }: Args) -> Result<()> {
    let (address, tls) = (listen.socket, certificate::tls().cloned());
    certificate::guard(address, insecure)?;
    if let Some(holder) = tls.as_ref().map(|tls| tls.identity()).filter(|holder| !holder.role.serves()) {
        return Err(Exit::Misconfigured
            .because(format!("the certificate is for {holder}; make one with `tessera cert feed`")));
    }
    signals::ignore_strays()?;
    let archive = tokio::task::spawn_blocking(|| source.open_with_patience(FOLDER_PATIENCE)).await??;
    let (stop, requested) = (CancellationToken::new(), signals::stop_requested()?);
    let listener = bind(address, "consumers").await?;
    info!(address = %listener.local_addr()?, "serving the feed");
    let stopper = stop.clone();
    tokio::spawn(async move {
        requested.await;
        stopper.cancel();
    });
    Ok(tessera_server::feed::serve(archive, gaps.options(), listener, tls, stop).await?)
}
