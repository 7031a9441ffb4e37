//! Which connections a node keeps, and whose frames it decodes, once TLS has shown who is at the other end.
//!
//! The other end must be a node that was never removed, and may speak only in its own name. Both
//! depend on the map, so they are asked again of all that is read or written, and a removal ends connections
//! that are already open.
//!
//! Without a map, a certificate does not tell a member from a removed node. So a node that has none hears only
//! those whom it has a reason to trust: the nodes that it has dialled, which are its seeds, and the members of
//! the last map that this process had. Nobody else can give it a map, or make it show its token.

use std::collections::BTreeSet;

use parking_lot::{Mutex, RwLock};
use tessera_access::{Holder, Identity, Role, Secured};
use tessera_map::{ClusterVersion, Map, Profile};
use tessera_model::{ClusterId, NodeId};

use super::Recipient;

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("the certificate of {0} is not a node's; check that peer and client ports differ")]
    NotANode(Identity),
    #[error("it has the certificate of {0}, which was removed from the cluster or revoked")]
    Removed(String),
    #[error("it has the certificate of {0}, and spoke as another node")]
    Forged(String),
}

/// The name in a peer's certificate.
pub struct Signer(pub(super) String);

impl Signer {
    pub fn of<S>(stream: &Secured<S>) -> Result<Self, Refusal> {
        let peer = stream.peer().expect("the peer port asks for a certificate");
        match peer.role {
            Role::Node => Ok(Self(peer.name.clone())),
            _ => Err(Refusal::NotANode(Identity::clone(peer))),
        }
    }

    pub fn holder(&self) -> Holder {
        Holder::Name(self.0.as_str().into())
    }
}

/// Without TLS there is no signer, and everyone passes.
pub struct Gate {
    me: Profile,
    known: RwLock<Known>,
    /// The names of those to whom the node has written since it last had a map.
    dialled: Mutex<BTreeSet<String>>,
}

#[derive(Default)]
struct Known {
    map: Option<Map>,
    /// The map of an incarnation that has ended, until there is another.
    former: Option<Map>,
}

impl Gate {
    pub fn new(me: Profile) -> Self {
        Self { me, known: RwLock::default(), dialled: Mutex::default() }
    }

    pub fn set_map(&self, map: Option<&Map>) {
        let mut known = self.known.write();
        let last = known.map.take().or(known.former.take());
        *known = Known { map: map.cloned(), former: last.filter(|_| map.is_none()) };
        self.dialled.lock().clear();
    }

    pub fn former_map(&self) -> Option<Map> {
        self.known.read().former.clone()
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.known.read().map.as_ref().map(Map::cluster)
    }

    pub fn version(&self) -> ClusterVersion {
        self.known.read().map.as_ref().map_or(ClusterVersion::OLDEST, Map::written_version)
    }

    /// Before anything is written to a peer that the node has dialled.
    pub fn check_addressee(&self, signer: Option<&Signer>) -> Result<(), Refusal> {
        let Some(Signer(name)) = signer else { return Ok(()) };
        let known = self.known.read();
        known.check(name)?;
        if known.map.is_none() {
            self.dialled.lock().insert(name.clone());
        }
        Ok(())
    }

    /// Whether a peer's frames may be decoded. One who is not heard may be a member, and so is not refused.
    pub fn hears(&self, signer: Option<&Signer>) -> Result<bool, Refusal> {
        let Some(Signer(name)) = signer else { return Ok(true) };
        let known = self.known.read();
        known.check(name)?;
        let was_member = || known.former.as_ref().is_some_and(|map| map.member_named(name).is_some());
        Ok(known.map.is_some() || was_member() || self.dialled.lock().contains(name))
    }

    /// Whether the map shows that a packet for this member has come to the right place. A dead member whose address
    /// this node has taken counts too, since the packets for both share a connection.
    pub fn leads_here(&self, (cluster, node): (ClusterId, NodeId)) -> bool {
        let known = self.known.read();
        let member =
            known.map.as_ref().filter(|map| map.cluster() == cluster).and_then(|map| map.member(node));
        member.is_some_and(|it| {
            it.profile.name == self.me.name || it.profile.peer_address == self.me.peer_address
        })
    }

    pub fn check_authors<R: Recipient>(
        &self,
        signer: Option<&Signer>,
        messages: &[R::Message],
    ) -> Result<(), Refusal> {
        let Some(Signer(name)) = signer else { return Ok(()) };
        let known = self.known.read();
        known.check(name)?;
        let mut claims = messages.iter().filter_map(|message| R::author(message, known.map.as_ref()));
        if claims.any(|claim| claim != name) { Err(Refusal::Forged(name.clone())) } else { Ok(()) }
    }
}

impl Known {
    fn check(&self, name: &str) -> Result<(), Refusal> {
        let is_removed = self.map.iter().chain(&self.former).any(|map| map.shuts_out_node(name));
        if is_removed { Err(Refusal::Removed(name.into())) } else { Ok(()) }
    }
}
