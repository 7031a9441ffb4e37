//! Everything that members say to each other, sorted by who listens.

mod bearing;
mod packed;
mod possible;

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tessera_map::{Address, Change, Nodes, Range, Refusal};
use tessera_model::{
    CopyId, Epoch, GenerationId, IncarnationId, Instant, Key, Opaque, RangeId, Row, Span, Timestamp,
};

pub use self::packed::{Messages, Packed, Sealed};
pub use self::possible::Possible;
pub use crate::attempt::{Ballot, Bar, Decision, Part, Share, ShareId, Vote};
use crate::attempt::{Effect, Ruling};
use crate::backup::{Question, Region, Testimony};
use crate::check::{Check, Checklist, Digest, NarrowChecklist};
use crate::delegates::{Pair, Partners};
use crate::deletions::Deletions;
use crate::disk::{BlockId, Writes};
use crate::dispute::Dispute;
use crate::floor::{Fence, Fences, Floors};
pub use crate::forward::{CallName, Forward, Forwarded};
use crate::frontier::Frontier;
use crate::missed::Missed;
use crate::own_rows::OwnRows;
use crate::preimages::Preimages;
use crate::results::Results;
use crate::snapshot::{AboutSnapshot, SnapshotId};
use crate::trust::incarnation::Trust;
use crate::trust::timestamp_cache::PriorTimestamps;
use crate::widened::Widened;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// To a replica, about one attempt.
    Share(ShareId, ToShare),
    /// To the replica that holds the generation, from another holder.
    Range(GenerationId, ToRange),
    /// From a replica to the attempt's coordinator or recoverer.
    Proposer(ShareId, ToProposer),
    /// From a replica to the coordinator.
    Evaluated(ShareId, Part, Results),
    /// Is answered at once, behind every notice that has left.
    Probe(Probe),
    Echo(Probe),
    /// Says nothing. The packet around it says that the recipient's incarnation is on the sender's disk.
    Welcome,
    /// The sender is no longer vouched for, so its stream ends, and its echoes count for no read. It names the range,
    /// since the recipient may have retired every generation that the sender knows.
    Unsubscribed(RangeId),
    /// To a replica of the system range: changes that the sender wants, and will ask for again.
    RequestChanges(Vec<Change>),
    /// To a replica of the system range: an operator's change, to be answered under this nonce.
    Refer(u64, Box<Change>),
    Ruled(u64, Box<Result<Epoch, Refusal>>),
    /// From a node that is about to take a vote from some ranges.
    AskFitness,
    /// The sender's replicas hold their rows and may vote, but for those of these spans.
    Fitness(Vec<Span>),
    /// From a node that would make room by deleting what it has of the ranges with these newest generations.
    AskHoldings(u64, Vec<GenerationId>),
    /// Those of them whose rows the sender has in full, and keeps up with.
    Holdings(u64, Vec<(GenerationId, Progress)>),
    /// From a node that lacks the hash of the map before this one.
    AskLineage(Epoch),
    /// The hashes of some maps, oldest first. They count only for a reader that has had the last.
    Lineage(Vec<(Epoch, u64)>),
    /// To the replicas of the system range, about an epoch of version 8 or later.
    AskMapHash(Epoch),
    /// What the sender's row says of that epoch.
    MapHash(Epoch, u64),
    /// From a new holder of these keys, which wants to be told when they were last compared.
    AskCompared(Box<Span>),
    /// The recipient's rows in these spans count as compared at these times.
    Compared(Vec<(Span, Timestamp)>),
    /// From version 8 on: for how many microseconds packets wait for the sender. A packet without it says that they do not.
    Lag(u32),
    /// The sender has just shipped some of the recipient's ranges, and knows this much of them to be in the archive of that epoch.
    Archived(Epoch, Vec<Region>),
    AskNow(Box<NowRequest>),
    /// Whatever was answered about these keys, before the request with this nonce, is below this time.
    /// With no keys it comes unasked, and only says that timestamps have passed this time (C2).
    Now(u64, Box<Span>, Timestamp),
    /// From version 9 on: where the sender takes calls, while the map says otherwise.
    ServesAt(Box<Address>),
    /// From version 10 on, from a node that may be slow.
    AskDelay,
    /// For how many microseconds the sender's packets wait and its syncs take, on average.
    Delay(u32),
    /// To a gatherer.
    Forward(Box<Forward>),
    Forwarded(CallName, Box<Forwarded>),
    Snapshot(SnapshotId, Box<AboutSnapshot>),
    /// From a node that is about to ship slices of the recipient's ranges.
    AskDigests(Box<Question>),
    Digests(Box<Testimony>),
}

