//! Addresses in flags.

use std::net::SocketAddr;

use anyhow::{Context, Result, ensure};
use tessera_access::{HostPort, look_up};

/// As `HOST:PORT`. An item that is blank, as after a list's last comma, stays so.
pub fn listed<const PORT: u16>(text: &str) -> Result<String> {
    Ok(if text.trim().is_empty() { String::new() } else { dialled(text)?.or_port(PORT) })
}

pub fn dialled(text: &str) -> Result<HostPort> {
    let address: HostPort = text.parse()?;
    ensure!(address.port != Some(0), "port 0 cannot be dialled");
    Ok(address)
}

/// The host alone, as a certificate has it. It may begin with `*.`, and a blank one stays so.
pub fn certified(text: &str) -> Result<String> {
    Ok(match text.trim() {
        "" => String::new(),
        text if let Some(domain) = text.strip_prefix("*.") => {
            format!("*.{}", dialled(domain)?.certified_host())
        }
        text => dialled(text)?.certified_host(),
    })
}

/// Where to listen.
#[derive(Clone)]
pub struct Local {
    pub socket: SocketAddr,
    /// The name that was given, or else the IP address.
    pub host: HostPort,
}

/// `:PORT` means every IPv4 address, and a name means its first, if it has one.
pub fn local<const PORT: u16>(text: &str) -> Result<Local> {
    let HostPort { host, port } = match text.trim().strip_prefix(':').map(str::parse) {
        Some(Ok(port)) => HostPort { host: "0.0.0.0".into(), port: Some(port) },
        _ => text.parse()?,
    };
    let found = look_up(&host, port.unwrap_or(PORT))?.into_iter().min_by_key(SocketAddr::is_ipv6);
    let socket = found.context("the name has no address")?;
    let host = host.parse::<std::net::IpAddr>().map_or(host, |numeric| numeric.to_string());
    Ok(Local { socket, host: HostPort { host, port: None } })
}
