//! Who has sent a request.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use tessera_access::Holder;

/// One for each connection, and one pointer wide. The requests of a stream share theirs, so it costs them nothing.
#[derive(Clone, Debug)]
pub struct Origin(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    holder: Holder,
    name: Arc<str>,
    address: Arc<str>,
}

impl Origin {
    pub fn new(holder: Holder, from: SocketAddr) -> Self {
        let name = match &holder {
            Holder::Name(name) => name.clone(),
            Holder::Address(ip) => ip.to_canonical().to_string().into(),
            Holder::Strangers => "strangers".into(),
        };
        let address = SocketAddr::new(from.ip().to_canonical(), from.port()).to_string().into();
        Self(Arc::new(Shared { holder, name, address }))
    }

    /// For a request that came by no connection.
    pub(crate) fn local() -> Self {
        Self::new(Holder::Address(Ipv4Addr::LOCALHOST.into()), (Ipv4Addr::LOCALHOST, 0).into())
    }

    /// The same for all connections of one caller.
    pub fn holder(&self) -> &Holder {
        &self.0.holder
    }

    /// The name in the caller's certificate, or without TLS its IP address.
    pub fn name(&self) -> &Arc<str> {
        &self.0.name
    }

    /// The IP address and port that the connection comes from.
    pub fn address(&self) -> &Arc<str> {
        &self.0.address
    }
}
