//! The cluster to measure, and how to get in.

use std::time::Duration;

use anyhow::ensure;
use tessera_client::{Client, ClusterId, Error, Options, Tls};

use crate::settings::Settings;

/// Enough addresses to do without any one node.
const SPARE_ADDRESSES: usize = 3;

#[derive(Clone)]
pub struct Target {
    pub addresses: Vec<String>,
    pub tls: Option<Tls>,
    pub cluster: Option<ClusterId>,
}

/// The cluster may hold real data, so nothing was written to it.
#[derive(Debug, thiserror::Error)]
#[error(
    "`tessera dev` did not make this cluster, and a benchmark leaves made-up accounts under acct/; \
     check --addr, and if the cluster holds nothing real, add --any-cluster"
)]
pub struct NotForDevelopment;

impl Target {
    /// Says soon if there is no cluster that may be written to. If there is one, learns more of its addresses.
    pub(crate) async fn explore(mut self, settings: &Settings) -> anyhow::Result<Self> {
        let routing = self.connect(Options::default()).await?.routing();
        ensure!(routing.development || settings.any_cluster, NotForDevelopment);
        self.cluster = Some(routing.cluster);
        self.addresses
            .extend(routing.nodes.iter().take(SPARE_ADDRESSES).map(|node| node.address.to_string()));
        Ok(self)
    }

    /// The client lives on the runtime that awaits it.
    pub(crate) fn connect(&self, options: Options) -> impl Future<Output = Result<Client, Error>> + use<> {
        Client::connect_with(
            self.addresses.clone(),
            Options { tls: self.tls.clone(), cluster: self.cluster, ..options },
        )
    }

    /// A client for opening accounts and auditing them, which outwaits a node's restart.
    pub(crate) async fn connect_patiently(&self) -> Result<Client, Error> {
        let (timeout, slow) = (Duration::from_secs(120), Duration::from_secs(1));
        self.connect(Options { timeout, slow, ..Options::default() }).await
    }
}
