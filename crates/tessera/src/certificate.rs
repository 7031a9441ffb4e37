//! The certificate that this process shows. A process has one for its whole life, or none.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow};
use tessera_access::{Privilege, Tls};

use crate::exit::Exit;

const RENEWAL_PAUSE: Duration = Duration::from_millis(100);
const RENEWAL_PAUSES_MAX: usize = 20;

static TLS: OnceLock<Tls> = OnceLock::new();

pub fn adopt(folder: &Path) -> Result<()> {
    TLS.set(Tls::load(folder)?).map_err(|_| anyhow!("this process already has a certificate"))
}

/// For a server, which stays down after a mistake of configuration. During a renewal, a file may be missing, cut short or
/// another user's for a moment.
pub fn adopt_patiently(folder: &Path) -> Result<()> {
    for _ in 0..RENEWAL_PAUSES_MAX {
        match adopt(folder) {
            Err(error) if matches!(error.downcast_ref(), Some(tessera_access::Error::Unusable { .. })) => {
                thread::sleep(RENEWAL_PAUSE)
            }
            adopted => return adopted,
        }
    }
    adopt(folder)
}

pub fn tls() -> Option<&'static Tls> {
    TLS.get()
}

/// For a command that would take the nodes' denials for silence.
pub fn require(privilege: Privilege) -> Result<()> {
    tls().map_or(Ok(()), |tls| tls.identity().may(privilege)).map_err(|denied| Exit::Denied.because(denied))
}

/// Refuses to listen where other machines could call without a certificate.
pub fn guard(local: SocketAddr, insecure: bool) -> Result<()> {
    if local.ip().to_canonical().is_loopback() || insecure || tls().is_some() {
        return Ok(());
    }
    Err(Exit::Invalid.because(format!(
        "{local} is open to other machines without TLS; add --certs, or if they are trusted, --insecure"
    )))
}

/// Ends the message that no node answered. A node with TLS cannot say why to a caller without.
pub fn hint() -> &'static str {
    match tls() {
        Some(_) => "; its nodes need --certs from the same authority",
        None => "; a cluster with TLS needs --certs",
    }
}
