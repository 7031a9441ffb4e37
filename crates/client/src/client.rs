//! The handle that applications hold.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_api::pb;
use tessera_api::pb::admin_client::AdminClient;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tonic::Code;

use crate::cluster::{Cluster, Hints};
use crate::dispatch::{Request, Undecided};
use crate::transaction::{Body, Sealed};
use crate::{
    Cause, ClusterChannel, ClusterId, Counters, Entry, Error, Outcome, Pages, Receipt, RequestId, Routing,
    Scan, Tls, Transaction, connect, driver, receipt,
};

/// A longer one could overflow an [`Instant`].
const TIMEOUT_MAX: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Clone, Debug)]
pub struct Options {
    /// How long a call is tried, resends included.
    pub timeout: Duration,
    /// The least time after which a node counts as slow. The client adds to it from the waits that
    /// it sees. Raise it for a client that does bulk work.
    pub slow: Duration,
    /// Transactions open at once. A further one displaces the oldest that no node is working on, which
    /// ends as if its deadline had come. If there is none, it fails with [`Cause::Busy`].
    pub open_max: usize,
    /// The certificate to show, from [`Tls::load`]. A cluster with TLS answers nobody without one.
    pub tls: Option<Tls>,
    /// The only cluster to talk to, from [`parse_cluster`](crate::parse_cluster). Without it, the client
    /// keeps to the cluster of the first node that answers.
    pub cluster: Option<ClusterId>,
    /// The region or zone whose replicas are asked first. Without it, the client finds the nearest region,
    /// if the cluster has several.
    pub region: Option<String>,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(10),
            slow: Duration::from_millis(30),
            open_max: 1 << 15,
            tls: None,
            cluster: None,
            region: None,
        }
    }
}

/// Cheap to clone. Clones share one stream to each node, and one task that feeds them. Fuller batches
/// cost both ends less, so connect a further client only when that task fills a core.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

struct Shared {
    cluster: Arc<Cluster>,
    requests: mpsc::Sender<Request>,
    hints: Hints,
    counters: Arc<Mutex<Counters>>,
}

impl Client {
    /// Learns the map from any one of these `HOST:PORT` addresses.
    pub async fn connect(addresses: impl IntoIterator<Item: AsRef<str>>) -> Result<Self, Error> {
        Self::connect_with(addresses, Options::default()).await
    }

    pub async fn connect_with(
        addresses: impl IntoIterator<Item: AsRef<str>>,
        options: Options,
    ) -> Result<Self, Error> {
        let seeds = addresses.into_iter().map(|address| address.as_ref().into()).collect();
        let open_max = options.open_max.clamp(1, Semaphore::MAX_PERMITS);
        let cluster =
            Arc::new(Cluster::new(seeds, Options { timeout: options.timeout.min(TIMEOUT_MAX), ..options }));
        cluster.refresh(None).await?;
        if cluster.routing().ranges.is_empty() {
            let message = "the node has no map; run `tessera init`, or ask another".into();
            return Err(Error::NotApplied(Cause::Refused { code: Code::Unavailable, message }));
        }
        let (requests, queue) = mpsc::channel(open_max);
        let (hints, hint_queue) = mpsc::channel(1);
        tokio::spawn(cluster.clone().follow(hint_queue));
        let counters = driver::spawn(&cluster, queue, hints.clone());
        Ok(Self(Arc::new(Shared { cluster, requests, hints, counters })))
    }

    /// Runs a transaction. A failed guard is a verdict, not an error. Dropping the future stops
    /// the resends, but the transaction may still be applied.
    pub async fn transact(&self, transaction: Transaction) -> Result<Receipt, Error> {
        let deadline = transaction.deadline.unwrap_or_else(|| self.deadline());
        let resumed = transaction.resumed;
        let Sealed { id, body } = transaction.seal()?;
        match self.send(body, id.is_some(), deadline).await {
            Ok((outcome, response)) => Ok(Receipt::new(id, outcome, response)),
            Err(undecided) => Err(undecided.into_error(id, resumed)),
        }
    }