/// Asks a holder for the time of a cut (C3).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NowRequest {
    pub nonce: u64,
    pub range: RangeId,
    /// The recipient's ranges are to be resolved up to here, whatever the clocks say.
    pub fence: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub incarnation: IncarnationId,
    pub turn: u64,
    pub sent_at: Instant,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToShare {
    PreAccept(Share),
    Prepare(Ballot),
    Accept(Ballot, Decision),
    Decide(Decision),
    /// The part of the share in another generation.
    Part(GenerationId, Part),
    /// The sender has durably applied the share in this generation.
    Applied {
        generation: GenerationId,
        at: Timestamp,
        ruling: Ruling,
    },
    /// From the hub, or a fellow holder that was asked, in this generation: a quorum of each other generation has applied the attempt.
    Secure(GenerationId),
    /// The share in this generation is gone from the sender, which proves that it is over there.
    Over(GenerationId),
    /// The holder of the share in generation `asker` wants to hear again what it may have missed.
    Ask {
        asker: GenerationId,
        body: bool,
    },
    Body(Share),
    /// The coordinator has the share's scans, or its large results, from another replica.
    Scanned,
    /// The sender has the results of all the attempt's scans or reads, and asks whether writers may have passed them.
    Confirm,
    /// The attempt is read-only, and a tally has waited long behind it at the sender, a fellow holder (Q6).
    HoldsUp,
    /// Since version 8. The sender cannot evaluate the share in this generation, so nobody need wait for its part (W2).
    Abstains(GenerationId),
    /// Since version 8. As `Applied`, but the sender has the effect from another replica, and so is no second witness (W2).
    Replayed {
        generation: GenerationId,
        at: Timestamp,
        ruling: Ruling,
    },
    /// Since version 8. The coordinator lacks the recipient's part (W2).
    AskPart,
    /// Since version 8, as are the next three. The attempt has committed. Only these two voters give their parts, and
    /// only to the coordinator. A `Decide` calls that off.
    Delegated {
        at: Timestamp,
        pair: Pair,
    },
    /// From the coordinator to a delegate: two replicas of every range have given the parts that lead to this ruling (W2).
    Ruled {
        at: Timestamp,
        ruling: Ruling,
        partners: Partners,
    },
    /// The same, from the delegate to its fellow holders.
    Relayed {
        at: Timestamp,
        ruling: Ruling,
    },
    /// From the delegate of this generation to a partner: a quorum has durably applied the attempt there, and in the
    /// generations of all its other partners.
    Covered(GenerationId),
    /// Since version 8. The sender, a fellow holder, lacks the decision, and something waits behind the attempt there.
    Awaited,
    /// Since version 8. Of the attempt's generations, the coordinator knows this one's quorum to lag most, by so many milliseconds.
    Lags(GenerationId, u16),
    /// As `Part`, from a replica that may contradict but not second (W6).
    SecondhandPart(GenerationId, Part),
    /// The sender's replica in this generation is outvoted. It takes back all that it has said of the attempt.
    Recants(GenerationId),
    /// Answers a fellow's `Ask`: the sender has evaluated the attempt on these rows (W2, W9).
    Found(Box<Check>),
    /// The sender has won a dispute in this generation, so what it says next of the attempt needs no second (W9).
    Upheld(GenerationId),
    /// From version 10 on. These two voters are to give the parts that they will find if the attempt commits at this time,
    /// as soon as they have a certificate for it (W14). It goes ahead of the share, or behind a proposal to commit.
    AskEarly {
        at: Timestamp,
        pair: Pair,
    },
    /// From version 11 on. As `Abstains`, but the sender does not hear these voters, so they have proved no rows to it (W7).
    AbstainsWithout(GenerationId, Box<Nodes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToProposer {
    Vote(Timestamp),
    /// No vote, because of a fence or a promise. Ids above this time may fare better.
    Late(Timestamp),
    /// No vote, for lack of room: in the queue for this key, or in the whole node.
    Busy(Option<Box<Key>>),
    Promise {
        ballot: Ballot,
        vote: Option<Timestamp>,
        accepted: Option<(Ballot, Decision)>,
    },
    Accepted(Ballot, Decision),
    Outbid(Ballot),
    Known(Decision),
    /// Forgotten or retired: either applied in all its ranges, or never to commit (R13).
    /// Ids above this time may fare better.
    Gone(Timestamp),
    /// Whether the sender is sure that it has not fenced the attempt's scans or reads. One that withdraws a read says no unasked.
    Confirmed(bool),
    /// Since version 8. The sender will give no part (W2).
    Abstains,
    /// Since version 8. The sender has evaluated and applied the share, and no longer has its part (W2).
    Applied(Ruling),
    /// Since version 8. The sender may be slow to give its part, so it must be neither delegate nor seconder.
    Declines,
    /// Since version 8. What the sender will find if the attempt commits at its own time (W4).
    Forecast(Box<(Part, Results)>),
    /// Only from a node to itself. The other holders have been sent its notices of all that conflicts with the attempt (W4).
    RivalsAnnounced,
    /// As [`Message::Evaluated`], from a replica that may contradict but not second (W6).
    SecondhandPart(Box<(Part, Results)>),
    /// The same for `Applied`.
    SecondhandRuling(Ruling),
    /// It overtakes a [`Message::Evaluated`] that has to wait.
    Digest(Box<Digest>),
    /// From version 10 on. It stands for the sender's [`Message::Evaluated`] if the attempt commits at this time (W14).
    EarlyPart(Box<(Timestamp, Part, Results)>),
    /// From version 10 on. The sender had not fenced this read of one range when it took its rows (Q6).
    Unfenced,
    /// From version 11 on. See [`ToShare::AbstainsWithout`].
    AbstainsWithout(Box<Nodes>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToRange {
    /// From a replica that has just started, with a nonce.
    Recollect(u64),
    Recollected(u64, Box<Memory>),
    Subscribe {
        span: Span,
        nonce: u64,
    },
    /// Stands for every notice so far.
    Subscribed {
        nonce: u64,
        progress: Arc<Progress>,
        notices: Vec<Notice>,
    },
    Notice(Notice),
    Progress(Arc<Progress>),
    WantBlock(Box<BlockRequest>),
    /// The answer to the request with this nonce.
    Block(u64, Option<Box<(BlockCursor, Block)>>),
    WantCopy(Box<CopyRequest>),
    Piece {
        copy: CopyId,
        index: u64,
        piece: Box<Piece>,
        pace: Pace,
    },
    Pull(CopyId, Pull),
    /// From either end: the copy does not go on.
    NoCopy(CopyId),
    /// The same, because the receiver is too slow for the range's writers.
    Outrun(CopyId),
    /// The same, from a source that may give a part instead.
    Holes(CopyId, Box<Offer>),
    /// The sender has long not heard the learner of the move that began in this epoch.
    LearnerSilent(Epoch),
    /// To a replica in quarantine: the sender has refused a request for want of voters.
    Needed,
    /// Goes ahead of each report of floors.
    Checks(Arc<NarrowChecklist>),
    /// The recipient answers with those of them of which it knows more.
    Disputes(Vec<Dispute>),
    /// It takes the place of `Checks` from version 9 on.
    WideChecks(Arc<Checklist>),
    /// The sender reads this key, or the outcome that is listed at it, and needs a second witness (W8). Like an echo, it
    /// comes behind every notice that has left.
    WantRow(u64, Box<Key>),
    /// For the read with this nonce: the hash of the row, and whether the sender is a witness. `None` if it cannot say.
    Row(u64, Option<(u64, bool)>),
    /// The sender is convicted, and asks under this nonce whether these values and listed outcomes add up here (W12).
    WantProof(u64, Box<[Span]>),
    Proof(u64, Opinion),
    /// To a learner: the sender has marked its change log up to this time (C4). From cluster version 10 on.
    Marked(Timestamp),
    /// Goes ahead of a report of floors: for more attempts, the timestamp and a hash of their sums in order (W11). From cluster
    /// version 10 on.
    Sums(Arc<[(Timestamp, u64)]>),
}

/// A replica's answer to a convicted fellow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Opinion {
    NotCurrent,
    Proving,
    /// It is convicted too.
    Failed,
    Passed,
}

/// The rows that a source could give as a patch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    /// It has all others.
    pub gaps: Vec<Span>,
    pub rows: Frontier,
}

/// What a source says of a copy's speed, so that the receiver can tell a slow source from a busy one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    /// The copies that share a link with this one, at the busier end.
    pub copies: u32,
    /// The rate limit held the last rows back.
    pub limited: bool,
}

/// How far the receiver of a copy has come.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pull {
    /// The pieces that have come in order.
    pub received: u64,
    /// The chunks and tails that wait for its disk.
    pub staging: u32,
    /// The copies that its node is taking and giving.
    pub copies: u32,
    /// It has waited long for the next piece.
    pub resend: bool,
}

