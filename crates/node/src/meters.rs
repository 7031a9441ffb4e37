//! Running totals of what the threads around the protocol have done.

use std::sync::atomic::{AtomicU64, Ordering};

use std::time::Duration;

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

const SLOW: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Meter {
    Turns,
    /// Near a million a second, the core thread is what limits the node.
    TurnMicroseconds,
    /// Times that a second thread took over the connections to peers.
    Reliefs,
    JournalSyncs,
    JournalSyncMicroseconds,
    JournalBytes,
    StoreWriteMicroseconds,
    ConnectionsOpened,
    EnvelopesSent,
    /// Given up because their peer was unreachable or too slow.
    EnvelopesDropped,
    PeerBytesSent,
    PeerBytesReceived,
    DisksSetAside,
}

#[derive(Debug, Default)]
pub struct Meters([AtomicU64; Meter::COUNT]);

impl Meters {
    pub(crate) fn add(&self, meter: Meter, amount: impl TryInto<u64>) {
        self.0[meter as usize].fetch_add(amount.try_into().unwrap_or_default(), Ordering::Relaxed);
    }

    /// A total hides the one step that makes a spike in the waits.
    pub(crate) fn note_if_slow(&self, step: &str, took: Duration) {
        if took >= SLOW {
            tracing::debug!(target: "tessera_node::slow", step, ms = took.as_millis());
        }
    }

    pub fn get(&self, meter: Meter) -> u64 {
        self.0[meter as usize].load(Ordering::Relaxed)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Meter, u64)> {
        Meter::iter().map(|meter| (meter, self.get(meter)))
    }
}
