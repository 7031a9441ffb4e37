//! Following the holders' streams, and getting what one is held up by.

use tessera_model::{NodeId, Timestamp};

use super::{FETCHES_FEW, State, Streams};
use crate::context::Context;
use crate::format::attempt::ShareId;
use crate::format::message::{Message, Notice, ToRange, ToShare};
use crate::replica::executor::Executor;
use crate::replica::floors::FloorTracker;
use crate::replica::group::Group;
use crate::replica::records::Records;

/// How far into a stream one tick looks for missing bodies.
const FETCHES_MAX: usize = 4096;

/// The streams, together with the parts that their notices concern.
pub(in crate::replica) struct Listener<'a> {
    pub streams: &'a mut Streams,
    pub group: &'a Group,
    pub floors: &'a mut FloorTracker,
    pub records: &'a mut Records,
    pub executor: &'a mut Executor,
}

impl Listener<'_> {
    pub fn on_notice(&mut self, context: &mut Context, from: NodeId, notice: Notice) {
        let Some(index) = self.streams.0.iter().position(|stream| stream.node == from) else { return };
        let follows_on = self.streams.0[index].is_followed() && self.heed(context, index, notice);
        let stream = &mut self.streams.0[index];
        if !follows_on && stream.is_live() {
            stream.line_up(notice);
        }
    }

    /// Returns false if the stream must wait here for a body.
    fn heed(&mut self, context: &mut Context, index: usize, notice: Notice) -> bool {
        let stream = &mut self.streams.0[index];
        match notice {
            Notice::Fenced { generation, fence } => {
                stream.fences.set(generation, stream.fences.of(generation).join(fence));
                self.floors.on_fence_followed();
            }
            Notice::Witnessed { id, at, voted } => {
                let from = stream.node;
                return self.heed_witness(context, from, id, at, voted);
            }
        }
        true
    }

    /// The same for one kind of notice. Everything before it in the holder's stream must have been heeded.
    pub fn heed_witness(
        &mut self,
        context: &mut Context,
        from: NodeId,
        id: ShareId,
        at: Timestamp,
        voted: bool,
    ) -> bool {
        if !self.group.is_open(id.generation) {
            return true;
        }
        self.records.hear_of(at);
        let Some(record) = self.records.unfinished_or_open(context, self.floors, id) else { return true };
        if voted && record.lacks_body() {
            return false;
        }
        let (is_decided, witnessed) = (record.decision.is_some(), record.votes.witnessed());
        let Some(work) = record.work_mut() else { return true };
        work.witnesses.add(from, at);
        if (is_decided || work.is_certified_early(self.group, id, witnessed)) && work.execution.is_queued() {
            Executor::warm(context, record);
            self.executor.wake(id);
        }
        true
    }

    /// Goes on with the streams that were held up, and asks for those that are broken.
    pub fn resume(&mut self, context: &mut Context) {
        let (now, group) = (context.now(), self.group);
        for index in 0..self.streams.0.len() {
            while let Some(&notice) = self.streams.0[index].notices.front()
                && self.heed(context, index, notice)
            {
                self.streams.0[index].notices.pop_front();
            }
            let stream = &mut self.streams.0[index];
            let (nonce, since) = match stream.state {
                State::Broken => (context.random.u64(..), now),
                State::Requested { nonce, since, again_at } if again_at <= now => (nonce, since),
                _ => continue,
            };
            let mut pause = context.timing.subscribe_recheck();
            context.suspect(stream.node);
            if !context.is_quiet(stream.node) {
                let span = group.range.span.clone();
                context.send(stream.node, group.address(ToRange::Subscribe { span, nonce }));
                pause = context.timing.subscribe_pause(now - since);
            }
            stream.state = State::Requested { nonce, since, again_at: now + pause };
        }
    }

    /// A body usually arrives by itself, from the coordinator. If not, the voter has it.
    ///
    /// A node that has been away lacks thousands, and their effects are far cheaper to get in blocks.
    /// So it asks for only a few, unless the others cannot finish anything without it.
    pub fn fetch_bodies(&mut self, context: &mut Context, is_current: bool) {
        let Self { streams, group, floors, records, .. } = self;
        let now = context.now();
        let others_suffice = group.others_suffice(context);
        if others_suffice && !is_current && !group.range.is_learner(context.me) {
            return;
        }
        for stream in &streams.0 {
            let sparing = others_suffice && stream.notices.len() > FETCHES_FEW;
            if sparing && !context.node.quotas.may_fetch_bodies(now) {
                continue;
            }
            for notice in stream.notices.iter().take(if sparing { FETCHES_FEW } else { FETCHES_MAX }) {
                if let Notice::Witnessed { id, voted: true, .. } = *notice
                    && group.is_open(id.generation)
                    && let Some(record) = records.unfinished_or_open(context, floors, id)
                    && record.lacks_body()
                    && let Some(work) =
                        record.work_mut().filter(|work| work.retry_at <= now || work.since == now)
                {
                    context.suspect(stream.node);
                    if !context.is_quiet(stream.node) {
                        work.retry_at = now + context.timing.fetch_pause(now - work.since);
                        if sparing {
                            context.node.quotas.pause_fetches(now + context.timing.sparing_fetch_pause());
                        }
                        let ask = ToShare::Ask { asker: id.generation, body: true };
                        context.send(stream.node, Message::Share(id, ask));
                    }
                }
            }
        }
    }
}
