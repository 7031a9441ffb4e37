//! The first rows of a founder: of a restored cluster (C7), or of a range that takes the place of a lost one (D4).

use tessera_map::Recovery;
use tessera_model::{Position, Timestamp};

use super::Replicas;
use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::backup::{FirstCopy, Mark, lacks_first_rows};
use crate::format::disk::{BulkWork, StoreEdit};
use crate::format::floor::Floors;
use crate::format::trust::incarnation::Trust;
use crate::replica::Replica;

impl Replicas {
    /// Call it before the first checkpoint. A founder counts as filled, and would give others its lack of rows as a copy.
    pub fn unfill_unless_loaded(&mut self, context: &Context, copies: &[FirstCopy]) {
        for replica in self.all.values_mut() {
            if lacks_first_rows(&context.map, copies, &replica.group.range) {
                replica.catch_up.restore(false, None, Default::default(), vec![]);
            }
        }
    }

    /// Call it after that checkpoint, in the same batch. Returns what the store must have before the rows can be read.
    pub fn install_first_copies(&mut self, context: &mut Context, copies: &[FirstCopy]) -> Position {
        let mut position = Position::default();
        for copy in copies {
            let range = context.map.range_of(&copy.span.start).clone();
            match self
                .mark_dirty(range.id)
                .filter(|replica| replica.is_filled() && copy.is_of(&context.map, &range))
            {
                Some(replica) => {
                    context.write(Fact::Sealed(copy.id, copy.hash));
                    replica.executor.install(context, range.id, copy.id, copy.span.clone());
                    replica.adopt_resolved(context, [(copy.span.clone(), copy.cut.at)]);
                    position = replica.last_edit();
                }
                None => context.output.bulk.push(BulkWork::Discard(copy.id)),
            }
        }
        position
    }
}

impl Replicas {
    /// Installs the copies whose ranges wait for them. Those stay whose ranges may yet be founded.
    ///
    /// D4: no copy outlasts a restart. So if one was loaded before its range was founded, no earlier run can have voted there.
    pub fn install_recovered_copies(
        &mut self,
        context: &mut Context,
        copies: &mut Vec<FirstCopy>,
        were_loaded_before: bool,
    ) {
        for copy in std::mem::take(copies) {
            let range = context.map.range_of(&copy.span.start).clone();
            if context.map.is_lost(&range) {
                copies.push(copy);
            } else if let Some(replica) = self.mark_dirty(range.id).filter(|it| it.awaits(context, &copy)) {
                if were_loaded_before {
                    replica.trust_disk(context, Trust::Unproven);
                }
                replica.begin_with(context, copy);
            } else {
                context.output.bulk.push(BulkWork::Discard(copy.id));
            }
        }
    }
}

impl Replica {
    /// The range still has its first generation, though it may have begun to split, and the replica has never had rows of it.
    fn awaits(&self, context: &Context, copy: &FirstCopy) -> bool {
        let range = &self.group.range;
        let has_first = |it: &Recovery| {
            it.at == copy.cut.at
                && range.generations().any(|open| it.ranges.contains(&(copy.span.clone(), open.id)))
        };
        range.span == copy.span
            && context.map.recoveries().iter().any(has_first)
            && !self.catch_up.is_filled_but_for_holes()
            && Floors::default().includes(self.floors.reached())
            && self.records.stances().all(|(_, stance)| !stance.applied)
    }

    fn begin_with(&mut self, context: &mut Context, FirstCopy { cut, span, id, hash }: FirstCopy) {
        self.catch_up.abandon_copy(context, &self.group);
        context.write(Fact::Sealed(id, hash));
        self.catch_up.on_installed(context, &span);
        self.executor.install(context, self.group.id(), id, span.clone());
        self.adopt_resolved(context, [(span.clone(), cut.at)]);
        self.save_write_notes(context);
        self.save(context);
        self.executor.restart(context, &mut self.records);
        // A later first mark would begin the log above the attempts that it has heard of by then, and leave a gap.
        if let Some(archive) = context.map.archive().map(|archive| archive.since) {
            let mark = Mark { span, resolved: cut.at, unwritten: cut.at, resumed: Timestamp(0) };
            context.journal.edit(StoreEdit::Resolved(archive, Box::new(mark)));
        }
    }
}
