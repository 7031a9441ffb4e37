//! Facts on their way to the disk, and what waits for them.
//!
//! One rule covers R3: a message that reports durable state is held until everything journaled
//! before it is synced, and held messages leave in the order they came. Edits wait likewise, so
//! the store never gets ahead of the journal.

mod branch;
mod held;
mod ring;

use std::collections::VecDeque;
use std::sync::Arc;

use tessera_model::warm::warm;
use tessera_model::{Instant, Position, codec};

pub(crate) use self::held::Held;
pub(crate) use self::ring::Offset;
use self::ring::Ring;
use crate::context::peers::Urgency;
use crate::format::disk::{JournalWork, Met, StoreBatch, StoreEdit, Writes};
use crate::format::fact::Entries;
pub(crate) use crate::format::fact::{Durable, Fact};
use crate::format::seal::MetRows;
use crate::{Limits, Timing};

/// The memory that one large batch may leave behind.
const OPEN_CAPACITY_MAX: usize = 1 << 20;
/// Few writes take less, with their share of a version.
const WRITE_BYTES_MIN: usize = 32;

#[derive(Default)]
pub(crate) struct Journal {
    /// The last facts of the open batch, which are not yet in the ring.
    entries: Vec<u8>,
    /// Those of a lane that has done its work.
    piece: Option<Arc<[u8]>>,
    /// Of the whole open batch.
    entry_count: usize,
    open: Batch,
    /// In a replay, what the writes of the next effect have met.
    replayed_met: Option<MetRows>,
    /// How much the last batch wrote to the store, and so the next one probably will.
    writes_bytes: usize,
    ring: Ring,
    /// Of the forks in the ring and in the open batch, in order.
    joints: VecDeque<branch::Joint>,
    /// During a fork, if this is a lane's.
    branch: Option<branch::Branch>,
    last_checkpoint: Offset,
    opened_at: Instant,
    patience: Patience,
    /// Someone is waiting for the open batch.
    urgent: bool,
    appended: Position,
    synced: Position,
    stored: Position,
    unsynced: VecDeque<Batch>,
    /// What is synced and has yet to be handed to the store.
    ripe: Option<Batch>,
    unstored: VecDeque<(Position, usize)>,
    pending_bytes: usize,
    total_bytes: u64,
    grown_bytes: usize,
    /// When the first copy since the last checkpoint was installed.
    installed_at: Option<Instant>,
    /// The last batch that voids some of the change log.
    voided_in: Position,
}

/// How long the open batch waits for somebody to hurry it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Patience {
    #[default]
    Short,
    /// Nothing waits for what it holds.
    Long,
    /// It holds nothing that would be missed.
    Idle,
}

pub(crate) struct Rewrite {
    pub writes: Writes,
    former_weight: usize,
}

#[derive(Default)]
struct Batch {
    edits: Vec<StoreEdit>,
    held: Held,
    bytes: usize,
    started_at: Instant,
}

impl Batch {
    fn first_writes_bytes(&self) -> Option<usize> {
        self.edits.iter().find_map(StoreEdit::writes).map(Writes::weight)
    }
}

impl Journal {
    pub fn new(limits: &Limits) -> Self {
        Self { ring: Ring::new(limits.ring_bytes()), ..Self::default() }
    }

    /// The node's journal, even if this is a branch of it.
    #[inline]
    fn trunk(&self) -> &Self {
        self.branch.as_ref().map_or(self, |branch| &branch.trunk)
    }

    /// Whether there may be facts that are not yet on their way to the disk. A branch finds out when it joins.
    fn is_open(&self) -> bool {
        self.entry_count > 0 || self.branch.is_some()
    }

    pub fn synced(&self) -> Position {
        self.synced
    }

    /// Every edit up to here can be read from the store.
    pub fn stored(&self) -> Position {
        self.stored
    }

    /// Bytes that have yet to reach the store.
    pub fn pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    /// Bytes since the start, those included.
    pub fn total_bytes(&self) -> u64 {
        self.total_bytes
    }

    /// Bytes since the last checkpoint.
    pub fn grown_bytes(&self) -> usize {
        self.grown_bytes
    }

