//! Telling what a sound node may write from what is only well formed.
//!
//! The rest of the protocol counts on from the timestamps and numbers that it is sent, and decodes the rows that it is
//! given. So each message is checked here, once, and one that fails counts as lost. A lie that is possible passes.

use tessera_model::{CellView, Span, Timestamp};

use super::{
    Ballot, Decision, Memory, Message, Notice, Piece, Progress, Share, ShareId, Stance, ToProposer, ToRange,
    ToShare, Vote,
};
use crate::attempt::Effect;
use crate::backup::Region;
use crate::disk::Writes;
use crate::envelope::Packet;
use crate::outcome::is_outcome_row;
use crate::snapshot::AboutSnapshot;

/// No clock passes half of all numbers, and counting by ones covers no further quarter.
const COUNT_MAX: u64 = 3 << 62;
const ROUND_MAX: u32 = 3 << 30;

pub trait Possible {
    fn is_possible(&self) -> bool;
}

/// Its messages are checked as they are read.
impl Possible for Packet {
    fn is_possible(&self) -> bool {
        self.sequence > 0 && self.recipient.is_none_or(|seen| seen.number <= COUNT_MAX)
    }
}

impl Possible for Message {
    #[inline(always)]
    fn is_possible(&self) -> bool {
        match self {
            Self::Share(id, ToShare::PreAccept(share) | ToShare::Body(share)) => {
                share.id == *id && share.is_possible()
            }
            Self::Share(id, message) => id.is_possible() && message.is_possible(),
            Self::Proposer(id, reply) => id.is_possible() && reply.is_possible(),
            Self::Range(_, ToRange::Notice(notice)) => notice.is_possible(),
            Self::Range(_, message) => message.is_possible(),
            Self::Archived(_, regions) => regions.iter().all(Region::is_possible),
            Self::AskDigests(question) => question.regions.iter().all(Region::is_possible),
            Self::Digests(testimony) => {
                testimony.digests.iter().map(|it| &it.0).chain(&testimony.lacked).all(Region::is_possible)
            }
            Self::AskNow(request) => request.fence.is_possible(),
            Self::Snapshot(_, message) => message.is_possible(),
            Self::Now(_, _, time) => time.is_possible(),
            Self::Evaluated(..)
            | Self::Probe(..)
            | Self::Echo(..)
            | Self::Welcome
            | Self::Unsubscribed(..)
            | Self::RequestChanges(..)
            | Self::Refer(..)
            | Self::Ruled(..)
            | Self::AskFitness
            | Self::Fitness(..)
            | Self::AskHoldings(..)
            | Self::Holdings(..)
            | Self::AskLineage(..)
            | Self::Lineage(..)
            | Self::AskMapHash(..)
            | Self::MapHash(..)
            | Self::ServesAt(_)
            | Self::Forward(_)
            | Self::Forwarded(..)
            | Self::AskDelay
            | Self::Delay(_)
            | Self::AskCompared(..)
            | Self::Compared(..)
            | Self::Lag(..) => true,
        }
    }
}

impl Possible for Region {
    fn is_possible(&self) -> bool {
        !self.span.is_empty() && self.span.end <= Span::data().end
    }
}

impl Possible for AboutSnapshot {
    fn is_possible(&self) -> bool {
        let is_of_data = |span: &Span| !span.is_empty() && span.end <= Span::data().end;
        match self {
            Self::Pin(spans, _) | Self::Ready(spans) => spans.iter().all(is_of_data),
            Self::Pinned(spans, time) => spans.iter().all(is_of_data) && time.is_possible(),
            Self::Cut(time, _) => time.is_possible(),
            Self::Read(_, selection) => is_of_data(&selection.span) && selection.rows_max > 0,
            Self::TooMany
            | Self::DiskShort
            | Self::Page(..)
            | Self::NotYet(_)
            | Self::Lacks(_)
            | Self::Release => true,
        }
    }
}

impl Possible for ToShare {
    #[inline]
    fn is_possible(&self) -> bool {
        match self {
            Self::Prepare(ballot) => ballot.is_possible(),
            Self::Accept(ballot, decision) => (*ballot, *decision).is_possible(),
            Self::Decide(decision) => decision.is_possible(),
            Self::Applied { at, .. }
            | Self::Replayed { at, .. }
            | Self::Delegated { at, .. }
            | Self::AskEarly { at, .. }
            | Self::Ruled { at, .. }
            | Self::Relayed { at, .. } => at.is_possible(),
            Self::PreAccept(..)
            | Self::Part(..)
            | Self::Secure(..)
            | Self::Over(..)
            | Self::Ask { .. }
            | Self::Body(..)
            | Self::Scanned
            | Self::Confirm
            | Self::HoldsUp
            | Self::Abstains(..)
            | Self::AbstainsWithout(..)
            | Self::AskPart
            | Self::Covered(..)
            | Self::Awaited
            | Self::Lags(..)
            | Self::SecondhandPart(..)
            | Self::Recants(_)
            | Self::Upheld(_)
            | Self::Found(_) => true,
        }
    }
}

