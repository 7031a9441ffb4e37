//! Having the store read the pages of a node's pins. Large ones stand in one line, and take their turns at the processor.

use std::collections::{BTreeMap, VecDeque};

use tessera_model::{Instant, NodeId, Span};

use super::pins::{Pins, Readable, Standing, Unreadable};
use super::tell;
use crate::context::Context;
use crate::context::report::Chore;
use crate::format::disk::{ReadId, ReadWork};
use crate::format::snapshot::{AboutSnapshot, PinId, PinRead, PinnedPage, Selection, SnapshotId};
use crate::replica::Replicas;

/// Of those in line and those that the store has.
const REQUESTS_MAX: usize = 256;
/// A page is charged only when it has been read, so few may be under way.
const LARGE_READS_MAX: usize = 2;
/// A page of at most so many rows, and with no suffix to search for, does not stand in line.
pub(super) const SMALL_ROWS_MAX: u32 = 100;

pub(super) fn is_small(selection: &Selection) -> bool {
    selection.rows_max <= SMALL_ROWS_MAX && selection.suffix.is_empty()
}

/// Who asks about which snapshot, under which nonce.
pub(super) type Asker = (NodeId, SnapshotId, u64);

#[derive(Default)]
pub(super) struct Pages {
    line: VecDeque<(Asker, Selection, Instant)>,
    reads: BTreeMap<ReadId, Read>,
    last_read: u64,
}

struct Read {
    asker: Asker,
    pin: PinId,
    span: Span,
    standing: Standing,
    is_large: bool,
}

impl Pages {
    pub fn on_request(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        pins: &Pins,
        asker @ (node, id, nonce): Asker,
        selection: Selection,
    ) {
        let mut askers = self.line.iter().map(|it| it.0).chain(self.reads.values().map(|read| read.asker));
        if askers.any(|other| other == asker) {
        } else if self.line.len() + self.reads.len() >= REQUESTS_MAX {
            tell(context, node, id, AboutSnapshot::NotYet(nonce));
        } else if is_small(&selection) {
            self.read(context, replicas, pins, asker, &selection, false);
        } else {
            self.line.push_back((asker, selection, context.now()));
            self.advance(context, replicas, pins);
        }
    }

    pub fn on_read(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        pins: &Pins,
        read: ReadId,
        page: Option<PinnedPage>,
    ) {
        let Read { asker: (node, id, nonce), pin, span, standing, .. } =
            self.reads.remove(&read).expect("each read completes once");
        // V3: a clear deletes whole files, even from under a read.
        let answer = match page.filter(|_| pins.is_intact(id, pin, &span)) {
            Some(page) => AboutSnapshot::Page(nonce, page, standing.is_witness),
            None => AboutSnapshot::NotYet(nonce),
        };
        tell(context, node, id, answer);
        self.advance(context, replicas, pins);
    }

    fn advance(&mut self, context: &mut Context, replicas: &Replicas, pins: &Pins) {
        while self.reads.values().filter(|read| read.is_large).count() < LARGE_READS_MAX
            && let Some((asker, selection, since)) = self.line.pop_front()
        {
            if context.now() - since < context.timing.request {
                self.read(context, replicas, pins, asker, &selection, true);
            }
        }
    }

    fn read(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        pins: &Pins,
        asker @ (node, id, nonce): Asker,
        selection: &Selection,
        is_large: bool,
    ) {
        let mut held = context.map.ranges_over(&selection.span).filter_map(|range| replicas.find(range.id));
        let is_in_question = held.any(|replica| replica.is_in_question());
        drop(held);
        let Readable { pin, selection, age, corrections, standing } = match pins.open(id, selection) {
            Ok(readable) if !is_in_question => readable,
            Ok(_) | Err(Unreadable::Yet) => return tell(context, node, id, AboutSnapshot::NotYet(nonce)),
            Err(Unreadable::ForGood) => return tell(context, node, id, AboutSnapshot::Lacks(nonce)),
        };
        self.last_read += 1;
        let (id, limits) = (ReadId(self.last_read), &context.limits);
        self.reads.insert(id, Read { asker, pin, span: selection.span.clone(), standing, is_large });
        let page_bytes = if is_large { limits.chunk_bytes } else { limits.light_bytes() };
        let read =
            PinRead { id, pin, selection, age, corrections, page_bytes, work_bytes: limits.chunk_bytes };
        let work = ReadWork::Pinned(Box::new(read));
        match is_large {
            true => context.read_in_turn(Chore::Scan, work, context.timing.longest_chore_wait()),
            false => context.output.reads.push(work),
        }
    }
}
