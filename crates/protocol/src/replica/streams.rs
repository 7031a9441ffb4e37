//! How a replica comes to know all that might be ordered before an attempt (R5).
//!
//! Accord sends a list of dependencies with every attempt, which on a hot key grows with the square
//! of the attempts in flight. Here each voter instead streams a short notice of everything it
//! witnesses to the other holders, in the order of its journal, and they keep the bodies.
//!
//! Suppose a quorum has witnessed T's timestamp, and X conflicts and commits before it. X's timestamp
//! is no lower than a quorum's votes, so some replica both voted below T's timestamp and witnessed
//! it, and it can only have done so in that order. Its notice of X is therefore ahead of its notice
//! of T. So whoever has followed a quorum's streams up to T has a record of X: T is *certified*.
//!
//! A stream that misses a packet is broken, and begins again with a summary of the sender's records
//! and floors.

mod listener;

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;
use tessera_map::{Electorate, Generation, Seats};
use tessera_model::warm::warm;
use tessera_model::{Instant, NodeId, Timestamp};

pub(super) use self::listener::Listener;
use super::floors::FloorTracker;
use super::group::Group;
use crate::context::Context;
use crate::context::report::Event;
use crate::format::floor::{Fence, Fences};
use crate::format::message::{Notice, Progress};

/// A stream that is held up behind this many notices is cheaper to begin again.
const NOTICES_MAX: usize = 1 << 20;
/// So many bodies are cheaper to fetch than to wait for a block.
const FETCHES_FEW: usize = 32;

/// One for each holder. A replica hears itself as it hears the others, once its word is synced.
pub(super) struct Streams(Vec<Stream>);

struct Stream {
    node: NodeId,
    state: State,
    /// Notices that wait behind a vote for an attempt whose body is missing.
    notices: VecDeque<Notice>,
    /// The holder's fences, as far as its stream has been followed.
    fences: Fences,
    /// The nonce with which the holder last asked for this replica's stream.
    subscribed_with: u64,
    /// When it first used that nonce.
    subscribed_at: Option<Instant>,
}

enum State {
    Broken,
    Requested { nonce: u64, since: Instant, again_at: Instant },
    Live,
}

/// The timestamps that voters are known to have durably witnessed for one attempt.
#[derive(Default)]
pub(super) struct Witnesses(SmallVec<[Witness; 3]>);

/// Every record has room for three.
#[derive(Clone, Copy)]
#[repr(Rust, packed(4))]
struct Witness(NodeId, Timestamp);

impl Witnesses {
    /// Whether the replica has a record of everything that may be ordered before this timestamp.
    pub fn certify(&self, electorate: &Electorate, at: Timestamp) -> bool {
        let has_witnessed =
            |node| self.0.iter().any(|&Witness(witness, witnessed)| witness == node && witnessed >= at);
        electorate.quorum(has_witnessed)
    }

    /// Those that have witnessed a later timestamp.
    pub fn above(&self, at: Timestamp) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |&&Witness(_, witnessed)| witnessed > at).map(|witness| witness.0)
    }

    pub fn include(&self, node: NodeId) -> bool {
        self.0.iter().any(|witness| witness.0 == node)
    }

    pub fn discount(&mut self, node: NodeId) {
        self.0.retain(|witness| witness.0 != node);
    }

    fn add(&mut self, node: NodeId, at: Timestamp) {
        match self.0.iter_mut().find(|witness| witness.0 == node) {
            Some(witness) => witness.1 = at.max(witness.1),
            None => self.0.push(Witness(node, at)),
        }
    }
}

impl Stream {
    fn new(node: NodeId) -> Self {
        Self {
            node,
            state: State::Broken,
            notices: VecDeque::new(),
            fences: Fences::default(),
            subscribed_with: 0,
            subscribed_at: None,
        }
    }

    fn is_live(&self) -> bool {
        matches!(self.state, State::Live)
    }

