//! The source's end of a copy.
//!
//! One pass reads the rows in chunks while the range stays live, so the chunks are a blur of many
//! moments. Every write applied meanwhile goes into a *tail*, which the taker lays over them. Writes
//! are absolute, so the result is exactly the source's rows at the moment the last chunk was read,
//! and the copy ends with the floors and records of that moment. There is no loop to converge.
//!
//! The taker sets the pace. The tail goes first, and the rows get what is left. Writers are never slowed,
//! because a taker that cannot keep up with them would be of no use as a replica. Its copy is given up.

use std::collections::VecDeque;
use std::time::Duration;

use super::Replica;
use crate::attempt::{Effect, weigh};
use crate::context::{Context, Permit};
use crate::disk::{ReadWork, Writes};
use crate::message::{CopyRequest, History, Pace, Piece, ToRange};
use crate::report::Event;
use crate::{CopyId, Instant, NodeId, Opaque, Position, Span};

/// Pieces that are sent and not yet staged.
const WINDOW: usize = 8;

pub(super) struct Gift {
    copy: CopyId,
    taker: NodeId,
    /// The range's, or one of its halves.
    span: Span,
    heard_at: Instant,
    /// Writes up to here are in no tail, so the chunks must have them.
    start: Position,
    pass: Pass,
    tail: Tail,
    /// The size of the rows when the copy began, which may be far off, and the bytes read so far.
    estimate: u64,
    row_bytes: u64,
    /// The pieces from number `staged` on, of which the first `sent` are on their way.
    pieces: VecDeque<Piece>,
    staged: u64,
    sent: usize,
    allowance: Allowance,
}

enum Pass {
    /// The next chunk is to be read from this cursor.
    At(Option<Opaque>),
    Reading,
    Read,
    Ended,
}

/// The writes that are in no piece yet.
#[derive(Default)]
struct Tail {
    writes: VecDeque<Writes>,
    bytes: usize,
    bytes_ever: u64,
}

impl Tail {
    fn push(&mut self, writes: Writes) {
        let bytes = weigh(&writes.cells);
        self.bytes += bytes;
        self.bytes_ever += bytes as u64;
        self.writes.push_back(writes);
    }

    /// About so many bytes of the oldest.
    fn cut(&mut self, bytes: usize) -> Piece {
        let (mut writes, mut taken) = (Vec::new(), 0);
        while let Some(next) = self.writes.pop_front_if(|_| taken < bytes) {
            taken += weigh(&next.cells);
            writes.push(next);
        }
        self.bytes -= taken;
        Piece::Tail(writes)
    }
}

/// A copy's equal share of its node's rate limit, which is for rows alone. It is kept in bytes and not as a
/// time to wait, so a new limit holds at once.
struct Allowance {
    bytes: f64,
    as_of: Instant,
    /// The last rows had to wait for it.
    limited: bool,
    _share: Permit,
}

impl Allowance {
    /// How long the next rows must still wait.
    fn wait(&mut self, context: &Context) -> Duration {
        let limit = context.map.settings().copy_bytes_per_second;
        let rate = limit as f64 / context.gift_permits.taken() as f64;
        let earned = rate * (context.now() - self.as_of).as_secs_f64();
        // A little may be saved up, to make up for timers that fire late.
        self.bytes = (self.bytes + earned).min(rate * (context.timing.quiet / 4).as_secs_f64());
        self.as_of = context.now();
        Duration::from_secs_f64((-self.bytes / rate).max(0.0))
    }

    fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as f64;
        self.limited = self.bytes < 0.0;
    }
}

impl Gift {
    fn has_ended(&self) -> bool {
        matches!(self.pass, Pass::Ended)
    }

