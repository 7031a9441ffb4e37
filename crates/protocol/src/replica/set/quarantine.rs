//! The quarantine of all a node's replicas.

use super::Replicas;
use crate::context::Context;

impl Replicas {
    pub fn quarantine(&mut self, context: &mut Context) {
        self.mark_dirty_if(|replica| {
            replica.enter_quarantine(context);
            true
        });
    }

    pub fn are_all_in_quarantine(&self) -> bool {
        self.all.values().all(|replica| replica.quarantine.is_some())
    }

    /// Journals again which are in quarantine.
    pub fn repeat_quarantines(&self, context: &mut Context) {
        let confined = self.all.values().filter(|replica| replica.quarantine.is_some());
        confined.for_each(|replica| replica.save_quarantine(context));
    }
}
