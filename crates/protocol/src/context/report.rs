//! What a node can say about itself, to operators and to tests.

use std::collections::BTreeMap;
use std::time::Duration;

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};
use tessera_map::{Address, Cause};
use tessera_model::{
    AttemptId, GenerationId, IncarnationId, Key, NodeId, RangeId, RequestId, Span, Timestamp, Value,
};

use crate::format::dispute::Dispute;
use crate::{Shelved, Trust};

/// Things that are counted. The simulator fails a campaign in which one of them never happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    FastPath,
    SlowPath,
    /// A coordinator has left a committed attempt to a delegate in each range.
    Delegated,
    /// It has then had to write to all holders after all.
    DelegatesBypassed,
    /// It has answered a write after one round trip, since the second part came with a vote.
    SecondedByForecast,
    /// It has used a part that a replica gave ahead of the decision.
    EarlyPart,
    /// A replica has stopped waiting for a delegate.
    DelegationCalledOff,
    Read,
    Retried,
    /// A call waited for the attempt of another with the same id.
    Joined,
    /// An attempt began for several requests.
    Bundle,
    /// One of those requests.
    Rider,
    /// It then needed an attempt of its own.
    RiderRetried,
    /// A bundle whose riders share only the range of a busy key.
    Star,
    /// A request has gone to a gatherer of its hot key.
    Forwarded,
    /// The node that took it has then coordinated it after all.
    TakenBack,
    ScanWidened,
    /// A coordinator has dropped scanned rows that its answer has no room for.
    PageTrimmed,
    ScanFenced,
    ScanUnconfirmed,
    NotAdmitted,
    /// A request has waited in the line of a range or a key.
    Waited,
    CallStalled,
    VoteRefused,
    RecoveryStarted,
    RecoveredCommit,
    InvalidByBallot,
    InvalidAsGone,
    Applied,
    BodyFetched,
    StreamBroken,
    FloorWithExceptions,
    Forgotten,
    FellBehind,
    BlockSpilled,
    BlockReplayed,
    MissedGeneration,
    CopyInstalled,
    HalfInstalled,
    LostRowsReplaced,
    CopyAbandoned,
    NoRoomForCopy,
    StaleRowsDropped,
    /// The node has had leave to delete its old files, whether or not it had any.
    OldFilesFreed,
    /// It goes on without the rows that its tail has, or else is given up.
    CopyOutrun,
    SlowSourceLeft,
    GenerationRetired,
    MoveTurnedBack,
    MapLeapt,
    Checkpoint,
    RecordRewritten,
    /// A page of the periodic comparison of all rows.
    PageCompared,
    HotKeyCompared,
    RollbackFound,
    VoteRecollected,
    AnswerDiscounted,
    RangeHalted,
    /// Two replicas have different decisions for one attempt, which only a lost promise can cause.
    Contradiction,
    /// A tally was ready while an attempt that it conflicts with stood ahead of it.
    TallyPassed,
    TallyReplayed,
    /// The receiver of a half or a patch has added a tally of its own to its source's row.
    TallyOverPart,
    /// A tally was replayed where the rows are lost, so only a copy can bring them back.
    TallyInHole,
    /// A row could not take a tally that another replica has applied, so one of the two has gone wrong.
    TallyMisfit,
    /// A copy has gone on from a bookmark, and has sent a row that tallies had added to since.
    TalliedRowResent,
    /// A read of one cell went by consensus because of tallies.
    ReadTurnedDown,
    ReadWithdrawn,
    /// A peer has read or written something else for an attempt.
    ChecksDiffer,
    /// A replica here has been found wrong, and takes a copy.
    Outvoted,
    /// Some of a replica's rows do not add up to their seals.
    ProofFailed,
    /// They were equal to a fellow's all the same, or an operator has kept them.
    SealedAnew,
    /// An operator has given a replica rows with which it adds up.
    Mended,
    /// The lanes have run side by side.
    TurnForked,
    /// A replica has taken a message meanwhile.
    TakenInLane,
    /// A message had to wait until they had joined.
    LeftByLane,
}

#[derive(Clone, Debug)]
pub struct Counters([u64; Event::COUNT]);

impl Default for Counters {
    fn default() -> Self {
        Self([0; Event::COUNT])
    }
}

impl Counters {
    pub(crate) fn count(&mut self, event: Event) {
        self.0[event as usize] += 1;
    }

