//! What a turn tells of its attempts, so that whoever runs the node can say where a request's time went.
//!
//! The notes carry no time, since all of a turn happens at once. Nothing in the protocol reads them.

use std::time::Duration;

use strum::IntoStaticStr;
use tessera_model::{AttemptId, GenerationId, Key, NodeId, Ticket};

use crate::context::Context;
use crate::format::attempt::{Decision, ShareId};
use crate::format::message::ToProposer;

#[derive(Debug)]
pub enum Note {
    /// The request is in this attempt, which has just begun.
    Began(AttemptId, Ticket),
    Heard(AttemptId, Heard),
    Reached(AttemptId, Phase),
    HeldUp(Box<HoldUp>),
}

/// A replica's answer to the coordinator.
#[derive(Clone, Copy, Debug)]
pub struct Heard {
    pub from: NodeId,
    pub generation: GenerationId,
    pub said: Said,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Said {
    Vote,
    /// For a later timestamp, which takes a second round.
    LaterVote,
    TooLate,
    Busy,
    Accepted,
    Part,
    Abstention,
    /// Another node has taken the attempt over.
    Recovery,
    Confirmation,
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// A majority of every range has voted.
    Quorum,
    SecondRound,
    Committed,
    Aborted,
}

/// A wait of a replica between learning that an attempt has committed and evaluating it.
#[derive(Clone, Debug)]
pub struct HoldUp {
    pub share: ShareId,
    pub cause: Cause,
    /// The key in whose queue it stood.
    pub key: Option<Key>,
    /// How long after the commit it ended. It began where the share's last one ended.
    pub until: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    /// A majority of the range had yet to tell this replica that it has witnessed the timestamp.
    Witnesses,
    Queue,
    Rows,
}

impl From<Decision> for Phase {
    fn from(decision: Decision) -> Self {
        if decision == Decision::Invalid { Self::Aborted } else { Self::Committed }
    }
}

impl Said {
    pub(crate) fn of(attempt: AttemptId, reply: &ToProposer) -> Self {
        match reply {
            ToProposer::Vote(at) if *at == attempt.time => Self::Vote,
            ToProposer::Vote(_) => Self::LaterVote,
            ToProposer::Late(_) | ToProposer::Gone(_) => Self::TooLate,
            ToProposer::Busy(_) => Self::Busy,
            ToProposer::Accepted(..) => Self::Accepted,
            ToProposer::Abstains | ToProposer::AbstainsWithout(_) | ToProposer::Declines => Self::Abstention,
            ToProposer::Outbid(_) | ToProposer::Known(_) => Self::Recovery,
            ToProposer::Confirmed(_) | ToProposer::Unfenced => Self::Confirmation,
            ToProposer::Forecast(_) | ToProposer::Applied(_) => Self::Part,
            ToProposer::SecondhandPart(_) | ToProposer::SecondhandRuling(_) | ToProposer::Digest(_) => {
                Self::Part
            }
            // An early part is noted when it counts.
            ToProposer::Promise { .. } | ToProposer::RivalsAnnounced | ToProposer::EarlyPart(_) => {
                Self::Other
            }
        }
    }
}

impl Context {
    #[inline]
    pub(crate) fn note_heard(&mut self, from: NodeId, share: ShareId, said: Said) {
        self.output
            .notes
            .push(Note::Heard(share.attempt, Heard { from, generation: share.generation, said }));
    }

    #[inline]
    pub(crate) fn note_phase(&mut self, attempt: AttemptId, phase: Phase) {
        self.output.notes.push(Note::Reached(attempt, phase));
    }
}
