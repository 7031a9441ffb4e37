//! C8: the questions that other holders have put to this node's change log.

use std::collections::VecDeque;

use tessera_model::NodeId;

use super::shipping::ORDER_CHUNKS;
use crate::context::Context;
use crate::format::backup::{Hearing, Question, Region, Testimony};
use crate::message::Message;
use crate::replica::Replicas;

#[derive(Default)]
pub(crate) struct Hearings {
    /// The latest of each asker.
    waiting: VecDeque<(NodeId, Question)>,
    is_busy: bool,
}

impl Hearings {
    pub fn on_asked(&mut self, context: &mut Context, replicas: &Replicas, from: NodeId, question: Question) {
        match self.waiting.iter_mut().find(|(asker, _)| *asker == from) {
            Some((_, earlier)) => *earlier = question,
            None => self.waiting.push_back((from, question)),
        }
        self.begin_next(context, replicas);
    }

    pub fn on_testified(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        asker: NodeId,
        testimony: Testimony,
    ) {
        if context.map.archive().is_some_and(|archive| archive.since == testimony.archive) {
            self.is_busy = false;
            context.send(asker, Message::Digests(Box::new(testimony)));
            self.begin_next(context, replicas);
        }
    }

    fn begin_next(&mut self, context: &mut Context, replicas: &Replicas) {
        let Some(archive) = context.map.archive().filter(|_| !self.is_busy) else { return };
        self.waiting.retain(|(_, question)| question.archive == archive.since);
        let Some((asker, mut question)) = self.waiting.pop_front() else { return };
        // A log says nothing that its own node would not ship.
        let is_doubted = |region: &Region| {
            let mut ours = context.map.ranges_over(&region.span).filter_map(|range| replicas.find(range.id));
            context.journal.is_voiding_the_log() || ours.any(|replica| replica.doubts_its_log())
        };
        question.regions.retain(|region| !is_doubted(region));
        let (tick, bytes) = (archive.destination.tick, context.limits.chunk_bytes as u64 * ORDER_CHUNKS);
        context.output.hearing = Some(Hearing { asker, question, tick, bytes });
        self.is_busy = true;
    }
}
