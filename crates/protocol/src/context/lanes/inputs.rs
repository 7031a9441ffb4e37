//! Queued messages. Most stay in their packets, to be decoded by the thread that takes them.

use tessera_model::NodeId;

use crate::format::attempt::ShareId;
use crate::format::message::{Message, Packed, Sealed};

/// Those that a queue refers to, with their senders.
#[derive(Default)]
pub(crate) struct Packets(Vec<(NodeId, Sealed)>);

#[derive(Clone, Copy)]
pub(crate) enum Input {
    Packed { packet: usize, start: usize },
    Decoded(usize),
}

impl Packets {
    #[inline]
    pub fn refer_to(&mut self, from: NodeId, packet: &Sealed, message: Packed) -> Input {
        if !self.0.last().is_some_and(|(_, last)| last.is(packet)) {
            self.0.push((from, packet.clone()));
        }
        Input::Packed { packet: self.0.len() - 1, start: packet.start_of(message) }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl Input {
    #[inline]
    pub fn share(self, packets: &Packets, decoded: &[(NodeId, Option<Message>)]) -> Option<ShareId> {
        match self {
            Self::Packed { packet, start } => packets.0[packet].1.at(start).share(),
            Self::Decoded(index) => match decoded[index].1 {
                Some(Message::Share(id, _)) => Some(id),
                _ => None,
            },
        }
    }

    /// The sender, and the message unless that is malformed.
    #[inline(always)]
    pub fn take(
        self,
        packets: &Packets,
        decoded: &mut [(NodeId, Option<Message>)],
    ) -> (NodeId, Option<Message>) {
        match self {
            Self::Packed { packet, start } => {
                let (from, messages) = &packets.0[packet];
                (*from, messages.at(start).unpack_possible())
            }
            Self::Decoded(index) => (decoded[index].0, decoded[index].1.take()),
        }
    }
}
