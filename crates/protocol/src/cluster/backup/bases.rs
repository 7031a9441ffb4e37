//! C6: reading rows for a base.
//!
//! A chunk is read as a copy's is, with no snapshot. It has every write that was resolved when it was asked for, and none above
//! all that its replica knows of afterwards. Between those times the archive's slices are laid over it, so each chunk stands alone.
//!
//! W8: the scrubber compares a chunk's keys after they were read, and only then is it given out. A row that was wrong is
//! then either still wrong, or has been overwritten before the later of those times.

use tessera_model::{Cell, Instant, Position, RangeId, Row, Span, Ticket, Timestamp};

use super::Backup;
use crate::context::report::Chore;
use crate::context::{Context, Timer};
use crate::format::backup::{BaseChunk, BaseRead};
use crate::format::disk::{ReadId, ReadWork};
use crate::replica::{Replica, Replicas};

#[derive(Default)]
pub(crate) struct Bases(Vec<Reading>);

struct Reading {
    ticket: Ticket,
    request: BaseRead,
    range: RangeId,
    /// Tells the replica's rows from any that replace them.
    filled_at: Instant,
    from: Timestamp,
    stage: Stage,
}

enum Stage {
    /// The store must have this batch first.
    Waiting(Position),
    Reading(ReadId),
    Comparing(Box<Unchecked>),
}

struct Unchecked {
    id: ReadId,
    rows: Vec<(Cell, Row)>,
    cursor: Option<Cell>,
    /// Of values and of listed outcomes, which nobody has borne out yet.
    spans: Vec<Span>,
    advanced_at: Instant,
    retry_at: Instant,
}

impl Backup {
    pub fn read_base(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        ticket: Ticket,
        request: BaseRead,
    ) {
        let (span, range) = (&request.span, context.map.range_of(&request.span.start));
        let replica = replicas.find(range.id).filter(|_| !span.is_empty() && span.end <= range.span.end);
        // Rows are of no use unless the slices go back as far as they need.
        let has_slices = |from: &Timestamp| {
            self.shipping.archived().latest(span).is_some_and(|times| times.start <= *from)
        };
        let Some((replica, from)) =
            replica.and_then(|it| Some((it, it.resolved(context).filter(has_slices)?)))
        else {
            return context.output.bases.push((ticket, None));
        };
        let (filled_at, stage) = (replica.filled_at(), Stage::Waiting(replica.last_edit()));
        self.bases.0.push(Reading { ticket, range: range.id, request, filled_at, from, stage });
    }
}

impl Reading {
    fn awaits(&self, id: ReadId) -> bool {
        matches!(self.stage, Stage::Reading(awaited) if awaited == id)
    }

    /// `None` unless the rows have been there all along, and are still sound.
    fn replica<'a>(&self, context: &Context, replicas: &'a Replicas) -> Option<&'a Replica> {
        replicas
            .find(self.range)
            .filter(|replica| replica.filled_at() == self.filled_at && replica.has_sound_rows(context))
    }
}

impl Bases {
    #[inline]
    pub(super) fn read(&mut self, context: &mut Context, replicas: &Replicas) {
        self.0.retain_mut(|reading| {
            let chunk = match (reading.replica(context, replicas), &mut reading.stage) {
                (_, Stage::Reading(_)) => return true,
                (None, _) => None,
                (Some(_), &mut Stage::Waiting(position)) => {
                    if position <= context.journal.stored() {
                        let BaseRead { span, cursor } = reading.request.clone();
                        let (id, bytes) = (ReadId(context.random.u64(..)), context.limits.chunk_bytes);
                        let read = ReadWork::Cells { id, span, cursor, bytes };
                        context.read_in_turn(Chore::Base, read, context.timing.longest_chore_wait());
                        reading.stage = Stage::Reading(id);
                    }
                    return true;
                }
                (Some(replica), Stage::Comparing(chunk)) if chunk.spans.is_empty() => Some(BaseChunk {
                    rows: std::mem::take(&mut chunk.rows),
                    cursor: chunk.cursor.take(),
                    from: reading.from,
                    to: replica.unwritten().max(reading.from),
                    horizon: context.map.has_all_outcomes_since(),
                }),
                // The bases of the node's other ranges wait for this one.
                (Some(replica), Stage::Comparing(chunk))
                    if replica.lacks_a_quorum(context)
                        || context.now() - chunk.advanced_at >= context.timing.vetting_patience() =>
                {
                    None
                }
                (Some(_), Stage::Comparing(_)) => return true,
            };
            context.output.bases.push((reading.ticket, chunk));
            false
        });
    }

    /// Whether a read that the CPU budget has held back is still to be made. If not, the next turn sees to its base.
    pub fn confirm_read(&mut self, context: &Context, replicas: &Replicas, id: ReadId) -> bool {
        let Some(reading) = self.0.iter_mut().find(|it| it.awaits(id)) else { return false };
        let has_rows = reading.replica(context, replicas).is_some();
        if !has_rows {
            reading.stage = Stage::Waiting(Position::default());
        }
        has_rows
    }

    pub fn on_chunk(
        &mut self,
        context: &mut Context,
        id: ReadId,
        rows: Vec<(Cell, Row)>,
        cursor: Option<Cell>,
    ) {
        let Some(Reading { request, stage, .. }) = self.0.iter_mut().find(|it| it.awaits(id)) else { return };
        let (values, outcomes) = (&request.span, request.span.listing());
        let covered = Span {
            start: request.cursor.as_ref().map_or_else(|| values.start.clone(), Cell::listed),
            end: cursor.as_ref().map_or_else(|| outcomes.end.clone(), Cell::listed),
        };
        let mut spans = vec![outcomes.intersect(&covered), values.intersect(&covered)];
        spans.retain(|span| !span.is_empty() && context.map.verifies_all_writes());
        let now = context.now();
        if !spans.is_empty() {
            context.agenda.wake(now, Timer::Scrub);
        }
        *stage = Stage::Comparing(Box::new(Unchecked {
            id,
            rows,
            cursor,
            spans,
            advanced_at: now,
            retry_at: now,
        }));
    }

    /// The keys that are to be compared next, with the read of the chunk that waits for them.
    pub fn unchecked(&self, now: Instant) -> impl Iterator<Item = (ReadId, &Span)> {
        self.0.iter().filter_map(move |reading| match &reading.stage {
            Stage::Comparing(chunk) if now >= chunk.retry_at => Some((chunk.id, chunk.spans.last()?)),
            _ => None,
        })
    }

    pub fn on_compared(&mut self, context: &mut Context, id: ReadId, page: &Span, is_sound: bool) {
        for reading in &mut self.0 {
            match &mut reading.stage {
                Stage::Comparing(chunk) if chunk.id == id && is_sound => {
                    chunk.spans = chunk.spans.iter().flat_map(|span| span.without(page)).collect();
                    chunk.advanced_at = context.now();
                }
                Stage::Comparing(chunk) if chunk.id == id => {
                    chunk.retry_at = context.now() + context.timing.fence;
                    context.agenda.wake(chunk.retry_at, Timer::Scrub);
                }
                _ => {}
            }
        }
    }
}
