//! A member's part in the recovery of lost ranges.

use tessera_map::Map;
use tessera_model::Epoch;

use super::Member;
use crate::format::backup::FirstCopy;
use crate::format::disk::BulkWork;
use crate::format::loss::{Question, Testimony};

impl Member {
    /// Call it once the replicas have followed a new map.
    pub(super) fn follow_loss(&mut self, before: &Map) {
        if before.loss() != self.context.map.loss() {
            self.replicas.follow_loss(&mut self.context);
            self.sync_map();
        }
        self.replicas.install_recovered_copies(&mut self.context, &mut self.backup.recovered_copies, true);
    }

    /// `None` until no restart can make it forget the loss of that epoch, and so go on with an attempt that it has told of.
    pub fn testify(&self, since: Epoch, question: &Question) -> Option<Testimony> {
        self.context.map.loss().filter(|loss| loss.since == since)?;
        self.confirm(self.context.map.epoch())?;
        self.replicas.testify(&self.context, question)
    }

    /// It takes the place of any earlier copy of those keys.
    pub fn offer_recovered_copy(&mut self, copy: FirstCopy) {
        self.take_queued();
        let copies = &mut self.backup.recovered_copies;
        let earlier = copies.extract_if(.., |earlier| earlier.span == copy.span);
        self.context.output.bulk.extend(earlier.map(|earlier| BulkWork::Discard(earlier.id)));
        copies.push(copy);
        self.replicas.install_recovered_copies(&mut self.context, copies, false);
    }
}
