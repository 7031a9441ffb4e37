//! C6: reading rows for a base.
//!
//! A chunk is read as a copy's is, with no snapshot. It has every write that was resolved when it was asked for, and none above
//! all that its replica knows of afterwards. Between those times the archive's slices are laid over it, so each chunk stands alone.

use tessera_model::{Cell, Instant, Position, RangeId, Row, Ticket, Timestamp};

use super::{Backup, BaseChunk, BaseRead};
use crate::context::Context;
use crate::disk::{ReadId, ReadWork};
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

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// The store must have this batch first.
    Waiting(Position),
    Reading(ReadId),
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
            let Stage::Waiting(position) = reading.stage else { return true };
            if reading.replica(context, replicas).is_none() {
                context.output.bases.push((reading.ticket, None));
                return false;
            } else if position <= context.journal.stored() {
                let (BaseRead { span, cursor }, id) =
                    (reading.request.clone(), ReadId(context.random.u64(..)));
                context.output.reads.push(ReadWork::Cells {
                    id,
                    span,
                    cursor,
                    bytes: context.limits.chunk_bytes,
                });
                reading.stage = Stage::Reading(id);
            }
            true
        });
    }

    pub fn on_chunk(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        id: ReadId,
        rows: Vec<(Cell, Row)>,
        cursor: Option<Cell>,
    ) {
        let Some(reading) = self.0.extract_if(.., |reading| reading.stage == Stage::Reading(id)).next()
        else {
            return;
        };
        let (from, horizon) = (reading.from, context.map.expired_before());
        let to = reading.replica(context, replicas).map(|replica| replica.unwritten().max(from));
        context
            .output
            .bases
            .push((reading.ticket, to.map(|to| BaseChunk { rows, cursor, from, to, horizon })));
    }
}
