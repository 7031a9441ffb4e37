//! Slowing a range's writers, for a holder that would otherwise never get there.
//!
//! Whoever feeds that holder, by a copy or from the backlog, tells the range's coordinators what
//! share of the writes to let in. They refuse the rest at once. A share needs no dividing among
//! coordinators, and from what still arrives it shows how much the writers want.

use std::time::Duration;

use super::Replica;
use crate::context::Context;
use crate::map::{Nodes, union};
use crate::message::{Message, PerMille};
use crate::report::Event;
use crate::{Instant, NodeId};

/// A straggler that cannot replay even this share of the writes is left to take a copy.
const STRAGGLER_SHARE_MIN: f64 = 1.0 / 16.0;
/// A range is slowed for a straggler only once it has written this part of the backlog itself.
const BACKLOG_PARTS: u64 = 16;

#[derive(Default)]
pub(super) struct Brake {
    admitted: PerMille,
    /// What would be written if all were let in.
    wanted: Flow,
    /// The coordinators that have written since there has been anyone to feed.
    writers: Nodes,
    stragglers: Vec<Straggler>,
    ticked_at: Option<Instant>,
}

/// A holder that is replaying this replica's backlog, or is about to.
struct Straggler {
    node: NodeId,
    heard_at: Instant,
    /// Where in the node's backlog its next block is.
    offset: u64,
    /// The least that it has trailed the backlog's end by.
    lag_min: u64,
    /// By this range, since it was first heard.
    written: u64,
}

/// Bytes a second, of which older ones count less and less.
#[derive(Default)]
pub(super) struct Flow {
    bytes: f64,
    seconds: f64,
}

impl Flow {
    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes as f64;
    }

    /// Only the share that was let in could be counted meanwhile.
    pub fn pass(&mut self, elapsed: Duration, admitted: PerMille, memory: Duration) {
        let kept = memory.div_duration_f64(memory + elapsed);
        (self.bytes, self.seconds) =
            (self.bytes * kept, (self.seconds + elapsed.as_secs_f64() * admitted.share()) * kept);
    }

    pub fn rate(&self) -> f64 {
        if self.seconds > 0.0 { self.bytes / self.seconds } else { 0.0 }
    }
}

impl Brake {
    /// The holder needs the backlog from this offset on.
    pub fn follow(&mut self, context: &Context, node: NodeId, offset: u64) {
        let (heard_at, lag) = (context.now(), context.spilled_bytes - offset);
        match self.stragglers.iter_mut().find(|known| known.node == node) {
            Some(known) => *known = Straggler { heard_at, offset, lag_min: known.lag_min.min(lag), ..*known },
            None => self.stragglers.push(Straggler { node, heard_at, offset, lag_min: lag, written: 0 }),
        }
    }

    pub fn count_write(&mut self, writer: NodeId, bytes: usize) {
        self.wanted.add(bytes);
        self.stragglers.iter_mut().for_each(|straggler| straggler.written += bytes as u64);
        if !self.writers.contains(&writer) {
            self.writers = union(self.writers.iter().copied().chain([writer]));
        }
    }
}

impl Straggler {
    /// It may lose three eighths of the room that it had in the backlog. Over the next three the
    /// writers are slowed more and more, so they settle at the rate at which it replays.
    fn share(&self, context: &Context) -> f64 {
        let budget = context.limits.backlog_bytes;
        if self.written < budget / BACKLOG_PARTS {
            return 1.0;
        }
        let room = budget.saturating_sub(context.spilled_bytes - self.offset);
        let left = room as f64 / budget.saturating_sub(self.lag_min).max(1) as f64;
        ((left * 8.0 - 2.0) / 3.0).clamp(STRAGGLER_SHARE_MIN, 1.0)
    }

    fn can_be_helped(&self, context: &Context) -> bool {
        context.now() - self.heard_at < context.timing.newcomer
            && context.silence(self.node) < context.timing.request
            && context.spilled_bytes - self.offset < context.limits.backlog_bytes
    }
}

impl Replica {
    pub(super) fn feeds_others(&self) -> bool {
        !self.gifts.is_empty() || !self.brake.stragglers.is_empty()
    }

    pub(super) fn tend_brake(&mut self, context: &mut Context) {
        self.brake.stragglers.retain(|straggler| straggler.can_be_helped(context));
        // Moves that would end the trouble depend on the system range.
        if !self.feeds_others() || self.range.is_system() {
            return self.brake = Brake::default();
        }
        // A straggler may have gone on with another replica's backlog.
        for straggler in self.brake.stragglers.iter_mut().filter(|straggler| straggler.share(context) < 1.0) {
            let peer = self.peers.iter().find(|peer| peer.node == straggler.node);
            let needed = peer
                .and_then(|peer| self.backlog.next_needed(straggler.offset, &peer.reports.latest.reached));
            straggler.offset = needed.unwrap_or(context.spilled_bytes);
        }
        let (brake, now) = (&mut self.brake, context.now());
        let elapsed = now - brake.ticked_at.replace(now).unwrap_or(now);
        brake.wanted.pass(elapsed, brake.admitted, context.timing.straggler);
        let for_gifts = self.gifts.iter_mut().map(|gift| gift.share(context, elapsed, brake.wanted.rate()));
        let for_stragglers = brake.stragglers.iter().map(|straggler| straggler.share(context));
        brake.admitted = PerMille::of(for_gifts.chain(for_stragglers).fold(1.0, f64::min));
        if brake.admitted < PerMille::ALL {
            context.count(Event::WritersSlowed);
            for node in union(brake.writers.iter().chain(&self.holders).copied()) {
                context.send(node, Message::Slow(self.range.id, brake.admitted));
            }
        }
    }
}
