//! What a replica does for an attempt that is [delegated](crate::order::delegation).
//!
//! It lies in the attempt's record, so that what a voter has said is taken back there if its disk is lost (R14).

use smallvec::SmallVec;
use tessera_map::Electorate;
use tessera_model::{GenerationId, NodeId};

use super::appliers::Appliers;
use crate::context::Context;
use crate::format::attempt::Ruling;
use crate::format::delegates::Partners;
use crate::order::agreement::Word;

/// A role only ever gives way to one further down.
#[derive(Default)]
pub(in crate::replica) enum Role {
    /// As `Direct`, but something waits behind the attempt in this range. So a delegation is called off as soon as it comes.
    Awaited,
    /// It gives no part, and evaluates the share only once it has the ruling.
    Bystander,
    /// In a write within one range: its part is wanted only if another is late.
    Spare,
    /// It gives its part to the coordinator alone, and awaits the ruling from this delegate.
    Speaker(NodeId),
    /// It has the ruling from this delegate, to which it says that it has applied.
    Follower(NodeId),
    Delegate(Box<Count>),
    /// It deals with all the replicas of the other ranges, unless the decision comes with another role.
    #[default]
    Direct,
}

/// A delegate's count of those who have durably applied the attempt (R12).
pub(in crate::replica) struct Count {
    ruling: Ruling,
    own: Appliers,
    partners: SmallVec<[Partner; 1]>,
}

struct Partner {
    generation: GenerationId,
    delegate: NodeId,
    appliers: Appliers,
    is_told: bool,
}

impl Role {
    pub fn is_direct(&self) -> bool {
        matches!(self, Self::Awaited | Self::Direct)
    }

    pub fn awaits_ruling(&self) -> bool {
        matches!(self, Self::Bystander | Self::Speaker(_))
    }

    /// `None` unless the ruling has come from the coordinator, which by then has its answer.
    pub fn delegate(&self, me: NodeId) -> Option<NodeId> {
        match *self {
            Self::Follower(delegate) => Some(delegate),
            Self::Delegate(_) => Some(me),
            Self::Awaited | Self::Bystander | Self::Spare | Self::Speaker(_) | Self::Direct => None,
        }
    }

    pub fn count_mut(&mut self) -> Option<&mut Count> {
        if let Self::Delegate(count) = self { Some(count) } else { None }
    }
}

impl Count {
    /// `known` gives what the replica has heard of a generation so far.
    pub fn new(
        ruling: Ruling,
        partners: Partners,
        known: impl Fn(GenerationId) -> Option<Appliers>,
    ) -> Box<Self> {
        let partner = |(generation, delegate)| Partner {
            generation,
            delegate,
            appliers: known(generation).unwrap_or_default(),
            is_told: false,
        };
        Box::new(Self {
            ruling,
            own: Appliers::default(),
            partners: partners.into_iter().map(partner).collect(),
        })
    }

    pub fn note_applied(&mut self, electorate: Option<&Electorate>, node: NodeId, word: Word) {
        self.own.hear(node, word);
        self.own.count(electorate, |ruling| *ruling == self.ruling);
    }

    pub fn note_covered(&mut self, generation: GenerationId) {
        let partner = self.partners.iter_mut().find(|partner| partner.generation == generation);
        partner.into_iter().for_each(|partner| partner.appliers.note_quorum());
    }

    pub(super) fn discount(&mut self, context: &Context, own: GenerationId, node: NodeId) {
        self.own.discount(context, own, node);
        self.partners.iter_mut().for_each(|it| it.appliers.discount(context, it.generation, node));
    }

    /// Has each partner told once, when quorums have applied the attempt here and behind all the other partners.
    /// Returns whether they have in every range.
    pub fn advance(&mut self, electorate: &Electorate, mut tell: impl FnMut(GenerationId, NodeId)) -> bool {
        if !self.own.are_a_quorum_of(electorate) {
            return false;
        }
        let uncovered = self.partners.iter().filter(|partner| !partner.appliers.is_covered()).count();
        for partner in self
            .partners
            .iter_mut()
            .filter(|partner| uncovered == usize::from(!partner.appliers.is_covered()))
        {
            if !std::mem::replace(&mut partner.is_told, true) {
                tell(partner.generation, partner.delegate);
            }
        }
        uncovered == 0
    }
}
