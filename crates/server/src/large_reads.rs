//! The node's line for large reads, in which callers take turns, and so do a caller's connections.
//!
//! [`tessera_protocol::flow::LargeReads`] says when the next may begin. All other requests pass them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_node::Handle;
use tessera_protocol::{Body, flow};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Caller;
use crate::queues::Queues;

/// A read that asks for no more rows, as a statement does, is a short transaction. So is one that should find no more bytes.
const SMALL_ROWS_MAX: usize = 50;
const SMALL_BYTES_MAX: usize = 8 << 10;
/// What a connection's first scan is expected to find for each row of its limit.
const FIRST_ROW_BYTES: f64 = 256.0;
/// That falls by one part in this many with each smaller answer.
const MEMORY: f64 = 4.0;
/// The first in the line looks this often whether the share has grown.
const PAUSE_MAX: Duration = Duration::from_millis(20);

/// Cheap to clone.
#[derive(Clone)]
pub struct LargeReads(Arc<Shared>);

struct Shared {
    node: Handle,
    callers: Queues,
    line: tokio::sync::Mutex<()>,
    budget: Mutex<flow::LargeReads>,
    ended: Notify,
}

/// A read is under way until this is dropped.
pub struct Turn {
    reads: LargeReads,
    read: flow::LargeRead,
    /// Of its answer, once that is known.
    pub bytes: usize,
}

/// Guesses how large the answers to one connection's scans will be, by its last ones.
pub struct Forecast {
    row_bytes: f64,
}

impl LargeReads {
    pub fn new(node: Handle) -> Self {
        Self(Arc::new(Shared {
            node,
            callers: Queues::new(),
            line: Default::default(),
            budget: Mutex::default(),
            ended: Notify::new(),
        }))
    }

    /// Returns when the read may begin. A connection should have only one waiting here.
    pub async fn turn(&self, caller: &Caller, expected_bytes: usize) -> Turn {
        let Shared { node, callers, line, budget, ended } = &*self.0;
        let _first = callers.first(caller).await;
        let _head = line.lock().await;
        loop {
            let (share, now) = node.share_of_large_reads();
            let begun = budget.lock().begin(expected_bytes, share, now);
            match begun {
                Ok(read) => return Turn { reads: self.clone(), read, bytes: 0 },
                Err(wait) => _ = timeout(wait.min(PAUSE_MAX), ended.notified()).await,
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.reads.0.budget.lock().end(self.read, self.bytes);
        self.reads.0.ended.notify_one();
    }
}

impl Forecast {
    pub fn new() -> Self {
        Self { row_bytes: FIRST_ROW_BYTES }
    }

    /// `None` unless it is a large read.
    pub fn large_bytes(&self, request: &Body) -> Option<usize> {
        let bytes = (self.row_bytes * rows_of(request)? as f64) as usize;
        (bytes > SMALL_BYTES_MAX).then_some(bytes.min(tessera_api::limits::ANSWER_BYTES_MAX))
    }

    pub fn learn(&mut self, request: &Body, bytes: usize) {
        if let Some(rows) = rows_of(request) {
            self.row_bytes = (bytes as f64 / rows as f64).max(self.row_bytes - self.row_bytes / MEMORY);
        }
    }
}

/// Of a read that asks for many.
fn rows_of(request: &Body) -> Option<usize> {
    let only_scans = request.has_scans() && !request.writes();
    only_scans
        .then(|| request.scans().map(|scan| scan.limit as usize).sum())
        .filter(|&rows| rows > SMALL_ROWS_MAX)
}
