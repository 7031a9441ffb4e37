//! Catching up at the cost of what was missed.
//!
//! When a replica forgets attempts that some holder has not reached, it writes their effects to
//! the node's backlog, as *blocks* in timestamp order. The straggler replays those. While
//! all holders keep up, nothing is written. The backlog is a convenience that a restart or its byte
//! budget may take away: the straggler then takes a copy.

use std::collections::VecDeque;
use std::ops::Range;

use super::Replica;
use super::stream::Peer;
use crate::attempt::{Effect, ShareId};
use crate::context::{Context, Permit, Reading};
use crate::disk::{BlockId, BulkWork};
use crate::floor::Floors;
use crate::map::Nodes;
use crate::message::{Block, BlockCursor, BlockRequest, ToRange};
use crate::report::Event;
use crate::{Instant, NodeId};

/// What a block counts for beside its effects, so that the index is bounded along with the backlog.
const BLOCK_BYTES_MIN: usize = 4 << 10;
/// Blocks that one node has asked for at once.
const BLOCK_REQUESTS_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Backlog {
    /// Oldest first.
    index: VecDeque<Run>,
    /// A run up to the floors that are reached, made on request, and its nonce. Two survivors may
    /// depend on it, so it is not left to the backlog.
    remembered: Option<(u64, Vec<Block>)>,
    request: Option<AwaitedBlock>,
    /// The last block replayed.
    cursor: Option<(NodeId, BlockCursor)>,
    /// Those who do not have the next block.
    exhausted: Nodes,
}

/// Blocks that together lead from some floors to others.
#[derive(Clone)]
struct Run {
    blocks: Range<BlockId>,
    from: Floors,
    to: Floors,
    /// The bytes that the node had spilled before it.
    offset: u64,
}

struct AwaitedBlock {
    nonce: u64,
    source: NodeId,
    sent_at: Instant,
    _permit: Permit,
}

impl Backlog {
    /// The halves of a merge forgot on their own, so each of two replicas may need the other's blocks.
    pub fn inherit(&mut self, former: &Backlog) {
        self.index.extend(former.index.iter().cloned());
        self.index.make_contiguous().sort_by_key(|run| run.blocks.start);
    }
}

impl Replica {
    /// Keeps what forgetting up to these floors would drop, if any holder still needs it.
    pub(super) fn spill_for_stragglers(&mut self, context: &mut Context, forgotten: &Floors) {
        self.backlog.remembered = None;
        if self.stragglers(context, forgotten).all(|node| node == context.me) {
            self.backlog.index.clear();
        } else {
            self.spill(context, forgotten);
        }
    }

    /// The remembered effects in the order of their timestamps, up to the last that is wanted.
    ///
    /// Floors go by id, and execution by timestamp, so those that are wanted may depend on others.
    pub(super) fn effects_in_order(&self, wanted: impl Fn(ShareId) -> bool) -> Vec<Effect> {
        let mut run: Vec<_> = self.records.values().filter_map(|record| record.applied.as_ref()).collect();
        run.sort_unstable_by_key(|effect| (effect.at, effect.id.attempt));
        run.truncate(run.iter().rposition(|effect| wanted(effect.id)).map_or(0, |last| last + 1));
        run.into_iter().cloned().collect()
    }

    /// The blocks that lead from what is forgotten to floors that are reached.
    fn blocks(&self, context: &Context, to: &Floors) -> Vec<Block> {
        let (from, effects) = (&self.progress.forgotten, self.effects_in_order(|id| to.covers(id)));
        let bundles = crate::bundles(effects, context.limits.chunk_bytes, Effect::weight);
        let block = |(left, effects)| Block {
            from: from.clone(),
            to: if left == 0 { to } else { from }.clone(),
            effects,
        };
        (0..bundles.len()).rev().zip(bundles).map(block).collect()
    }

    fn spill(&mut self, context: &mut Context, to: &Floors) {
        let (from, first, offset) = (&self.progress.forgotten, context.next_block, context.spilled_bytes);
        for block in self.blocks(context, to) {
            context.spilled_bytes +=
                block.effects.iter().map(Effect::weight).sum::<usize>().max(BLOCK_BYTES_MIN) as u64;
            context.count(Event::BlockSpilled);
            context.output.bulk.push(BulkWork::Spill(context.next_block, block));
            context.next_block.0 += 1;
        }
        let kept_from = context.spilled_bytes.saturating_sub(context.limits.backlog_bytes);
        while self.backlog.index.pop_front_if(|run| run.offset < kept_from).is_some() {}
        self.backlog.index.push_back(Run {
            blocks: first..context.next_block,
            from: from.clone(),
            to: to.clone(),
            offset,
        });
    }

    pub(super) fn on_want_block(
        &mut self,
        context: &mut Context,
        asker: NodeId,
        BlockRequest { nonce, span, reached, after }: BlockRequest,
    ) {
        let range = self.range.clone();
        let has = |floors: &Floors| reached.includes_within(floors, &range);
        let unplayed = |run: &Run| match after {
            Some(BlockCursor::Spilled(boot, last)) if boot == context.boot => {
                BlockId(last.0 + 1).max(run.blocks.start)
            }
            _ => run.blocks.start,
        };
        let useful = |run: &&Run| unplayed(run) < run.blocks.end && has(&run.from) && !has(&run.to);
        if let Some(run) = self.backlog.index.iter().find(useful).filter(|_| span == range.span) {
            let block = unplayed(run);
            let read = context.begin_read(self.range.id, Reading::Block { asker, nonce, block });
            return context.output.bulk.push(BulkWork::Recall(read, block));
        }
        // A replica that has since died may have forgotten what this one has only reached.
        let can_help = span == range.span && has(&self.progress.forgotten) && !has(&self.progress.reached);
        let found = can_help.then(|| Box::new(self.remembered_block(context, after)));
        context.send(asker, self.address(ToRange::Block(nonce, found)));
    }

