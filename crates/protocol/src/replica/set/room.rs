//! What the replicas do for a node that is short of room.

use std::collections::BTreeSet;

use tessera_model::{GenerationId, RangeId};

use super::{Replica, Replicas};
use crate::context::Context;
use crate::context::report::Event;
use crate::format::floor::Floors;
use crate::format::message::Progress;
use crate::replica::catch_up::Holdings;

impl Replicas {
    pub fn expire_without_writes(&mut self, context: &mut Context) {
        self.mark_dirty_if(|replica| replica.expire_without_writes(context));
    }

    /// Tells the store which blocks of the backlog some holder still lacks.
    pub fn trim_backlogs(&mut self, context: &mut Context) {
        let quotas = &mut context.node.quotas;
        if quotas.first_needed_block < quotas.next_block() {
            let firsts = self.all.values_mut().filter_map(|replica| {
                let Replica { group, records, floors, catch_up, .. } = &mut **replica;
                catch_up.backlog.trim(Holdings { group, floors, records })
            });
            quotas.first_needed_block = firsts.min().unwrap_or(quotas.next_block());
            context.output.needed_blocks = Some(quotas.first_needed_block);
        }
    }

    pub fn lack_room_for_a_copy(&self) -> bool {
        self.all.values().any(|replica| !replica.is_current() && replica.catch_up.shortage().is_some())
    }

    pub fn in_their_own_way(&self, context: &Context) -> BTreeSet<RangeId> {
        let stale = self.all.values().filter(|replica| replica.is_in_its_own_way(context));
        stale.map(|replica| replica.group.id()).collect()
    }

    /// What the rows of the generation's replica amount to, if it has them all and keeps up with its range.
    pub fn holdings(&self, context: &Context, generation: GenerationId) -> Option<(RangeId, Progress)> {
        let replica = &self.all[*self.by_generation.get(&generation)?];
        replica.has_caught_up(context).then(|| (replica.group.id(), replica.progress()))
    }

    /// None if the node has no replica of the range.
    pub fn reached(&self, range: RangeId) -> Floors {
        self.find(range).map(|replica| replica.floors.reached().clone()).unwrap_or_default()
    }

    /// A quorum of the others must hold all that the replica has reached (R17). It keeps its promises, its floors and
    /// the effects that it remembers, as one does that has missed a generation.
    pub fn drop_stale_rows(&mut self, context: &mut Context, range: RangeId) {
        if let Some(replica) = self.mark_dirty(range).filter(|replica| replica.is_in_its_own_way(context)) {
            context.count(Event::StaleRowsDropped);
            replica.catch_up.drop_rows(context, &replica.group);
            replica.save(context);
            replica.executor.clear(context, range, replica.group.range.span.clone());
        }
    }
}

impl Replica {
    /// It needs a copy, for which there is lastingly no room beside its rows. A learner is turned back instead.
    /// Rows that are outvoted may be the only right ones, so just an operator may let them go.
    fn is_in_its_own_way(&self, context: &Context) -> bool {
        self.standing.is_vouched()
            && !self.is_current()
            && !self.catch_up.is_outvoted()
            && self.catch_up.lacks_room_beside_its_rows()
            && !self.group.range.is_learner(context.me)
    }
}
