//! What a source has written since the bookmarks that it has set, for receivers that restart.
//!
//! A range that has a majority without the receiver goes on forgetting, so its records cannot show what a bookmark lacks.
//! The source therefore retains its tail, and goes on with it while the receiver is away. The oldest bookmarks make way for
//! new writes.

use std::collections::{BTreeMap, VecDeque};

use tessera_model::{Instant, NodeId, Span};
use xxhash_rust::xxh3::xxh3_128;

use super::Holdings;
use crate::context::{Context, Permit};
use crate::format::disk::Writes;
use crate::format::floor::Floors;
use crate::format::message::{Bookmark, CopyRequest};

#[derive(Default)]
pub(super) struct RetainedTails(BTreeMap<NodeId, Retained>);

struct Retained {
    span: Span,
    /// The receiver's floors, which stand still until its copy is over.
    reached: Floors,
    marked_at: Instant,
    /// The hash of each bookmark, and the writes from there to the next.
    stretches: VecDeque<(u128, Vec<Writes>)>,
    bytes: usize,
    _permit: Permit,
}

const STRETCH_BYTES: usize = size_of::<(u128, Vec<Writes>)>();

fn hash(bookmark: &Bookmark) -> u128 {
    xxh3_128(&postcard::to_stdvec(bookmark).expect("a bookmark can be encoded"))
}

impl RetainedTails {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Oldest first.
    pub fn writes_since(&self, receiver: NodeId, span: &Span, bookmark: &Bookmark) -> Option<Vec<Writes>> {
        let Retained { stretches, .. } = self.0.get(&receiver).filter(|tail| tail.span == *span)?;
        let hash = hash(bookmark);
        let first = stretches.iter().position(|(other, _)| *other == hash)?;
        Some(stretches.range(first..).flat_map(|(_, writes)| writes).cloned().collect())
    }

    /// Before version 9, no receiver has a bookmark after a restart.
    pub fn begin(&mut self, context: &Context, receiver: NodeId, request: &CopyRequest) {
        let goes_on = |tail: &Retained| request.from.is_some() && tail.span == request.span;
        let fresh = || {
            Some(Retained {
                span: request.span.clone(),
                reached: request.reached.clone(),
                marked_at: context.now(),
                stretches: VecDeque::new(),
                bytes: 0,
                _permit: context.node.quotas.permit_retained_tail()?,
            })
        };
        let known = self.0.remove(&receiver).filter(goes_on);
        if request.wants_bookmarks {
            self.0.extend(known.or_else(fresh).map(|tail| (receiver, tail)));
        }
    }

    pub fn mark(&mut self, receiver: NodeId, bookmark: &Bookmark, now: Instant) {
        if let Some(tail) = self.0.get_mut(&receiver) {
            tail.stretches.push_back((hash(bookmark), vec![]));
            (tail.bytes, tail.marked_at) = (tail.bytes + STRETCH_BYTES, now);
        }
    }

    pub fn extend(&mut self, writes: &Writes) {
        for Retained { span, stretches, bytes, .. } in self.0.values_mut() {
            if let Some((_, last)) = stretches.back_mut() {
                let writes = writes.within(span);
                *bytes += writes.weight();
                last.push(writes);
            }
        }
    }

    /// What is retained may begin a new tail, which must have room to grow.
    pub fn tend(&mut self, context: &Context, ours: Holdings) {
        self.0.retain(|&receiver, tail| {
            while let Some((_, writes)) =
                tail.stretches.pop_front_if(|_| tail.bytes > context.limits.tail_bytes / 2)
            {
                tail.bytes -= STRETCH_BYTES + writes.iter().map(Writes::weight).sum::<usize>();
            }
            context.now() - tail.marked_at < context.timing.restart_patience()
                && ours
                    .floors
                    .report_of(receiver)
                    .is_some_and(|report| tail.reached.includes(&report.reached))
        });
    }

    pub fn end(&mut self, receiver: NodeId) {
        self.0.remove(&receiver);
    }

    pub fn retain(&mut self, test: impl Fn(NodeId, &Span) -> bool) {
        self.0.retain(|&receiver, tail| test(receiver, &tail.span));
    }
}
