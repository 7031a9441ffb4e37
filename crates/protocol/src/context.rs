//! What all parts of a member share: the map, the time, and the ways out.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use slotmap::{DefaultKey, Key as _, KeyData, SlotMap};

use crate::attempt::{Ballot, Share, ShareId};
use crate::boot::Chain;
use crate::clock::Clock;
use crate::coordinator::CallId;
use crate::disk::{BlockId, ReadId};
use crate::journal::{Fact, Journal};
use crate::link::{Haste, Link};
use crate::map::{Change, Delta, Map};
use crate::message::Message;
use crate::replica::{Litter, SlotId};
use crate::report::{Counters, Event};
use crate::{
    BootId, Cell, Config, HashMap, Instant, Limits, NodeId, Now, Output, Position, RangeId, Row, Timestamp,
    Timing,
};

const NUDGES_PER_ROUND_TRIP: usize = 512;

pub(crate) struct Context {
    pub me: NodeId,
    pub boot: BootId,
    pub chain: Chain,
    pub timing: Timing,
    pub limits: Limits,
    pub map: Map,
    pub clock: Clock,
    pub started_at: Instant,
    /// When this node last missed a letter, or one of its replicas fell behind.
    pub disturbed_at: Instant,
    /// Counts turns, from 1.
    pub turn: u64,
    pub random: fastrand::Rng,
    pub counters: Counters,

    pub journal: Journal,
    pub links: HashMap<NodeId, Link>,
    /// The links that have a letter due.
    pub correspondents: Vec<NodeId>,
    /// Links whose messages can wait: until when, and how many letters each had sent by then.
    pub dawdlers: VecDeque<(Instant, NodeId, u64)>,
    /// Messages from this node to itself.
    pub loopback: VecDeque<Message>,
    pub errands: Vec<Errand>,
    pub timers: BinaryHeap<Reverse<(Instant, Timer)>>,
    pub loads: Vec<(ReadId, Cell)>,
    reads: SlotMap<DefaultKey, (RangeId, Reading)>,
    pub output: Output,

    /// Replicas to wake when the store has come further, and when an echo arrives.
    pub awaiting_store: Vec<RangeId>,
    pub awaiting_echo: Vec<RangeId>,

    // What the replicas have in common.
    /// The highest timestamp witnessed, and the highest from before this start, which counts for every cell.
    pub witnessed: Timestamp,
    pub witnessed_before_start: Timestamp,

    pub record_bytes: usize,
    pub litter: Litter,
    pub next_block: BlockId,
    pub spilled_bytes: u64,
    /// When the rate limit lets the next piece of any copy go.
    pub copy_pace: Instant,
    /// When any replica that lacks many bodies may next ask for some.
    pub fetch_pace: Instant,

    /// Many replicas are replaying blocks, so other nodes will answer clients sooner.
    pub catching_up_until: Instant,
    pub block_permits: Permits,
    pub copy_permits: Permits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Call(CallId),
    Replica(RangeId),
    Amend,
    Compare,
    Plan,
    News,
    Gossip,
}

/// What one part needs of another part of its own node.
pub(crate) enum Errand {
    /// Get the attempt decided, above this ballot.
    Recover(Arc<Share>, Ballot),
    Amend(Change),
    /// The system range has applied this.
    Adopt(Arc<Delta>),
    /// An attempt of this coordinator will come as an effect, so its replica here has no results for it.
    Unevaluated(ShareId),
    /// A read without consensus has its answer, which holds at this time.
    Read(CallId, Option<Row>, Timestamp),
}

/// Why a replica asked the disk for something.
pub(crate) enum Reading {
    Load(SlotId),
    Scan(ShareId),
    PageEnd,
    Block { asker: NodeId, nonce: u64, block: BlockId },
}

/// Bounds how many replicas do something at once. A permit is given back by dropping it.
#[derive(Default)]
pub(crate) struct Permits(Arc<()>);