    fn remembered_block(
        &mut self,
        context: &mut Context,
        after: Option<BlockCursor>,
    ) -> (BlockCursor, Block) {
        let next = match (after, &self.backlog.remembered) {
            (Some(BlockCursor::Remembered(run, last)), Some((ours, blocks)))
                if run == *ours && last + 1 < blocks.len() =>
            {
                last + 1
            }
            (_, Some((_, blocks))) if blocks.last().is_some_and(|last| last.to == self.progress.reached) => 0,
            _ => {
                self.backlog.remembered =
                    Some((context.random.u64(..), self.blocks(context, &self.progress.reached)));
                0
            }
        };
        let (run, blocks) = self.backlog.remembered.as_ref().expect("just made sure");
        (BlockCursor::Remembered(*run, next), blocks[next].clone())
    }

    pub(super) fn on_recalled(
        &mut self,
        context: &mut Context,
        asker: NodeId,
        nonce: u64,
        id: BlockId,
        block: Option<Block>,
    ) {
        let cursor = BlockCursor::Spilled(context.boot, id);
        if block.is_none() {
            // The store drops its oldest blocks first, and a run without its start is of no use.
            self.backlog.index.retain(|run| run.blocks.start > id);
        }
        let found = block.map(|block| Box::new((cursor, block)));
        context.send(asker, self.address(ToRange::Block(nonce, found)));
    }

    /// Asks for the next block, or for a copy if nobody has it.
    pub(super) fn catch_up(&mut self, context: &mut Context) {
        let lags = self.behind || self.peers.iter().any(Peer::is_out_of_reach);
        if self.taking.is_under_way() || (self.filled && !lags) {
            self.backlog.request = None;
            return self.backlog.exhausted.clear();
        }
        if !self.filled {
            return self.begin_copy(context);
        }
        let now = context.now();
        let awaited = |request: &AwaitedBlock| {
            !context.is_quiet(request.source) && now - request.sent_at < context.timing.straggler
        };
        if self.backlog.request.as_ref().is_some_and(awaited) || context.disk_is_busy() {
            return;
        }
        let previous = self.backlog.request.take().map(|request| request.source);
        let mut sources = self.others(context);
        sources.iter().for_each(|&node| context.suspect(node));
        sources.retain(|node| !self.backlog.exhausted.contains(node) && !context.is_down(*node));
        // Short of being behind, it can also get there by fetching bodies.
        if sources.is_empty() && self.behind {
            return self.begin_copy(context);
        }
        sources.retain(|node| !context.is_quiet(*node));
        context.random.shuffle(&mut sources);
        let cursor =
            self.backlog.cursor.filter(|(source, _)| sources.contains(source) && previous != Some(*source));
        let source = cursor.map(|(source, _)| source).or(sources.first().copied());
        if let (Some(source), Some(_permit)) = (source, context.block_permits.take(BLOCK_REQUESTS_MAX)) {
            let (nonce, span, reached) =
                (context.random.u64(..), self.range.span.clone(), self.progress.reached.clone());
            let after = self.backlog.cursor.filter(|(last, _)| *last == source).map(|(_, cursor)| cursor);
            let request = BlockRequest { nonce, span, reached, after };
            context.send(source, self.address(ToRange::WantBlock(Box::new(request))));
            self.backlog.request = Some(AwaitedBlock { nonce, source, sent_at: now, _permit });
        }
    }

    /// The backlogs are worth another try.
    pub(super) fn retry_backlog(&mut self) {
        self.backlog.exhausted.clear();
    }

    pub(super) fn on_block(
        &mut self,
        context: &mut Context,
        nonce: u64,
        found: Option<(BlockCursor, Block)>,
    ) {
        let Some(AwaitedBlock { source, .. }) =
            self.backlog.request.take_if(|request| request.nonce == nonce)
        else {
            return;
        };
        let Some((cursor, mut block)) = found else { return self.backlog.exhausted.push(source) };
        block.from.confine(&self.range);
        block.to.confine(&self.range);
        if !self.filled || self.taking.is_under_way() || !self.progress.reached.includes(&block.from) {
            return;
        }
        context.count(Event::BlockReplayed);
        if context.block_permits.taken() >= BLOCK_REQUESTS_MAX / 2 {
            context.catching_up_until = context.now() + context.timing.fence;
        }
        self.backlog.cursor = Some((source, cursor));
        self.backlog.exhausted.clear();
        block.effects.into_iter().for_each(|effect| self.replay_effect(context, effect));
        if !self.progress.reached.includes(&block.to) {
            self.progress.reached.join(&block.to);
            if self.progress.gone.includes(&block.to) {
                self.forget(context, &block.to);
            } else {
                self.on_floors_raised(context);
            }
        }
    }

    /// Applies what another replica has, unless this one has too.
    pub(super) fn replay_effect(&mut self, context: &mut Context, effect: Effect) {
        let (id, at) = (effect.id, effect.at);
        if self.range.generation(id.generation).is_some() && self.reopen(context, &effect) {
            self.vote_above(at);
            let slots: Vec<_> = effect.cells.iter().map(|(cell, _)| self.slots.pin(cell.clone())).collect();
            self.apply(context, effect, &slots);
            slots.into_iter().for_each(|slot| self.slots.unpin(slot));
        }
    }
}
