//! The ways in which people write a host and a port.
//!
//! A name keeps its case and its last dot, since maps and data folders hold addresses as they were given.

use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;

/// Where a node listens for clients unless it is told otherwise.
pub const CLIENT_PORT: u16 = 7401;
pub const PEER_PORT: u16 = CLIENT_PORT + 1;
pub const HTTP_PORT: u16 = CLIENT_PORT + 2;
/// None of them says anything: certificates alone turn TLS on.
const SCHEMES: [&str; 8] =
    ["http://", "https://", "grpc://", "grpcs://", "tcp://", "tls://", "tessera://", "dns:///"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("write it as HOST:PORT, such as db1:7401, 10.0.0.1:7401 or [fd00::1]:7401")]
pub struct NotAnAddress;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HostPort {
    /// A name, or an IP address without brackets.
    pub host: String,
    pub port: Option<u16>,
}

impl HostPort {
    /// As `HOST:PORT`.
    pub fn or_port(&self, port: u16) -> String {
        Self { host: self.host.clone(), port: self.port.or(Some(port)) }.to_string()
    }

    /// The host as a certificate has it: without a last dot, or the interface of an IPv6 address.
    pub fn certified_host(&self) -> String {
        let host = self.host.split_once('%').map_or(&*self.host, |(address, _)| address);
        host.trim_end_matches('.').to_ascii_lowercase()
    }
}

impl FromStr for HostPort {
    type Err = NotAnAddress;

    fn from_str(text: &str) -> Result<Self, NotAnAddress> {
        let text = text.trim();
        let after = |scheme: &&str| {
            text.split_at_checked(scheme.len()).filter(|(start, _)| start.eq_ignore_ascii_case(scheme))
        };
        let text = SCHEMES.iter().find_map(after).map_or(text, |(_, rest)| rest);
        let text = text.strip_suffix('/').unwrap_or(text);
        let (host, port) = match text.rsplit_once(':') {
            Some((host, port)) if !is_ipv6(text) && !text.ends_with(']') => {
                (host, Some(port.parse().map_err(|_| NotAnAddress)?))
            }
            _ => (text, None),
        };
        let host = match host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')) {
            Some(inner) if is_ipv6(inner) => inner,
            // A resolver would take a lone port for an IPv4 address.
            None if host.parse::<u32>().is_ok() => return Err(NotAnAddress),
            None if is_name(host) || port.is_none() && is_ipv6(host) => host,
            _ => return Err(NotAnAddress),
        };
        Ok(Self { host: host.into(), port })
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(f, "[{}]", self.host)?,
            false => write!(f, "{}", self.host)?,
        }
        self.port.iter().try_for_each(|port| write!(f, ":{port}"))
    }
}

fn is_ipv6(text: &str) -> bool {
    let (address, interface) = text.split_once('%').unwrap_or((text, "none"));
    address.parse::<Ipv6Addr>().is_ok() && is_name(interface)
}

/// Or an IPv4 address.
fn is_name(text: &str) -> bool {
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    text.strip_suffix('.').unwrap_or(text).split('.').all(is_label)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_usual_spelling_is_read() {
        for (text, dialled, certified) in [
            ("db1:9", "db1:9", "db1"),
            (" db_1\n", "db_1:7401", "db_1"),
            ("DB1.Example.:9", "DB1.Example.:9", "db1.example"),
            ("10.0.0.1", "10.0.0.1:7401", "10.0.0.1"),
            ("::1", "[::1]:7401", "::1"),
            ("[FD00::1]", "[FD00::1]:7401", "fd00::1"),
            ("[fe80::1%eth0]:9", "[fe80::1%eth0]:9", "fe80::1"),
            ("HTTPS://db1:9/", "db1:9", "db1"),
            ("dns:///db1", "db1:7401", "db1"),
            ("grpc://[::1]:9", "[::1]:9", "::1"),
        ] {
            let address: HostPort = text.parse().unwrap();
            assert_eq!((&*address.or_port(CLIENT_PORT), &*address.certified_host()), (dialled, certified));
        }
    }

    #[test]
    fn nothing_else_is() {
        let texts =
            "|7401|:9|db1:|db1:x|db1:65536|a b|a..b|a:1:2|[db1]:9|[::1|[::1]9|me@db1|db1:9/path|unix:///a|dé";
        for text in texts.split('|') {
            assert_eq!(text.parse::<HostPort>(), Err(NotAnAddress), "{text}");
        }
    }
}
