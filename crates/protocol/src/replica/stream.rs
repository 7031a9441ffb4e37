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
//! A stream that misses a letter is broken, and begins again with a summary of the sender's records
//! and floors.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::Replica;
use crate::attempt::{Share, ShareId};
use crate::context::Context;
use crate::floor::{Fence, Floors};
use crate::link::Haste;
use crate::map::Range;
use crate::message::{Message, Notice, Progress, ToRange, ToShare};
use crate::report::Event;
use crate::{GenerationId, Instant, NodeId, Span, Timestamp};

/// A stream that is held up behind this many notices is cheaper to begin again.
const NOTICES_MAX: usize = 1 << 20;
/// How far into a stream one tick looks for missing bodies.
const FETCHES_MAX: usize = 4096;
const FETCHES_FEW: usize = 32;

pub(super) struct Peer {
    pub node: NodeId,
    stream: Stream,
    /// Notices that wait behind a vote for an attempt whose body is missing.
    notices: VecDeque<Notice>,
    /// Its fences, as far as its stream has been followed.
    pub fences: BTreeMap<GenerationId, Fence>,
    pub reports: Reports,
}

/// What a holder has said of its floors.
#[derive(Default)]
pub(super) struct Reports {
    pub latest: Progress,
    /// The latest that this replica has reached as well. Only these count towards a quorum, and
    /// that keeps two replicas from each forgetting something that the other lacks: their quorums
    /// share a member, and whoever counted its later report has all that the other forgot.
    pub matched: Floors,
    /// The next to be matched. It is not replaced meanwhile, or a slow replica would never get there.
    pub awaited: Option<Floors>,
}

impl Reports {
    pub fn confine(&mut self, range: &Range) {
        let Progress { reached, forgotten, .. } = &mut self.latest;
        [reached, forgotten, &mut self.matched]
            .into_iter()
            .chain(&mut self.awaited)
            .for_each(|floors| floors.confine(range));
    }
}

enum Stream {
    Broken,
    Requested { nonce: u64, since: Instant, again_at: Instant },
    Live,
}

impl Peer {
    pub fn new(node: NodeId) -> Self {
        Self {
            node,
            stream: Stream::Broken,
            notices: VecDeque::new(),
            fences: BTreeMap::new(),
            reports: Reports::default(),
        }
    }

    pub fn is_live(&self) -> bool {
        matches!(self.stream, Stream::Live)
    }

    /// Everything that it has said is known here.
    pub fn is_followed(&self) -> bool {
        self.is_live() && self.notices.is_empty()
    }

    /// There is something to do about its stream, even if the range is idle.
    pub fn is_unsettled(&self, context: &Context) -> bool {
        !self.is_followed() && !context.is_down(self.node)
    }

    /// Its stream waits for an attempt that it has finished, along with who knows how many more.
    pub fn is_out_of_reach(&self) -> bool {
        matches!(self.notices.front(), Some(&Notice::Witnessed { id, .. }) if self.reports.latest.reached.covers(id))
    }

    pub fn break_off(&mut self) {
        self.stream = Stream::Broken;
        self.notices = VecDeque::new();
    }
}

impl Replica {
    /// Tells every holder, once what the notice reports is synced.
    pub(super) fn announce(
        &self,
        context: &mut Context,
        generation: GenerationId,
        notice: Notice,
        haste: impl Fn(NodeId) -> Haste,
    ) {
        for &node in &self.holders {
            context.send_when_synced(haste(node), node, Message::Range(generation, ToRange::Notice(notice)));
        }
    }

    /// Returns whether the node is a holder.
    pub(super) fn break_stream(&mut self, context: &mut Context, node: NodeId) -> bool {
        let Some(peer) = self.peers.iter_mut().find(|peer| peer.node == node) else { return false };
        if peer.is_live() {
            context.count(Event::StreamBroken);
        }
        peer.break_off();
        true
    }

    pub(super) fn on_subscribe(&mut self, context: &mut Context, from: NodeId, span: &Span, nonce: u64) {
        if *span != self.range.span {
            return;
        }
        // The order in which they were witnessed is not kept, so every vote goes first.
        let votes = self.records.iter().filter(|(_, record)| record.vote.is_some());
        let votes = votes.map(|(&id, _)| Notice::Witnessed { id, at: Timestamp(0), voted: true });
        let witnessed = self.records.iter().filter(|(_, record)| record.witnessed > Timestamp(0));
        let witnessed =
            witnessed.map(|(&id, record)| Notice::Witnessed { id, at: record.witnessed, voted: false });
        let fences = self.fences.iter().map(|(&generation, &fence)| Notice::Fenced { generation, fence });
        let (notices, progress) =
            (votes.chain(witnessed).chain(fences).collect(), Arc::new(self.progress.clone()));
        context.promise(from, self.address(ToRange::Subscribed { nonce, progress, notices }));
    }

    pub(super) fn on_subscribed(
        &mut self,
        context: &mut Context,
        peer: usize,
        nonce: u64,
        progress: &Progress,
        notices: Vec<Notice>,
    ) {
        if !matches!(self.peers[peer].stream, Stream::Requested { nonce: asked, .. } if asked == nonce) {
            return;
        }
        // The summary leaves out what is gone there, so that must be reached before anything runs.
        self.on_progress(context, peer, progress);
        self.peers[peer].stream = Stream::Live;
        for notice in notices {
            self.on_notice(context, peer, notice);
        }
    }

