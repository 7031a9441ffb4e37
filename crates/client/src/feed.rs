//! Follows the change feed of `tessera feed serve`, and goes on from the same place when a server fails.

use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use tessera_access::Port;
use tessera_api::limits::FEED_BATCH_BYTES_MAX;
use tessera_api::pb::feed_client::FeedClient;
pub use tessera_api::pb::{FeedBatch as Batch, FeedTransaction as Transaction, FeedWrite as Write, Verdict};
use tessera_api::{pb, trusted_code};
use tokio::time::{sleep, timeout};
use tonic::{Code, Response, Status};
use tower::ServiceExt;

use crate::arrivals::Arrivals;
use crate::{Cause, Error, Tls, connect};

/// A server sends a batch every second.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A call gets on only while it is polled, so no more than this of a consumer's absence counts as silence.
const LOOK_EVERY: Duration = Duration::from_millis(500);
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
    call: Option<Call>,
    /// When the first server failed, since the last batch.
    failed_at: Option<Instant>,
}

/// One call to one server. It outlives the futures that wait for it.
struct Call {
    /// The lock only keeps the feed `Sync`.
    batches: Mutex<BoxStream<'static, Result<Batch, Status>>>,
    arrivals: Arrivals,
    silence: Duration,
    looked_at: Instant,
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
        Ok(Self { addresses, request, tls, timeout, call: None, failed_at: None })
    }

    /// The next batch, which may be empty. Store its cursor together with its effects.
    ///
    /// It fails with [`Error::NotApplied`] if no server answers in time. Nothing is skipped or repeated
    /// when it is called again after that, or after its future was dropped.
    pub async fn next(&mut self) -> Result<Batch, Error> {
        loop {
            let error = match self.receive().await {
                Ok(batch) => {
                    self.request.after.clone_from(&batch.cursor);
                    self.failed_at = None;
                    return Ok(batch);
                }
                Err(error) => error,
            };
            self.call = None;
            self.addresses.rotate_left(1);
            let is_late = self.failed_at.get_or_insert_with(Instant::now).elapsed() >= self.timeout;
            if is_late || matches!(error, Error::Rejected { .. }) {
                self.failed_at = None;
                return Err(error);
            }
        }
    }

    async fn receive(&mut self) -> Result<Batch, Error> {
        let call = match self.call.take() {
            Some(call) => call,
            None => self.dial()?,
        };
        let (call, address) = (self.call.insert(call), &self.addresses[0]);
        call.next().await.ok_or(Error::NotApplied(Cause::Silence))?.map_err(|status| {
            match trusted_code(&status) {
                code @ Code::FailedPrecondition => Error::Rejected { code, message: status.message().into() },
                _ => Error::from_status(address, &status),
            }
        })
    }

    fn dial(&self) -> Result<Call, Error> {
        let (arrivals, request) = (Arrivals::default(), self.request.clone());
        let channel = connect::channel_to(Port::Feed, None, &self.addresses[0], self.tls.as_ref())?;
        let channel = channel.map_response(arrivals.watcher());
        let mut server = FeedClient::new(channel).max_decoding_message_size(FEED_BATCH_BYTES_MAX);
        let pause = sleep(self.failed_at.map_or(Duration::ZERO, |_| REDIAL_PAUSE));
        let follow = async move {
            pause.await;
            server.follow(request).await.map(Response::into_inner)
        };
        Ok(Call {
            batches: Mutex::new(follow.try_flatten_stream().boxed()),
            arrivals,
            silence: Duration::ZERO,
            looked_at: Instant::now(),
        })
    }
}

impl Call {
    /// `None` if the server is silent.
    async fn next(&mut self) -> Option<Result<Batch, Status>> {
        loop {
            let before = std::mem::replace(&mut self.looked_at, Instant::now());
            self.silence = match self.arrivals.last() {
                Some(last) if last > before => Duration::ZERO,
                _ => self.silence + (self.looked_at - before).min(LOOK_EVERY),
            };
            if self.silence >= SILENCE_MAX {
                return None;
            }
            if let Ok(batch) = timeout(LOOK_EVERY, self.batches.get_mut().next()).await {
                self.silence = Duration::ZERO;
                return Some(batch.unwrap_or_else(|| Err(Status::unavailable("the server ended the feed"))));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_feed_that_is_polled_with_a_timer_leaves_a_frozen_server() {
        let listen = || TcpListener::bind("127.0.0.1:0");
        let servers = [listen().await.unwrap(), listen().await.unwrap()];
        let addresses = servers.each_ref().map(|server| server.local_addr().unwrap().to_string());
        let mut feed = Feed::new(addresses, Options::default()).unwrap();
        let consume = async {
            for _ in 0..60 {
                let _ = timeout(Duration::from_secs(1), feed.next()).await;
            }
        };
        tokio::select! {
            () = consume => panic!("the second server was never dialled"),
            _ = servers[1].accept() => {}
        }
    }

    #[tokio::test]
    async fn a_consumer_s_absence_is_not_its_server_s_silence() {
        let (sender, batch) = tokio::sync::oneshot::channel();
        let mut call = Feed::new(["127.0.0.1:1"], Options::default()).unwrap().dial().unwrap();
        call.batches = Mutex::new(futures_util::stream::once(async { Ok(batch.await.unwrap()) }).boxed());
        for _ in 0..2 {
            assert!(timeout(Duration::from_millis(10), call.next()).await.is_err());
            sleep(SILENCE_MAX).await;
        }
        sender.send(Batch::default()).unwrap();
        assert!(call.next().await.is_some());
    }
}
