//! Applying what another replica has worked out.
//!
//! A node that has been away has millions of such writes, and most are of rows that nothing here waits for. Those get no
//! slot. They go straight to the store, and the replica reads nothing until the store has them.

use tessera_model::Key;

use super::run::pass_on;
use super::{Executor, met_rows};
use crate::context::Context;
use crate::context::journal::Fact;
use crate::context::report::Event;
use crate::context::slots::SLOTS_AHEAD;
use crate::format::attempt::Effect;
use crate::format::disk::Write;
use crate::format::seal::{Met, MetRows};
use crate::format::writes::sum;
use crate::replica::catch_up::OutgoingCopies;
use crate::replica::group::Group;
use crate::replica::records::Records;
use crate::verify::Place;

/// The tallies of an effect that were not added to a row of this replica's.
#[derive(Default)]
pub(in crate::replica) struct Unsummed {
    /// It has no row for these keys.
    pub rowless: Vec<Key>,
    /// The rows of these cannot take their deltas, and so have gone wrong.
    pub misfits: Vec<Key>,
}

impl Executor {
    /// The attempt must have a record, and be unapplied. Its sums are replaced by this replica's, wherever that `has_row` (Q4).
    /// Those rows must have been fetched in this turn.
    pub fn apply_effect(
        &mut self,
        context: &mut Context,
        group: &Group,
        records: &mut Records,
        copies: &mut OutgoingCopies,
        mut effect: Effect,
        has_row: impl Fn(&[u8]) -> bool,
    ) -> Unsummed {
        context.count(Event::Applied);
        let (mut met, mut unsummed, mut has_tallies) = (MetRows::new(), Unsummed::default(), false);
        let place = Place::of(effect.id, effect.at);
        let position = context.journal.open_position();
        let mut slots = Vec::with_capacity(SLOTS_AHEAD);
        context.slots.find_all(self.owner, effect.writes.iter().map(|write| write.cell), &mut slots);
        effect.writes = effect.writes.with_sums(|version, write| {
            let (key, slot) = (write.cell.key(), slots[met.len()]);
            met.push(slot.map_or(Met::UNKNOWN, |slot| context.slots[slot].met()));
            has_tallies |= write.delta.is_some();
            let sum = write.delta.and_then(|delta| {
                if !has_row(key) {
                    unsummed.rowless.push(Key::new(key));
                    return None;
                }
                let row = slot.and_then(|slot| context.slots[slot].row()).expect("the row was fetched");
                let sum = sum(row, delta, version);
                unsummed.misfits.extend(sum.is_none().then(|| Key::new(key)));
                sum
            });
            let row = || sum.clone().or_else(|| Write { version, ..write }.row());
            if let Some(delta) = write.delta.filter(|_| group.marks_a_log(context)) {
                self.sums.note(key, place, delta, row().as_ref().map(|row| &row.value));
            }
            match slot {
                Some(slot) => {
                    context.slots.write(slot, row(), write.delta.is_some(), position);
                    context.slots[slot].settle(&mut self.runnable);
                }
                None => self.readable_at = position,
            }
            sum
        });
        if has_tallies {
            context.count(Event::TallyReplayed);
            self.note_uncertified(effect.at);
            self.note_replayed_tallies(context, group, effect.at);
        }
        pass_on(context, group, Some(copies), &effect);
        if !met.is_empty() {
            self.last_edit = position;
            context.journal.rewrites(&met).append(&effect.writes);
            met_rows::journal(context, met);
        }
        let fact = Fact::Applied(effect);
        context.journal.write(context.now(), &fact);
        let Fact::Applied(effect) = fact else { unreachable!("it was just made") };
        records[effect.id].note_journaled(position);
        self.mark_applied(context, records, effect);
        unsummed
    }
}
