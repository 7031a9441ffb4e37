//! Leaving a [token](crate::format::trust::token) at a clean stop, and using it up after the next start (R14).
//!
//! A node that is stopped within four seconds of its start first waits for that proof, so that it can leave the next token.

use std::time::Duration;

use crate::context::Timer;
use crate::context::journal::Fact;
use crate::coordinator::Caller;
use crate::format::disk::{Headroom, JournalWork};
use crate::format::trust::token::User;
use crate::member::Member;

impl Member {
    pub fn prepare_stop(&mut self) -> bool {
        if self.is_sure_of_disk() && self.is_token_of_use(self.context.timing.down_after()) {
            let (node, batch) = (&mut *self.context.node, self.context.journal.open_position());
            node.token.announce(&node.chain, batch);
            self.save_token();
            self.context.journal.hurry();
        }
        let token = &self.context.node.token;
        !token.is_announced() || token.to_leave(self.context.journal.synced()).is_some()
    }

    /// It takes the member, since nothing may be promised after the token.
    pub fn stop(mut self) -> Option<JournalWork> {
        let context = &mut self.context;
        let token = context.node.token.to_leave(context.journal.synced())?;
        context.write(Fact::StopToken(Some(token)));
        context.journal.cut(context.now(), true)
    }

    pub fn may_soon_leave_token(&self) -> bool {
        let (token, patience) = (&self.context.node.token, self.context.timing.token_patience());
        token.may_prove_disk()
            && self.context.clock.uptime() < patience
            && !self.is_sure_of_disk()
            && self.is_token_of_use(patience)
    }

    /// A new token would end the doubts of this incarnation along with those of the next.
    fn is_sure_of_disk(&self) -> bool {
        self.context.node.token.unused().is_none()
            && !self.replicas.are_unproven(&self.context)
            && self.incarnations.exposed_by.is_none()
    }

    /// One that cannot be used up would only hold back a start that has its anchor.
    fn is_token_of_use(&self, silence_max: Duration) -> bool {
        let context = &self.context;
        let is_of_use = context.map.settings().strict_restarts
            && context
                .map
                .system_range()
                .generations()
                .all(|open| open.quorum(|node| context.silence(node) < silence_max));
        is_of_use && context.node.headroom > Headroom::Exhausted
    }

    pub(in crate::member) fn use_up_token(&mut self) {
        let Some(token) = self.context.node.token.unused() else { return };
        let now = self.context.now();
        if let Some(reply) = self.coordinator.claimed.take() {
            let retry_at = now + self.context.jitter(self.context.timing.amendment_failure_pause());
            let node = &mut *self.context.node;
            match node.token.on_reply(&reply, &node.chain, retry_at) {
                None => self.context.agenda.wake(retry_at, Timer::Token),
                Some(User::ThisDisk) => {
                    self.incarnations.used_tokens.insert(token.number());
                    self.save_token();
                    self.context.write(Fact::TokenUsed(token.number()));
                }
                Some(User::Another) => {
                    self.replicas.suspect_disk(&mut self.context);
                    self.save_token();
                }
            }
        }
        let (me, incarnation) = (self.context.me, self.context.incarnation);
        if self.takes_requests()
            && let Some(request) = self.context.node.token.next_request(me, incarnation, now)
        {
            self.coordinator.submit(
                &mut self.context,
                &mut self.replicas,
                Caller::Token,
                request.into(),
                None,
            );
        }
    }

    /// Returns whether that has changed anything.
    pub(in crate::member) fn waive_token(&mut self) -> bool {
        let is_news = self.context.node.token.waive();
        if is_news {
            self.save_token();
        }
        is_news
    }

    /// An operator who takes a disk back knows that other incarnations have run in its place.
    pub(in crate::member) fn drop_token(&mut self) {
        if std::mem::take(&mut self.context.node.token).unused().is_some() {
            self.save_token();
        }
    }

    /// After a checkpoint.
    pub(in crate::member) fn repeat_token(&mut self) {
        if self.context.node.token.saved().is_some() {
            self.save_token();
        }
        for number in self.incarnations.used_tokens.keep_within(&self.context.node.chain) {
            self.context.write(Fact::TokenUsed(number));
        }
    }

    fn save_token(&mut self) {
        self.context.write(Fact::StopToken(self.context.node.token.saved()));
    }
}
