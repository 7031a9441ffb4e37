//! Looking in the node's own store where a large read's page will end, for a [`Narrowing`].

use std::time::{Duration, SystemTime};

use tessera_model::{Key, Timestamp};
use tessera_protocol::Body;
use tessera_protocol::disk::{Completion, ReadId, ScanBudget, ScanRead};
use tessera_protocol::flow::Narrowing;
use tessera_store::Store;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Handle;
use crate::inbox::Command;

/// The other replicas can answer without this node's disk, so a read does not wait long for it.
const PATIENCE: Duration = Duration::from_millis(100);
/// While so many wait for a thread, further reads go without.
pub const WAITING_MAX: usize = 8;

pub struct Look {
    read: (ScanRead, ScanBudget),
    next: oneshot::Sender<Key>,
}

impl Look {
    /// A failure is left for the read itself to meet.
    pub fn run(self, store: &Store) {
        let Self { read: (scan, budget), next } = self;
        if !next.is_closed()
            && let Ok(Completion::Scanned(_, pages)) = store.begin_scans(ReadId(0), vec![scan], budget).run()
            && let Some(key) = pages.into_iter().find_map(|page| page.next)
        {
            _ = next.send(key);
        }
    }
}

impl Handle {
    /// The request with a narrower span, if this node has the rows to tell. Its reply may [fall short](Narrowing::falls_short).
    pub async fn narrow(&self, request: &Body) -> Option<Body> {
        let narrowing = Narrowing::of(request)?;
        let now = Timestamp(SystemTime::UNIX_EPOCH.elapsed().ok()?.as_nanos() as u64);
        let read = narrowing.look(self.map().borrow().as_ref()?.age_at(now));
        let look = self.command(|next| Command::Look(Box::new(Look { read, next })));
        Some(narrowing.up_to(&timeout(PATIENCE, look).await.ok()?.ok()?))
    }
}
