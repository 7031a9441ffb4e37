//! A replica is *stranded* while its node answers probes, but it can see no attempt through.
//!
//! It waits for a witness that is absent, its range has halted, it is in quarantine, no replica has the rows to execute,
//! it has no room for what it has missed, or it has long heard no quorum of the range. An attempt
//! that needed it would stay in doubt, and hold its keys in healthy ranges for as long as that lasts. So each packet
//! lists the ranges in which its sender is stranded, and coordinators do not count on its vote there. One that has yet
//! to read such a packet gets a refusal, in a packet that tells it.
//!
//! One that only hears no quorum is *carried* if it hears a voter that is not stranded. That voter sees attempts through,
//! and may need this one's votes. So it goes on voting, and gets the effects from that voter in blocks.

use super::Replica;
use crate::context::Context;
use crate::format::envelope::Plight;

impl Replica {
    /// Returns how it is stranded. If it is, it keeps looking, since no attempt may come to show that this is over.
    pub(super) fn note_if_stranded(&mut self, context: &mut Context) -> Option<Plight> {
        let is_unable = self.awaits_witness(context)
            || self.standing.is_halted()
            || self.is_halted_by_dispute(context)
            || self.quarantine.is_some()
            || self.is_crowded_out(context)
            || self.catch_up.is_beyond_help(context, &self.group);
        let plight = (is_unable || self.is_cut_off(context)).then(|| match self {
            _ if self.quarantine.is_some() && !self.standing.is_halted() => Plight::Quarantined,
            _ if !is_unable && self.has_a_carrier(context) => Plight::Carried,
            _ => Plight::Alone,
        });
        if plight.is_some() {
            self.steady = None;
            self.group.suspect_all(context);
            self.ticker.tick_by(context, self.group.id(), context.now() + context.timing.stranded_recheck());
        }
        self.set_plight(context, plight, self.conviction.stands());
        plight
    }

    pub(super) fn set_plight(&mut self, context: &mut Context, plight: Option<Plight>, is_convicted: bool) {
        if (self.plight, self.is_listed_as_convicted) != (plight, is_convicted) {
            (self.plight, self.is_listed_as_convicted) = (plight, is_convicted);
            let id = self.group.id();
            context.on_node(move |context| {
                context.node.stranded.retain(|&(range, plight)| range != id || plight == Plight::Aside);
                context.node.stranded.extend(plight.map(|plight| (id, plight)));
                context.node.stranded.extend(is_convicted.then_some((id, Plight::Convicted)));
            });
        }
    }

    fn has_a_carrier(&self, context: &Context) -> bool {
        self.group.others(context).into_iter().any(|node| {
            self.group.newest().has_voter(node)
                && self.streams.is_live(node)
                && !context.is_absent(node)
                && !context.is_stranded(node, self.group.id())
        })
    }

    fn awaits_witness(&self, context: &Context) -> bool {
        self.recollection
            .as_ref()
            .is_some_and(|ours| !ours.awaited_witnesses(context, &self.group).is_empty())
    }

    /// Without a quorum's streams it certifies nothing.
    fn is_cut_off(&self, context: &Context) -> bool {
        let patience = context.timing.stranded_after();
        let is_heard =
            |node| context.absence(node) < patience && !self.streams.is_withheld(context, node, patience);
        !self.group.quorum(|node| node == context.me || is_heard(node))
    }
}
