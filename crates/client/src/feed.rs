//! Follows the change feed of `tessera feed serve`, and goes on from the same place when a server fails.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tessera_access::Port;
use tessera_api::limits::FEED_BATCH_BYTES_MAX;
use tessera_api::pb::feed_client::FeedClient;
pub use tessera_api::pb::{FeedBatch as Batch, FeedTransaction as Transaction, FeedWrite as Write, Verdict};
use tessera_api::{pb, trusted_code};
use tokio::time::{sleep, timeout};
use tonic::{Code, Status, Streaming};

use crate::{Cause, Error, Tls, connect};

/// A server sends a batch every second.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const REDIAL_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct Options {
    /// The cursor of the last batch or transaction that was dealt with.
    pub after: String,
    /// Without a cursor, the time of the export to go on from. 0 is the oldest that the archive has.
    pub since_unix_ns: u64,
    /// Only the writes to these keys, and the transactions that have such a write or home key. With none, all keys.
    pub prefixes: Vec<Bytes>,
    /// Only this share of `parts`, counted from 0.
    pub part: u32,
    pub parts: u32,
    pub tls: Option<Tls>,
    /// For how long the servers are tried once one has failed.
    pub timeout: Duration,
}

impl Default for Options {
    fn default() -> Self {
        let crate::Options { tls, timeout, .. } = Default::default();
        Self { after: String::new(), since_unix_ns: 0, prefixes: vec![], part: 0, parts: 1, tls, timeout }
    }
}

/// ```no_run
/// use tessera_client::feed::{Feed, Options};
///
/// # async fn example(saved: String) -> Result<(), tessera_client::Error> {
/// let mut feed = Feed::new(["127.0.0.1:7400"], Options { after: saved, ..Options::default() })?;
/// loop {
///     let batch = feed.next().await?;
///     println!("{} transactions, up to {}", batch.transactions.len(), batch.cursor);
/// }
/// # }
/// ```
pub struct Feed {
    /// The first is the one in use.
    addresses: Vec<String>,
    request: pb::FollowRequest,
    tls: Option<Tls>,
    timeout: Duration,
    batches: Option<Streaming<Batch>>,
}

impl Feed {
    /// Takes the `HOST:PORT` of any number of servers. It connects when it is first read.
    pub fn new(addresses: impl IntoIterator<Item: AsRef<str>>, options: Options) -> Result<Self, Error> {
        let lists: Vec<_> = addresses.into_iter().collect();
        let listed =
            lists.iter().flat_map(|list| list.as_ref().split(',')).filter(|it| !it.trim().is_empty());
        let addresses: Vec<_> = listed.map(connect::tidy).collect::<Result<_, _>>()?;
        if addresses.is_empty() {
            return Err(Error::invalid("give the address of at least one server"));
        }
        let Options { after, since_unix_ns, prefixes, part, parts, tls, timeout } = options;
        let request = pb::FollowRequest { after, since_unix_ns, prefixes, part, parts };
        Ok(Self { addresses, request, tls, timeout, batches: None })
    }

    /// The next batch, which may be empty. Store its cursor together with its effects.
    ///
    /// It fails with [`Error::NotApplied`] if no server answers in time. Nothing is skipped or repeated
    /// when it is called again after that, or after its future was dropped.
    pub async fn next(&mut self) -> Result<Batch, Error> {
        let mut failed_at = None;
        loop {
            let error = match timeout(SILENCE_MAX, self.receive()).await {
                Ok(Ok(batch)) => {
                    self.request.after.clone_from(&batch.cursor);
                    return Ok(batch);
                }
                Ok(Err(error)) => error,
                Err(_) => Error::NotApplied(Cause::Silence),
            };
            self.batches = None;
            self.addresses.rotate_left(1);
            let is_late = failed_at.get_or_insert_with(Instant::now).elapsed() >= self.timeout;
            if is_late || matches!(error, Error::Rejected { .. }) {
                return Err(error);
            }
            sleep(REDIAL_PAUSE).await;
        }
    }

    async fn receive(&mut self) -> Result<Batch, Error> {
        let address = &self.addresses[0];
        let failure = |status: Status| match trusted_code(&status) {
            code @ Code::FailedPrecondition => Error::Rejected { code, message: status.message().into() },
            _ => Error::from_status(address, &status),
        };
        let batches = match &mut self.batches {
            Some(batches) => batches,
            none => {
                let channel = connect::channel_to(Port::Feed, None, address, self.tls.as_ref())?;
                let mut server = FeedClient::new(channel).max_decoding_message_size(FEED_BATCH_BYTES_MAX);
                none.insert(server.follow(self.request.clone()).await.map_err(failure)?.into_inner())
            }
        };
        let batch = batches.message().await.map_err(failure)?;
        batch.ok_or_else(|| failure(Status::unavailable("the server ended the feed")))
    }
}
