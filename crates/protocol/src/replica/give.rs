//! The source's end of a copy.
//!
//! One pass reads the rows in chunks while the range stays live, so the chunks are a blur of many
//! moments. Every write applied meanwhile goes into a *tail*, which the taker lays over them. Writes
//! are absolute, so the result is exactly the source's rows at the moment the last chunk was read,
//! and the copy ends with the floors and records of that moment. There is no loop to converge.

use std::collections::VecDeque;
use std::time::Duration;

use super::Replica;
use super::brake::Flow;
use crate::attempt::{Effect, weigh};
use crate::context::Context;
use crate::disk::{ReadWork, Writes};
use crate::message::{CopyRequest, History, PerMille, Piece, ToRange};
use crate::{CopyId, Instant, NodeId, Opaque, Position, Span};

/// Pieces that are sent and not yet staged.
const WINDOW: usize = 8;
/// Bytes of rows sent for each byte of tail. Slowed writers get the tail's share, and since they also
/// add rows ahead of the pass, it must be well below the rows'.
const ROWS_PER_TAIL: usize = 3;
/// Writers that want most of the link get one part in this many.
const LINK_PARTS_IN_HASTE: f64 = 16.0;
/// However long the tail is, writers keep this much of what they are allowed. It still shrinks.
const ALLOWED_SHARE_MIN: f64 = 0.25;
/// A tail this many times its limit means that writers cannot be slowed, and the copy is given up.
const TAIL_OVERRUN: usize = 4;

pub(super) struct Gift {
    copy: CopyId,
    taker: NodeId,
    /// The range's, or one of its halves.
    span: Span,
    heard_at: Instant,
    /// Writes up to here are in no tail, so the chunks must have them.
    start: Position,
    pass: Pass,
    tail: VecDeque<Writes>,
    tail_bytes: usize,
    /// The pieces from number `staged` on, of which the first `sent` are on their way.
    pieces: VecDeque<Piece>,
    staged: u64,
    sent: usize,
    /// When the rate limit lets the next piece go.
    turn: Option<Instant>,
    /// The pieces as they are staged.
    link: Flow,
    /// The writers have lately wanted more than the tail's share of the link.
    outrun: bool,
}

enum Pass {
    /// The next chunk is to be read from this cursor.
    At(Option<Opaque>),
    Reading,
    Read,
    /// What the copy lacks will be in the node's backlog, from this offset on.
    Ended(u64),
}

impl Gift {
    /// Moves about `bytes` of the tail into a piece.
    fn cut_tail(&mut self, bytes: usize) {
        let (mut writes, mut taken) = (Vec::new(), 0);
        while let Some(next) = self.tail.pop_front_if(|_| taken < bytes) {
            taken += weigh(&next.cells);
            writes.push(next);
        }
        self.tail_bytes -= taken;
        self.pieces.push_back(Piece::Tail(writes));
    }

    fn has_ended(&self) -> bool {
        matches!(self.pass, Pass::Ended(_))
    }

    /// The share of the `wanted` bytes a second that may be written.
    ///
    /// A write costs the link one and a half times its size: once in the tail, and half of the time
    /// again in a chunk. So writers that want over two thirds of the link lose least if the copy
    /// ends soon, and the others if they get all that the tail can carry.
    pub fn share(&mut self, context: &Context, elapsed: Duration, wanted: f64) -> f64 {
        self.link.pass(elapsed, PerMille::ALL, context.timing.straggler);
        let cap = context.map.settings().copy_bytes_per_second as f64;
        let (link, parts) = (self.link.rate().min(cap), (ROWS_PER_TAIL + 1) as f64);
        let fill = self.tail_bytes as f64 / context.limits.tail_bytes as f64;
        // A link may only be faltering, and so gets the whole tail. The rate limit is certain.
        let doomed = fill > 0.125 && wanted * parts > cap;
        self.outrun = fill > 1.0 || doomed || self.outrun && wanted * parts > link;
        if !self.outrun || self.has_ended() || context.is_down(self.taker) {
            return 1.0;
        }
        let allowed = link / if wanted * 1.5 > link { LINK_PARTS_IN_HASTE } else { parts };
        allowed * (2.0 - fill).clamp(ALLOWED_SHARE_MIN, 1.0) / wanted.max(1.0)
    }
}

