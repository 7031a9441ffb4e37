//! Who is at the other end of a connection, and the audit log of what they did or tried.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tessera_access::{Denied, Identity, Privilege, Role};
use tessera_node::Handle;
use tessera_protocol::Request;
use tonic::{Code, Status};
use tracing::{info, warn};

/// The target of the audit log's lines.
pub const AUDIT: &str = "audit";

/// Cheap to clone.
#[derive(Clone)]
pub struct Caller(Arc<Shared>);

struct Shared {
    proof: Proof,
    from: SocketAddr,
    was_denied: AtomicBool,
}

enum Proof {
    /// The node runs without TLS, so everyone may do everything.
    NotAsked,
    Missing,
    Certificate(Arc<Identity>),
}

impl Caller {
    pub fn unchecked(from: SocketAddr) -> Self {
        Self::new(Proof::NotAsked, from)
    }

    pub fn showing(identity: Option<Arc<Identity>>, from: SocketAddr) -> Self {
        Self::new(identity.map_or(Proof::Missing, Proof::Certificate), from)
    }

    fn new(proof: Proof, from: SocketAddr) -> Self {
        Self(Arc::new(Shared { proof, from, was_denied: false.into() }))
    }

    pub fn of<T>(call: &tonic::Request<T>) -> &Self {
        call.extensions().get().expect("every connection comes through a door")
    }

    pub fn may(&self, privilege: Privilege, node: &Handle) -> Result<(), Status> {
        let is_removed = |name| node.map().borrow().as_ref().is_some_and(|map| map.has_removed(name));
        let verdict = match self.identity()? {
            Some(it) if it.role == Role::Node && is_removed(&it.name) => {
                Err(Denied(format!("{it} was removed from the cluster, and its certificate is void")))
            }
            Some(it) => it.may(privilege),
            None => Ok(()),
        };
        verdict.map_err(|denied| self.deny(denied))
    }

    /// Checks a request against the contract and the certificate.
    pub fn admit<T>(&self, sent: T) -> Result<Request, Status>
    where
        Request: TryFrom<T, Error = tessera_api::Invalid>,
    {
        let request = sent.try_into()?;
        if let Some(identity) = self.identity()? {
            identity.may_send(&request).map_err(|denied| self.deny(denied))?;
        }
        Ok(request)
    }

    /// Runs an admin's action. It is logged before it starts too, since it may outlive the call.
    pub async fn administer<T>(
        &self,
        action: &str,
        node: &Handle,
        work: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let (who, from) = (self.name(), self.0.from);
        info!(target: AUDIT, who, %from, action, "asked");
        let result = async { self.may(Privilege::Administer, node).map(|()| work)?.await }.await;
        match &result {
            Ok(_) => info!(target: AUDIT, who, %from, action, "done"),
            Err(status) if status.code() == Code::Unavailable => {
                warn!(target: AUDIT, who, %from, action, reason = status.message(), "unconfirmed")
            }
            Err(status) => warn!(target: AUDIT, who, %from, action, reason = status.message(), "failed"),
        }
        result
    }

    fn identity(&self) -> Result<Option<&Identity>, Status> {
        match &self.0.proof {
            Proof::NotAsked => Ok(None),
            Proof::Missing => Err(Status::unauthenticated("show a certificate; `tessera cert` makes them")),
            Proof::Certificate(identity) => Ok(Some(identity)),
        }
    }

    /// Only a connection's first denial is logged, since a stream can bring a million a second.
    #[cold]
    fn deny(&self, Denied(reason): Denied) -> Status {
        if !self.0.was_denied.swap(true, Ordering::Relaxed) {
            warn!(target: AUDIT, who = self.name(), from = %self.0.from, reason, "denied");
        }
        Status::permission_denied(reason)
    }

    fn name(&self) -> String {
        match &self.0.proof {
            Proof::Certificate(identity) => identity.to_string(),
            Proof::NotAsked | Proof::Missing => "anonymous".into(),
        }
    }
}
