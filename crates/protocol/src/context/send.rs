//! The ways for a message to leave: at once, with the next letter, or when the journal is synced.

use super::Context;
use crate::link::{Haste, Link};
use crate::map::Map;
use crate::message::Message;
use crate::{HashMap, NodeId};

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
            self.lazy_links.push_back((self.clock.monotonic() + self.timing.lazy_sync, to, link.sent));
        }
        link.outbox.push(message);
    }

    /// Has letters leave for the messages that have waited long enough.
    pub fn hurry_lazy_links(&mut self) {
        while let Some(&(due, node, sent)) = self.lazy_links.front() {
            let waits = self.links.get(&node).is_some_and(|link| link.sent == sent && !link.due);
            if waits && self.now() < due {
                return;
            } else if waits {
                self.write_to(node);
            }
            self.lazy_links.pop_front();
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
