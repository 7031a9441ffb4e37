//! The messages that wait for one batch to be synced.

use tessera_model::NodeId;

use crate::context::peers::Urgency;
use crate::format::message::{Message, Messages, Packed};

/// Room is made for at most so many in advance.
const EXPECTED_MAX: usize = 2048;
/// Most are heads alone.
const USUAL_BYTES: usize = 48;

/// In the order they came.
#[derive(Default)]
pub(crate) struct Held {
    recipients: Vec<(Urgency, NodeId)>,
    messages: Messages,
}

impl Held {
    /// For the next batch, which will probably be much like this one.
    pub(super) fn successor(&self) -> Self {
        let count = (2 * self.recipients.len()).min(EXPECTED_MAX);
        Self { recipients: Vec::with_capacity(count), messages: Messages::with_capacity(count * USUAL_BYTES) }
    }

    #[inline(always)]
    pub fn push(&mut self, urgency: Urgency, to: NodeId, message: &Message) {
        self.recipients.push((urgency, to));
        self.messages.push(message);
    }

    pub fn is_empty(&self) -> bool {
        self.recipients.is_empty()
    }

    pub fn clear(&mut self) {
        self.recipients.clear();
        self.recipients.shrink_to(EXPECTED_MAX);
        self.messages.clear();
    }

    pub fn extend(&mut self, later: &Self) {
        self.recipients.extend_from_slice(&later.recipients);
        self.messages.extend(&later.messages);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Urgency, NodeId, Packed<'_>)> {
        self.recipients
            .iter()
            .zip(self.messages.iter())
            .map(|(&(urgency, to), message)| (urgency, to, message))
    }
}
