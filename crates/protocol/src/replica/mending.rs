//! W13: what an operator may do with a replica whose range has halted: keep its rows, or mend them.
//!
//! Two keeps of different replicas would outvote each other. So the command first has a majority make way for the one that it keeps.

use std::collections::BTreeSet;

use tessera_model::{Cell, CellView, Key, NodeId, Row, Span, Spans};

use super::Replica;
use crate::context::Context;
use crate::context::report::Event;
use crate::format::disk::{Write, Writes};
use crate::format::mend::{Flaws, Mend, MendRefusal, Objection};

impl Replica {
    pub fn flaws(&self, context: &Context) -> Flaws {
        let Self { group, catch_up, executor, .. } = self;
        let gaps = catch_up.gaps(group);
        let mut flaws = Flaws {
            objection: self.objection(context),
            as_of: Some(executor.last_edit()).filter(|edit| *edit <= context.journal.stored()),
            ..Flaws::default()
        };
        // Stale rows need a copy, whatever else is wrong with them.
        if catch_up.is_filled_but_for_holes() && context.map.version().has_mends() {
            let broken = self.broken().iter().map(|span| keys_of(span).intersect(&group.range.span));
            flaws.broken = Spans::from_iter(broken).iter().cloned().collect();
            // A tally that was replayed there is in no seal (Q4).
            let is_sealed = |hole: &&Span| !catch_up.unsummed().iter().any(|span| span.overlaps(hole));
            flaws.holes = gaps.iter().filter(is_sealed).cloned().collect();
        }
        Flaws { gaps, ..flaws }
    }

    fn objection(&self, context: &Context) -> Option<Objection> {
        let must_prove = self.disputes.are_open() && context.map.version().has_seals();
        match self {
            _ if self.conviction.stands() => Some(Objection::Convicted),
            _ if self.catch_up.is_outvoted() => Some(Objection::Outvoted),
            _ if must_prove && !self.opinions.has_proved_all() => Some(Objection::Proving),
            _ => None,
        }
    }

    /// Returns whether it has. A keep that has taken place shows in the disputes, so the promise itself need not last.
    pub(super) fn make_way_for_keep(&mut self, context: &Context, keeper: NodeId, is_forced: bool) -> bool {
        let may = !self.has_made_way_for_another(context, keeper)
            && (is_forced || !self.disputes.discredit(keeper));
        if may {
            self.disputes.keeper = Some((keeper, context.now() + context.timing.way_made_for()));
        }
        may
    }

    pub(super) fn call_off_keep(&mut self, keeper: NodeId) -> bool {
        self.disputes.keeper.take_if(|(node, _)| *node == keeper).is_some()
    }

    fn has_made_way_for_another(&self, context: &Context, keeper: NodeId) -> bool {
        self.disputes.keeper.is_some_and(|(node, until)| node != keeper && context.now() < until)
    }

    /// An operator's word that this replica's rows are the ones to keep. Returns whether the range goes on with them.
    pub(super) fn keep_rows(&mut self, context: &mut Context, is_forced: bool) -> bool {
        // Nobody patches a hole while a dispute is open, so every replica may have one.
        let will_be_patched =
            self.catch_up.is_filled_but_for_holes() && self.disputes.awaiting(context.me).is_none();
        let has_rows = self.catch_up.has_every_row() || will_be_patched;
        let may_be_right = is_forced || self.objection(context).is_none();
        if !self.is_halted_by_dispute(context)
            || !has_rows
            || self.floors.is_behind()
            || !may_be_right
            || self.has_made_way_for_another(context, context.me)
        {
            return false;
        }
        let (me, was_outvoted) = (context.me, self.catch_up.is_outvoted());
        self.catch_up.acquit(context, &self.group);
        self.seal_anew(context);
        self.change_disputes(context, |disputes| disputes.settle_for(me, was_outvoted));
        self.uphold(context);
        self.save_disputes(context);
        true
    }

    pub(super) fn mend(&mut self, context: &mut Context, mend: Mend) -> Result<(), MendRefusal> {
        let Flaws { broken, mut holes, as_of, .. } = self.flaws(context);
        let is_flawed = |span| broken.contains(span) || holes.contains(span);
        if as_of != Some(mend.as_of) || mend.spans.is_empty() || !mend.spans.iter().all(is_flawed) {
            return Err(MendRefusal::Outdated);
        }
        holes.retain(|hole| mend.spans.contains(hole));
        let was_stored = |cell: &&Cell| !holes.iter().any(|hole| hole.contains(cell.key()));
        let wrong = mend.rows.iter().map(|(cell, _)| cell).filter(was_stored).map(Cell::view);
        if let Some(key) = self.first_used(context, &wrong.collect()).filter(|_| !mend.is_forced) {
            return Err(MendRefusal::Used(key));
        }

        context.count(Event::Mended);
        self.leave_steady_way();
        self.catch_up.abandon_copy(context, &self.group);
        self.executor.mend(context, self.group.id(), holes.clone(), as_writes(&mend.rows));
        holes.iter().for_each(|hole| self.catch_up.on_installed(context, hole));
        mend.spans.iter().for_each(|span| self.on_rows_replaced(context, span));
        self.executor.restart(context, &mut self.records);
        Ok(())
    }

    /// What it has forgotten was compared first, unless it was the only witness (W7).
    fn first_used(&self, context: &Context, cells: &BTreeSet<CellView>) -> Option<Key> {
        self.records.stances().filter(|(_, stance)| stance.applied).find_map(|(id, _)| {
            let record = self.records.view(&context.journal, id)?;
            // The attempts by which replicas compare a key (W9) write nothing, and no other range goes by them.
            let has_written = record.effect().is_some_and(|effect| !effect.writes.is_empty());
            let share = record.share().filter(|it| has_written || !it.read_only && it.route.len() > 1)?;
            let is_read =
                |cell: &&CellView| share.body.cells().any(|(used, access)| access.reads && used == **cell);
            cells.iter().find(is_read).map(|cell| Key::new(cell.key()))
        })
    }
}

/// Outcomes go by their home keys.
fn keys_of(span: &Span) -> Span {
    match span.is_listing() {
        true => Span { start: span.start.home(), end: Span::only(&span.end.home()).end },
        false => span.clone(),
    }
}

fn as_writes(rows: &[(Cell, Option<Row>)]) -> Writes {
    let mut writes = Writes::default();
    for (cell, row) in rows {
        let write = Write::of(cell.view(), row.as_ref());
        writes.begin(write.version);
        writes.push(write.version, write);
    }
    writes
}
