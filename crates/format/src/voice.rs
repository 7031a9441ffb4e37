//! The forms in which a replica gives its word on an attempt.

use tessera_model::GenerationId;

use crate::attempt::{Part, ShareId};
use crate::message::{Message, ToProposer, ToShare};
use crate::results::Results;

/// What a replica's word on an attempt is worth (W6).
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Voice {
    #[default]
    Witness,
    /// It may contradict, and may stand by while one witness is believed for want of another.
    Secondhand,
    /// It knows that two replicas differ, and so does not even stand by.
    Silent,
}

impl Voice {
    pub fn part(self, generation: GenerationId, part: Part) -> Option<ToShare> {
        match self {
            Self::Witness => Some(ToShare::Part(generation, part)),
            Self::Secondhand => Some(ToShare::SecondhandPart(generation, part)),
            Self::Silent => None,
        }
    }

    pub fn results(self, id: ShareId, part: Part, results: Results) -> Option<Message> {
        match self {
            Self::Witness => Some(Message::Evaluated(id, part, results)),
            Self::Secondhand => {
                Some(Message::Proposer(id, ToProposer::SecondhandPart(Box::new((part, results)))))
            }
            Self::Silent => None,
        }
    }
}
