//! Catching up at the cost of what was missed.
//!
//! When a replica forgets attempts that some holder has not reached, it writes their effects to
//! the node's backlog, as *blocks* in the order it applied them. The straggler replays those. While
//! all holders keep up, nothing is written. The backlog is a convenience that a restart or its byte
//! budget may take away: the straggler then takes a copy.

use std::collections::VecDeque;

use super::Replica;
use crate::attempt::{Effect, weigh};
use crate::context::{Context, Permit, Reading};
use crate::disk::{BlockId, BulkWork};
use crate::floor::Floors;
use crate::map::Nodes;
use crate::message::{Block, BlockCursor, ToRange};
use crate::report::Event;
use crate::{Instant, NodeId, Span};

/// Blocks that one replica keeps track of.
const BLOCKS_MAX: usize = 1 << 13;
/// Blocks that one node has asked for at once.
const REQUESTS_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Backlog {
    /// Each block with its `from`, and the floors at the end of its run of blocks. Oldest first.
    index: VecDeque<(BlockId, Floors, Floors)>,
    request: Option<Request>,
    /// The last block replayed.
    cursor: Option<(NodeId, BlockCursor)>,
    /// Those who do not have the next block.
    exhausted: Nodes,
}

struct Request {
    source: NodeId,
    sent_at: Instant,
    _permit: Permit,
}

impl Replica {
    /// Keeps what forgetting up to these floors would drop, if any holder still needs it.
    pub(super) fn spill(&mut self, context: &mut Context, forgotten: &Floors) {
        if self.stragglers(context, forgotten).all(|node| node == context.me) {
            return self.backlog.index.clear();
        }
        // Floors go by id, and execution by timestamp. So that a block never lacks an attempt that
        // is ordered before one of its own, it takes all that was applied up to its last.
        let applied = || self.records.values().filter_map(|record| record.applied.as_ref());
        let last =
            applied().filter(|applied| forgotten.covers(applied.mark.id)).map(|applied| applied.serial).max();
        let mut run: Vec<_> = applied().filter(|applied| Some(applied.serial) <= last).collect();
        run.sort_unstable_by_key(|applied| applied.serial);
        let effects = run
            .into_iter()
            .map(|applied| Some(Effect { mark: applied.mark.clone(), cells: applied.cells.clone()? }));
        let Some(effects) = effects.collect::<Option<Vec<_>>>() else { return self.backlog.index.clear() };

        let from = &self.progress.forgotten;
        let mut effects = effects.into_iter().peekable();
        loop {
            let mut block = Block { from: from.clone(), to: from.clone(), effects: Vec::new() };
            let mut bytes = 0;
            while let Some(effect) = effects.next_if(|_| bytes < context.limits.chunk_bytes) {
                bytes += weigh(&effect.cells);
                block.effects.push(effect);
            }
            let is_last = effects.peek().is_none();
            if is_last {
                block.to = forgotten.clone();
            }
            context.count(Event::BlockSpilled);
            context.output.bulk.push(BulkWork::Spill(context.next_block, block));
            self.backlog.index.push_back((context.next_block, from.clone(), forgotten.clone()));
            context.next_block.0 += 1;
            if is_last {
                break;
            }
        }
        while self.backlog.index.len() > BLOCKS_MAX {
            let (_, from, _) = self.backlog.index.pop_front().expect("it is too long");
            while self.backlog.index.pop_front_if(|(_, same_run, _)| *same_run == from).is_some() {}
        }
    }

    pub(super) fn on_want_block(
        &mut self,
        context: &mut Context,
        asker: NodeId,
        span: &Span,
        reached: Floors,
        after: Option<BlockCursor>,
    ) {
        let has = |floors: &Floors| {
            let mut floors = floors.clone();
            floors.confine(&self.range);
            reached.includes(&floors)
        };
        let replayed = after.filter(|cursor| cursor.boot == context.boot).map(|cursor| cursor.block);
        let first = self.backlog.index.partition_point(|(id, _, to)| Some(*id) <= replayed || has(to));
        match self.backlog.index.get(first) {
            Some((id, from, _)) if *span == self.range.span && has(from) => {
                let read = context.begin_read(self.range.id, Reading::Block(asker, *id));
                context.output.bulk.push(BulkWork::Recall(read, *id));
            }
            _ => context.send(asker, self.address(ToRange::NoBlock)),
        }
    }

