//! W9: a replica that is too far behind to evaluate a disputed attempt may still settle the dispute by its old rows.
//!
//! It needs a copy, and nobody gives one while the dispute is open. Its rows count only if both parties have read just
//! those versions. Otherwise it could side with a replica that has lost a later write.

use tessera_model::{CellView, Key, Value, Version};

use crate::Evidence;
use crate::context::Context;
use crate::context::report::DisputedRow;
use crate::format::check::Check;
use crate::format::dispute::Dispute;
use crate::format::message::{Message, ToShare};
use crate::replica::Replica;

impl Replica {
    /// The dispute that its old rows might settle.
    fn dispute_for_old_rows(&self, context: &Context) -> Option<&Dispute> {
        let dispute = self.disputes.awaiting(context.me)?;
        let is_fit = !self.is_current()
            && self.has_a_say()
            && !self.is_secondhand()
            && self.group.is_open(dispute.id.generation)
            && dispute.witnesses(&self.group.range).contains(&context.me);
        (is_fit && dispute.shared_versions().is_some()).then_some(dispute)
    }

    pub(super) fn ask_for_disputed_body(&self, context: &mut Context) {
        if let Some(&Dispute { id, ref checks, .. }) = self.dispute_for_old_rows(context)
            && self.records.view(&context.journal, id).is_none_or(|record| record.share().is_none())
        {
            for &party in checks.keys() {
                context.send(party, Message::Share(id, ToShare::Ask { asker: id.generation, body: true }));
            }
        }
    }

    pub(in crate::replica) fn testify(&mut self, context: &mut Context) {
        let Some(mut dispute) = self.dispute_for_old_rows(context).cloned() else { return };
        let Some(ours) = self.check_old_rows(context, &dispute) else { return };
        if dispute
            .checks
            .values()
            .flatten()
            .any(|&theirs| Check { effect: 0, is_of_own_rows: false, ..theirs } == ours)
        {
            dispute.checks.insert(context.me, Some(ours));
            let now = context.now();
            self.change_disputes(context, |disputes| disputes.merge(&dispute, now));
        }
    }

    /// An operator who must choose between replicas needs their values, and a halted range answers no read.
    pub(in crate::replica) fn show_disputed_rows(&mut self, context: &mut Context) {
        if !self.disputes.are_open() || !self.is_halted_by_dispute(context) {
            return self.disputes.rows.clear();
        }
        let is_stale = self.floors.is_behind() || !self.catch_up.is_filled_but_for_holes();
        let Self { group, executor, catch_up, disputes, .. } = self;
        let gaps = catch_up.gaps(group);
        let keys = || disputes.keys().iter().filter(|key| !gaps.iter().any(|gap| gap.contains(key)));
        let keys = || keys().filter(|key| group.range.span.contains(key));
        if executor.fetch(context, group.id(), keys().map(|key| CellView::Value(key))) {
            let row = |key: &Key| {
                let row = executor.fetched_row(context, CellView::Value(key));
                let value = row.map(|row| Value::new(Evidence::shown(&row.value)));
                DisputedRow { key: key.clone(), value, is_stale }
            };
            disputes.rows = keys().map(row).collect();
        }
    }

    /// `None` until it has the body, and the rows are loaded.
    fn check_old_rows(&mut self, context: &mut Context, dispute: &Dispute) -> Option<Check> {
        let own = self.resolved_rows(context);
        let Self { group, records, executor, .. } = self;
        let (share, work) = records.unfinished_mut(dispute.id)?.pending_mut()?;
        let cells = || share.body.cells().map(|(cell, _)| cell);
        let is_loaded = cells().all(|cell| own.include(cell.key(), Version::default()))
            && executor.fetch(context, group.id(), cells());
        is_loaded.then(|| work.execution.check_old_rows(&context.slots, share, &own))?
    }
}
