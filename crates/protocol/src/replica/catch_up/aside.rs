//! A learner stands *aside* during a long copy.
//!
//! The copy will bring every write that is made until its end. So the learner needs no shares meanwhile, and nobody need wait for
//! its floors, or keep blocks for it. Its packets say so, and coordinators and voters leave it out. That carries no safety: all
//! that it is spared could have been lost on the way.
//!
//! The source tells it when to stand aside, and when the pass has ended. The learner then finishes the tables that it has staged,
//! and comes back. The source makes the end only after that. So the learner has the bodies of all later attempts, and
//! little is left to do between the end and the install.

use tessera_model::{Instant, NodeId};

use crate::context::Context;
use crate::replica::group::Group;

/// The source's view.
#[derive(Clone, Copy)]
pub(super) enum Receiver {
    /// It follows the range, and has had this copy since then.
    Following(Instant),
    Aside,
    /// It has been called back by the piece of this index.
    Called(u64),
    /// It is back, and by then all attempts that it was left out of will probably be applied.
    Back(Instant),
}

/// The learner's own.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stance {
    #[default]
    Following,
    Aside,
    /// It comes back when its disk has staged so many more pieces.
    Finishing(u32),
    Back,
}

impl Receiver {
    /// Call it while the pass lasts. Returns whether the receiver is now to be told to stand aside.
    pub fn dismiss(&mut self, context: &Context, group: &Group, node: NodeId) -> bool {
        let is_due = matches!(*self, Self::Following(since) if context.now() - since >= context.timing.long_copy())
            && context.map.version().has_learners_aside()
            && group.range.is_learner(node)
            && !group.is_system();
        if is_due {
            *self = Self::Aside;
        }
        is_due
    }

    /// Call it once the pass has ended. Returns whether the receiver is to be told so, by the piece of this index.
    pub fn call_back(&mut self, index: u64) -> bool {
        let is_aside = matches!(self, Self::Aside);
        if is_aside {
            *self = Self::Called(index);
        }
        is_aside
    }

    /// From when on the end may be made, if that is known yet. So many pieces have been `received`.
    pub fn ready_at(
        &mut self,
        context: &Context,
        group: &Group,
        node: NodeId,
        received: u64,
    ) -> Option<Instant> {
        match *self {
            Self::Following(at) | Self::Back(at) => Some(at),
            Self::Called(index) if received > index && !context.is_aside(node, group.id()) => {
                let at = context.now() + context.timing.grace;
                *self = Self::Back(at);
                Some(at)
            }
            Self::Aside | Self::Called(_) => None,
        }
    }
}

impl Stance {
    pub fn is_aside(self) -> bool {
        matches!(self, Self::Aside | Self::Finishing(_))
    }

    pub fn on_staged(&mut self) {
        if let Self::Finishing(left) = *self {
            *self = if left > 1 { Self::Finishing(left - 1) } else { Self::Back };
        }
    }
}
