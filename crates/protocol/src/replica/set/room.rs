//! What the replicas do for a node that is short of room.

use super::Replicas;
use crate::context::Context;

impl Replicas {
    pub fn expire_without_writes(&mut self, context: &mut Context) {
        self.mark_dirty_if(|replica| replica.expire_without_writes(context));
    }
}