    pub(super) fn on_recalled(
        &mut self,
        context: &mut Context,
        asker: NodeId,
        id: BlockId,
        block: Option<Block>,
    ) {
        let cursor = BlockCursor { boot: context.boot, block: id };
        let block = block.filter(|_| self.backlog.index.binary_search_by_key(&id, |(id, ..)| *id).is_ok());
        context.send(
            asker,
            self.address(block.map_or(ToRange::NoBlock, |block| ToRange::Block(cursor, Box::new(block)))),
        );
    }

    /// Asks for the next block, or for a copy if nobody has it.
    pub(super) fn catch_up(&mut self, context: &mut Context) {
        if self.taking.is_under_way() || (self.filled && !self.behind) {
            self.backlog.request = None;
            return self.backlog.exhausted.clear();
        }
        if !self.filled {
            return self.begin_copy(context);
        }
        let now = context.now();
        let awaited = |request: &Request| {
            !context.is_quiet(request.source) && now - request.sent_at < context.timing.straggler
        };
        if self.backlog.request.as_ref().is_some_and(awaited) || context.disk_is_swamped() {
            return;
        }
        let previous = self.backlog.request.take().map(|request| request.source);
        let mut sources = self.others(context);
        sources.iter().for_each(|&node| context.suspect(node));
        sources.retain(|node| !self.backlog.exhausted.contains(node) && !context.is_down(*node));
        if sources.is_empty() {
            return self.begin_copy(context);
        }
        sources.retain(|node| !context.is_quiet(*node));
        context.random.shuffle(&mut sources);
        let cursor =
            self.backlog.cursor.filter(|(source, _)| sources.contains(source) && previous != Some(*source));
        let source = cursor.map(|(source, _)| source).or(sources.first().copied());
        if let (Some(source), Some(_permit)) = (source, context.block_permits.take(REQUESTS_MAX)) {
            let (span, reached) = (self.range.span.clone(), Box::new(self.progress.reached.clone()));
            let after = self.backlog.cursor.filter(|(last, _)| *last == source).map(|(_, cursor)| cursor);
            context.send(source, self.address(ToRange::WantBlock { span, reached, after }));
            self.backlog.request = Some(Request { source, sent_at: now, _permit });
        }
    }

    pub(super) fn on_no_block(&mut self, from: NodeId) {
        if self.backlog.request.take_if(|request| request.source == from).is_some() {
            self.backlog.exhausted.push(from);
        }
    }

    /// The backlogs are worth another try, since a copy could not be had.
    pub(super) fn retry_backlog(&mut self) {
        self.backlog.exhausted.clear();
    }

    pub(super) fn on_block(
        &mut self,
        context: &mut Context,
        from: NodeId,
        cursor: BlockCursor,
        mut block: Block,
    ) {
        block.from.confine(&self.range);
        block.to.confine(&self.range);
        let asked = self.backlog.request.take_if(|request| request.source == from).is_some();
        if !asked
            || !self.filled
            || self.taking.is_under_way()
            || !self.progress.reached.includes(&block.from)
        {
            return;
        }
        context.count(Event::BlockReplayed);
        self.backlog.cursor = Some((from, cursor));
        self.backlog.exhausted.clear();
        for effect in block.effects {
            let (id, at) = (effect.mark.id, effect.mark.at);
            if self.range.generation(id.generation).is_some() && self.reopen(context, id) {
                self.vote_above(context, at);
                self.apply(context, effect);
            }
        }
        if !self.progress.reached.includes(&block.to) {
            self.progress.reached.join(&block.to);
            self.forget(context, &block.to);
        }
    }
}
