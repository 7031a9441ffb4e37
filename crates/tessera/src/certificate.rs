//! The certificate that this process shows. A process has one for its whole life, or none.

use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Result, anyhow};
use tessera_access::Tls;

static TLS: OnceLock<Tls> = OnceLock::new();

pub fn adopt(folder: &Path) -> Result<()> {
    TLS.set(Tls::load(folder)?).map_err(|_| anyhow!("this process already has a certificate"))
}

pub fn tls() -> Option<&'static Tls> {
    TLS.get()
}

/// Ends the message that no node answered. A node with TLS cannot say why to a caller without.
pub fn hint() -> &'static str {
    match tls() {
        Some(_) => "; its nodes need --certs from the same authority",
        None => "; a cluster with TLS needs --certs",
    }
}