pub(crate) struct Permit(#[expect(dead_code, reason = "it counts by existing")] Arc<()>);

impl Permits {
    pub fn taken(&self) -> usize {
        Arc::strong_count(&self.0) - 1
    }

    pub fn take(&self, limit: usize) -> Option<Permit> {
        (self.taken() < limit).then(|| Permit(self.0.clone()))
    }
}

impl Context {
    pub fn new(config: &Config, me: NodeId, map: Map, mut random: fastrand::Rng, now: Now) -> Self {
        Self {
            me,
            boot: BootId(random.u32(..)),
            chain: Chain::default(),
            timing: config.timing.clone(),
            limits: config.limits.clone(),
            map,
            clock: Clock::new(now),
            started_at: now.monotonic,
            disturbed_at: now.monotonic,
            turn: 1,
            random,
            counters: Counters::default(),
            journal: Journal::default(),
            links: HashMap::default(),
            correspondents: Vec::new(),
            dawdlers: VecDeque::new(),
            loopback: VecDeque::new(),
            errands: Vec::new(),
            timers: BinaryHeap::new(),
            loads: Vec::new(),
            reads: SlotMap::new(),
            output: Output::default(),
            awaiting_store: Vec::new(),
            awaiting_echo: Vec::new(),
            witnessed: Timestamp::default(),
            witnessed_before_start: Timestamp::default(),

            record_bytes: 0,
            litter: Litter::default(),
            next_block: BlockId::default(),
            spilled_bytes: 0,
            copy_pace: Instant::default(),
            fetch_pace: Instant::default(),
            catching_up_until: Instant::default(),
            block_permits: Permits::default(),
            copy_permits: Permits::default(),
        }
    }

    pub fn now(&self) -> Instant {
        self.clock.monotonic()
    }

    pub fn count(&mut self, event: Event) {
        self.counters.count(event);
    }

    pub fn wake(&mut self, at: Instant, timer: Timer) {
        self.timers.push(Reverse((at, timer)));
    }

    /// Between a half and the whole of `duration`.
    pub fn jitter(&mut self, duration: Duration) -> Duration {
        duration * self.random.u32(512..=1024) / 1024
    }

    pub fn write(&mut self, fact: Fact) -> Position {
        self.journal.write(self.clock.monotonic(), fact)
    }

    pub fn begin_read(&mut self, range: RangeId, reading: Reading) -> ReadId {
        ReadId(self.reads.insert((range, reading)).data().as_ffi())
    }

    pub fn end_read(&mut self, id: ReadId) -> (RangeId, Reading) {
        self.reads.remove(KeyData::from_ffi(id.0).into()).expect("each read completes once")
    }

    /// The disk is keeping up, so this node's replicas can be relied on for results.
    pub fn disk_is_prompt(&self) -> bool {
        self.journal.syncing_since().is_none_or(|since| self.now() - since < self.timing.quiet / 2)
    }

    /// Whatever the node took on now would pile up, and flood its peers when the disk came back.
    /// It had better seem dead, and catch up later.
    pub fn disk_has_stalled(&self) -> bool {
        let patience = self.timing.straggler.max(self.timing.quiet * 16);
        self.journal.syncing_since().is_some_and(|since| self.now() - since >= patience)
            || self.journal.pending_bytes > 2 * self.limits.unstored_bytes.max(4 << 20)
    }

    /// Catching up goes no faster than this allows, or a slow disk would be given enough to stall.
    pub fn disk_is_busy(&self) -> bool {
        self.journal.pending_bytes > self.limits.unstored_bytes / 16
    }

    pub fn disk_is_swamped(&self) -> bool {
        self.journal.pending_bytes > self.limits.unstored_bytes
    }
}

/// Sending.
impl Context {
    pub fn send(&mut self, to: NodeId, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else if let Some(link) = self.write_to(to) {
            link.outbox.push(message);
        }
    }

    /// A message that can wait rides on the next letter, if one leaves soon. Either way it keeps its
    /// place in the order.
    pub fn send_with(&mut self, haste: Haste, to: NodeId, message: Message) {
        if haste == Haste::Now || to == self.me {
            return self.send(to, message);
        }
        let Some(link) = Self::open(&mut self.links, &self.map, to) else { return };
        if link.outbox.is_empty() {
            self.dawdlers.push_back((self.clock.monotonic() + self.timing.lazy_sync, to, link.sent));
        }
        link.outbox.push(message);
    }

    /// Has letters leave for the messages that have waited long enough.
    pub fn hurry_dawdlers(&mut self) {
        while let Some(&(due, node, sent)) = self.dawdlers.front() {
            let waits = self.links.get(&node).is_some_and(|link| link.sent == sent && !link.due);
            if waits && self.now() < due {
                return;
            } else if waits {
                self.write_to(node);
            }
            self.dawdlers.pop_front();
        }
    }

    /// Sends once all that is journaled so far is synced, and starts that sync.
    pub fn promise(&mut self, to: NodeId, message: Message) {
        self.journal.hurry();
        self.send_when_synced(Haste::Now, to, message);
    }

    pub fn send_when_synced(&mut self, haste: Haste, to: NodeId, message: Message) {
        if let Some(message) = self.journal.hold(haste, to, message) {
            self.send_with(haste, to, message);
        }
    }

    /// Has a letter leave for the peer this turn, unless the peer is no longer a member.
    pub fn write_to(&mut self, node: NodeId) -> Option<&mut Link> {
        let link = Self::open(&mut self.links, &self.map, node)?;
        if !std::mem::replace(&mut link.due, true) {
            self.correspondents.push(node);
        }
        Some(link)
    }

    fn open<'a>(links: &'a mut HashMap<NodeId, Link>, map: &Map, node: NodeId) -> Option<&'a mut Link> {
        use std::collections::hash_map::Entry;
        Some(match links.entry(node) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let address = map.member(node).filter(|_| map.is_present(node))?.profile.peer_address.clone();
                entry.insert(Link { address, ..Link::default() })
            }
        })
    }
}

