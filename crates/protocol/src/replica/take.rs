//! The taker's end of a copy (R11).
//!
//! Pieces are staged beside the store, and replace the range's rows in one step, by one entry in
//! the journal. Until then the old rows stay as they were. The taker applies nothing meanwhile, and
//! the source has applied all that it had, so the copy only adds. It goes on voting if it did, and
//! adopts none of the source's votes, promises or accepts.
//!
//! A taker that has no room, or is slower than the range's writers, says so. A newcomer's move is then
//! turned back, and a voter is replaced by the autopilot.

use super::Replica;
use super::follow::has_history;
use super::source::Odometer;
use crate::attempt::Effect;
use crate::context::{Context, Permit};
use crate::disk::{BulkWork, StoreEdit};
use crate::journal::Fact;
use crate::map::Cause;
use crate::message::{CopyRequest, History, Pace, Piece, ToRange};
use crate::report::{CopyProgress, Event};
use crate::{CopyId, Instant, NodeId, Span};

/// Copies that one node takes at once.
const COPIES_MAX: usize = 4;
/// A copy needs one part in this many beyond its size, for the tail and for compacting it.
const SLACK_PARTS: u64 = 4;

#[derive(Default)]
pub(super) struct Taking {
    copy: Option<Box<IncomingCopy>>,
    retry_at: Instant,
    /// The last request, if it was refused.
    refused: Option<Refused>,
    /// The bytes that the disk was short of, unless a copy has since found room.
    pub shortage: Option<u64>,
    /// The sources that were left for being slow, with their bytes a second.
    left: Vec<(NodeId, u64)>,
    /// It has installed a copy, and has yet to catch up from there.
    is_fresh: bool,
    /// Why this node is no good as a holder, until it has caught up after all.
    pub failure: Option<Cause>,
}

#[derive(PartialEq)]
enum Refused {
    Whole(NodeId),
    Half,
}

struct IncomingCopy {
    id: CopyId,
    source: NodeId,
    /// `None` if it is of the whole range.
    half: Option<Span>,
    odometer: Odometer,
    pulled_at: Instant,
    /// Pieces that have come in order, how many had at the last pull, and how many the disk is busy with.
    received: u64,
    received_before: u64,
    staging: u64,
    remembered: Vec<Effect>,
    /// Set while the copy is being sealed.
    history: Option<History>,
    _permit: Permit,
}

impl Taking {
    pub fn is_under_way(&self) -> bool {
        self.copy.is_some()
    }

    /// It has tried to get its rows, and is not yet known to keep up.
    pub fn is_on_trial(&self) -> bool {
        self.is_fresh || self.failure.is_some()
    }

    pub fn progress(&self) -> Option<CopyProgress> {
        self.copy.as_ref().map(|copy| copy.odometer.progress(copy.source))
    }

    fn get(&mut self, id: CopyId) -> Option<&mut IncomingCopy> {
        self.copy.as_deref_mut().filter(|copy| copy.id == id)
    }
}

impl Replica {
    pub(super) fn begin_copy(&mut self, context: &mut Context) {
        let now = context.now();
        // It has lost its place in the backlog again, without ever having caught up.
        if self.filled && self.taking.is_fresh {
            self.taking.failure = Some(Cause::TooSlow);
        }
        let is_turning_back = self.taking.failure.is_some() && self.range.newcomer() == Some(context.me);
        if now < self.taking.retry_at || is_turning_back {
            return;
        }
        self.taking.retry_at = now + context.timing.quiet;
        let mut sources = self.sources(context);
        // The best source may be unfit, so the others get their turn once one has refused.
        if self.taking.refused.is_none() {
            sources = self.best_sources(context, sources, &self.taking.left);
        }
        let limit =
            COPIES_MAX.max(context.map.settings().moves_per_node) + usize::from(self.range.is_system());
        let (Some(source), Some(_permit)) =
            (context.random.choice(sources), context.copy_permits.take(limit))
        else {
            return self.retry_backlog();
        };
        let id = CopyId(context.random.u64(..));
        let applied =
            self.records.iter().filter(|(_, record)| record.applied.is_some()).map(|(&id, _)| id).collect();
        let reports = self.peers.iter().find(|peer| peer.node == source).map(|peer| &peer.reports);
        // A whole copy is better, so a half is asked for only from a source that has just refused one.
        let refused = self.taking.refused.take() == Some(Refused::Whole(source));
        let half = reports.filter(|_| refused).and_then(|reports| self.half_to_take(&reports.latest));
        let request = CopyRequest {
            copy: id,
            span: half.as_ref().unwrap_or(&self.range.span).clone(),
            reached: self.progress.reached.clone(),
            applied,
        };
        context.send(source, self.address(ToRange::WantCopy(Box::new(request))));
        self.taking.copy = Some(Box::new(IncomingCopy {
            id,
            source,
            half,
            odometer: Odometer::new(now),
            pulled_at: now,
            received: 0,
            received_before: 0,
            staging: 0,
            remembered: Vec::new(),
            history: None,
            _permit,
        }));
    }

