//! One store, used by the same threads as in a node.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use fastrand::Rng;
use parking_lot::Mutex;
use tessera_format::disk::{BulkWork, Completion, Met, ReadId, ReadWork, StoreBatch, StoreEdit, Writes};
use tessera_model::CopyId;
use tessera_store::{Options, Store};

use crate::clocks::timed;
use crate::workload::{Accounts, NOBODY, RANGES, START, read_statement};
use crate::{Args, spawn};

const TURN: Duration = Duration::from_millis(1);
const TURNS_PER_SECOND: u64 = 1_000;
const OPENED_AT_ONCE: u64 = 1_000;

/// CPU time, and how long calls took.
#[derive(Default)]
pub struct Costs {
    /// Making and freeing the rows, which is not the store's work.
    pub drawing: Duration,
    pub cached_loads: Duration,
    pub loads: Duration,
    pub writing: Duration,
    pub statements: Duration,
    pub copies: Duration,
    /// Seeding and cutting stretches.
    pub upkeep: Duration,
    /// The loads that memory could not answer.
    pub searches: usize,
    pub write_times: Vec<Duration>,
    pub statement_times: Vec<Duration>,
}

impl Costs {
    pub fn add(&mut self, other: Self) {
        self.drawing += other.drawing;
        self.cached_loads += other.cached_loads;
        self.loads += other.loads;
        self.writing += other.writing;
        self.statements += other.statements;
        self.copies += other.copies;
        self.upkeep += other.upkeep;
        self.searches += other.searches;
        self.write_times.extend(other.write_times);
        self.statement_times.extend(other.statement_times);
    }

    pub fn foreground(&self) -> Duration {
        self.cached_loads + self.loads + self.writing + self.statements + self.copies
    }
}

pub struct Node<'a> {
    id: u8,
    pub store: Store,
    accounts: &'a Accounts,
    /// What the next write to each balance will have met. It is held while any batch is written.
    balances: Mutex<Vec<Met>>,
}

impl<'a> Node<'a> {
    pub fn open(id: u8, folder: &Path, options: &Options, accounts: &'a Accounts) -> Self {
        let balances = accounts.unknown_balances().into();
        let node = Self { id, store: Store::open(folder, options).unwrap(), accounts, balances };
        let (mut random, per_range) = (Rng::with_seed(id.into()), accounts.per_range());
        node.name_edges();
        for first in (0..per_range).step_by(OPENED_AT_ONCE as usize) {
            for start in node.ranges().map(|range| range as u64 * per_range) {
                let opened = start + first..start + per_range.min(first + OPENED_AT_ONCE);
                node.write_transfers(vec![accounts.opening(opened, &mut random)], &mut Costs::default());
            }
        }
        node.store.flush().unwrap();
        node.tend_seals();
        node
    }

    pub fn run(&self, args: &Args) -> Costs {
        let (mut costs, running) = (Costs::default(), AtomicBool::new(true));
        let (mut random, began) = (Rng::with_seed(self.id.into()), Instant::now());
        let turns_per_checkpoint = args.checkpoint * TURNS_PER_SECOND / args.rate / args.scale;
        thread::scope(|scope| {
            let ((write, writes), (flush, flushes)) = (mpsc::sync_channel(64), mpsc::sync_channel(1));
            let writer = spawn(scope, "writer", || self.keep_writing(writes));
            let reader = spawn(scope, "statements", || self.keep_reading(args, &running));
            let sealer = spawn(scope, "seals", || self.keep_sealing(&running));
            spawn(scope, "checkpoints", move || flushes.iter().for_each(|()| self.store.flush().unwrap()));
            for turn in 1..=args.seconds * TURNS_PER_SECOND / args.scale {
                let due = TURN * turn as u32;
                thread::sleep(due.saturating_sub(began.elapsed()));
                let (transfers, mut loads) = timed(&mut costs.drawing, || {
                    let draw = |_| self.accounts.transfer(&mut random, self.id, START + due);
                    let transfers: Vec<_> = (0..args.rate / TURNS_PER_SECOND).map(draw).collect();
                    let cells = transfers.iter().flat_map(|writes| writes.iter().take(3));
                    let loads = (0..).map(ReadId).zip(cells.map(|write| write.cell.to_cell())).collect();
                    (transfers, loads)
                });
                timed(&mut costs.cached_loads, || self.store.load_now(&mut loads));
                costs.searches += loads.len();
                timed(&mut costs.loads, || self.store.read(ReadWork::Load(loads)).unwrap());
                write.send(transfers).unwrap();
                if turn % turns_per_checkpoint == 0 {
                    flush.try_send(()).ok();
                }
            }
            drop((write, flush));
            running.store(false, Relaxed);
            [writer, reader, sealer].into_iter().for_each(|thread| costs.add(thread.join().unwrap()));
        });
        costs
    }

