//! Beginning the read of one cell without consensus (R7), for a client or as a fellow's second witness (W8).

use tessera_model::{Cell, Key, NodeId, RequestId};

use crate::context::Context;
use crate::format::message::ToRange;
use crate::replica::Replica;
use crate::replica::executor::Reader;

impl Replica {
    pub(in crate::replica) fn may_read(&self, context: &Context) -> bool {
        self.is_current() && !self.is_halted_by_dispute(context)
    }

    pub(in crate::replica) fn on_want_row(
        &mut self,
        context: &mut Context,
        from: NodeId,
        nonce: u64,
        key: &Key,
    ) {
        let cell = RequestId::listed_at(key).map_or_else(|| Cell::Value(key.clone()), Cell::Outcome);
        if self.may_read(context) && self.group.range.span.contains(cell.key()) {
            self.executor.begin_read(context, &self.group, Reader::Fellow(from, nonce), cell);
        } else {
            context.send(from, self.group.address(ToRange::Row(nonce, None)));
        }
    }
}