    pub(super) fn on_piece(
        &mut self,
        context: &mut Context,
        id: CopyId,
        index: u64,
        piece: Piece,
        pace: Pace,
    ) {
        let Some(copy) = self.taking.get(id).filter(|copy| copy.received == index) else { return };
        copy.received += 1;
        copy.odometer.pass_time(context.now(), copy.staging > 0);
        copy.odometer.pace = pace;
        let weight = piece.weight() as u64;
        let work = match piece {
            Piece::Estimate(bytes) => {
                copy.odometer.row_bytes_expected = bytes;
                return self.pull(context, false);
            }
            Piece::Remembered(mut effects) => {
                copy.remembered.append(&mut effects);
                return self.pull(context, false);
            }
            Piece::Rows(rows) => {
                copy.odometer.row_bytes += weight;
                BulkWork::StageChunk(id, rows)
            }
            Piece::Tail(writes) => {
                copy.odometer.tail_bytes += weight;
                BulkWork::StageTail(id, writes)
            }
            Piece::End(history) => return self.seal(context, history),
        };
        copy.staging += 1;
        context.output.bulk.push(work);
    }

    fn seal(&mut self, context: &mut Context, history: History) {
        let IncomingCopy { id, half, remembered, .. } =
            self.taking.copy.as_deref().expect("a copy is under way");
        let mut work = vec![BulkWork::Seal(*id)];
        if let Some(half) = half {
            if history.range != self.range || !self.is_complemented(half, &history.progress) {
                return self.abandon_copy(context);
            }
            work.insert(0, BulkWork::StageTail(*id, self.surplus(half, &history.progress, remembered)));
        }
        let copy = self.taking.copy.as_mut().expect("a copy is under way");
        copy.history = Some(history);
        copy.staging += work.len() as u64;
        context.output.bulk.append(&mut work);
    }

    /// Returns whether the copy is this replica's. One that will not fit is given up before it can
    /// fill the disk, which would stop the whole node.
    pub(super) fn on_staged(&mut self, context: &mut Context, id: CopyId, room_bytes: u64) -> bool {
        let Some(copy) = self.taking.get(id) else { return false };
        copy.odometer.pass_time(context.now(), true);
        copy.staging -= 1;
        let CopyProgress { bytes, bytes_expected: size, .. } = copy.odometer.progress(copy.source);
        // The system range is small enough for the reserve, and a drain cannot end without it.
        let needed = if self.range.is_system() { 0 } else { size - bytes + size / SLACK_PARTS + 1 };
        let was_short =
            std::mem::replace(&mut self.taking.shortage, (needed > room_bytes).then(|| needed - room_bytes));
        if self.taking.shortage.is_some() {
            // Room may be on its way back from what was deleted, so it tries twice.
            self.taking.failure = was_short.map(|_| Cause::NoRoom).or(self.taking.failure);
            context.count(Event::NoRoomForCopy);
            self.abandon_copy(context);
            self.taking.retry_at = context.now() + context.timing.request;
        } else {
            self.pull(context, false);
        }
        true
    }

    fn pull(&self, context: &mut Context, resend: bool) {
        if let Some(copy) = &self.taking.copy {
            let staged = copy.received.saturating_sub(copy.staging);
            context.send(copy.source, self.address(ToRange::Pull { copy: copy.id, staged, resend }));
        }
    }

