//! What a turn of the state machine leaves for the threads around it to do.

use tessera_map::{Address, Refusal};
use tessera_model::{Epoch, NodeId, RangeId, Reply, Span, Ticket, Timestamp};

use crate::context::trace::Note;
use crate::format::attempt::{Part, ShareId};
use crate::format::backup::{BaseChunk, Hearing, Order};
use crate::format::disk::{BlockId, BulkWork, DeferredScans, JournalWork, ReadWork, StoreWork};
use crate::format::dispute::Dispute;
use crate::format::snapshot::SnapshotReply;
use crate::{Comparison, Envelope, Shelved};

/// What a turn asks for. Whatever had to be durable first already is, so the parts can be carried
/// out in any order.
#[derive(Debug, Default)]
pub struct Output {
    pub envelopes: Vec<(Address, Envelope)>,
    pub replies: Vec<(Ticket, Reply)>,
    /// For each proposed change, the epoch that made it.
    pub changes: Vec<(Ticket, Result<Epoch, Refusal>)>,
    /// `None` if the node is not serving, or is busy with another.
    pub comparisons: Vec<(Ticket, Option<Comparison>)>,
    pub journal: Vec<JournalWork>,
    pub store: Vec<StoreWork>,
    /// They take the place of those that were deferred so far.
    pub deferred_scans: Option<DeferredScans>,
    pub reads: Vec<ReadWork>,
    pub bulk: Vec<BulkWork>,
    /// No holder lacks a block of the backlog before this one.
    pub needed_blocks: Option<BlockId>,
    pub shipping: Option<Order>,
    pub hearing: Option<Hearing>,
    /// `None` if the node cannot give those rows now.
    pub bases: Vec<(Ticket, Option<BaseChunk>)>,
    /// The time of a cut, or else the spans whose ranges did not answer.
    pub nows: Vec<(Ticket, Result<Timestamp, Vec<Span>>)>,
    pub snapshots: Vec<(Ticket, SnapshotReply)>,
    /// The disk is short of room, and others hold all that is in its *old files*: those that were kept after damage
    /// to the store, and the disks that this node has set aside in this cluster. Delete them.
    pub frees_old_files: bool,
    /// For whoever checks a node from outside: the shares that it has evaluated, with their timestamps, and bundles with their parts.
    pub evaluated: Vec<(ShareId, Timestamp, Option<Part>)>,
    /// Likewise, those that these replicas had evaluated ahead of a decision which this node has now reached (W14).
    pub evaluated_early: Vec<(NodeId, ShareId, Timestamp, Option<Part>)>,
    /// For the log: the disputes that have begun or ended.
    pub disputes: Vec<(RangeId, Dispute)>,
    pub notes: Vec<Note>,
    /// The node must not be used again.
    pub exit: Option<Exit>,
}

impl Output {
    /// Adds what a lane has asked for.
    pub(crate) fn join(&mut self, lane: Self) {
        #[rustfmt::skip]
        let Self {
            envelopes, replies, changes, comparisons, journal, store, reads, bulk, bases, nows, evaluated, evaluated_early,
            disputes, notes, snapshots, deferred_scans: None, needed_blocks: None, shipping: None, hearing: None, frees_old_files: false, exit: None,
        } = lane else { unreachable!("what concerns the whole node is the member's business") };
        self.envelopes.extend(envelopes);
        self.replies.extend(replies);
        self.changes.extend(changes);
        self.comparisons.extend(comparisons);
        self.journal.extend(journal);
        self.store.extend(store);
        self.reads.extend(reads);
        self.bulk.extend(bulk);
        self.bases.extend(bases);
        self.nows.extend(nows);
        self.snapshots.extend(snapshots);
        self.evaluated.extend(evaluated);
        self.evaluated_early.extend(evaluated_early);
        self.disputes.extend(disputes);
        self.notes.extend(notes);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    /// Set the data aside, and start again as a candidate.
    #[error("this disk is older than what {witness} has seen of it, so it may have lost promises")]
    RolledBack { witness: String, disk: Shelved },
    /// Start again on the same disk.
    #[error("another folder was started as this node, but was not seen to vote")]
    PassesOver,
    /// Start again on the disk that was set aside. The `present` one, if it is a member's, is set aside in its turn.
    #[error("an operator has had the disk that was set aside taken back")]
    Reinstate { disk: Box<Shelved>, present: Option<Shelved> },
    /// Set the data aside, and start again as a candidate.
    #[error("the cluster no longer trusts this disk")]
    Condemned(Shelved),
    /// The same, but the disk can never be taken back.
    #[error("the cluster no longer trusts this disk")]
    Disowned,
    #[error(
        "this node was removed from the cluster; add its machine again with a new name and an empty data folder"
    )]
    Removed,
    #[error("the cluster refused this node: {0}")]
    Refused(Refusal),
    #[error("this data folder belongs to {0}; give each node a folder of its own, and keep its name")]
    Foreign(String),
    #[error("another process runs as this node, at {0}; a data folder and its copy must never both run")]
    RunsElsewhere(Address),
}
