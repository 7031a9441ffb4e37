//! Reads of any size that all see one moment.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tessera_api::pb;
use tessera_api::pb::snapshots_client::SnapshotsClient;
use tonic::{Response, Status};

use crate::cluster::LastNode;
use crate::transaction::copy;
use crate::{Client, ClusterChannel, Entry, Error, Scan};

/// An answer that is this late is asked of another node too.
const PATIENCE: Duration = Duration::from_secs(1);
/// A snapshot ends by itself, so its closing is not tried for longer.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default)]
pub struct SnapshotOptions {
    /// Only the keys that begin with one of these. With none, all that the certificate covers.
    pub prefixes: Vec<Bytes>,
    /// It ends after so long, which may be up to an hour. Zero means ten minutes.
    pub lifetime: Duration,
}

/// The rows as they were at one moment. It has every transaction that was answered before it was opened, and holds up no
/// writer. Once it has ended or is lost, a read is [rejected](Error::Rejected) with `OutOfRange`.
///
/// Dropping it closes it in the background.
pub struct Snapshot {
    client: Client,
    /// It has the snapshot's name, or until that is known its opening. `None` once it is closed.
    closing: Option<pb::CloseSnapshotRequest>,
    at_unix_ns: u64,
    node: Arc<LastNode>,
}

impl Client {
    /// Opens a snapshot of all keys that the certificate covers, for ten minutes.
    pub async fn snapshot(&self) -> Result<Snapshot, Error> {
        self.snapshot_with(SnapshotOptions::default()).await
    }

    pub async fn snapshot_with(&self, options: SnapshotOptions) -> Result<Snapshot, Error> {
        let lifetime_ms = options.lifetime.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u32::MAX);
        let opening_id = copy(uuid::Uuid::now_v7());
        let request = &pb::OpenSnapshotRequest { prefixes: options.prefixes, lifetime_ms, opening_id };
        // If this future is dropped, so is the snapshot, which closes whatever a node has opened.
        let closing =
            Some(pb::CloseSnapshotRequest { snapshot: Bytes::new(), opening: Some(request.clone()) });
        let mut snapshot = Snapshot { client: self.clone(), closing, at_unix_ns: 0, node: Arc::default() };
        let open = |mut node: SnapshotsClient<_>| async move { node.open(request.clone()).await };
        let opened = ask(self, &snapshot.node, self.deadline(), open).await?;
        snapshot.closing = Some(pb::CloseSnapshotRequest { snapshot: opened.snapshot, opening: None });
        snapshot.at_unix_ns = opened.at_unix_ns;
        Ok(snapshot)
    }
}

impl Snapshot {
    /// It has exactly the transactions with earlier timestamps, as an export at this time has.
    pub fn at_unix_ns(&self) -> u64 {
        self.at_unix_ns
    }

    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Entry>, Error> {
        let key = key.as_ref();
        let page = self.scan(Scan::new(key, [key, &[0]].concat()).limit(1)).next().await?;
        Ok(page.and_then(|mut entries| entries.pop()))
    }

    /// Reads a whole span. The first page has at most the scan's limit, and the later ones about 1 MiB.
    pub fn scan(&self, scan: Scan) -> SnapshotPages<'_> {
        SnapshotPages { snapshot: self, rest: Some(scan.0), suffix: Bytes::new() }
    }

    /// Lets the nodes free it. If none can be told, it ends with its lifetime.
    pub async fn close(mut self) {
        if let Some(closing) = self.closing() {
            // It goes on if this future is dropped.
            _ = tokio::spawn(closing).await;
        }
    }

    fn closing(&mut self) -> Option<impl Future<Output = ()> + use<>> {
        let request = self.closing.take()?;
        let (client, last) = (self.client.clone(), self.node.clone());
        Some(async move {
            let (request, deadline) = (&request, client.deadline().min(Instant::now() + CLOSE_TIMEOUT));
            let close = |mut node: SnapshotsClient<_>| async move { node.close(request.clone()).await };
            _ = ask(&client, &last, deadline, close).await;
        })
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        if let (Some(closing), Ok(runtime)) = (self.closing(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(closing);
        }
    }
}

#[must_use]
pub struct SnapshotPages<'a> {
    snapshot: &'a Snapshot,
    rest: Option<pb::Scan>,
    suffix: Bytes,
}

impl SnapshotPages<'_> {
    /// Only the keys that end with this. The nodes leave out the others.
    pub fn suffix(self, suffix: impl AsRef<[u8]>) -> Self {
        Self { suffix: copy(suffix), ..self }
    }

    /// The next page, which is never empty, or `None` at the end. After an error, call it again to try the same page.
    pub async fn next(&mut self) -> Result<Option<Vec<Entry>>, Error> {
        let Snapshot { client, closing, node: last, .. } = self.snapshot;
        while let Some(scan) = self.rest.clone() {
            let (snapshot, suffix) = (closing.clone().unwrap_or_default().snapshot, self.suffix.clone());
            let request = &pb::ReadSnapshotRequest { snapshot, scan: Some(scan), suffix };
            let read = |mut node: SnapshotsClient<_>| async move { node.read(request.clone()).await };
            let pb::ReadSnapshotResponse { entries, rest } =
                ask(client, last, client.deadline(), read).await?;
            self.rest = rest;
            if !entries.is_empty() {
                return Ok(Some(entries));
            }
        }
        Ok(None)
    }

    /// Whether further pages may follow.
    pub fn has_more(&self) -> bool {
        self.rest.is_some()
    }
}

/// It keeps to one node, which reads ahead for it.
async fn ask<T, F>(
    client: &Client,
    last: &LastNode,
    deadline: Instant,
    call: impl Fn(SnapshotsClient<ClusterChannel>) -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<Response<T>, Status>>,
{
    let patience = PATIENCE.max(client.options().slow);
    client
        .cluster()
        .ask_near(None, last, patience, deadline, |channel| call(SnapshotsClient::new(channel)))
        .await
}
