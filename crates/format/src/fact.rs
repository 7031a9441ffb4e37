//! What goes into the journal.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_map::{Delta, Map};
use tessera_model::{CopyHash, CopyId, Epoch, GenerationId, NodeId, Position, RangeId, Span, Timestamp};

use crate::attempt::{Ballot, Decision, Effect, Ruling, Share, ShareId, ShortEffect, Vote};
use crate::check::{Check, NarrowCheck};
use crate::deletions::Deletions;
use crate::disorder::Disorder;
use crate::dispute::{Aftermath, SavedDisputes};
use crate::floor::Fences;
use crate::frontier::Frontier;
use crate::message::Progress;
use crate::missed::Missed;
use crate::own_rows::OwnRows;
use crate::preimages::{Preimage, Preimages};
use crate::seal::MetRows;
use crate::stretches::Stretches;
use crate::trust::acknowledgement::SavedAcknowledgements;
use crate::trust::idle::Waiting;
use crate::trust::incarnation::{Chain, Doubt, Incarnation, LastSeen, Restarts, UnprovenStart};
use crate::trust::timestamp_cache::PriorTimestamps;
use crate::trust::token::StopToken;
use crate::trust::unconfirmed_reports::UnconfirmedReports;
use crate::widened::Widened;
use crate::writes::Writes;

/// The facts of one batch, encoded one after another.
#[derive(Clone, Debug)]
pub struct Entries {
    pub pieces: Vec<Arc<[u8]>>,
    pub count: usize,
}

impl Entries {
    pub fn bytes(&self) -> Vec<u8> {
        self.pieces.concat()
    }
}

/// One fact in a node's journal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry(pub Fact);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fact {
    /// Everything but the records. A replay starts at one of these.
    Checkpoint(Box<Checkpoint>),
    Booted(Incarnation),
    Sighted(NodeId, LastSeen),
    /// The number of an incarnation that it was told of while it recollected.
    Restarted(NodeId, u64),
    Delta(Arc<Delta>),
    Map(Box<Map>),
    Range(RangeId, Box<Durable>),
    Installed(RangeId, CopyId, Span),
    /// For every cell of the range.
    Witnessed(RangeId, Timestamp),
    Voted(Share, Vote),
    Promised(ShareId, Ballot),
    Accepted(ShareId, Ballot, Decision),
    Applied(Effect),
    /// The same, for a share whose vote was journaled since the last checkpoint.
    Evaluated(ShareId, ShortEffect),
    /// Applied, with writes that the store already has.
    Remembered(Effect),
    /// A decision that was recollected (R14), and the ruling if a peer had it. No other need be journaled.
    Decided(ShareId, Decision, Option<Ruling>),
    /// This batch has all facts of the record, which needs no earlier one. If they include its body, an effect whose
    /// writes the store already has may be given here, in short.
    Rewritten(ShareId, Option<ShortEffect>),
    /// The replica has dropped its rows, to make room for a copy.
    Cleared(RangeId, Span),
    /// As in a checkpoint. A peer has supplied some of them.
    EarlierMaps(Vec<(Epoch, u64)>),
    UnconfirmedReports(Box<UnconfirmedReports>),
    /// A removed node alone has told of a later incarnation than this.
    Retracted(NodeId, u64),
    Quarantine(RangeId, bool),
    /// What the copy held that is installed later in this batch.
    Sealed(CopyId, CopyHash),
    Arrived(NodeId, UnprovenStart),
    /// It has read a packet from the peer while this batch was open.
    Heard(NodeId),
    /// It tells of no later unproven start of the node than this, since only a removed node has told it of one.
    UnprovenStartRetracted(NodeId, Option<UnprovenStart>),
    /// What has changed since the last of these, or after a checkpoint all.
    Acknowledgements(Box<SavedAcknowledgements>),
    /// It is repeated after a checkpoint.
    Disputes(RangeId, Box<SavedDisputes>),
    /// When the rows of these spans were last compared with their other replicas. It is repeated after a checkpoint.
    Compared(Vec<(Span, Timestamp)>),
    /// As `Range`, but the note of missed writes is left out, and stays as it was. From cluster version 8 on.
    RangeBriefly(RangeId, Box<Durable>),
    /// The disk's token, which is unused unless a `TokenUsed` follows. It is the last fact of a clean stop, and is repeated
    /// after a checkpoint. From cluster version 8 on.
    StopToken(Option<StopToken>),
    /// It follows an effect that was evaluated here but is journaled in full, as a learned one is (W1), or that spans
    /// ranges and has a bar or a failed operation (W2). From cluster version 8 on.
    Checked(ShareId, NarrowCheck),
    /// This disk has used up the token that the incarnation of this number left. From cluster version 8 on.
    TokenUsed(u64),
    /// It is repeated after a checkpoint.
    Secondhand(RangeId, Box<Mark>),
    /// As `Checked`, for an attempt of cluster version 9.
    WidelyChecked(ShareId, Check),
    /// It follows each checkpoint and each install, from cluster version 9 on. A replay adds those of later effects.
    Deletions(RangeId, Box<Deletions>),
    /// Where the disk of this node or a peer was last active, while its start is idle. It is repeated after a checkpoint, as
    /// is the next. From cluster version 9 on.
    Idle(NodeId, Option<Box<Waiting>>),
    /// The disk was made suspect for the idle starts up to this number, and its later incarnations have higher ones.
    PassedOver(u64),
    /// It follows each checkpoint and each install, from cluster version 9 on.
    Disorder(RangeId, Box<Disorder>),
    /// It comes ahead of the effect that adds this to the note.
    MoreDisorder(RangeId, Box<Disorder>),
    /// It follows each checkpoint and each install, if there are any. From cluster version 9 on, as are the next two.
    Preimages(RangeId, Box<Preimages>),
    /// It comes ahead of its write's effect.
    Preimage(RangeId, Preimage),
    /// The writes before this time are forgotten. Each fellow has all before its own time.
    PreimagesForgotten(RangeId, Timestamp, Vec<(NodeId, Timestamp)>),
    /// It follows each `Disputes`, from cluster version 10 on.
    Aftermath(RangeId, Aftermath),
    /// More writes of attempts that were stuck, for a straggler's change log. All are repeated after a checkpoint or an install.
    /// From cluster version 10 on.
    LateEffects(RangeId, Vec<(ShareId, Writes)>),
    /// It comes just ahead of an effect, with the rows that its writes replace. From cluster version 10 on, as are the next three.
    Met(MetRows),
    /// As [`StoreEdit::WriteBack`](crate::disk::StoreEdit::WriteBack).
    WrittenBack(Writes),
    /// The stretches for which the replica is convicted from here on (W12). It is repeated after a checkpoint, as is the next.
    Broken(RangeId, Vec<Span>),
    /// The keys of forgotten sums that must be proved before the change log is marked (W11).
    Unproved(RangeId, Box<Stretches<usize>>),
    /// An operator has had these holes filled, and these rows stored (W13). From cluster version 10 on.
    Mended(RangeId, Vec<Span>, Writes),
    /// How far the replica's floors had come when its range changed (C4). It follows a checkpoint, from cluster version 10 on.
    ReachedUntil(RangeId, Timestamp),
}