/// A node's gifts share one rate limit, and take turns. One that got nothing would stop its range's writers.
fn book_turn(context: &mut Context, piece: &Piece) -> Instant {
    let (now, rate) = (context.now(), context.map.settings().copy_bytes_per_second);
    // A little credit makes up for timers that fire late.
    let credit = (now - context.copy_pace).min(context.timing.quiet / 4);
    let turn = context.copy_pace.max(Instant(now.0 - credit.as_nanos() as u64));
    context.copy_pace = turn + Duration::from_secs_f64(piece.weight() as f64 / rate as f64);
    turn
}

impl Replica {
    pub(super) fn on_want_copy(&mut self, context: &mut Context, taker: NodeId, mut request: CopyRequest) {
        let copy = request.copy;
        if self.gifts.iter().any(|gift| gift.copy == copy) {
            return;
        }
        request.reached.confine(&self.range);
        let has = |id: &crate::attempt::ShareId| {
            self.range.generation(id.generation).is_none()
                || self.progress.reached.covers(*id)
                || self.records.get(id).is_some_and(|record| record.applied.is_some())
        };
        // H6: a copy only adds.
        let adds = self.progress.reached.includes(&request.reached) && request.applied.iter().all(has);
        let whole = self.is_current() && adds && request.span == self.range.span;
        // Whether a half adds is for the taker to see.
        let half = self.holds_half(&request.span);
        if !(whole || half) {
            return context.send(taker, self.address(ToRange::NoCopy(copy)));
        }
        context.output.reads.push(ReadWork::Measure(request.span.clone()));
        self.gifts.retain(|gift| gift.taker != taker);
        self.gifts.push(Gift {
            copy,
            taker,
            span: request.span,
            heard_at: context.now(),
            start: self.last_edit,
            pass: Pass::At(None),
            tail: VecDeque::new(),
            tail_bytes: 0,
            pieces: VecDeque::new(),
            staged: 0,
            sent: 0,
            turn: None,
            link: Flow::default(),
            outrun: false,
        });
    }

    pub(super) fn extend_gifts(&mut self, writes: &Writes) {
        if !self.feeds_others() {
            return;
        }
        self.brake.count_write(writes.version.attempt.coordinator, weigh(&writes.cells));
        for gift in self.gifts.iter_mut().filter(|gift| !gift.has_ended()) {
            let writes = writes.within(&gift.span);
            gift.tail_bytes += weigh(&writes.cells);
            gift.tail.push_back(writes);
        }
    }

    /// Takes the chunk, and returns true, if it is for a gift of this replica.
    pub(super) fn on_chunk(&mut self, copy: CopyId, chunk: &mut Option<(Opaque, Option<Opaque>)>) -> bool {
        let awaits = |gift: &&mut Gift| gift.copy == copy && matches!(gift.pass, Pass::Reading);
        let Some(gift) = self.gifts.iter_mut().find(awaits) else { return false };
        let Some((rows, cursor)) = chunk.take() else { return false };
        gift.pieces.push_back(Piece::Rows(rows));
        gift.pass = if cursor.is_some() { Pass::At(cursor) } else { Pass::Read };
        true
    }

    pub(super) fn on_measured(&mut self, span: &Span, bytes: u64) -> bool {
        let passing = |gift: &&mut Gift| *span == gift.span && !gift.has_ended();
        self.gifts
            .iter_mut()
            .filter(passing)
            .map(|gift| gift.pieces.push_back(Piece::Estimate(bytes)))
            .count()
            > 0
    }