/// Liveness. All of it is guesswork, and none of it decides an answer.
impl Context {
    /// Has this turn's letter to the peer carry a probe.
    pub fn probe(&mut self, node: NodeId) {
        if let Some(link) = (node != self.me).then(|| self.write_to(node)).flatten() {
            link.probe_due = true;
        }
    }

    /// Probes a peer that something is waiting for, less and less often while it is silent.
    pub fn suspect(&mut self, node: NodeId) {
        let now = self.now();
        let rested = |link: &Link| {
            let pause = (link.silence(now) / 8).min(self.timing.fence).max(self.timing.quiet / 2);
            link.probed_at.is_none_or(|at| now - at >= pause)
        };
        if self.links.get(&node).is_none_or(rested) {
            self.probe(node);
        }
    }

    pub fn silence(&self, node: NodeId) -> Duration {
        match self.links.get(&node) {
            Some(link) if link.disconnected => Duration::MAX,
            Some(link) => link.silence(self.now()),
            None if self.map.is_present(node) => Duration::ZERO,
            None => Duration::MAX,
        }
    }

    /// Not worth waiting for. A peer that is far away, or busy, is allowed what it took last time.
    pub fn is_quiet(&self, node: NodeId) -> bool {
        let usual = self.round_trip(node) * 2;
        self.silence(node) >= usual.min(self.timing.straggler).max(self.timing.quiet / 2)
    }

    /// Not worth starting an attempt that needs it.
    pub fn is_absent(&self, node: NodeId) -> bool {
        self.silence(node) >= (self.timing.quiet * 5).min(self.timing.straggler) && self.is_quiet(node)
    }

    /// Whatever the peer says next comes behind all that it said while this node was away.
    pub fn has_piled_up(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| link.echoed < link.piled_until)
    }

    /// Not worth counting on.
    pub fn is_down(&self, node: NodeId) -> bool {
        self.silence(node) >= self.timing.straggler.max(self.timing.quiet)
    }

    /// Counts a nudge against what the peer is sent in one round trip, and says whether it may go.
    /// The slower a peer answers, the less it is asked, so asking cannot be what keeps it slow.
    pub fn may_nudge(&mut self, node: NodeId) -> bool {
        let (now, quiet) = (self.now(), self.timing.quiet);
        let Some(Link { nudges: (count, since), round_trip, .. }) = self.links.get_mut(&node) else {
            return true;
        };
        if now - *since >= (*round_trip).min(self.timing.request).max(quiet / 2) {
            (*count, *since) = (0, now);
        }
        *count += 1;
        *count <= NUDGES_PER_ROUND_TRIP
    }

    /// The time that the peer's last echo took.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.links.get(&node).map_or(Duration::ZERO, |link| link.round_trip)
    }

    pub fn is_far(&self, node: NodeId) -> bool {
        self.round_trip(node) >= self.timing.quiet
    }

    /// The same, or longer if the next has already taken longer.
    pub fn delay(&self, node: NodeId) -> Duration {
        let unanswered_since = self.links.get(&node).and_then(|link| link.unanswered_since);
        self.round_trip(node).max(self.now() - unanswered_since.unwrap_or(self.now()))
    }

    /// Whether a message about something that began at this time may have gone missing.
    pub fn is_disturbed_since(&self, time: Instant) -> bool {
        time <= self.disturbed_at + self.timing.quiet
    }

    /// Whether the node has been started again since this boot.
    pub fn has_restarted(&self, node: NodeId, boot: BootId) -> bool {
        let sighting = || Some(self.links.get(&node)?.sighting?.0.boot);
        (if node == self.me { Some(self.boot) } else { sighting() }).is_some_and(|latest| latest != boot)
    }

    /// How many of the nodes come before this one and are not quiet. Staggers what any may do.
    pub fn rank(&mut self, nodes: &[NodeId]) -> u32 {
        let me = self.me;
        let before = nodes.iter().take_while(|&&node| node != me);
        before.clone().for_each(|&node| self.suspect(node));
        before.filter(|&&node| !self.is_quiet(node)).count() as u32
    }
}