    pub(crate) fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, more)| *count += more);
    }

    pub fn get(&self, event: Event) -> u64 {
        self.0[event as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Event, u64)> {
        Event::iter().zip(self.0)
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    /// `None` until the node has a place in a cluster.
    pub id: Option<NodeId>,
    /// The label by which an operator names this incarnation of a member, and so the disk that it runs on.
    pub incarnation: Option<IncarnationId>,
    /// How long ago that incarnation had replayed its disk.
    pub age: Duration,
    /// It takes requests, and its peers have vouched for its disk in every range in which it votes.
    pub serving: bool,
    /// It is serving, or would be but for ranges in which too few peers are up to vouch for it.
    pub available: bool,
    /// It has lost its disk or the rows of a range, and they are not yet replaced.
    pub refilling: bool,
    /// It has yet to catch up with some range in which it votes, so that range cannot do without another replica.
    pub behind: bool,
    /// Its disk takes no writes for now, so it refuses every call, and its peers do without it.
    pub stalled: bool,
    /// It has an empty disk, and waits for a place.
    pub candidate: bool,
    /// The latest disk that it has set aside, of those that can still come back.
    pub shelved: Option<Shelved>,
    /// It would take that disk back now, at an operator's word.
    pub may_reinstate: bool,
    /// The peers whose maps have forked from its own. It does nothing while it hears from any.
    pub forked: Vec<NodeId>,
    /// The client addresses of peers that have moved, until the map has them.
    pub unlisted_addresses: Vec<Address>,
    pub counters: Counters,
    pub requests: usize,
    /// How many more wait for room.
    pub waiting: BTreeMap<Limit, usize>,
    /// The keys that those and the requests under way use most, each with about how many do.
    pub hot_keys: Vec<(Key, usize)>,
    pub records: usize,
    pub record_bytes: usize,
    /// Peers that owe an answer, and for how long they have.
    pub quiet: Vec<(NodeId, Duration)>,
    /// `None` until it has heard a clock of another failure domain.
    pub clock: Option<ClockReport>,
    pub comparison: ComparisonReport,
    pub cpu: CpuReport,
    pub ranges: Vec<RangeReport>,
}

impl Report {
    /// With the limits for which none wait.
    pub fn waiting_by_limit(&self) -> impl Iterator<Item = (Limit, usize)> {
        Limit::iter().map(|limit| (limit, self.waiting.get(&limit).copied().unwrap_or(0)))
    }
}

/// What keeps a request from beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Limit {
    /// The node that it was sent to has as many under way as it can carry.
    Node,
    /// The replicas of one of its ranges are behind.
    Range,
    /// Earlier writers of one of its keys wait for each other.
    Key,
    /// Calls get no answer at one of its ranges or keys.
    Stall,
}

/// The kinds of work that get the processor time which short transactions leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Chore {
    /// Of the blocks that a replica has missed.
    Replay,
    /// Serving those.
    Blocks,
    /// Telling a peer that has come back all that a replica remembers.
    Summaries,
    Copy,
    Comparison,
    Proof,
    /// For the archive.
    Base,
    /// One that reads much.
    Scan,
}

#[derive(Clone, Debug, Default)]
pub struct CpuReport {
    /// Transactions have waited long for some seconds, so other work gets only its least share.
    pub is_full: bool,
    /// What each hop of a transaction has waited here in those seconds.
    pub wait: Duration,
    pub held_back: Vec<Chore>,
    /// What each chore has been charged since the node started.
    pub spent: Vec<(Chore, Duration)>,
}

/// How far the periodic comparison of the node's rows has come.
#[derive(Clone, Copy, Debug, Default)]
pub struct ComparisonReport {
    /// The longest that any of them has gone without agreeing with a majority.
    pub age: Duration,
    pub is_overdue: bool,
}

/// One moment, told in three ways.
#[derive(Clone, Copy, Debug)]
pub struct ClockReport {
    /// By this node's wall clock.
    pub own: Timestamp,
    /// By the vote of the failure domains.
    pub median: Timestamp,
    /// By the timestamps that it issues, which are ahead for a while if most clocks once were.
    pub timestamps: Timestamp,
}

