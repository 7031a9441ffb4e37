//! The first batch of a founder of a restored cluster (C7).

use tessera_model::Position;

use super::Replicas;
use crate::context::Context;
use crate::context::journal::Fact;
use crate::format::backup::{FirstCopy, lacks_first_rows};
use crate::format::disk::BulkWork;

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
