//! The messages that have yet to leave, and when each peer is due a packet.

use std::collections::{BTreeSet, VecDeque};

use smallvec::SmallVec;
use tessera_model::{Instant, NodeId};

use crate::format::message::{Message, Messages, Sealed};
use crate::{HashMap, Timing};

/// How long a message may wait for a packet to share.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// A client is waiting.
    #[default]
    Now,
    /// Something else may be.
    Soon,
    /// Nothing is. Whatever comes to wait for it has the outbox flushed.
    Later,
    /// No attempt needs it in order to be applied.
    Eventually,
}

#[derive(Default)]
pub(crate) struct Outboxes {
    by_node: HashMap<NodeId, Outbox>,
    /// The peers that have a packet due.
    due: Vec<NodeId>,
    /// Those whose packet was put off, and until when.
    put_off: BTreeSet<(Instant, NodeId)>,
    /// Those whose messages can wait, for each delay: until when, and how often each outbox had been emptied by then.
    lazy: [VecDeque<(Instant, NodeId, u64)>; 3],
    /// Messages from this node to itself.
    loopback: VecDeque<Message>,
}

#[derive(Default)]
struct Outbox {
    messages: Messages,
    /// A packet leaves at the end of this turn, unless it is put off.
    due: bool,
    put_off_until: Instant,
    /// If none is due, that of the message which can wait least.
    urgency: Urgency,
    /// Until then the peer may be waiting for whatever it is sent.
    awaited_until: Instant,
    emptied: u64,
}

impl Outboxes {
    /// Where to put what leaves this turn. The peer gets a packet even if nothing is put there.
    pub fn now(&mut self, to: NodeId) -> &mut Messages {
        let outbox = self.by_node.entry(to).or_default();
        if !std::mem::replace(&mut outbox.due, true) {
            self.due.push(to);
        }
        &mut outbox.messages
    }

    /// Where to put what rides on the next packet, which leaves in time for this urgency.
    pub fn lazily(&mut self, now: Instant, timing: &Timing, urgency: Urgency, to: NodeId) -> &mut Messages {
        let outbox = self.by_node.entry(to).or_default();
        let urgency = if now < outbox.awaited_until { Urgency::Soon } else { urgency };
        if !outbox.due && (outbox.messages.is_empty() || urgency < outbox.urgency) {
            outbox.urgency = urgency;
            let (line, delay) = match urgency {
                Urgency::Now | Urgency::Soon => (0, timing.lazy_sync),
                Urgency::Later => (1, timing.hold()),
                Urgency::Eventually => (2, timing.long_hold()),
            };
            self.lazy[line].push_back((now + delay, to, outbox.emptied));
        }
        &mut outbox.messages
    }

    /// A probe shows that its sender waits for something, as a read does for the writers of its cell (R7).
    pub fn on_probe(&mut self, from: NodeId, now: Instant, timing: &Timing) {
        self.by_node.get_mut(&from).into_iter().for_each(|outbox| outbox.awaited_until = now + timing.hold());
    }

    pub fn holds_back(&self, node: NodeId) -> bool {
        self.by_node.get(&node).is_some_and(|outbox| !outbox.due && !outbox.messages.is_empty())
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.lazy
            .iter()
            .filter_map(VecDeque::front)
            .map(|(deadline, ..)| *deadline)
            .chain(self.put_off.first().map(|&(until, _)| until))
            .min()
    }

    /// The next peer whose messages have waited long enough.
    pub fn take_overdue(&mut self, now: Instant) -> Option<NodeId> {
        self.lazy.iter_mut().find_map(|line| {
            loop {
                let &(deadline, node, emptied) = line.front()?;
                let waits =
                    self.by_node.get(&node).is_some_and(|outbox| outbox.emptied == emptied && !outbox.due);
                if waits && now < deadline {
                    return None;
                }
                line.pop_front();
                if waits {
                    return Some(node);
                }
            }
        })
    }

    /// The peers that get a packet this turn.
    pub fn take_due(&mut self, now: Instant) -> Vec<NodeId> {
        while self.put_off.first().is_some_and(|&(until, _)| until <= now) {
            self.due.extend(self.put_off.pop_first().map(|(_, to)| to));
        }
        std::mem::take(&mut self.due)
    }

    /// Hands one of them back. Its messages gather until then, or until it is heard from.
    pub fn put_off(&mut self, to: NodeId, until: Instant) {
        self.by_node.entry(to).or_default().put_off_until = until;
        self.put_off.insert((until, to));
    }

    /// The peer may have caught up.
    pub fn on_packet(&mut self, from: NodeId) {
        if !self.put_off.is_empty()
            && self
                .by_node
                .get(&from)
                .is_some_and(|outbox| self.put_off.remove(&(outbox.put_off_until, from)))
        {
            self.due.push(from);
        }
    }

    /// All that leaves for the peer this turn, ending with the `last` messages.
    pub fn empty(
        &mut self,
        to: NodeId,
        last: impl Iterator<Item = Message>,
        packet_bytes: usize,
    ) -> SmallVec<[Sealed; 1]> {
        let outbox = self.by_node.entry(to).or_default();
        (outbox.due, outbox.emptied) = (false, outbox.emptied + 1);
        last.for_each(|message| outbox.messages.push(&message));
        outbox.messages.seal(packet_bytes)
    }

    /// Drops the peer's messages, and returns whether there were any.
    pub(super) fn lose(&mut self, node: NodeId) -> bool {
        let outbox = self.by_node.get_mut(&node).filter(|outbox| !outbox.messages.is_empty());
        outbox
            .map(|outbox| (outbox.messages, outbox.emptied) = (Messages::default(), outbox.emptied + 1))
            .is_some()
    }

    pub(super) fn keep_only(&mut self, is_linked: impl Fn(NodeId) -> bool) {
        self.by_node.retain(|&node, _| is_linked(node));
    }

    pub fn loop_back(&mut self, message: Message) {
        self.loopback.push_back(message);
    }

    pub fn has_loopback(&self) -> bool {
        !self.loopback.is_empty()
    }

    pub fn loopback(&self) -> impl Iterator<Item = &Message> {
        self.loopback.iter()
    }

    pub fn next_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }
}