    pub(crate) async fn send(
        &self,
        body: Body,
        has_id: bool,
        deadline: Instant,
    ) -> Result<(Outcome, pb::TransactResponse), Undecided> {
        let (reply, answer) = oneshot::channel();
        self.0.requests.try_send(Request { body, has_id, deadline, reply }).map_err(|refused| {
            let full = matches!(refused, mpsc::error::TrySendError::Full(_));
            Undecided { in_doubt: false, cause: if full { Cause::Busy } else { Cause::Stopped } }
        })?;
        answer.await.unwrap_or(Err(Undecided { in_doubt: true, cause: Cause::Stopped }))
    }

    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Entry>, Error> {
        Ok(self.transact(Transaction::new().get(key)).await?.into_only_result()?.entries.pop())
    }

    pub async fn put(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.transact(Transaction::new().put(key, value)).await?.into_only_result().map(drop)
    }

    /// As [`Transaction::put_for`].
    pub async fn put_for(
        &self,
        key: impl AsRef<[u8]>,
        value: impl AsRef<[u8]>,
        keep_for: Duration,
    ) -> Result<(), Error> {
        self.transact(Transaction::new().put_for(key, value, keep_for)).await?.into_only_result().map(drop)
    }

    pub async fn delete(&self, key: impl AsRef<[u8]>) -> Result<(), Error> {
        self.transact(Transaction::new().delete(key)).await?.into_only_result().map(drop)
    }

    /// Reads a whole span, in pages of the scan's limit.
    pub fn scan(&self, scan: Scan) -> Pages {
        Pages { client: self.clone(), rest: Some(scan) }
    }

    /// What became of a transaction. One that has not run is cancelled, so the answer is final.
    /// If the question fails, the error is [`Error::Unknown`], unless the id is malformed.
    pub async fn outcome(&self, id: &RequestId) -> Result<Outcome, Error> {
        self.outcome_by(id, self.deadline()).await
    }

    pub(crate) async fn outcome_by(&self, id: &RequestId, deadline: Instant) -> Result<Outcome, Error> {
        let answer = self
            .0
            .cluster
            .outcome(id, false, &self.0.hints, deadline)
            .await
            .map_err(|error| error.in_asking_about(id))?;
        receipt::outcome(answer.as_ref()).ok_or_else(|| strange_verdict(id))
    }

    /// The outcome of a transaction, if it has one so far. If not, it may still commit. It fails as
    /// [`outcome`](Self::outcome) does.
    pub async fn peek(&self, id: &RequestId) -> Result<Option<Outcome>, Error> {
        self.peek_by(id, self.deadline()).await
    }

    pub(crate) async fn peek_by(&self, id: &RequestId, deadline: Instant) -> Result<Option<Outcome>, Error> {
        let answer = self.0.cluster.outcome(id, true, &self.0.hints, deadline).await;
        match answer.map_err(|error| error.in_asking_about(id))? {
            Some(answer) if answer.verdict() == pb::Verdict::NotSeen => Ok(None),
            answer => receipt::outcome(answer.as_ref()).map(Some).ok_or_else(|| strange_verdict(id)),
        }
    }

    /// The newest map that the client has heard of. It follows the cluster's while requests flow.
    pub fn routing(&self) -> Arc<Routing> {
        self.0.cluster.routing()
    }

    /// Asks a node whether there is a newer map.
    pub async fn refresh(&self) -> Result<Arc<Routing>, Error> {
        self.0.cluster.refresh(None).await.map(|()| self.routing())
    }

    /// The admin service of the member with this client address, which is reached through a seed if need be.
    pub fn admin(&self, address: &str) -> Result<AdminClient<ClusterChannel>, Error> {
        let channel = connect::channel_via(self.0.cluster.gateway(), address, self.options().tls.as_ref())?;
        Ok(connect::admin_on(Some(self.routing().cluster), channel))
    }

    pub fn counters(&self) -> Counters {
        *self.0.counters.lock()
    }

    pub(crate) fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    /// That of a call which begins now.
    pub(crate) fn deadline(&self) -> Instant {
        Instant::now() + self.options().timeout
    }

    pub fn options(&self) -> &Options {
        &self.0.cluster.options
    }
}

fn strange_verdict(id: &RequestId) -> Error {
    let message = "the node's verdict is not known to this client; upgrade the client".into();
    Error::Unknown { id: id.clone(), cause: Cause::Refused { code: Code::Unimplemented, message } }
}