    pub(super) fn on_pull(
        &mut self,
        context: &mut Context,
        from: NodeId,
        copy: CopyId,
        staged: u64,
        resend: bool,
    ) {
        let Some(gift) = self.gifts.iter_mut().find(|gift| gift.copy == copy) else {
            return context.send(from, self.address(ToRange::NoCopy(copy)));
        };
        gift.heard_at = context.now();
        while let Some(piece) = gift.pieces.pop_front_if(|_| gift.staged < staged) {
            gift.link.add(piece.weight());
            gift.staged += 1;
            gift.sent = gift.sent.saturating_sub(1);
        }
        if resend {
            gift.sent = 0;
        }
        if let Pass::Ended(offset) = gift.pass {
            self.brake.follow(context, from, offset);
        }
    }

    /// Reads on, and sends what the window and the rate limit allow.
    pub(super) fn give(&mut self, context: &mut Context) {
        let mut gifts = std::mem::take(&mut self.gifts);
        for gift in &mut gifts {
            self.fill_window(context, gift);
            let now = context.now();
            while let Some(piece) = gift.pieces.get(gift.sent).filter(|_| gift.sent < WINDOW) {
                let turn = *gift.turn.get_or_insert_with(|| book_turn(context, piece));
                if now < turn {
                    self.tick_by(context, turn);
                    break;
                }
                gift.turn = None;
                let (copy, index, piece) =
                    (gift.copy, gift.staged + gift.sent as u64, Box::new(piece.clone()));
                context.send(gift.taker, self.address(ToRange::Piece { copy, index, piece }));
                gift.sent += 1;
            }
        }
        gifts.retain(|gift| !(gift.has_ended() && gift.pieces.is_empty()));
        self.gifts = gifts;
    }

    fn fill_window(&self, context: &mut Context, gift: &mut Gift) {
        let chunk_bytes = context.limits.chunk_bytes;
        match &mut gift.pass {
            Pass::At(_) if gift.start > context.journal.stored() => {
                context.awaiting_store.push(self.range.id)
            }
            // Rows and tail take turns, so the pass ends however fast the range is written to.
            Pass::At(cursor) if gift.pieces.len() < WINDOW => {
                let (copy, span, cursor) = (gift.copy, gift.span.clone(), cursor.take());
                context.output.reads.push(ReadWork::Chunk { copy, span, cursor, bytes: chunk_bytes });
                gift.pass = Pass::Reading;
                let share = chunk_bytes.div_ceil(ROWS_PER_TAIL).min(context.limits.tail_bytes);
                if gift.tail_bytes >= share {
                    gift.cut_tail(share);
                }
            }
            Pass::Read => {
                while !gift.tail.is_empty() {
                    gift.cut_tail(chunk_bytes);
                }
                let effects = self.effects_in_order(|_| true);
                gift.pieces.extend(
                    crate::bundles(effects, chunk_bytes, Effect::weight).into_iter().map(Piece::Remembered),
                );
                let mut progress = self.progress.clone();
                progress.votes_above = progress.votes_above.max(self.highest);
                gift.pieces.push_back(Piece::End(History { range: self.range.clone(), progress }));
                gift.pass = Pass::Ended(context.spilled_bytes);
            }
            _ => {}
        }
    }

    /// Drops gifts that are of no more use.
    pub(super) fn tend_gifts(&mut self, context: &mut Context) {
        let (now, limit) = (context.now(), context.limits.tail_bytes);
        self.gifts.retain(|gift| {
            now - gift.heard_at < context.timing.newcomer && gift.tail_bytes <= limit * TAIL_OVERRUN
        });
        self.gifts.iter().for_each(|gift| context.suspect(gift.taker));
    }

    pub(super) fn drop_gifts_to_strangers(&mut self) {
        let mut gifts = std::mem::take(&mut self.gifts);
        gifts.retain(|gift| {
            (self.filled || self.holds_half(&gift.span)) && self.holders.contains(&gift.taker)
        });
        self.gifts = gifts;
    }
}