/// One replica's view of its range.
#[derive(Clone, Debug)]
pub struct RangeReport {
    pub range: RangeId,
    pub condition: Condition,
    /// It has missed no generation, and has all the range's rows but those that its store has lost.
    pub is_filled_but_for_holes: bool,
    /// It has rows from another replica that two witnesses have yet to bear out (W5).
    pub is_secondhand: bool,
    /// While it is unfilled in a merge, the half whose rows it does have.
    pub filled_half: Option<GenerationId>,
    /// While it is unfilled, the keys whose rows it has as of some earlier time. They may still patch another's holes.
    pub stale_rows: Vec<Span>,
    /// The absent holders that it waits for, because it cannot prove that its disk is not old.
    pub awaited: Vec<NodeId>,
    /// The doubt about its disk that keeps it from voting, whether or not its witnesses are absent.
    pub doubt: Option<Trust>,
    /// It has a committed attempt that waits for a part which another range has lost.
    pub has_orphans: bool,
    /// The latest attempts on which its range's replicas have differed.
    pub disputes: Vec<Dispute>,
    /// The stretches of values and of listed outcomes for which it is convicted (W12).
    pub broken: Vec<Span>,
    /// While they keep the range halted: what it has at their keys.
    pub disputed_rows: Vec<DisputedRow>,
    pub records: usize,
    /// Attempts applied since the node started or the range took this shape.
    pub applied: u64,
    /// A copy that this node is taking.
    pub copy: Option<CopyProgress>,
    /// Why it cannot catch up, if it has tried and failed.
    pub failure: Option<Cause>,
    /// What keeps the range's move, split or merge from its next step.
    pub waits_for: Option<Obstacle>,
}

#[derive(Clone, Debug)]
pub struct DisputedRow {
    pub key: Key,
    /// Its beginning.
    pub value: Option<Value>,
    /// The replica is behind.
    pub is_stale: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// The range may have lost writes to an old disk, and waits for an operator.
    Halted,
    /// The range's replicas differ, and no majority shows which is right. It waits for one, or for an operator.
    Disputed,
    /// Waiting for its peers to vouch for its disk. Neither votes nor answers.
    Unvouched,
    /// Needs a copy before it can execute.
    Unfilled,
    /// Needs a copy because its store has lost rows, or it was outvoted. It still votes.
    Damaged,
    /// Replaying what its peers have forgotten.
    Behind,
    Current,
}

#[derive(Clone, Debug)]
pub struct CopyProgress {
    pub source: NodeId,
    pub bytes: u64,
    pub bytes_expected: u64,
    pub elapsed: Duration,
    /// The writes that have followed the rows so far.
    pub tail_bytes: u64,
    pub bottleneck: Bottleneck,
}

/// What a copy has mostly waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    /// The receiver's, as far as payments leave room on it.
    Disk,
    RateLimit,
    /// The source's disk, or the link from it.
    Source,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// The learner is being filled.
    Copy(NodeId),
    /// This node's disk lacks so many bytes for its copy.
    Room(NodeId, u64),
    /// Too few replicas of the generation answer. These do not.
    Quorum(GenerationId, Vec<NodeId>),
    /// An attempt is unfinished.
    Attempt(AttemptId),
    /// These replicas have yet to finish the closing generation.
    Replicas(Vec<NodeId>),
    /// The next step is being written to the system range.
    Map,
}

/// An attempt that has been unfinished on a replica for some time.
#[derive(Clone, Debug)]
pub struct Stuck {
    pub attempt: AttemptId,
    pub request: Option<RequestId>,
    /// Those of a bundle's other riders.
    pub more_requests: Vec<RequestId>,
    pub range: RangeId,
    pub keys: Vec<Key>,
    pub age: Duration,
    pub waits_for: Wait,
    /// The nodes it needs that do not answer.
    pub silent: Vec<NodeId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Wait {
    /// A quorum of each of these ranges, to decide it.
    Decision(Vec<RangeId>),
    /// This replica, to be filled or to catch up.
    CatchUp,
    /// A quorum of its own range, to witness its timestamp.
    Witnesses,
    /// A conflicting attempt that may be ordered before it.
    Attempt(AttemptId),
    Disk,
    /// The parts of these ranges.
    Parts(Vec<RangeId>),
    /// An operator, since another range has forgotten it without giving its part.
    LostPart,
    /// A quorum of each of these ranges, to apply it.
    Applied(Vec<RangeId>),
}