/// All that binds a replica, as far as it concerns the one that asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Memory {
    pub progress: Progress,
    pub fences: Fences,
    pub witnessed: Timestamp,
    /// `Some` while it is recollecting too.
    pub prior_timestamps: Option<PriorTimestamps>,
    pub trust: Trust,
    pub stances: Vec<(ShareId, Stance)>,
    /// Those of the undecided attempts that it has voted for, as far as there is room.
    pub bodies: Vec<Share>,
}

/// Where a replica stands on one attempt.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stance {
    pub vote: Option<Vote>,
    pub promised: Ballot,
    pub accepted: Option<(Ballot, Decision)>,
    pub decision: Option<Decision>,
    pub applied: bool,
    /// The other ranges may have forgotten their parts, on the word of the replica that asks.
    pub ruling: Option<Ruling>,
}

/// Something that a replica has made durable. Notices leave in the order of its journal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Notice {
    /// From now on it votes above `at` for whatever conflicts with the attempt.
    Witnessed { id: ShareId, at: Timestamp, voted: bool },
    /// It casts no more votes for what the fence shuts out.
    Fenced { generation: GenerationId, fence: Fence },
}

/// A replica's durable floors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// What can commit below these is applied here, and on a quorum of its other ranges.
    pub reached: Floors,
    /// A quorum has reached these, and the records below them are dropped. Within `reached`.
    pub forgotten: Floors,
    /// Some replica has forgotten these. Whoever has not reached them is behind.
    pub gone: Floors,
    /// It votes above this, whatever the keys.
    pub votes_above: Timestamp,
    pub halt: Halt,
}