    /// Counts bytes that were not written now, but are kept until the next checkpoint all the same.
    pub fn grow(&mut self, bytes: usize) {
        self.grown_bytes += bytes;
    }

    /// Counts afresh towards the next checkpoint, from these bytes.
    pub fn restart_growth(&mut self, bytes: usize) {
        (self.grown_bytes, self.installed_at) = (bytes, None);
    }

    pub fn note_install(&mut self, now: Instant) {
        self.installed_at.get_or_insert(now);
    }

    pub fn installed_at(&self) -> Option<Instant> {
        self.installed_at
    }

    pub fn void_log(&mut self, span: tessera_model::Span) {
        self.voided_in = self.open_position();
        self.edit(StoreEdit::Void(span));
    }

    pub fn is_voiding_the_log(&self) -> bool {
        self.voided_in > self.stored
    }

    /// The batch that holds the last fact.
    pub fn tip(&self) -> Position {
        if self.entry_count == 0 { self.appended } else { self.appended.next() }
    }

    /// The batch that the next fact goes into.
    pub fn open_position(&self) -> Position {
        self.appended.next()
    }

    /// When the oldest batch that is not yet synced was handed to the disk.
    pub fn syncing_since(&self) -> Option<Instant> {
        self.trunk().unsynced.front().map(|batch| batch.started_at)
    }

    pub fn will_sync_soon(&self) -> bool {
        self.is_open() && self.patience < Patience::Idle
    }

    /// When the open batch is cut, if nobody hurries it.
    pub fn due_at(&self, timing: &Timing) -> Option<Instant> {
        let patience = || match self.patience {
            Patience::Short => timing.lazy_sync,
            Patience::Long => timing.hold(),
            Patience::Idle => timing.idle_sync(),
        };
        (self.entry_count > 0).then(|| self.opened_at + patience())
    }

    pub fn write(&mut self, now: Instant, fact: &Fact) -> Position {
        let position = self.write_lazily(now, fact);
        self.patience = Patience::Short;
        position
    }

    /// For a large fact that follows each checkpoint, and so must not bring on the next.
    pub fn repeat(&mut self, now: Instant, fact: &Fact) {
        let grown_bytes = self.grown_bytes;
        self.write(now, fact);
        self.grown_bytes = grown_bytes;
    }

    /// For a fact that nothing waits for.
    pub fn write_lazily(&mut self, now: Instant, fact: &Fact) -> Position {
        self.open_for_a_sync(now);
        self.append(fact)
    }

    fn open_for_a_sync(&mut self, now: Instant) {
        if !self.will_sync_soon() {
            (self.opened_at, self.patience) = (now, Patience::Long);
        }
    }

    /// The fact keeps its place in the order, but waits long for a sync to share.
    pub fn write_idly(&mut self, now: Instant, fact: &Fact) {
        if self.entry_count == 0 {
            (self.opened_at, self.patience) = (now, Patience::Idle);
        }
        self.append(fact);
    }

    fn append(&mut self, fact: &Fact) -> Position {
        if let Fact::Checkpoint(_) = fact {
            self.last_checkpoint = self.end();
        }
        let before = self.entries.len();
        codec::encode(&mut self.entries, fact);
        let bytes = self.entries.len() - before;
        self.count(bytes);
        self.grown_bytes += bytes;
        self.entry_count += 1;
        self.tip()
    }

    fn count(&mut self, bytes: usize) {
        self.open.bytes += bytes;
        self.pending_bytes += bytes;
        self.total_bytes += bytes as u64;
    }

    /// Lends the writes to which those of a short effect are added. No edit may be made until they are back.
    pub fn begin_rewrite(&mut self) -> Rewrite {
        let writes = std::mem::take(self.rewrites(&[]));
        Rewrite { former_weight: writes.weight(), writes }
    }

    /// The new writes have met these rows. They count as pending too, since their fact is far smaller than they are.
    pub fn end_rewrite(&mut self, Rewrite { writes, former_weight }: Rewrite, met: &[Met]) {
        let bytes = writes.weight() - former_weight;
        *self.rewrites(met) = writes;
        self.count(bytes);
    }

