//! Which lost voters a replica that doubts its disk can do without (R14, R18).

use tessera_model::NodeId;

use crate::boot::Doubt;
use crate::context::Context;

impl Doubt {
    /// Whether the voter has said nothing since the disk in doubt learned of its loss.
    pub(super) fn excuses(&self, context: &Context, voter: NodeId) -> bool {
        self.is_given_up(voter, |heir| {
            context.links.get(heir).is_some_and(|link| link.session.has_met_us_in_first_boot())
        })
    }

    /// The same, or its heir may be about to show that.
    pub(super) fn may_excuse(&self, context: &Context, voter: NodeId) -> bool {
        self.excuses(context, voter)
            || self.is_given_up(voter, |heir| {
                heir != context.me
                    && !context.is_down(heir)
                    && !context.links.get(heir).is_some_and(|link| link.session.has_restarted())
            })
    }

    pub(super) fn probe_heirs(&self, context: &mut Context) {
        self.given_up.iter().filter_map(|lost| lost.heir).for_each(|heir| context.probe(heir));
    }

    fn is_given_up(&self, voter: NodeId, vouches: impl Fn(NodeId) -> bool) -> bool {
        self.given_up.iter().any(|lost| lost.node == voter && lost.heir.is_none_or(&vouches))
    }
}
