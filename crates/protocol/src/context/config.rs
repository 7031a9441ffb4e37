//! What a node is told when it starts. Settings for the whole cluster are in the map.

use tessera_map::{Address, Profile};

use crate::body::RIDERS_MAX;
use crate::{Lanes, Timing};

#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    /// Peer addresses at which to ask for a place in the cluster.
    pub seeds: Vec<Address>,
    pub timing: Timing,
    pub limits: Limits,
    pub lanes: Lanes,
}

#[derive(Clone, Debug)]
pub struct Limits {
    /// Requests that a node coordinates at once. With those that have stalled it may be twice as many.
    pub requests: usize,
    /// The most by which a large cluster multiplies that.
    pub requests_scale: usize,
    /// The bytes of those requests, in any cluster. The shares of those that reach many ranges may take as many again.
    pub request_bytes: usize,
    /// Bytes of the attempts that a node's replicas remember. Beyond this they refuse to vote.
    pub record_bytes: usize,
    /// Bytes journaled but not yet in the store. Beyond this replicas refuse to vote. What attempts may load, compute
    /// and send at once is in proportion.
    pub unstored_bytes: usize,
    /// Bytes of records, unstored writes, unsent results and unwritten blocks together. Beyond this replicas refuse
    /// to vote for large shares, a little later for medium ones, and from twice as much for small ones. The large
    /// requests that a node coordinates are in proportion.
    pub bulk_bytes: usize,
    /// Ranges of one attempt that deal with each other directly. More go through one of them.
    pub direct_ranges: usize,
    /// Requests that share one attempt, up to [`RIDERS_MAX`].
    pub riders: usize,
    /// Attempts across ranges that add to one key in quick succession. Further ones may share a star.
    pub busy_adds: usize,
    /// Spokes that a star has at least. Fewer are not worth its extra round trip.
    pub spokes: usize,
    /// Members from which on a hot key gets gatherers. Fewer fill their stars by themselves.
    pub gathering_nodes: usize,
    /// Adds a second to one key, by attempts across ranges, from which on it is hot. It gets a gatherer for each so many.
    pub hot_adds: u32,
    /// Packets must then also wait at one of its replicas for this share of a round, or of the least lag if that is longer.
    pub hot_wait_percent: u32,
    /// Ranges of one attempt that its coordinator deals with through delegates. More deal with each other.
    pub delegated_ranges: usize,
    /// Attempts in a cell's queue up to which a write to it may be seconded by a forecast. Each has to be looked at.
    pub forecast_queue: usize,
    /// Only tests turn this off, to reach the steps that follow a decision and that early parts mostly spare.
    pub early_parts: bool,
    /// Members from which on a node that is far behind is sent fewer packets, and waits in the network count as lag.
    /// Fewer are held back well enough by their windows.
    pub paced_nodes: usize,
    /// Bytes of journal between checkpoints.
    pub checkpoint_bytes: usize,
    /// Bytes of the backlog that are kept track of. The store keeps as many of them as its disk has room for.
    pub backlog_bytes: u64,
    /// Bytes of a copy that are read, and staged, at once.
    pub chunk_bytes: usize,
    /// Bytes of writes waiting to follow a copy before the copy is given up. As many are kept for its receiver after its end.
    pub tail_bytes: usize,
}

impl Limits {
    /// Their hashes take 1 MiB of memory.
    pub(crate) const JOURNALED_EPOCHS_MAX: usize = 65_535;

    /// Bytes of a copy that travel at once, and that a transaction's packet may therefore wait behind.
    pub(crate) fn piece_bytes(&self) -> usize {
        (self.chunk_bytes / 16).max(64)
    }

    /// The least that a block counts for, so that the backlog's index has at most 262,144 entries.
    pub(crate) fn least_block_bytes(&self) -> usize {
        ((self.backlog_bytes >> 18) as usize).max(4 << 10)
    }

    /// Of the effects that one replica makes ahead of their spill.
    pub(crate) fn draft_bytes(&self) -> usize {
        self.tail_bytes / 4
    }

    /// Of the preimages that all replicas together keep for stragglers, which each checkpoint repeats.
    pub(crate) fn missed_preimage_bytes(&self) -> usize {
        (self.checkpoint_bytes / 4).max(256 << 10)
    }

    /// How much of the journal is kept in memory, for the attempts that are finished but not yet forgotten.
    pub(crate) fn ring_bytes(&self) -> usize {
        self.checkpoint_bytes / 4
    }

    /// Bytes of records beyond which a replica takes a copy rather than replay more blocks that it may not forget yet.
    pub(crate) fn hoarded_bytes(&self) -> usize {
        self.record_bytes / 4
    }

    /// Bytes of records that a start writes again before it says anything.
    pub(crate) fn first_batch_bytes(&self) -> usize {
        self.checkpoint_bytes / 8
    }

    /// Of how many earlier maps a checkpoint has the hashes, which must stay a small part of it.
    pub(crate) fn journaled_epochs(&self) -> usize {
        (self.checkpoint_bytes / 256).min(Self::JOURNALED_EPOCHS_MAX)
    }

    /// Bytes of facts and writes after which a lane takes no more messages in one fork.
    pub(crate) fn lane_bytes(&self) -> usize {
        (self.unstored_bytes / 64).min(1 << 20)
    }

    /// The least that a sync counts for. A checkpoint's own few must not bring on the next.
    pub(crate) fn page_bytes(&self) -> usize {
        (self.checkpoint_bytes / 256).min(4 << 10)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            requests: 4096,
            requests_scale: 4,
            request_bytes: 128 << 20,
            record_bytes: 1 << 30,
            unstored_bytes: 256 << 20,
            bulk_bytes: 160 << 20,
            direct_ranges: 8,
            riders: RIDERS_MAX,
            busy_adds: 16,
            spokes: 4,
            gathering_nodes: 24,
            hot_adds: 300,
            hot_wait_percent: 25,
            delegated_ranges: 32,
            forecast_queue: 16,
            early_parts: true,
            paced_nodes: 64,
            checkpoint_bytes: 256 << 20,
            backlog_bytes: 128 << 30,
            chunk_bytes: 512 << 10,
            tail_bytes: 64 << 20,
        }
    }
}
