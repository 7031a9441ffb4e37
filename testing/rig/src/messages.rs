//! All that the rig knows of what nodes say to each other.

use tessera_protocol::Envelope;
use tessera_protocol::message::Message;

pub fn count(packet: &Envelope) -> u32 {
    packet.messages().count() as u32
}

/// Two nodes greet each other once in their lives, so a short run must not charge that to its calls.
pub fn is_greeting(packet: &Envelope) -> bool {
    packet.messages().all(|message| matches!(message, Message::Welcome))
}