impl Possible for ToProposer {
    #[inline]
    fn is_possible(&self) -> bool {
        match *self {
            Self::Vote(at) | Self::Late(at) | Self::Gone(at) => at.is_possible(),
            Self::Promise { ballot, vote, accepted } => (ballot, (vote, accepted)).is_possible(),
            Self::Accepted(ballot, decision) => (ballot, decision).is_possible(),
            Self::Outbid(ballot) => ballot.is_possible(),
            Self::Known(decision) => decision.is_possible(),
            Self::EarlyPart(ref early) => early.0.is_possible(),
            Self::Busy(_)
            | Self::Confirmed(_)
            | Self::Abstains
            | Self::AbstainsWithout(_)
            | Self::Applied(_)
            | Self::Declines
            | Self::Forecast(_)
            | Self::RivalsAnnounced
            | Self::Unfenced
            | Self::SecondhandPart(_)
            | Self::SecondhandRuling(_)
            | Self::Digest(_) => true,
        }
    }
}

impl Possible for ToRange {
    fn is_possible(&self) -> bool {
        match self {
            Self::Notice(notice) => notice.is_possible(),
            Self::Recollected(_, memory) => memory.is_possible(),
            Self::Subscribed { progress, notices, .. } => progress.is_possible() && notices.is_possible(),
            Self::Progress(progress) => progress.is_possible(),
            Self::Block(_, found) => found.as_ref().is_none_or(|found| found.1.effects.is_possible()),
            Self::Piece { piece, .. } => match &**piece {
                Piece::Tail(writes) => writes.is_possible(),
                Piece::Remembered(effects) | Piece::Effects(effects, _) => effects.is_possible(),
                Piece::LateEffects(late) => late.iter().all(|(_, writes)| writes.is_possible()),
                Piece::End(history) => history.progress.is_possible(),
                Piece::Estimate(bytes) => *bytes <= COUNT_MAX,
                Piece::Rows(..)
                | Piece::Bookmark(_)
                | Piece::Named(_)
                | Piece::Secondhand
                | Piece::StandAside
                | Piece::PassEnded
                | Piece::Deletions(_)
                | Piece::Preimages(_)
                | Piece::Resolved(_) => true,
            },
            Self::Recollect(..)
            | Self::Subscribe { .. }
            | Self::WantBlock(..)
            | Self::WantCopy(..)
            | Self::Pull(..)
            | Self::NoCopy(..)
            | Self::Outrun(..)
            | Self::Holes(..)
            | Self::LearnerSilent(..)
            | Self::Marked(_)
            | Self::Sums(_)
            | Self::Needed
            | Self::Checks(..)
            | Self::Disputes(..)
            | Self::WideChecks(..)
            | Self::WantRow(..)
            | Self::WantProof(..)
            | Self::Proof(..)
            | Self::Row(..) => true,
        }
    }
}

impl Possible for Notice {
    #[inline]
    fn is_possible(&self) -> bool {
        if let Self::Witnessed { id, at, .. } = *self { (id, at).is_possible() } else { true }
    }
}

impl Possible for Memory {
    fn is_possible(&self) -> bool {
        self.progress.is_possible()
            && self.witnessed.is_possible()
            && self.stances.is_possible()
            && self.bodies.is_possible()
    }
}

impl Possible for Stance {
    fn is_possible(&self) -> bool {
        let Self { vote, promised, accepted, decision, .. } = *self;
        ((vote.and_then(Vote::time), promised), (accepted, decision)).is_possible()
    }
}

/// A floor or a fence may be the end of time, since a closing generation is fenced whole.
impl Possible for Progress {
    fn is_possible(&self) -> bool {
        (self.votes_above, (self.halt.raised, self.halt.lifted)).is_possible()
    }
}

impl Possible for Share {
    #[inline]
    fn is_possible(&self) -> bool {
        self.id.is_possible() && self.route.contains(&self.id.generation)
    }
}

impl Possible for Effect {
    fn is_possible(&self) -> bool {
        (self.id, self.at).is_possible()
            && self.route.contains(&self.id.generation)
            && self.writes.is_possible()
    }
}

impl Possible for Writes {
    fn is_possible(&self) -> bool {
        let outcomes = self.iter().filter(|write| matches!(write.cell, CellView::Outcome(..)));
        outcomes.into_iter().all(|write| write.delta.is_none() && write.value.is_none_or(is_outcome_row))
    }
}

impl Possible for ShareId {
    #[inline]
    fn is_possible(&self) -> bool {
        self.attempt.time.is_possible()
    }
}

impl Possible for Decision {
    #[inline]
    fn is_possible(&self) -> bool {
        if let Self::Commit(at) = self { at.is_possible() } else { true }
    }
}

impl Possible for Ballot {
    #[inline]
    fn is_possible(&self) -> bool {
        self.round <= ROUND_MAX
    }
}

impl Possible for Timestamp {
    #[inline]
    fn is_possible(&self) -> bool {
        self.0 <= COUNT_MAX
    }
}

impl<A: Possible, B: Possible> Possible for (A, B) {
    #[inline]
    fn is_possible(&self) -> bool {
        self.0.is_possible() && self.1.is_possible()
    }
}

impl<T: Possible> Possible for Option<T> {
    fn is_possible(&self) -> bool {
        self.as_ref().is_none_or(T::is_possible)
    }
}

impl<T: Possible> Possible for [T] {
    fn is_possible(&self) -> bool {
        self.iter().all(T::is_possible)
    }
}
