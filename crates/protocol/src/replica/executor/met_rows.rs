//! W11: telling the store which rows an attempt has rested on, so that a wrong one breaks its seal.

use tessera_model::Cell;

use super::{Execution, Executor};
use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::attempt::Share;
use crate::format::disk::{Write, Writes};
use crate::format::seal::MetRows;
use crate::format::updates::Total;

/// A larger value would cost a guard too much.
const WRITTEN_BACK_BYTES_MAX: usize = 128;

impl Executor {
    /// A proof reads the store's files, and so would not meet a wrong row that only a load has given.
    pub(super) fn write_back(
        &mut self,
        context: &mut Context,
        share: &Share,
        execution: &Execution,
        totals: &[Option<Total>],
    ) {
        if share.read_only || !execution.is_queued() || !context.map.version().has_seals() {
            return;
        }
        let mut rows = Writes::default();
        for (touch, _) in
            execution.footprint.touches.iter().zip(totals).filter(|(it, total)| it.reads && total.is_none())
        {
            let slot = &context.slots[touch.slot];
            if let (Cell::Value(_), Some(row)) = (&slot.cell, slot.row())
                && row.is_none_or(|row| row.value.len() <= WRITTEN_BACK_BYTES_MAX && !row.expiry.is_set())
            {
                let write = Write::of(slot.cell.view(), row);
                rows.begin(write.version);
                rows.push(write.version, write);
            }
        }
        if !rows.is_empty() {
            self.last_edit = context.journal.open_position();
            context.journal.write_back(context.now(), rows);
        }
    }
}

/// Call it just before the effect is journaled. A replay would otherwise seal what a wrong load has led to.
pub(super) fn journal(context: &mut Context, met: MetRows) {
    if context.map.version().has_seals() {
        context.journal.write_lazily(context.now(), &Fact::Met(met));
    }
}
