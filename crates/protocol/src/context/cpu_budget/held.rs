//! The reads of chores that wait for their turn at the store's threads. Each is charged by what it brings back.

use std::collections::VecDeque;
use std::time::Duration;

use tessera_model::Instant;

use super::{Chore, PIECE};
use crate::context::Context;
use crate::format::disk::{BlockId, BulkWork, Completion, ReadId, ReadWork};

/// What the store proves before it reports, if there is that much.
const PROOF_BYTES: usize = 1 << 20;

/// Oldest first. Each caller has one at a time.
#[derive(Default)]
pub(super) struct Held(VecDeque<Piece>);

struct Piece {
    chore: Chore,
    work: Work,
    since: Instant,
    latest: Instant,
}

enum Work {
    Read(ReadWork),
    Recall(ReadId, BlockId),
}

impl Context {
    pub fn read_in_turn(&mut self, chore: Chore, work: ReadWork, longest_wait: Duration) {
        self.hold(chore, Work::Read(work), longest_wait);
    }

    pub fn recall_in_turn(&mut self, read: ReadId, block: BlockId, longest_wait: Duration) {
        self.hold(Chore::Blocks, Work::Recall(read, block), longest_wait);
    }

    fn hold(&mut self, chore: Chore, work: Work, longest_wait: Duration) {
        let piece = Piece { chore, work, since: self.now(), latest: self.now() + longest_wait };
        self.on_node(move |context| context.node.cpu.held.0.push_back(piece));
    }

    /// Call it at the end of every turn.
    pub(in crate::context) fn release_chores(&mut self) {
        if self.node.cpu.held.0.is_empty() {
            return;
        }
        let (now, Self { node, timing, output, .. }) = (self.now(), self);
        let cpu = &mut node.cpu;
        for piece in std::mem::take(&mut cpu.held.0) {
            if now < piece.latest.min(cpu.due_at(piece.chore, now)) {
                cpu.held.0.push_back(piece);
                continue;
            }
            cpu.charge(piece.chore, PIECE, now, timing);
            cpu.note_wait(piece.chore, now - piece.since, now, timing);
            match piece.work {
                Work::Read(work) => output.reads.push(work),
                Work::Recall(read, block) => output.bulk.push(BulkWork::Recall(read, block)),
            }
        }
    }

    pub(in crate::context) fn next_chore_at(&self) -> Option<Instant> {
        let cpu = &self.node.cpu;
        let reads = cpu.held.0.iter().map(|piece| piece.latest.min(cpu.due_at(piece.chore, self.now())));
        reads.chain(self.next_scan_at()).min()
    }

    pub fn charge_for(&mut self, completion: &Completion) {
        let (chore, bytes) = match completion {
            Completion::Chunk { rows, .. } => (Chore::Copy, rows.len()),
            Completion::Cells { rows, .. } => {
                (Chore::Base, rows.iter().map(|(cell, row)| cell.key().len() + row.value.len()).sum())
            }
            Completion::Proved { rest, .. } if !rest.is_empty() => (Chore::Proof, PROOF_BYTES),
            Completion::Recalled(_, Some(block)) => (Chore::Blocks, block.weight()),
            &Completion::PinRead { work_bytes, .. } => (Chore::Scan, work_bytes),
            Completion::Scanned(read, pages) if self.scans.is_open(*read) => {
                match pages.iter().map(|page| page.rows.totals().bytes).sum() {
                    bytes if bytes > self.limits.light_bytes() => (Chore::Scan, bytes),
                    _ => return,
                }
            }
            _ => return,
        };
        self.spend(chore, bytes, Duration::ZERO);
    }
}
