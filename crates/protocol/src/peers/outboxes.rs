//! The messages that have yet to leave, and when each peer is due a letter.

use std::collections::VecDeque;

use smallvec::SmallVec;
use tessera_model::{Instant, NodeId};

use crate::HashMap;
use crate::format::message::{Message, Messages, Sealed};

/// Whether a client is waiting for a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    Now,
    Soon,
}

#[derive(Default)]
pub(crate) struct Outboxes {
    by_node: HashMap<NodeId, Outbox>,
    /// The peers that have a letter due.
    due: Vec<NodeId>,
    /// Those whose messages can wait: until when, and how often each outbox had been emptied by then.
    lazy: VecDeque<(Instant, NodeId, u64)>,
    /// Messages from this node to itself.
    loopback: VecDeque<Message>,
}

#[derive(Default)]
struct Outbox {
    messages: Messages,
    /// A letter leaves at the end of this turn.
    due: bool,
    emptied: u64,
}

impl Outboxes {
    /// Where to put what leaves this turn. The peer gets a letter even if nothing is put there.
    pub fn now(&mut self, to: NodeId) -> &mut Messages {
        let outbox = self.by_node.entry(to).or_default();
        if !std::mem::replace(&mut outbox.due, true) {
            self.due.push(to);
        }
        &mut outbox.messages
    }

    /// Where to put what rides on the next letter, which leaves by the deadline.
    pub fn by(&mut self, deadline: impl FnOnce() -> Instant, to: NodeId) -> &mut Messages {
        let outbox = self.by_node.entry(to).or_default();
        if outbox.messages.is_empty() {
            self.lazy.push_back((deadline(), to, outbox.emptied));
        }
        &mut outbox.messages
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.lazy.front().map(|(deadline, ..)| *deadline)
    }

    /// The next peer whose messages have waited long enough.
    pub fn take_overdue(&mut self, now: Instant) -> Option<NodeId> {
        loop {
            let &(deadline, node, emptied) = self.lazy.front()?;
            let waits =
                self.by_node.get(&node).is_some_and(|outbox| outbox.emptied == emptied && !outbox.due);
            if waits && now < deadline {
                return None;
            }
            self.lazy.pop_front();
            if waits {
                return Some(node);
            }
        }
    }

    /// The peers that get a letter this turn.
    pub fn take_due(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.due)
    }

    /// All that leaves for the peer this turn, ending with the `last` messages.
    pub fn empty(
        &mut self,
        to: NodeId,
        last: impl Iterator<Item = Message>,
        letter_bytes: usize,
    ) -> SmallVec<[Sealed; 1]> {
        let outbox = self.by_node.entry(to).or_default();
        (outbox.due, outbox.emptied) = (false, outbox.emptied + 1);
        last.for_each(|message| outbox.messages.push(&message));
        outbox.messages.seal(letter_bytes)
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

    pub fn next_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }
}