    /// Shows the source that the taker is alive, and notices when the source is not, or is far too slow.
    pub(super) fn tend_copy(&mut self, context: &mut Context) {
        if self.taking.is_on_trial() && self.has_caught_up(context) {
            self.taking = Taking::default();
        }
        if !self.taking.is_under_way() {
            return;
        }
        let has_choice = self.sources(context).len() > 1;
        let Taking { copy: Some(copy), left, .. } = &mut self.taking else { return };
        copy.odometer.pass_time(context.now(), copy.staging > 0);
        // The more there is to lose, the longer a silent source is waited for.
        let patience = (copy.odometer.elapsed() / 2).min(context.timing.newcomer);
        let is_gone = !self.holders.contains(&copy.source)
            || context.is_down(copy.source) && context.absence(copy.source) >= patience;
        let may_leave = has_choice && left.iter().all(|(node, _)| *node != copy.source);
        let slow_rate = copy.odometer.slow_rate(context).filter(|_| may_leave);
        if copy.history.is_none() && (is_gone || slow_rate.is_some()) {
            if let Some(rate) = slow_rate {
                context.count(Event::SlowSourceLeft);
                left.push((copy.source, rate));
            }
            self.abandon_copy(context);
        } else if context.now() - copy.pulled_at >= context.timing.straggler / 2 {
            copy.pulled_at = context.now();
            let idle = std::mem::replace(&mut copy.received_before, copy.received) == copy.received
                && copy.staging == 0;
            self.pull(context, idle);
        }
    }

    pub(super) fn on_no_copy(&mut self, context: &mut Context, id: CopyId) {
        self.drop_gift(id);
        if let Some(copy) = self.taking.get(id).filter(|copy| copy.history.is_none()) {
            self.taking.refused =
                Some(if copy.half.is_some() { Refused::Half } else { Refused::Whole(copy.source) });
            self.abandon_copy(context);
        }
    }

    /// A voter tries again, since its range needs it meanwhile, but not before as long again has passed.
    pub(super) fn on_outrun(&mut self, context: &mut Context, id: CopyId) {
        if let Some(copy) = self.taking.get(id).filter(|copy| copy.history.is_none()) {
            let retry_at = context.now() + copy.odometer.elapsed();
            self.abandon_copy(context);
            (self.taking.failure, self.taking.retry_at) = (Some(Cause::TooSlow), retry_at);
        }
    }

    pub(super) fn abandon_copy(&mut self, context: &mut Context) {
        if let Some(copy) = self.taking.copy.take() {
            context.count(Event::CopyAbandoned);
            context.output.bulk.push(BulkWork::Discard(copy.id));
            context.send(copy.source, self.address(ToRange::NoCopy(copy.id)));
            self.taking.retry_at = context.now() + context.timing.quiet;
            self.retry_backlog();
        }
    }

    /// Returns whether the copy is this replica's.
    pub(super) fn on_sealed(&mut self, context: &mut Context, id: CopyId) -> bool {
        let Some(copy) = self.taking.get(id) else { return false };
        let history = copy.history.take().expect("a copy is sealed after its end");
        copy.staging -= 1;
        let is_half = copy.half.is_some();
        self.pull(context, false);
        // A generation may have retired since the source was in it.
        let fits = if is_half {
            history.range == self.range
        } else {
            has_history(&self.range, history.range.generations(), &history.progress.reached)
        };
        if fits {
            self.install(context, id, history);
        } else {
            self.abandon_copy(context);
        }
        true
    }

    fn install(&mut self, context: &mut Context, id: CopyId, History { progress, .. }: History) {
        context.count(Event::CopyInstalled);
        let fresh = Taking { is_fresh: true, ..Taking::default() };
        let IncomingCopy { half, remembered, odometer, .. } =
            *std::mem::replace(&mut self.taking, fresh).copy.expect("a copy is under way");
        // The staged files are kept until the next checkpoint, as if they were part of the journal.
        context.journal.grown_bytes += odometer.row_bytes as usize;
        if half.is_some() {
            context.count(Event::HalfInstalled);
            remembered.iter().for_each(|effect| self.replay_effect(context, effect.clone()));
        }
        let span = half.unwrap_or_else(|| self.range.span.clone());
        self.backlog = super::backlog::Backlog::default();
        self.gifts.clear();
        self.filled = true;
        if std::mem::take(&mut self.damaged) {
            context.count(Event::LostRowsReplaced);
        }
        self.change.filled_at = context.now();
        self.last_edit = context.write(Fact::Installed(self.range.id, id, span.clone()));
        self.readable_at = self.last_edit;
        context.journal.edit(StoreEdit::Install(id, span));

        for effect in remembered {
            let id = effect.id;
            if self.range.generation(id.generation).is_some() && self.reopen(context, &effect) {
                let position = context.write(Fact::Remembered(effect.clone()));
                self.open(context, id).journaled.get_or_insert(position);
                self.mark_applied(context, effect);
            }
        }
        self.vote_above(progress.votes_above);
        self.progress.join(&progress, &self.range);
        self.on_floors_raised(context);
        self.restart_execution();
    }
}