/// When a range was last found to be in doubt, and up to when an operator has accepted that. Both only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    pub raised: Timestamp,
    pub lifted: Timestamp,
}

impl Halt {
    pub fn is_on(self) -> bool {
        self.raised > self.lifted
    }

    pub fn join(self, other: Self) -> Self {
        Self { raised: self.raised.max(other.raised), lifted: self.lifted.max(other.lifted) }
    }
}

/// Attempts in timestamp order. They take a replica that has reached `from`,
/// and has replayed the earlier blocks with the same `from`, to `to`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub from: Floors,
    pub to: Floors,
    /// What the replica must have reached before it may forget `to` on the sender's word. `None` if it never may.
    pub basis: Option<Floors>,
    /// How many blocks of its run come before it.
    pub place: u64,
    pub effects: Vec<Effect>,
}

impl Block {
    pub fn weight(&self) -> usize {
        self.effects.iter().map(Effect::weight).sum()
    }
}

/// Asks for the next block of the backlog that the sender needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BlockRequest {
    pub nonce: u64,
    pub span: Span,
    pub reached: Floors,
    /// The last block that the sender has replayed.
    pub after: Option<BlockCursor>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockCursor {
    Spilled(IncarnationId, BlockId),
    /// In a run that was made from memory, and is known by a nonce.
    Remembered(u64, usize),
}