    /// Adds an edit that follows from the last fact.
    pub fn edit(&mut self, edit: StoreEdit) {
        self.sync_soon();
        self.open.edits.push(edit);
    }

    /// Adds an edit that needs no fact of its own, behind all others.
    pub fn edit_at_tip(&mut self, now: Instant, edit: StoreEdit) {
        if self.is_open() {
            self.edit(edit);
        } else if let Some(last) = self.unsynced.back_mut() {
            last.edits.push(edit);
        } else {
            self.ripe.get_or_insert_with(|| Batch { started_at: now, ..Batch::default() }).edits.push(edit);
        }
    }

    /// Where to add the writes that have met these rows, and that follow from a fact of the open batch.
    pub fn rewrites(&mut self, met: &[Met]) -> &mut Writes {
        if !matches!(self.open.edits.last(), Some(StoreEdit::Rewrite(..))) {
            let is_first = !self.open.edits.iter().any(|edit| edit.writes().is_some());
            let room = if is_first { (self.writes_bytes * 2).min(OPEN_CAPACITY_MAX) } else { 0 };
            let all_met = Vec::with_capacity(room / WRITE_BYTES_MIN);
            self.open.edits.push(StoreEdit::Rewrite(Writes::with_capacity(room), all_met));
        }
        let Some(StoreEdit::Rewrite(writes, all_met)) = self.open.edits.last_mut() else {
            unreachable!("just made sure")
        };
        all_met.extend_from_slice(met);
        writes
    }

    /// Adds rows that nothing waits for, and their fact.
    pub fn write_back(&mut self, now: Instant, rows: Writes) {
        self.write_lazily(now, &Fact::WrittenBack(rows.clone()));
        self.open.edits.push(StoreEdit::WriteBack(rows));
    }

    pub fn replay_met(&mut self, met: MetRows) {
        self.replayed_met = Some(met);
    }

    /// Where to add the writes of an effect that is replayed. Before cluster version 10 they are blind.
    pub fn replayed_writes(&mut self) -> &mut Writes {
        if let Some(met) = self.replayed_met.take() {
            return self.rewrites(&met);
        }
        if !matches!(self.open.edits.last(), Some(StoreEdit::Write(_))) {
            self.open.edits.push(StoreEdit::Write(Writes::default()));
        }
        let Some(StoreEdit::Write(writes)) = self.open.edits.last_mut() else {
            unreachable!("just made sure")
        };
        writes
    }

    pub fn sync_soon(&mut self) {
        self.patience = Patience::Short;
    }

    pub fn hurry(&mut self) {
        self.urgent = self.is_open();
    }

    /// Where messages wait until the tip is synced. `None` if it is, and they may leave now.
    #[inline]
    pub fn held(&mut self, urgency: Urgency) -> Option<&mut Held> {
        let tip = if self.is_open() { &mut self.open } else { self.unsynced.back_mut()? };
        self.patience =
            self.patience.min(if urgency >= Urgency::Later { Patience::Long } else { Patience::Short });
        Some(&mut tip.held)
    }

    /// Closes the open batch if someone waits for it, or if it is `overdue`.
    pub fn cut(&mut self, now: Instant, overdue: bool) -> Option<JournalWork> {
        if self.entry_count == 0 || !(self.urgent || overdue) {
            return None;
        }
        self.urgent = false;
        self.shelve();
        self.appended = self.appended.next();
        self.writes_bytes = self.open.first_writes_bytes().unwrap_or(self.writes_bytes);
        let next = Batch { held: self.open.held.successor(), ..Batch::default() };
        self.unsynced.push_back(Batch { started_at: now, ..std::mem::replace(&mut self.open, next) });
        let (pieces, count) = (self.ring.pieces_of(self.appended), std::mem::take(&mut self.entry_count));
        Some(JournalWork::Append(self.appended, Entries { pieces, count }))
    }

    /// Moves the last facts to the ring.
    fn shelve(&mut self) {
        if let Some(piece) = self.take_piece() {
            self.ring.push(self.open_position(), piece);
        }
    }

