//! How long-running commands are told to stop.

use std::io;

use tokio::signal::unix::{SignalKind, signal};

/// Set by `tessera dev` for the nodes that it starts.
pub const STARTED_BY_DEV: &str = "TESSERA_STARTED_BY_DEV";

/// Catches SIGINT and SIGTERM from now on, and completes on the first.
pub fn stop_requested() -> io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Hooks that rotate logs or renew certificates send these, and each would end the process. A node needs none of them.
/// SIGXFSZ comes when a file, such as the log, reaches the limit on its size, and the write then fails.
pub fn ignore_strays() -> io::Result<()> {
    use rustix::process::Signal;
    // Tokio's handler stays when its stream is dropped.
    [Signal::HUP, Signal::USR1, Signal::USR2, Signal::ALARM, Signal::XFSZ]
        .into_iter()
        .try_for_each(|stray| signal(SignalKind::from_raw(stray.as_raw())).map(drop))
}

/// Has a node of `tessera dev` stop even if `tessera dev` is killed outright.
pub fn end_with_dev() {
    #[cfg(target_os = "linux")]
    if std::env::var_os(STARTED_BY_DEV).is_some() {
        _ = rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::TERM));
    }
}