    fn is_followed(&self) -> bool {
        self.is_live() && self.notices.is_empty()
    }

    fn line_up(&mut self, notice: Notice) {
        self.notices.push_back(notice);
        if self.notices.len() > NOTICES_MAX {
            self.break_off();
        }
    }

    fn break_off(&mut self) {
        self.state = State::Broken;
        self.notices = VecDeque::new();
    }
}

impl Streams {
    pub fn new(group: &Group) -> Self {
        Self(group.holders().iter().map(|&node| Stream::new(node)).collect())
    }

    pub fn warm(&self) {
        warm(&self.0[..]);
    }

    fn of(&self, node: NodeId) -> Option<&Stream> {
        self.0.iter().find(|stream| stream.node == node)
    }

    fn of_mut(&mut self, node: NodeId) -> Option<&mut Stream> {
        self.0.iter_mut().find(|stream| stream.node == node)
    }

    pub fn is_live(&self, node: NodeId) -> bool {
        self.of(node).is_some_and(Stream::is_live)
    }

    /// The holder's stream has been asked for in vain for so long.
    pub fn is_withheld(&self, context: &Context, node: NodeId, patience: Duration) -> bool {
        let state = self.of(node).map(|stream| &stream.state);
        matches!(state, Some(State::Requested { since, .. }) if context.now() - *since >= patience)
    }

    /// Everything that the holder has said is known here.
    pub fn is_followed(&self, node: NodeId) -> bool {
        self.of(node).is_some_and(Stream::is_followed)
    }

    /// The holder's stream is live, and if it waits for a body, that is probably on its way.
    pub fn is_flowing(&self, context: &Context, node: NodeId) -> bool {
        self.of(node).is_some_and(|stream| match stream.notices.front() {
            Some(Notice::Witnessed { id, .. }) => {
                context.clock.time() < id.attempt.time + context.timing.fresh_age()
            }
            Some(Notice::Fenced { .. }) | None => stream.is_live(),
        })
    }

    /// The node is a holder, and may have said more than is known here.
    pub fn lag_behind(&self, node: NodeId) -> bool {
        self.of(node).is_some_and(|stream| !stream.is_followed())
    }

    pub fn lack_many_bodies(&self) -> bool {
        self.0.iter().any(|stream| stream.notices.len() > FETCHES_FEW)
    }

    pub fn are_followed(&self) -> bool {
        self.0.iter().all(Stream::is_followed)
    }

    /// The holders whose streams are live. `None` if any is held up, or has yet to be asked for.
    pub fn settled(&self, group: &Group) -> Option<Seats> {
        let is_settled =
            |stream: &Stream| stream.notices.is_empty() && !matches!(stream.state, State::Broken);
        self.0.iter().all(is_settled).then(|| group.newest().those(|node| self.is_live(node)))
    }

    /// There is something to do about some stream, even if the range is idle.
    pub fn are_unsettled(&self, context: &Context) -> bool {
        self.0.iter().any(|stream| !stream.is_followed() && !context.is_down(stream.node))
    }

    /// Some stream waits for an attempt that its holder has finished, along with who knows how many more.
    pub fn are_out_of_reach(&self, floors: &FloorTracker) -> bool {
        self.0.iter().any(|stream| match stream.notices.front() {
            Some(&Notice::Witnessed { id, .. }) => {
                floors.report_of(stream.node).is_some_and(|report| report.reached.covers(id))
            }
            _ => false,
        })
    }

    /// It can certify nothing for lack of old bodies, whose effects a block will bring. None brings an attempt that is stuck.
    pub fn await_blocks(&self, context: &Context, group: &Group, floors: &FloorTracker) -> bool {
        let is_stuck = |stream: &Stream| match (stream.notices.front(), floors.report_of(stream.node)) {
            (Some(&Notice::Witnessed { id, .. }), Some(Progress { reached, .. })) => {
                id.attempt.time < reached.of(id.generation).bound && !reached.covers(id)
            }
            _ => false,
        };
        let is_far_back = |node| {
            self.of(node).is_some_and(|it| it.notices.len() > FETCHES_FEW) && !self.is_flowing(context, node)
        };
        !group.quorum(|node| !is_far_back(node)) && !self.0.iter().any(is_stuck)
    }