    pub(super) fn on_notice(&mut self, context: &mut Context, peer: usize, notice: Notice) {
        if let Notice::Fenced { generation, fence } = notice {
            self.fence(context, generation, fence.bound);
        }
        let follows_on = self.peers[peer].is_followed() && self.heed(context, peer, notice);
        let peer = &mut self.peers[peer];
        if !follows_on && peer.is_live() {
            peer.notices.push_back(notice);
            if peer.notices.len() > NOTICES_MAX {
                peer.break_off();
            }
        }
    }

    /// Returns false if the stream must wait here for a body.
    fn heed(&mut self, context: &mut Context, peer: usize, notice: Notice) -> bool {
        let node = self.peers[peer].node;
        match notice {
            Notice::Fenced { generation, fence } => {
                let followed = self.peers[peer].fences.entry(generation).or_default();
                *followed = followed.join(fence);
                self.rounds.floor_may_rise = true;
            }
            Notice::Witnessed { id, at, voted } if self.range.generation(id.generation).is_some() => {
                self.highest = self.highest.max(at);
                let Ok(record) = self.record(context, id) else { return true };
                if voted && record.lacks_body() {
                    return false;
                }
                let Some(work) = &mut record.work else { return true };
                match work.witnesses.iter_mut().find(|(witness, _)| *witness == node) {
                    Some((_, witnessed)) => *witnessed = at.max(*witnessed),
                    None => work.witnesses.push((node, at)),
                }
                if record.decision.is_some() && work.place.is_some() {
                    self.runnable.push(id);
                }
            }
            Notice::Witnessed { .. } => {}
        }
        true
    }

    /// Goes on with the streams that were held up, and asks for those that are broken.
    pub(super) fn follow_streams(&mut self, context: &mut Context) {
        let now = context.now();
        for peer in 0..self.peers.len() {
            while let Some(&notice) = self.peers[peer].notices.front()
                && self.heed(context, peer, notice)
            {
                self.peers[peer].notices.pop_front();
            }
            let (nonce, since) = match self.peers[peer].stream {
                Stream::Broken => (context.random.u64(..), now),
                Stream::Requested { nonce, since, again_at } if again_at <= now => (nonce, since),
                _ => continue,
            };
            let node = self.peers[peer].node;
            let mut pause = context.timing.quiet;
            context.suspect(node);
            if !context.is_quiet(node) {
                context.send(node, self.address(ToRange::Subscribe { span: self.range.span.clone(), nonce }));
                pause = (now - since).min(context.timing.straggler).max(pause * 2);
            }
            self.peers[peer].stream = Stream::Requested { nonce, since, again_at: now + pause };
        }
    }

    /// A body usually arrives by itself, from the coordinator. If not, the voter has it.
    ///
    /// A node that has been away lacks thousands, and their effects are far cheaper to get in blocks.
    /// So it asks for only a few, unless the others cannot finish anything without it.
    pub(super) fn fetch_bodies(&mut self, context: &mut Context) {
        let now = context.now();
        let others_suffice = self.others_suffice(context);
        if others_suffice && !self.is_current() && self.range.newcomer() != Some(context.me) {
            return;
        }
        for peer in 0..self.peers.len() {
            let node = self.peers[peer].node;
            let sparing = others_suffice && self.peers[peer].notices.len() > FETCHES_FEW;
            if sparing && now < context.fetch_pace {
                continue;
            }
            let votes = self.peers[peer]
                .notices
                .iter()
                .take(if sparing { FETCHES_FEW } else { FETCHES_MAX })
                .filter_map(|notice| match *notice {
                    Notice::Witnessed { id, voted: true, .. } => {
                        self.range.generation(id.generation).map(|_| id)
                    }
                    _ => None,
                });
            for id in votes.collect::<Vec<_>>() {
                if let Ok(record) = self.record(context, id)
                    && record.lacks_body()
                    && let Some(work) =
                        record.work.as_mut().filter(|work| work.nudge_at <= now || work.since == now)
                {
                    context.suspect(node);
                    if !context.is_quiet(node) {
                        work.nudge_at =
                            now + (now - work.since).min(context.timing.straggler).max(context.timing.quiet);
                        context.fetch_pace =
                            if sparing { now + context.timing.quiet / 8 } else { context.fetch_pace };
                        context.send(
                            node,
                            Message::Share(id, ToShare::Ask { asker: id.generation, body: true }),
                        );
                    }
                }
            }
        }
    }

    pub(super) fn on_body(&mut self, context: &mut Context, share: Arc<Share>) {
        if self.record(context, share.id).is_ok_and(|record| record.lacks_body()) {
            context.count(Event::BodyFetched);
            self.learn_body(context, share);
        }
    }

    pub(super) fn is_certified(&self, id: ShareId, at: Timestamp, witnesses: &[(NodeId, Timestamp)]) -> bool {
        let has_witnessed =
            |node| witnesses.iter().any(|&(witness, witnessed)| witness == node && witnessed >= at);
        self.generation(id.generation).quorum(has_witnessed)
    }
}
