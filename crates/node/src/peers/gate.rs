//! Which connections a node keeps, once TLS has shown who is at the other end.
//!
//! The other end must be a node that was never removed, and may speak only in its own name. Both
//! depend on the map, so they are asked again of all that is read, and a removal ends connections
//! that are already open.

use tessera_access::{Holder, Identity, Role, Secured};
use tessera_map::Map;

use super::Recipient;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the certificate of {0} is not a node's; check that peer and client ports differ")]
    NotANode(Identity),
    #[error("it has the certificate of {0}, which was removed from the cluster")]
    Removed(String),
    #[error("it has the certificate of {0}, and spoke as another node")]
    Forged(String),
}

/// The name in a peer's certificate.
pub struct Signer(String);

impl Signer {
    pub fn of(stream: &Secured) -> Result<Self, Refusal> {
        let peer = stream.peer().expect("the peer port asks for a certificate");
        match peer.role {
            Role::Node => Ok(Self(peer.name.clone())),
            _ => Err(Refusal::NotANode(Identity::clone(peer))),
        }
    }

    pub fn holder(&self) -> Holder {
        Holder::Name(self.0.as_str().into())
    }

    pub fn check<R: Recipient>(&self, messages: &[R::Message], map: Option<&Map>) -> Result<(), Refusal> {
        if map.is_some_and(|map| map.has_removed(&self.0)) {
            return Err(Refusal::Removed(self.0.clone()));
        }
        let mut claims = messages.iter().filter_map(|message| R::author(message, map));
        if claims.any(|name| name != self.0) { Err(Refusal::Forged(self.0.clone())) } else { Ok(()) }
    }
}
