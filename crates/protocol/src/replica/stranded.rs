//! A replica is *stranded* while its node answers probes, but it can see no attempt through.
//!
//! It waits for a witness that is absent, its range has halted, no replica has the rows to execute, it has no room
//! for what it has missed, or it has long heard no quorum of the range. An attempt
//! that needed it would stay in doubt, and hold its keys in healthy ranges for as long as that lasts. So each letter
//! lists the ranges in which its sender is stranded, and coordinators do not count on its vote there. One that has yet
//! to read such a letter gets a refusal, in a letter that tells it.

use super::Replica;
use crate::context::Context;

impl Replica {
    /// Returns whether it is stranded. If so it keeps looking, since no attempt may come to show that this is over.
    pub(super) fn note_if_stranded(&mut self, context: &mut Context) -> bool {
        let is_stranded = self.awaits_witness(context)
            || self.standing.is_halted()
            || self.is_cut_off(context)
            || self.is_crowded_out(context)
            || self.catch_up.is_beyond_help(context, &self.group);
        if is_stranded {
            self.steady = None;
            self.group.suspect_all(context);
            self.ticker.tick_by(context, self.group.id(), context.now() + context.timing.stranded_recheck());
        }
        self.set_stranded(context, is_stranded);
        is_stranded
    }

    pub(super) fn set_stranded(&mut self, context: &mut Context, is_stranded: bool) {
        if std::mem::replace(&mut self.is_stranded, is_stranded) != is_stranded {
            context.stranded.retain(|&range| range != self.group.id());
            context.stranded.extend(is_stranded.then_some(self.group.id()));
        }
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