    /// The highest mark of one kind that the fences of a quorum have, as far as their streams are followed.
    pub fn fenced_by_quorum(
        &self,
        generation: &Generation,
        mark: fn(&Fence) -> Timestamp,
    ) -> Option<Timestamp> {
        let fence_of =
            |node| self.of(node).map(|stream| mark(&stream.fences.of(generation.id))).unwrap_or_default();
        let fenced = self.0.iter().map(|stream| fence_of(stream.node));
        fenced.filter(|&bound| generation.quorum(|node| fence_of(node) >= bound)).max()
    }

    /// Whether a summary with this nonce is the one that was last asked of the holder.
    pub fn awaits(&self, node: NodeId, nonce: u64) -> bool {
        let state = self.of(node).map(|stream| &stream.state);
        matches!(state, Some(State::Requested { nonce: asked, .. }) if *asked == nonce)
    }

    /// Returns whether the holder may have been away: its request is a new one, and is not hard on the heels
    /// of its last, as on a link that keeps losing packets. A holder that asks can also answer, so a request of
    /// this replica's that it has long left unanswered is repeated at once.
    pub fn on_subscriber(&mut self, context: &Context, node: NodeId, nonce: u64) -> bool {
        let Some(stream) = self.of_mut(node).filter(|stream| stream.subscribed_with != nonce) else {
            return false;
        };
        stream.subscribed_with = nonce;
        if let State::Requested { since, again_at, .. } = &mut stream.state
            && context.now() - *since >= context.timing.subscribe_pause(Duration::ZERO)
        {
            *again_at = context.now();
        }
        let last = stream.subscribed_at.replace(context.now());
        last.is_none_or(|last| context.now() - last >= context.timing.quiet)
    }

    /// The streams that are still being asked for may be needed in this one's place, so they are asked for again at once.
    pub fn replace(&mut self, context: &Context, node: NodeId) {
        if self.of(node).is_some() {
            for stream in &mut self.0 {
                if let State::Requested { again_at, .. } = &mut stream.state {
                    *again_at = context.now();
                }
            }
        }
    }

    /// Returns false unless the holder's stream is held up, so that the notice can only wait.
    pub fn line_up(&mut self, node: NodeId, notice: Notice) -> bool {
        self.of_mut(node)
            .filter(|stream| !stream.notices.is_empty())
            .map(|stream| stream.line_up(notice))
            .is_some()
    }

    pub fn go_live(&mut self, node: NodeId) {
        self.of_mut(node).into_iter().for_each(|stream| stream.state = State::Live);
    }

    /// Returns whether the node is a holder.
    pub fn break_off(&mut self, context: &mut Context, node: NodeId) -> bool {
        let Some(stream) = self.of_mut(node) else { return false };
        if stream.is_live() {
            context.count(Event::StreamBroken);
        }
        stream.break_off();
        true
    }

    pub fn break_all(&mut self) {
        self.0.iter_mut().for_each(Stream::break_off);
    }

    /// Takes back the node's word that it has fenced anything.
    pub fn discount(&mut self, node: NodeId) {
        self.of_mut(node).into_iter().for_each(|stream| stream.fences = Fences::default());
    }

    /// Keeps the streams of those who are still holders.
    pub fn follow(&mut self, group: &Group) {
        let mut former = std::mem::replace(self, Self::new(group));
        for stream in &mut self.0 {
            former.of_mut(stream.node).into_iter().for_each(|known| std::mem::swap(known, stream));
            stream.fences.retain(|generation| group.is_open(generation));
        }
    }
}