    fn take_piece(&mut self) -> Option<Arc<[u8]>> {
        let piece = (!self.entries.is_empty()).then(|| self.entries[..].into());
        self.entries.clear();
        self.entries.shrink_to(OPEN_CAPACITY_MAX);
        piece
    }

    /// Returns the messages that may now leave. However little a sync holds, it takes `page_bytes` of the disk.
    pub fn on_synced(&mut self, now: Instant, position: Position, page_bytes: usize) -> Vec<Held> {
        let (mut page_left, mut released) = (page_bytes, Vec::new());
        while self.synced < position {
            let mut batch = self.unsynced.pop_front().expect("only what was appended is synced");
            self.synced = self.synced.next();
            released.push(std::mem::take(&mut batch.held));
            page_left = page_left.saturating_sub(batch.bytes);
            if batch.edits.is_empty() {
                self.pending_bytes -= batch.bytes;
            } else if let Some(ripe) = &mut self.ripe {
                ripe.edits.append(&mut batch.edits);
                ripe.bytes += batch.bytes;
            } else {
                self.ripe = Some(Batch { started_at: now, ..batch });
            }
        }
        self.grown_bytes += page_left;
        released
    }

    /// Since when edits have been waiting for the store.
    pub fn ripe_since(&self) -> Option<Instant> {
        self.ripe.as_ref().map(|ripe| ripe.started_at)
    }

    /// Takes the store to the last synced batch, even if there are no edits.
    pub fn hand_over(&mut self) -> StoreBatch {
        let Batch { edits, bytes, .. } = self.ripe.take().unwrap_or_default();
        self.unstored.push_back((self.synced, bytes));
        StoreBatch { position: self.synced, edits }
    }

    pub fn on_stored(&mut self, position: Position) {
        self.stored = self.stored.max(position);
        while let Some((_, bytes)) = self.unstored.pop_front_if(|(last, _)| *last <= position) {
            self.pending_bytes -= bytes;
        }
    }

    /// Ends the replay of a batch: its edits go straight to the store.
    pub fn replayed(&mut self, position: Position) -> StoreBatch {
        (self.appended, self.synced, self.stored) = (position, position, position);
        StoreBatch { position, edits: std::mem::take(&mut self.open.edits) }
    }
}

/// Reading facts back from memory.
impl Journal {
    /// Where the next fact goes.
    pub fn end(&self) -> Offset {
        match &self.branch {
            Some(branch) => branch.offset(self.entries.len()),
            None => Offset::new(self.ring.end().at + self.entries.len() as u64),
        }
    }

    /// A replay may start here, and then meets no earlier fact.
    pub fn last_checkpoint(&self) -> Offset {
        self.last_checkpoint
    }

    pub fn remembers(&self, offset: Offset) -> bool {
        offset >= self.trunk().ring.start()
    }

    /// A fact that it remembers, and its batch.
    pub fn recall(&self, offset: Offset) -> (Position, Fact) {
        let (batch, bytes) = self.read(offset);
        (batch, postcard::from_bytes(bytes).expect("a fact decodes as it was encoded"))
    }

    /// Brings the start of a fact that it remembers into the processor's cache.
    pub fn warm(&self, offset: Offset, bytes: usize) {
        let (_, piece) = self.read(offset);
        warm(&piece[..bytes.min(piece.len())]);
    }

    fn read(&self, offset: Offset) -> (Position, &[u8]) {
        if let Some(branch) = &self.branch {
            return branch.read(&self.entries, offset);
        }
        let offset = self.locate(offset);
        match offset.at.checked_sub(self.ring.end().at) {
            Some(start) => (self.open_position(), &self.entries[start as usize..]),
            None => self.ring.read(offset),
        }
    }

    /// If it remembers too much, the offset before which it had better forget.
    pub fn overflow(&self) -> Option<Offset> {
        self.ring.overflow()
    }

    pub fn forget_before(&mut self, offset: Offset) {
        self.ring.drop_before(offset, self.open_position());
        let start = self.ring.start().at;
        while self.joints.pop_front_if(|joint| joint.fork < start).is_some() {}
    }
}
