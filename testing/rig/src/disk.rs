//! A disk whose syncs take time, and whose other work takes next to none. No node restarts, so the journal is not kept.

use std::ops::Range;
use std::time::Duration;

use tessera_model::Instant;
use tessera_protocol::disk::{BulkWork, Completion, JournalWork, ReadWork, StoreEdit, StoreWork};
use tessera_protocol::{Block, Output};

use crate::store::{RANGE_BYTES, Store};

const ACCESS_TIME: Duration = Duration::from_micros(1);
const SCAN_TIME: Duration = Duration::from_micros(50);
const UNEXPECTED: &str = "the rig has no restarts, no wrong rows and no archive";

pub struct Disk {
    pub store: Store,
    backlog: Vec<Block>,
    sync_time: Duration,
    /// The last sync that was asked for, which may not have begun.
    sync: Range<Instant>,
    pub syncs: u64,
}

impl Disk {
    pub fn new(store: Store, sync_time: Duration) -> Self {
        Self { store, backlog: Vec::new(), sync_time, sync: Instant(0)..Instant(0), syncs: 0 }
    }

    /// Takes a turn's work out of its output, and says when each piece is complete.
    pub fn work(&mut self, now: Instant, output: &mut Output, mut complete: impl FnMut(Instant, Completion)) {
        for work in output.journal.drain(..) {
            if let JournalWork::Append(position, _) = work {
                complete(self.synced_at(now), Completion::Synced(position));
            }
        }
        for work in output.store.drain(..) {
            match work {
                StoreWork::Write(batch) => {
                    batch.edits.iter().for_each(|edit| self.edit(edit));
                    complete(now + ACCESS_TIME, Completion::Stored(batch.position));
                }
                StoreWork::Flush(position) => complete(now + ACCESS_TIME, Completion::Flushed(position)),
                StoreWork::Scan(read, scans, budget) => {
                    complete(now + SCAN_TIME, Completion::Scanned(read, self.store.scan(&scans, budget)));
                }
                StoreWork::Withdraw(_) => {}
                StoreWork::Pin(..) | StoreWork::Unpin(_) => unreachable!("{UNEXPECTED}"),
            }
        }
        for work in output.reads.drain(..) {
            complete(now + ACCESS_TIME, self.read(work));
        }
        for work in output.bulk.drain(..) {
            match work {
                BulkWork::Spill(_, block) => self.backlog.push(block),
                BulkWork::Recall(read, block) => {
                    let block = self.backlog.get(block.0 as usize).cloned();
                    complete(now + SCAN_TIME, Completion::Recalled(read, block));
                }
                work => self.store.stage(work).into_iter().for_each(|done| complete(now + SCAN_TIME, done)),
            }
        }
    }

    /// Group commit: all that is appended during one sync shares the next.
    fn synced_at(&mut self, now: Instant) -> Instant {
        if now > self.sync.start {
            let start = now.max(self.sync.end);
            self.sync = start..start + self.sync_time;
            self.syncs += 1;
        }
        self.sync.end
    }

    fn edit(&mut self, edit: &StoreEdit) {
        match edit {
            StoreEdit::Write(writes) | StoreEdit::Rewrite(writes, _) => self.store.write(writes),
            StoreEdit::Expire(..)
            | StoreEdit::WriteBack(_)
            | StoreEdit::Resolved(..)
            | StoreEdit::Intact(_)
            | StoreEdit::Void(_)
            | StoreEdit::EndLog => {}
            StoreEdit::Clear(span) => self.store.clear(span),
            StoreEdit::Install(copy, span) => self.store.install(*copy, span),
            StoreEdit::Verify(..) | StoreEdit::Keep(_) | StoreEdit::Reseal(_) => unreachable!("{UNEXPECTED}"),
        }
    }

    fn read(&self, work: ReadWork) -> Completion {
        let load =
            |cells: Vec<_>| cells.into_iter().map(|(read, cell)| (read, self.store.load(&cell))).collect();
        match work {
            ReadWork::Load(cells) => Completion::Loaded(load(cells)),
            ReadWork::LoadFirst(cells) => Completion::LoadedFirst(load(cells), Vec::new()),
            ReadWork::Chunk { copy, span, .. } => self.store.chunk(copy, &span),
            ReadWork::Measure(span) => Completion::Measured { span, bytes: RANGE_BYTES },
            ReadWork::Survey { spans, .. } => Store::survey(spans),
            ReadWork::Prove { id, .. } => Completion::Proved { id, broken: Vec::new(), rest: Vec::new() },
            ReadWork::Cells { .. } | ReadWork::Pinned(_) => unreachable!("{UNEXPECTED}"),
        }
    }
}
