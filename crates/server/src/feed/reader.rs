//! The thread that reads the archive for one call. It is never more than a batch or two ahead of its consumer.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use tessera_api::pb;
use tessera_archive::{Archive, Cursor, Error, Event, Feed, FeedOptions, Transaction};
use tessera_model::{Expiry, Key, Value, Verdict};
use tessera_protocol::disk::verdict_of;
use tokio::sync::mpsc::Sender;
use tonic::Status;
use tracing::warn;

use super::overdue::Overdue;
use crate::Caller;

/// A batch ends with the transaction that takes it past this.
const BATCH_BYTES: usize = 256 << 10;
const EXPLAINED_EVERY: Duration = Duration::from_millis(700);
/// An archive grows once a tick, so shorter waits are no news.
const USUAL_WAIT: Duration = Duration::from_secs(3);

pub struct Reader {
    caller: Caller,
    consumer: Sender<Result<pb::FeedBatch, Status>>,
    overdue: Arc<Overdue>,
    transactions: Vec<pb::FeedTransaction>,
    bytes: usize,
    /// The keys and values of a batch are cut from this.
    buffer: BytesMut,
    sent_at: Instant,
}

impl Reader {
    pub fn new(
        caller: Caller,
        consumer: Sender<Result<pb::FeedBatch, Status>>,
        overdue: Arc<Overdue>,
    ) -> Self {
        Self {
            caller,
            consumer,
            overdue,
            transactions: vec![],
            bytes: 0,
            buffer: BytesMut::new(),
            sent_at: Instant::now(),
        }
    }

    /// Returns once the consumer has gone, or has been told of an error and no call is refused for it.
    pub fn run(mut self, archive: &Archive, start: Option<Cursor>, options: FeedOptions) {
        let mut feed = match archive.follow(start, options) {
            Ok(feed) => feed,
            Err(error) => return self.fail(error),
        };
        let Err(error) = self.pass_on(&mut feed) else { return };
        let watches = self.overdue.begin(&feed, &error);
        self.fail(error);
        if watches {
            self.overdue.watch(feed);
        }
    }

    fn fail(&self, mut error: Error) {
        warn!(who = self.caller.name(), "a feed has ended: {}", status_of(&error).message());
        if !self.reads_all_keys() {
            error.hide_keys();
        }
        _ = self.consumer.blocking_send(Err(status_of(&error)));
    }

    fn reads_all_keys(&self) -> bool {
        self.caller.can_read(b"")
    }

    fn pass_on(&mut self, feed: &mut Feed) -> Result<(), Error> {
        let mut news_at = Instant::now();
        while !self.consumer.is_closed() {
            match feed.poll() {
                Ok(Event::Transaction(transaction)) => {
                    self.add(transaction);
                    if self.bytes >= BATCH_BYTES {
                        self.send(feed, String::new());
                    }
                }
                Ok(Event::Resolved(..)) => {
                    self.send(feed, String::new());
                    news_at = Instant::now();
                }
                Ok(Event::Waiting(mut wait)) if self.sent_at.elapsed() >= EXPLAINED_EVERY => {
                    if !self.reads_all_keys() {
                        wait.gap.region.hide_keys();
                    }
                    let is_usual = news_at.elapsed() < USUAL_WAIT;
                    self.send(feed, if is_usual { String::new() } else { wait.to_string() });
                }
                Ok(Event::Waiting(_)) => sleep(Feed::PAUSE),
                Err(error) => {
                    // Those that may pass name only an object.
                    if error.may_pass() {
                        self.send(feed, error.to_string());
                    } else if !self.transactions.is_empty() {
                        self.send(feed, String::new());
                    }
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    fn add(&mut self, Transaction { cursor, outcome, writes }: Transaction) {
        let verdict = outcome.as_ref().and_then(|(_, row)| verdict_of(row)).unwrap_or(Verdict::Committed);
        let id = outcome.map(|(id, _)| id).filter(|id| self.caller.can_read(&id.home));
        let write = |(key, value, expiry): &(Key, Option<Value>, Expiry)| pb::FeedWrite {
            key: self.keep(key),
            value: value.as_deref().map(|value| self.keep(value)),
            expires_unix_ms: expiry.unix_ms(),
        };
        let transaction = pb::FeedTransaction {
            writes: writes.iter().map(write).collect(),
            cursor: cursor.to_string(),
            version: self.keep(&cursor.version.to_bytes()),
            id: id.map(|id| pb::RequestId { home_key: self.keep(&id.home), uuid: self.keep(&id.uuid.0) }),
            verdict: pb::Verdict::from(verdict).into(),
        };
        self.bytes += transaction.cursor.len();
        self.transactions.push(transaction);
    }

    fn keep(&mut self, bytes: &[u8]) -> Bytes {
        if self.buffer.capacity() < bytes.len() {
            self.buffer = BytesMut::with_capacity(bytes.len().max(BATCH_BYTES));
        }
        self.bytes += bytes.len();
        self.buffer.extend_from_slice(bytes);
        self.buffer.split().freeze()
    }

    fn send(&mut self, feed: &Feed, obstacle: String) {
        let transactions = std::mem::take(&mut self.transactions);
        let batch = pb::FeedBatch { transactions, obstacle, ..empty_batch(Some(feed.cursor())) };
        _ = self.consumer.blocking_send(Ok(batch));
        (self.bytes, self.sent_at) = (0, Instant::now());
    }
}

pub fn empty_batch(cursor: Option<Cursor>) -> pb::FeedBatch {
    pb::FeedBatch {
        cursor: cursor.map(|cursor| cursor.to_string()).unwrap_or_default(),
        resolved_unix_ns: cursor.map_or(0, |cursor| cursor.next_time().0),
        ..Default::default()
    }
}

pub fn status_of(error: &Error) -> Status {
    let message = error.for_follower("tessera feed serve");
    match error {
        // Another server may do better.
        _ if error.may_pass() => Status::unavailable(message),
        Error::NoArchive { .. } | Error::Refused { .. } | Error::Scratch(_) => Status::unavailable(message),
        Error::Invalid(_) | Error::Foreign { .. } => Status::invalid_argument(message),
        Error::Overdue { .. } => Status::unavailable(message),
        Error::Gap(_) | Error::Pruned { .. } => Status::out_of_range(message),
        _ => Status::failed_precondition(message),
    }
}