    /// The tail piles up here, or takes so much of the taker's pace that the rows may never end.
    fn is_outrun(&self, limit: usize) -> bool {
        let is_endless = self.tail.bytes_ever > 2 * self.estimate.max(self.row_bytes) + 4 * limit as u64;
        !self.has_ended() && (self.tail.bytes > limit || is_endless)
    }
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
            tail: Tail::default(),
            estimate: 0,
            row_bytes: 0,
            pieces: VecDeque::new(),
            staged: 0,
            sent: 0,
            allowance: Allowance {
                bytes: 0.0,
                as_of: context.now(),
                limited: false,
                _share: context.gift_permits.take_freely(),
            },
        });
    }

    pub(super) fn extend_gifts(&mut self, writes: &Writes) {
        for gift in self.gifts.iter_mut().filter(|gift| !gift.has_ended()) {
            gift.tail.push(writes.within(&gift.span));
        }
    }

    /// Takes the chunk, and returns true, if it is for a gift of this replica.
    pub(super) fn on_chunk(&mut self, copy: CopyId, chunk: &mut Option<(Opaque, Option<Opaque>)>) -> bool {
        let awaits = |gift: &&mut Gift| gift.copy == copy && matches!(gift.pass, Pass::Reading);
        let Some(gift) = self.gifts.iter_mut().find(awaits) else { return false };
        let Some((rows, cursor)) = chunk.take() else { return false };
        gift.row_bytes += rows.len() as u64;
        gift.allowance.spend(rows.len());
        gift.pieces.push_back(Piece::Rows(rows));
        gift.pass = if cursor.is_some() { Pass::At(cursor) } else { Pass::Read };
        true
    }

    pub(super) fn on_measured(&mut self, span: &Span, bytes: u64) -> bool {
        let mut is_ours = false;
        for gift in self.gifts.iter_mut().filter(|gift| gift.span == *span && !gift.has_ended()) {
            (gift.estimate, is_ours) = (bytes, true);
            gift.pieces.push_back(Piece::Estimate(bytes));
        }
        is_ours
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
        while gift.pieces.pop_front_if(|_| gift.staged < staged).is_some() {
            gift.staged += 1;
            gift.sent = gift.sent.saturating_sub(1);
        }
        if resend {
            gift.sent = 0;
        }
    }

    /// Reads on, and sends what the window allows.
    pub(super) fn give(&mut self, context: &mut Context) {
        let mut gifts = std::mem::take(&mut self.gifts);
        for gift in &mut gifts {
            self.fill_window(context, gift);
            let pace = Pace { copies: context.gift_permits.taken() as u32, limited: gift.allowance.limited };
            while let Some(piece) = gift.pieces.get(gift.sent).filter(|_| gift.sent < WINDOW) {
                let (copy, index, piece) =
                    (gift.copy, gift.staged + gift.sent as u64, Box::new(piece.clone()));
                context.send(gift.taker, self.address(ToRange::Piece { copy, index, piece, pace }));
                gift.sent += 1;
            }
        }
        gifts.retain(|gift| !(gift.has_ended() && gift.pieces.is_empty()));
        self.gifts = gifts;
    }

    fn fill_window(&mut self, context: &mut Context, gift: &mut Gift) {
        let chunk_bytes = context.limits.chunk_bytes;
        let worth_a_piece = chunk_bytes.min(context.limits.tail_bytes.div_ceil(4));
        while gift.tail.bytes >= worth_a_piece && gift.pieces.len() < WINDOW {
            gift.pieces.push_back(gift.tail.cut(chunk_bytes));
        }
        let wait = gift.allowance.wait(context);
        match &mut gift.pass {
            Pass::At(_) | Pass::Read if !wait.is_zero() => self.tick_by(context, context.now() + wait),
            Pass::At(_) if gift.start > context.journal.stored() => {
                context.awaiting_store.push(self.range.id)
            }
            Pass::At(cursor) if gift.pieces.len() < WINDOW => {
                let (copy, span, cursor) = (gift.copy, gift.span.clone(), cursor.take());
                context.output.reads.push(ReadWork::Chunk { copy, span, cursor, bytes: chunk_bytes });
                gift.pass = Pass::Reading;
            }
            Pass::Read => self.end_gift(gift, chunk_bytes),
            _ => {}
        }
    }

    fn end_gift(&self, gift: &mut Gift, chunk_bytes: usize) {
        while !gift.tail.writes.is_empty() {
            gift.pieces.push_back(gift.tail.cut(chunk_bytes));
        }
        let effects = self.effects_in_order(|_| true);
        gift.pieces
            .extend(crate::bundles(effects, chunk_bytes, Effect::weight).into_iter().map(Piece::Remembered));
        let mut progress = self.progress.clone();
        progress.votes_above = progress.votes_above.max(self.highest);
        gift.pieces.push_back(Piece::End(History { range: self.range.clone(), progress }));
        gift.pass = Pass::Ended;
    }

    /// Drops gifts that are of no more use.
    pub(super) fn tend_gifts(&mut self, context: &mut Context) {
        let (now, limit) = (context.now(), context.limits.tail_bytes);
        let outrun: Vec<_> = self.gifts.extract_if(.., |gift| gift.is_outrun(limit)).collect();
        for gift in outrun {
            context.count(Event::CopyOutrun);
            context.send(gift.taker, self.address(ToRange::Outrun(gift.copy)));
        }
        self.gifts.retain(|gift| now - gift.heard_at < context.timing.newcomer);
        self.gifts.iter().for_each(|gift| context.suspect(gift.taker));
    }

    pub(super) fn drop_gift(&mut self, copy: CopyId) {
        self.gifts.retain(|gift| gift.copy != copy);
    }

    pub(super) fn drop_gifts_to_strangers(&mut self) {
        let mut gifts = std::mem::take(&mut self.gifts);
        gifts.retain(|gift| {
            (self.filled || self.holds_half(&gift.span)) && self.holders.contains(&gift.taker)
        });
        self.gifts = gifts;
    }
}
