//! Queued messages. Most stay in their letters, to be decoded by the thread that takes them.

use tessera_model::NodeId;

use crate::format::attempt::ShareId;
use crate::format::message::{Message, Packed, Sealed};

/// Those that a queue refers to, with their senders.
#[derive(Default)]
pub(crate) struct Letters(Vec<(NodeId, Sealed)>);

#[derive(Clone, Copy)]
pub(crate) enum Input {
    Packed { letter: usize, start: usize },
    Decoded(usize),
}

impl Letters {
    #[inline]
    pub fn refer_to(&mut self, from: NodeId, letter: &Sealed, message: Packed) -> Input {
        if !self.0.last().is_some_and(|(_, last)| last.is(letter)) {
            self.0.push((from, letter.clone()));
        }
        Input::Packed { letter: self.0.len() - 1, start: letter.start_of(message) }
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl Input {
    #[inline]
    pub fn share(self, letters: &Letters, decoded: &[(NodeId, Option<Message>)]) -> Option<ShareId> {
        match self {
            Self::Packed { letter, start } => letters.0[letter].1.at(start).share(),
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
        letters: &Letters,
        decoded: &mut [(NodeId, Option<Message>)],
    ) -> (NodeId, Option<Message>) {
        match self {
            Self::Packed { letter, start } => {
                let (from, messages) = &letters.0[letter];
                (*from, messages.at(start).unpack_possible())
            }
            Self::Decoded(index) => (decoded[index].0, decoded[index].1.take()),
        }
    }
}