    /// No transfer is drawn for the range meanwhile, so the copy has no tail.
    pub fn give(&self, range: usize, receiver: &Self, copy: CopyId) {
        let (span, mut next) = (self.accounts.span(range), Some(None));
        self.accounts.set_holder(range, NOBODY);
        while let Some(cursor) = next {
            let work = ReadWork::Chunk {
                copy,
                span: span.clone(),
                cursor,
                bytes: 512 << 10,
                omission: None,
                proves: true,
            };
            let Completion::Chunk { rows, cursor, .. } = self.store.read(work).unwrap() else {
                unreachable!()
            };
            receiver.store.bulk(BulkWork::StageChunk(copy, rows)).unwrap();
            next = cursor.map(Some);
        }
        receiver.store.bulk(BulkWork::Seal(copy)).unwrap();
        receiver.replace(range, StoreEdit::Install(copy, span.clone()));
        self.accounts.set_holder(range, receiver.id);
        self.replace(range, StoreEdit::Clear(span));
        [self, receiver].into_iter().for_each(Self::name_edges);
    }

    pub fn tend_seals(&self) {
        assert_eq!(self.store.tend_seals(|| true).unwrap(), [], "these stretches are broken");
    }

    fn keep_sealing(&self, running: &AtomicBool) -> Costs {
        let mut costs = Costs::default();
        while running.load(Relaxed) {
            thread::sleep(Duration::from_secs(1));
            timed(&mut costs.upkeep, || self.tend_seals());
        }
        costs
    }

    fn keep_writing(&self, turns: Receiver<Vec<Writes>>) -> Costs {
        let mut costs = Costs::default();
        for mut transfers in &turns {
            transfers.extend(turns.try_iter().take(64).flatten());
            self.write_transfers(transfers, &mut costs);
        }
        costs
    }

    fn keep_reading(&self, args: &Args, running: &AtomicBool) -> Costs {
        let (mut costs, mut random) = (Costs::default(), Rng::with_seed(2));
        while args.statements > 0 && running.load(Relaxed) {
            let account = self.accounts.draw(&mut random, self.id);
            let began = Instant::now();
            timed(&mut costs.statements, || read_statement(&self.store, &account));
            costs.statement_times.push(began.elapsed());
            thread::sleep(Duration::from_secs(1) / args.statements);
        }
        costs
    }

    fn write_transfers(&self, transfers: Vec<Writes>, costs: &mut Costs) {
        let mut balances = self.balances.lock();
        let with_met = |writes| self.accounts.with_met(writes, &mut balances);
        let edits = timed(&mut costs.drawing, || transfers.into_iter().map(with_met).collect());
        let began = Instant::now();
        let written = timed(&mut costs.writing, || self.write(edits));
        costs.write_times.push(began.elapsed());
        timed(&mut costs.drawing, || drop(written));
    }

    fn replace(&self, range: usize, edit: StoreEdit) {
        let (mut balances, count) = (self.balances.lock(), self.accounts.per_range() as usize);
        balances[range * count..][..count].fill(Met::UNKNOWN);
        self.write(vec![edit]);
    }

    fn write(&self, edits: Vec<StoreEdit>) -> [StoreBatch; 1] {
        let batches = [StoreBatch { position: self.store.applied_position().next(), edits }];
        self.store.write(&batches).unwrap();
        batches
    }

    fn ranges(&self) -> impl Iterator<Item = usize> {
        (0..RANGES).filter(|range| self.accounts.holder(*range) == self.id)
    }

    fn name_edges(&self) {
        let spans: Vec<_> = self.ranges().map(|range| self.accounts.span(range)).collect();
        self.store.set_edges(&spans.iter().collect::<Vec<_>>());
    }
}
