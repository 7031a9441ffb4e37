//! Waiting for [room for the pages](crate::flow::admission::PageRoom) of scans.

use std::time::Duration;

use super::Coordinator;
use super::shares::Shares;
use crate::CallId;
use crate::context::Context;
use crate::flow::admission::Pages;

impl Coordinator {
    /// Says whether the attempt may begin. Otherwise its call has been refused, or begins again when it has its turn.
    pub(super) fn take_room_for_pages(&mut self, context: &mut Context, id: CallId, shares: &Shares) -> bool {
        let has_room = self.pages.take(id, Pages::of(shares.shares.iter().map(|(_, share)| share)));
        if !has_room {
            let (call, now) = (&mut self.calls[id], context.now());
            // If a scan that has been widened were refused, the client's next call would begin narrow again.
            let until = match call.attempts {
                0 => call.deadline.min(call.arrived + context.timing.admission_wait()),
                _ => call.deadline,
            };
            if now < until { call.wake(context, id, until - now) } else { self.turn_away(context, id) }
        }
        self.call_next_for_pages(context);
        has_room
    }

    pub(super) fn call_next_for_pages(&mut self, context: &mut Context) {
        if let Some(next) = self.pages.next() {
            self.calls[next].wake(context, next, Duration::ZERO);
        }
    }
}
