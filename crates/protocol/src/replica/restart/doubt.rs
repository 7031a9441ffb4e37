//! Which lost voters a replica that doubts its disk can do without (R14, R18).

use tessera_map::Heir;
use tessera_model::NodeId;

use crate::boot::{Doubt, GivenUp, Trust};
use crate::context::Context;
use crate::replica::group::Group;

impl Doubt {
    /// A doubt about a disk that has the present map, on top of this one.
    ///
    /// A replica that is no voter under that map can have lost only votes from later epochs, however old its doubt is.
    pub(in crate::replica) fn deepen(self, context: &Context, group: &Group, trust: Trust) -> Self {
        let others = group.others(context).into_iter();
        let given_up = others.filter_map(|node| GivenUp::of(&context.map, node)).collect();
        if group.range.generations().any(|open| open.has_voter(context.me)) {
            self.join(Self { trust, given_up })
        } else {
            Self { trust: self.trust.max(trust), given_up }
        }
    }

    /// Whether the voter has said nothing since the disk in doubt learned of its loss.
    pub(super) fn excuses(&self, context: &Context, voter: NodeId) -> bool {
        self.is_given_up(voter, |heir| running_boot(context, heir.node) == Some(heir))
    }

    /// The same, or its heir may be about to show that.
    pub(super) fn may_excuse(&self, context: &Context, voter: NodeId) -> bool {
        self.excuses(context, voter)
            || self.is_given_up(voter, |Heir { node, .. }| {
                node != context.me && !context.is_down(node) && running_boot(context, node).is_none()
            })
    }

    pub(super) fn probe_heirs(&self, context: &mut Context) {
        self.given_up.iter().filter_map(|lost| lost.heir).for_each(|heir| context.probe(heir.node));
    }

    fn is_given_up(&self, voter: NodeId, vouches: impl Fn(Heir) -> bool) -> bool {
        self.given_up.iter().any(|lost| lost.node == voter && lost.heir.is_none_or(&vouches))
    }
}

/// The boot of that node which is known to have run since this node started.
fn running_boot(context: &Context, node: NodeId) -> Option<Heir> {
    Some(context.links.get(node)?.session.met_us_at()?.as_heir(node))
}
