//! What a node shows on its HTTP port: `/metrics`, `/livez`, `/readyz` and the console.
//!
//! All of it is read on demand from counters that the node keeps anyway. A node that nobody looks at
//! has no thread, timer or connection for it.

mod archive;
mod exposition;
mod health;
mod majority;
mod metrics;
mod page;
mod survey;
pub mod top;
mod watch;

use std::path::PathBuf;

use axum::Router;
use axum::routing::get;
use tessera_access::{Budget, Privilege, Tls};
use tessera_map::Profile;
use tessera_node::Handle;
use tessera_server::restrict;

pub use self::archive::ArchiveHealth;
pub use self::majority::{hears, is_heard};
use self::watch::Watch;

/// The node whose port this is.
#[derive(Clone)]
pub struct Host {
    pub node: Handle,
    pub profile: Profile,
    pub data_dir: PathBuf,
    pub quota: Option<tessera_node::Quota>,
    /// What the console shows to the other nodes.
    pub tls: Option<Tls>,
    /// What the connections to the gRPC and HTTP ports are charged to.
    pub callers: Budget,
    /// What the machine and the control groups allow.
    pub memory_bytes: Option<u64>,
}

/// With TLS, the health checks are open to all, since a supervisor's probe shows no certificate.
/// Metrics need any certificate. Those who may only watch see the console, so it must show them no keys but the ranges' bounds.
pub fn pages(host: Host) -> Router {
    let health = Router::new().route("/livez", get(health::live)).route("/readyz", get(health::ready));
    let metrics = Router::new().route("/metrics", get(metrics::scrape)).with_state(host.clone());
    let gathered =
        Router::new().route("/picture.json", get(watch::picture)).route("/top.json", get(watch::top));
    let console = page::routes().merge(gathered).with_state(Watch::new(host.clone()));
    (restrict(metrics, Privilege::Locate, host.node.clone()))
        .merge(restrict(console, Privilege::Watch, host.node.clone()))
        .merge(health.with_state(host))
}
