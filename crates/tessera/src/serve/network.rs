//! Where a node listens, and where others reach it.

use std::net::SocketAddr;

use anyhow::Result;
use tessera_access::{CLIENT_PORT, HTTP_PORT, HostPort, PEER_PORT};
use tessera_map::Address;

use crate::address::{Local, dialled, local};
use crate::certificate;
use crate::exit::Exit;

#[derive(clap::Args)]
#[command(next_help_heading = "Addresses")]
pub struct Network {
    /// Where to listen for clients
    #[arg(long, env = "TESSERA_LISTEN", value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
    #[arg(value_parser = local::<CLIENT_PORT>)]
    listen: Local,
    /// Where to listen for peers [default: the port after --listen]
    #[arg(long, env = "TESSERA_PEER_LISTEN", value_name = "HOST:PORT", value_parser = local::<PEER_PORT>)]
    peer_listen: Option<Local>,
    /// Where to listen for HTTP [default: the second port after --listen]
    #[arg(long, env = "TESSERA_HTTP_LISTEN", value_name = "HOST:PORT", value_parser = local::<HTTP_PORT>)]
    http_listen: Option<Local>,
    /// The host at which others reach those three ports [default: as listened on]
    #[arg(long, env = "TESSERA_ADVERTISE", value_name = "HOST", value_parser = dialled)]
    advertise: Option<HostPort>,
    /// Where clients reach this node, if at another host or port
    #[arg(long, env = "TESSERA_CLIENT_ADVERTISE", value_name = "HOST:PORT", value_parser = dialled)]
    client_advertise: Option<HostPort>,
    /// Where peers reach this node, if at another host or port
    #[arg(long, env = "TESSERA_PEER_ADVERTISE", value_name = "HOST:PORT", value_parser = dialled)]
    peer_advertise: Option<HostPort>,
    /// Where HTTP reaches this node, if at another host or port
    #[arg(long, env = "TESSERA_HTTP_ADVERTISE", value_name = "HOST:PORT", value_parser = dialled)]
    http_advertise: Option<HostPort>,
    /// Listen beyond loopback without TLS: whoever reaches a port can read and change everything
    #[arg(long, env = "TESSERA_INSECURE")]
    insecure: bool,
}

pub struct Port {
    pub local: SocketAddr,
    pub advertised: Address,
}

impl Network {
    /// For clients, peers and HTTP.
    pub fn ports(&self) -> Result<[Port; 3]> {
        let first = self.listen.socket.port();
        if self.advertise.as_ref().is_some_and(|host| host.port.is_some_and(|port| port != first)) {
            return Err(Exit::Invalid.because(
                "--advertise takes a host without a port; for other ports than those listened on, \
                 use --client-advertise, --peer-advertise and --http-advertise",
            ));
        }
        let after = |ports| {
            let mut next = self.listen.clone();
            next.socket.set_port(first.saturating_add(ports));
            next
        };
        Ok([
            self.port(after(0), &self.client_advertise)?,
            self.port(self.peer_listen.clone().unwrap_or(after(1)), &self.peer_advertise)?,
            self.port(self.http_listen.clone().unwrap_or(after(2)), &self.http_advertise)?,
        ])
    }

    fn port(&self, Local { socket: local, host }: Local, advertised: &Option<HostPort>) -> Result<Port> {
        let refuse = |problem| Err(Exit::Invalid.because(format!("{local} {problem}")));
        if local.port() == 0 {
            return refuse("has no fixed port, which others need to find the node");
        }
        certificate::guard(local, self.insecure)?;
        let advertised = match (advertised, &self.advertise) {
            (Some(advertised), _) => advertised.clone(),
            (None, Some(host)) => HostPort { port: None, ..host.clone() },
            _ if local.ip().is_unspecified() => return refuse("cannot be dialled; add --advertise HOST"),
            _ => host,
        };
        Ok(Port { local, advertised: advertised.or_port(local.port()).into() })
    }
}
