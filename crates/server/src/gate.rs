//! The one place that every call to a node passes. Its table says who may make the call, how large a message may be, and
//! what the audit log is told. A call that is not in the table reaches no service.

use bytes::Bytes;
use prost::Message;
use tessera_access::Privilege;
use tessera_api::limits::{ADMIN_BYTES_MAX, REQUEST_BATCH_BYTES_MAX};
use tessera_api::{Invalid, MeantCluster};
use tessera_node::Handle;
use tonic::Status;
use tonic::codegen::http::request;
use tonic::metadata::MetadataMap;

use crate::admin::{archive, change, mending, overrule, purge, restore};
use crate::audit::{self, Action, Calls};
use crate::grpc::{Call, QUESTION_BYTES_MAX, Services, ask};
use crate::store::Store;
use crate::{gateway, health, snapshots};

/// A decoded message can be fifty times as large, and nobody is charged for that. So only an admin's may be larger than
/// this, which is enough to log what anyone else has tried.
const DESCRIBED_DENIAL_BYTES_MAX: usize = 1 << 10;

pub enum Rule {
    /// [`Caller::admit`](crate::Caller::admit) judges each request by its keys.
    Store,
    /// Likewise.
    Snapshots,
    /// For anyone who is not revoked.
    Public(Public),
    Tunnel,
    /// It changes nothing, shows no row, and is not logged.
    Question(Privilege),
    /// Only for an admin, and only once it is in the audit log, in the words that the function finds for its message.
    Action(Calls, fn(Bytes) -> Result<String, Invalid>),
    Unknown,
}

pub enum Public {
    HealthCheck,
    HealthWatch,
    Reflection,
}

impl Rule {
    /// With the most bytes that one message may have.
    pub fn of(path: &str) -> (Self, usize) {
        let rule = match path.rsplit_once('/').unwrap_or_default() {
            ("/tessera.v1.Store", _) => return (Self::Store, REQUEST_BATCH_BYTES_MAX),
            ("/tessera.v1.Snapshots", _) => Self::Snapshots,
            ("/tessera.v1.Admin", method @ ("Found" | "Load" | "Mend" | "Change" | "Testify")) => {
                return (Self::of_admin(method), ADMIN_BYTES_MAX);
            }
            ("/tessera.v1.Admin", method) => Self::of_admin(method),
            ("/tessera.v1.Gateway", "Tunnel") => Self::Tunnel,
            ("/grpc.health.v1.Health", "Check") => Self::Public(Public::HealthCheck),
            ("/grpc.health.v1.Health", "Watch") => Self::Public(Public::HealthWatch),
            (service, _) if service.starts_with("/grpc.reflection.") => Self::Public(Public::Reflection),
            _ => Self::Unknown,
        };
        (rule, QUESTION_BYTES_MAX)
    }

    fn of_admin(method: &str) -> Self {
        use Calls::{Many, One, Until};
        match method {
            "Routing" => Self::Question(Privilege::Locate),
            "Identify" | "Status" | "Report" | "Top" => Self::Question(Privilege::Watch),
            "Stuck" | "Trace" | "Waits" | "Flaws" => Self::Question(Privilege::Inspect),
            // A member that does not confirm a removal loses its disk, which a stalled log must not cause.
            "Confirm" => Self::Question(Privilege::Administer),
            "Found" => Self::Action(One, |_| Ok("init".into())),
            "Change" => Self::Action(One, |it| Ok(change::describe(&Message::decode(it)?))),
            "Overrule" => Self::Action(One, |it| Ok(overrule::describe(&Message::decode(it)?))),
            "ReadStored" => Self::Action(Many, |_| Ok("range mend, reading rows".into())),
            "Mend" => Self::Action(One, |it| Ok(mending::describe(&Message::decode(it)?))),
            "Testify" => Self::Action(Many, |_| Ok("range recover, asking for attempts and writes".into())),
            "Purge" => Self::Action(One, |it| Ok(purge::describe(&Message::decode(it)?))),
            "ProbeArchive" => Self::Action(One, |it| Ok(archive::describe_probe(Message::decode(it)?))),
            "Compare" => Self::Action(Many, |_| Ok("check".into())),
            "ListOutcomes" => Self::Action(Many, |_| Ok("import --from-cluster".into())),
            // It shows no value and changes no row, and the check that it belongs to has been logged.
            "Prove" => Self::Question(Privilege::Administer),
            "ProveAndRepair" => Self::Action(Many, |_| Ok("check --repair".into())),
            "CutNow" => Self::Action(One, |_| Ok("backup now".into())),
            "WriteBase" => Self::Action(Many, |_| Ok("backup now --base".into())),
            "ConfirmCut" => Self::Action(One, |_| Ok("the check of a cut in the archive".into())),
            "FindWrites" => Self::Action(One, |_| Ok("the search for unshipped writes".into())),
            "Load" => Self::Action(Until(restore::is_loaded), restore::describe),
            _ => Self::Unknown,
        }
    }

    pub async fn serve(
        self,
        head: request::Parts,
        call: &mut Call,
        store: &Store,
        services: &Services,
    ) -> Result<(), Status> {
        let (caller, node, routes) = (&store.caller, &services.node, &services.others);
        // The boxes keep the state of a payment's call small.
        match self {
            Self::Store => store.serve(head, call, services).await,
            Self::Snapshots => Box::pin(snapshots::serve(head, call, store, services)).await,
            Self::Public(service) => {
                caller.is_not_revoked()?;
                match service {
                    Public::HealthCheck => Box::pin(health::check(call, services)).await,
                    Public::HealthWatch => Box::pin(health::watch(call, services)).await,
                    Public::Reflection => Box::pin(call.answer_each(&head, caller, routes)).await,
                }
            }
            Self::Tunnel => {
                caller.may(Privilege::Watch, node)?;
                Box::pin(gateway::tunnel(call, caller, node)).await
            }
            Self::Question(privilege) => {
                Box::pin(async {
                    let message = call.only_message().await?;
                    check_cluster(&head, node)?;
                    caller.may(privilege, node)?;
                    let answer = call.attend(ask(message, &head, caller, routes)).await??;
                    call.outgoing.send(&&answer[..])
                })
                .await
            }
            Self::Action(calls, describe) => {
                Box::pin(async {
                    let message = call.only_message().await?;
                    let method = head.uri.path().rsplit('/').next().unwrap_or_default();
                    if message.len() > DESCRIBED_DENIAL_BYTES_MAX {
                        caller.may_administer(method, node)?;
                    }
                    let words = describe(message.clone())
                        .unwrap_or_else(|_| format!("a malformed {}", head.uri.path()));
                    let action = Action::new(&words, calls, message.clone());
                    let work = async {
                        check_cluster(&head, node)?;
                        ask(message, &head, caller, routes).await
                    };
                    let answer = call.attend(audit::administer(caller, node, action, work)).await??;
                    call.outgoing.send(&&answer[..])
                })
                .await
            }
            Self::Unknown => Err(Status::unimplemented("this node has no such call; upgrade it")),
        }
    }
}

/// A node that is starting may say who it is to anyone.
fn check_cluster(head: &request::Parts, node: &Handle) -> Result<(), Status> {
    let meant = MeantCluster::of(&MetadataMap::from_headers(head.headers.clone()))?;
    node.map().borrow().as_ref().map_or(Ok(()), |map| meant.check(Some(map.cluster())))
}