/// Says what the receiver has applied, all of which the source must have applied too (H6).
#[derive(Clone, Debug)]
pub struct CopyRequest {
    pub copy: CopyId,
    pub span: Span,
    pub reached: Floors,
    pub applied: Vec<ShareId>,
    pub wants_bookmarks: bool,
    /// The receiver has the rows up to here.
    pub from: Option<Bookmark>,
    /// For a half or a patch: the keys in it to which the receiver remembers adding (Q4).
    pub named: Vec<Key>,
}

impl Serialize for CopyRequest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { copy, span, reached, applied, wants_bookmarks, from, named } = self;
        (copy, span, reached, applied, Widened::new(*wants_bookmarks, named), from).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CopyRequest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (copy, span, reached, applied, widened, from) = Deserialize::deserialize(deserializer)?;
        let (wants_bookmarks, named) = Widened::split(widened);
        Ok(Self { copy, span, reached, applied, wants_bookmarks, from, named })
    }
}

/// The pieces so far amount to the rows before the cursor, as they were when the source had applied just this.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bookmark {
    pub cursor: Opaque,
    pub range: Arc<Range>,
    pub reached: Floors,
    pub applied: Vec<ShareId>,
    /// The floors do not show whether the rows were stale.
    pub rows: Frontier,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    /// About how many bytes the rows take of the source's disk.
    Estimate(u64),
    /// Some bytes of a chunk of rows, and whether they are its last.
    Rows(Opaque, bool),
    Tail(Vec<Writes>),
    /// The effects that are in the rows and not yet forgotten.
    Remembered(Vec<Effect>),
    End(Box<History>),
    Bookmark(Box<Bookmark>),
    /// Just before the end: the rows that the receiver named, as they are in the copy. It cannot read what it has staged.
    Named(BTreeMap<Key, Option<Row>>),
    /// Just before the end: some of the source's own rows are second-hand (W5).
    Secondhand,
    /// At the start, and again just before the end (W10).
    Deletions(Box<Deletions>),
    /// Just before the end: what the source has resolved, which the floors of an idle range do not show (W10).
    Resolved(OwnRows),
    /// At the start, and those of later writes just before the end, in as many parts as they need (W10).
    Preimages(Box<Preimages>),
    /// Just before the end: what attempts that were stuck have written, which the source has since forgotten (C4).
    LateEffects(Vec<(ShareId, Writes)>),
    /// The copy is long, so its learner needs no shares until the pass has ended.
    StandAside,
    /// Only after that.
    PassEnded,
    /// Some of the tail. These count as remembered too, until the source has forgotten them, as it has these floors.
    Effects(Vec<Effect>, Floors),
}

/// What the rows of a copy amount to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub range: Arc<Range>,
    pub progress: Progress,
    /// It falls short of the range's retired generations only in a patch from a straggler.
    pub rows: Frontier,
    pub missed: Missed,
}

impl Piece {
    pub fn weight(&self) -> usize {
        match self {
            Piece::Estimate(_) | Piece::End(_) | Piece::Named(_) | Piece::Secondhand | Piece::Resolved(_) => {
                0
            }
            Piece::StandAside | Piece::PassEnded => 0,
            Piece::Deletions(deletions) => deletions.weight(),
            Piece::Preimages(preimages) => preimages.weight(),
            Piece::Bookmark(bookmark) => size_of_val(&bookmark.applied[..]),
            Piece::Rows(rows, _) => rows.len(),
            Piece::Tail(tail) => tail.iter().map(Writes::weight).sum(),
            Piece::LateEffects(late) => late.iter().map(|(_, writes)| writes.weight()).sum(),
            Piece::Remembered(effects) | Piece::Effects(effects, _) => {
                effects.iter().map(Effect::weight).sum()
            }
        }
    }
}

impl Message {
    /// It is queued itself, or means the same before and after the replicas have taken what is.
    #[inline(always)]
    pub fn may_pass_the_lanes(&self) -> bool {
        use Message::*;
        matches!(self, Share(..) | Range(..) | Echo(_) | Proposer(..) | Evaluated(..) | Probe(_) | Lag(..))
            || matches!(self, AskDelay | Delay(_) | Forward(_) | Forwarded(..) | Snapshot(..))
    }
}
