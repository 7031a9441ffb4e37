//! Noting what a later copy must know of each write, just before that is applied (W10).

use tessera_model::{Cell, NodeId, Timestamp, Version};

use super::Executor;
use crate::agreement;
use crate::context::Context;
use crate::disorder::Disorder;
use crate::format::attempt::Effect;
use crate::journal::Fact;
use crate::preimages::Preimage;
use crate::replica::group::Group;
use crate::slots::SlotId;

impl Executor {
    /// For a write that was evaluated here, and that rests on the row which it replaces.
    pub(super) fn note_met_row(
        &mut self,
        context: &mut Context,
        group: &Group,
        slot: SlotId,
        place: Version,
        write: Version,
        delta: Option<i64>,
    ) {
        let slot = &context.slots[slot];
        let Cell::Value(key) = &slot.cell else { return };
        if slot.queue.ahead(place, false).is_some() {
            let more = self.disorder.addition(Some(key), write.at);
            self.add_disorder(context, group, more);
        } else if let Some(row) = slot.row().filter(|row| row.is_none_or(|row| row.version < write)) {
            let preimage = Preimage::new(key, write, row, delta);
            self.preimages.push(preimage.clone());
            journal(context, &Fact::Preimage(group.id(), preimage));
        }
    }

    /// Each fellow comes with the time before which it has every write.
    pub fn forget_preimages(
        &mut self,
        context: &mut Context,
        group: &Group,
        before: Timestamp,
        fellows: Vec<(NodeId, Timestamp)>,
    ) {
        if !self.preimages.is_empty() {
            self.preimages.forget(before, &fellows);
            journal(context, &Fact::PreimagesForgotten(group.id(), before, fellows));
        }
    }

    pub fn drop_preimages(&mut self, context: &mut Context, group: &Group) {
        if !std::mem::take(&mut self.preimages).is_empty() {
            journal(context, &Fact::Preimages(group.id(), Box::default()));
        }
    }

    /// Another replica's effect does not show whether its tallies have passed any.
    pub(super) fn note_replayed(&mut self, context: &mut Context, group: &Group, effect: &Effect) {
        if effect.writes.tallied().next().is_some() {
            self.add_disorder(context, group, self.disorder.addition(None, effect.at));
        }
    }

    fn add_disorder(&mut self, context: &mut Context, group: &Group, more: Option<Disorder>) {
        let Some(more) = more else { return };
        self.disorder.join(&more);
        journal(context, &Fact::MoreDisorder(group.id(), Box::new(more)));
    }
}

fn journal(context: &mut Context, note: &Fact) {
    if agreement::has_witnesses(&context.map) {
        context.journal.write_lazily(context.now(), note);
    }
}
