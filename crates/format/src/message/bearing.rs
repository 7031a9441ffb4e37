//! What a message may do to its reader, as far as the checks on a packet must know.
//!
//! Every kind is listed, since the answer that does no checking is the unsafe one.

use super::{Message, ToRange, ToShare};

impl Message {
    /// It may change what a replica believes, directly or through a proposer. Parts do so through the coordinator's ruling.
    pub fn is_about_a_range(&self) -> bool {
        match self {
            Self::Share(..) | Self::Range(..) | Self::Proposer(..) | Self::Evaluated(..) => true,
            Self::Forward(_) | Self::Forwarded(..) => true,
            Self::Probe(..)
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
            | Self::AskDelay
            | Self::Delay(_)
            | Self::AskCompared(..)
            | Self::Compared(..)
            | Self::Lag(..)
            | Self::Archived(..)
            | Self::AskDigests(..)
            | Self::Digests(..)
            | Self::Snapshot(..)
            | Self::AskNow(..)
            | Self::Now(..) => false,
        }
    }

    /// It may complete a quorum, though it answers nothing that the recipient has asked since its start.
    pub fn counts_unasked(&self) -> bool {
        match self {
            Self::Share(_, message) => message.counts_unasked(),
            Self::Range(_, message) => message.counts_unasked(),
            Self::Proposer(..)
            | Self::Evaluated(..)
            | Self::Forward(_)
            | Self::Forwarded(..)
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
            | Self::AskDelay
            | Self::Delay(_)
            | Self::AskCompared(..)
            | Self::Compared(..)
            | Self::Lag(..)
            | Self::Archived(..)
            | Self::AskDigests(..)
            | Self::Digests(..)
            | Self::Snapshot(..)
            | Self::AskNow(..)
            | Self::Now(..) => false,
        }
    }
}

impl ToShare {
    /// `Secure` and `Covered` speak of quorums that their senders have found complete.
    fn counts_unasked(&self) -> bool {
        match self {
            Self::Applied { .. } | Self::Replayed { .. } => true,
            Self::PreAccept(..)
            | Self::Prepare(..)
            | Self::Accept(..)
            | Self::Decide(..)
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
            | Self::Delegated { .. }
            | Self::AskEarly { .. }
            | Self::Ruled { .. }
            | Self::Relayed { .. }
            | Self::Covered(..)
            | Self::Awaited
            | Self::Lags(..)
            | Self::SecondhandPart(..)
            | Self::Recants(_)
            | Self::Upheld(_)
            | Self::Found(_) => false,
        }
    }
}

impl ToRange {
    fn counts_unasked(&self) -> bool {
        match self {
            Self::Progress(_) => true,
            Self::Recollect(..)
            | Self::Recollected(..)
            | Self::Subscribe { .. }
            | Self::Subscribed { .. }
            | Self::Notice(..)
            | Self::WantBlock(..)
            | Self::Block(..)
            | Self::WantCopy(..)
            | Self::Piece { .. }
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
            | Self::Row(..) => false,
        }
    }
}