/// What a replica has on the word of one other (W5).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Of values and of listed outcomes.
    pub spans: Vec<Span>,
    /// It may have evaluated the attempts that began before this on rows that were then in those spans.
    pub until: Timestamp,
    /// It has applied every write of these. Floors show that too, but begin anew with each generation.
    pub resolved: OwnRows,
    /// While there are any spans, these values are its own after all (W10).
    pub own: OwnRows,
    /// It has differed from a fellow, and is still to be compared on these. It stays a witness meanwhile (W9).
    pub doubted: Vec<Span>,
}

impl Fact {
    /// A new map clears the ranges that it takes away.
    pub fn may_edit_the_store(&self) -> bool {
        use Fact::*;
        matches!(
            self,
            Applied(_)
                | Evaluated(..)
                | WrittenBack(_)
                | Installed(..)
                | Cleared(..)
                | Mended(..)
                | Delta(_)
                | Map(_)
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    pub me: NodeId,
    pub chain: Chain,
    pub map: Map,
    /// The hashes of the last maps before that one, oldest first, by which a fork is found.
    pub earlier_maps: Vec<(Epoch, u64)>,
    pub last_seen_records: Vec<(NodeId, LastSeen)>,
    /// The last batch with a [`Fact::Heard`] of each peer.
    pub last_heard: Vec<(NodeId, Position)>,
    pub restarts: Restarts,
    pub ranges: Vec<(RangeId, Durable)>,
}

/// All that a replica must not lose, apart from its records and rows.
#[derive(Clone, Debug)]
pub struct Durable {
    /// But for the rows that the store reports as lost.
    pub filled: bool,
    /// Likewise.
    pub filled_half: Option<GenerationId>,
    /// What its rows amount to while it is not filled.
    pub stale: Frontier,
    /// Lost rows that tallies were replayed on. They stay lost, whatever the store reports.
    pub unsummed: Vec<Span>,
    pub fences: Fences,
    pub progress: Progress,
    pub missed: Missed,
    /// `Some` until it has recollected what its last incarnation may have lost.
    pub prior_timestamps: Option<PriorTimestamps>,
    /// It is none once it has.
    pub doubt: Doubt,
    pub went_without: Option<u64>,
}

impl Serialize for Durable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self {
            filled,
            filled_half,
            stale,
            unsummed,
            fences,
            progress,
            missed,
            prior_timestamps,
            doubt,
            went_without,
        } = self;
        let widened = Widened::new(*filled, unsummed);
        (widened, filled_half, stale, fences, progress, missed, prior_timestamps, doubt, went_without)
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Durable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (widened, filled_half, stale, fences, progress, missed, prior_timestamps, doubt, went_without) =
            Deserialize::deserialize(deserializer)?;
        let (filled, unsummed) = Widened::split(widened);
        Ok(Self {
            filled,
            filled_half,
            stale,
            unsummed,
            fences,
            progress,
            missed,
            prior_timestamps,
            doubt,
            went_without,
        })
    }
}

/// For whoever checks a node from outside.
impl Entry {
    pub fn vote(&self) -> Option<(&Share, Vote)> {
        if let Fact::Voted(share, vote) = &self.0 { Some((share, *vote)) } else { None }
    }

    /// The number of the disk's unused token from here on, given the one that it had before.
    pub fn unused_token(&self, before: Option<u64>) -> Option<u64> {
        match self.0 {
            Fact::StopToken(token) => token.map(StopToken::number),
            Fact::TokenUsed(used) => before.filter(|&number| number != used),
            _ => before,
        }
    }

    /// A timestamp that counts for every cell of a range.
    pub fn witnessed(&self) -> Option<(RangeId, Timestamp)> {
        if let Fact::Witnessed(range, at) = self.0 { Some((range, at)) } else { None }
    }
}

impl Entry {
    /// Reads back the bytes of some [`Entries`].
    pub fn decode_all(mut bytes: &[u8]) -> postcard::Result<Vec<Self>> {
        let mut entries = Vec::new();
        while !bytes.is_empty() {
            let entry;
            (entry, bytes) = postcard::take_from_bytes(bytes)?;
            entries.push(entry);
        }
        Ok(entries)
    }
}
