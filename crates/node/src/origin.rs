//! Who has sent a request.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use tessera_access::Holder;
use tessera_protocol::flow::Party;

/// One for each connection, and one pointer wide. The requests of a stream share theirs, so it costs them nothing.
#[derive(Clone, Debug)]
pub struct Origin(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    holder: Holder,
    party: Party,
    name: Arc<str>,
    address: Arc<str>,
}

impl Origin {
    pub fn new(holder: Holder, from: SocketAddr) -> Self {
        static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        static CONNECTIONS: AtomicU64 = AtomicU64::new(0);
        let party = Party { caller: HASHER.hash_one(&holder), connection: CONNECTIONS.fetch_add(1, Relaxed) };
        let name = match &holder {
            Holder::Name(name) => name.clone(),
            Holder::Address(ip) => ip.to_canonical().to_string().into(),
            Holder::Strangers => "strangers".into(),
        };
        let address = SocketAddr::new(from.ip().to_canonical(), from.port()).to_string().into();
        Self(Arc::new(Shared { holder, party, name, address }))
    }

    /// For a request that came by no connection.
    pub(crate) fn local() -> Self {
        static LOCAL: LazyLock<Origin> = LazyLock::new(|| {
            Origin::new(Holder::Address(Ipv4Addr::LOCALHOST.into()), (Ipv4Addr::LOCALHOST, 0).into())
        });
        LOCAL.clone()
    }

    /// The same for all connections of one caller.
    pub fn holder(&self) -> &Holder {
        &self.0.holder
    }

    pub(crate) fn party(&self) -> Party {
        self.0.party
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
