//! The node's line for large reads, in which callers take turns, and so do a caller's connections.
//!
//! [`tessera_protocol::flow::LargeReads`] says when the next may begin. All other requests pass them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tessera_api::limits::ANSWER_BYTES_MAX;
use tessera_model::SCANNED_ENTRIES_MAX;
use tessera_node::Handle;
use tessera_protocol::{Body, flow};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::Caller;
use crate::queues::Queues;

/// A read that asks for no more rows, as a statement does, is a short transaction. So is one that should cost no more than those.
const SMALL_ROWS_MAX: usize = 50;
const ROW_COST: f64 = flow::LargeReads::cost(1, 256);
const COST_MAX: f64 = flow::LargeReads::cost(SCANNED_ENTRIES_MAX, ANSWER_BYTES_MAX);
/// What is expected of a scan falls by one part in this many with each smaller answer.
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
    /// The [cost](flow::LargeReads::cost) of its answer, once that is known.
    pub cost: f64,
}

/// Guesses how large the answers to one connection's scans will be, by its last ones.
pub struct Forecast {
    /// For each row of a limit.
    row_cost: f64,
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
    pub async fn turn(&self, caller: &Caller, expected_cost: f64) -> Turn {
        let Shared { node, callers, line, budget, ended } = &*self.0;
        let _first = callers.first(caller).await;
        let _head = line.lock().await;
        loop {
            let (share, now) = node.share_of_large_reads();
            let begun = budget.lock().begin(expected_cost, share, now);
            match begun {
                Ok(read) => return Turn { reads: self.clone(), read, cost: 0.0 },
                Err(wait) => _ = timeout(wait.min(PAUSE_MAX), ended.notified()).await,
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.reads.0.budget.lock().end(self.read, self.cost);
        self.reads.0.ended.notify_one();
    }
}

impl Forecast {
    pub fn new() -> Self {
        Self { row_cost: ROW_COST }
    }

    /// `None` unless it is a large read.
    pub fn large_cost(&self, request: &Body) -> Option<f64> {
        let cost = self.row_cost * rows_of(request)? as f64;
        (cost > ROW_COST * SMALL_ROWS_MAX as f64).then_some(cost.min(COST_MAX))
    }

    pub fn learn(&mut self, request: &Body, cost: f64) {
        if let Some(rows) = rows_of(request) {
            self.row_cost = (cost / rows as f64).max(self.row_cost - self.row_cost / MEMORY);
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
