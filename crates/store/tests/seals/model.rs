//! A store goes through all that can change its rows, beside a thread that drains, seeds, cuts and proves.
//!
//! `SEEDS=100..200` runs others.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use fastrand::Rng;
use tessera_format::disk::Write;
use tessera_store::Error;

use super::*;

const ACCOUNTS: u32 = 60;
const STEPS: usize = 150;
/// In steps of the clock, of which each write takes one.
const RETENTION: u64 = 300;

#[derive(Clone)]
enum Edit {
    Write(Writes),
    Rewrite(Writes, Vec<Met>),
    WriteBack(Writes),
    Clear(Span),
    Install(CopyId, Span),
    /// A replay does not repeat these.
    Expire(Span, Timestamp),
    Reseal(Span),
}

struct Run {
    store: Option<Store>,
    folder: TempDir,
    options: Options,
    random: Rng,
    rows: BTreeMap<Cell, Row>,
    journal: Vec<Vec<Edit>>,
    clock: u64,
    copies: u64,
    /// Then the ledger rows end in ids like those of requests.
    has_ids: bool,
    has_lifetimes: bool,
}

impl Run {
    fn new(seed: u64, change: impl FnOnce(&mut Options, &mut Rng)) -> Self {
        let mut random = Rng::with_seed(seed);
        let bytes = random.choice([2_000, 20_000, 200_000, 2_000_000]).unwrap();
        let (folder, mut options) =
            (tempfile::tempdir().unwrap(), Options { write_buffer_bytes: bytes, ..Options::small() });
        change(&mut options, &mut random);
        let store = Some(Store::open(folder.path(), &options).unwrap());
        Self {
            store,
            folder,
            options,
            random,
            rows: BTreeMap::new(),
            journal: vec![],
            clock: RETENTION,
            copies: 0,
            has_ids: false,
            has_lifetimes: false,
        }
    }

    fn store(&self) -> &Store {
        self.store.as_ref().unwrap()
    }

    fn uuid(&self, time: u64) -> Uuid {
        Uuid((u128::from(time) << 80 | u128::from(self.clock)).to_be_bytes())
    }

    /// Mostly what a transfer writes. An outcome's id has not expired.
    fn draw_cell(&mut self) -> Cell {
        let (home, horizon) = (key(self.random.u32(..ACCOUNTS)), self.uuid(self.clock - RETENTION).time());
        let ago = if self.random.u8(..4) == 0 { self.random.u64(..RETENTION) } else { 0 };
        match self.random.u8(..4) {
            0 => Cell::Value(home),
            1 if self.has_ids => {
                let id = u128::from(1_800_000_000_000 + self.clock - ago) << 80 | 7 << 76 | 2 << 62;
                let leg = ["", "/0001"][self.random.usize(..2)];
                Cell::Value(Key::new([&home[..], format!("/{:032x}{leg}", !id).as_bytes()].concat()))
            }
            1 => Cell::Value(Key::new(
                [&home[..], format!("/{:032x}", !(self.clock - ago)).as_bytes()].concat(),
            )),
            2 => Cell::Outcome(RequestId { home, uuid: self.uuid(self.clock - ago) }),
            _ => {
                let cell = self.rows.keys().nth(self.random.usize(..=self.rows.len())).cloned();
                cell.filter(|cell| !matches!(cell, Cell::Outcome(id) if id.uuid.time() < horizon))
                    .unwrap_or(Cell::Value(home))
            }
        }
    }

    fn draw_span(&mut self) -> Span {
        let start = self.random.u32(..ACCOUNTS);
        span(start..start + self.random.u32(..ACCOUNTS / 4))
    }

    /// Returns them with the rows that they have met.
    fn draw_writes(&mut self, within: &Span) -> (Writes, Vec<Met>) {
        let (version, mut all, mut met) =
            (Version { at: Timestamp(self.clock), ..Version::default() }, Writes::default(), vec![]);
        for _ in 0..self.random.usize(..40) {
            self.clock += 1;
            let cell = self.draw_cell();
            let value = (self.random.u8(..6) > 0)
                .then(|| Value::new(vec![self.random.u8(..); self.random.usize(..300)]));
            if within.contains(cell.key()) {
                let version = if matches!(cell, Cell::Value(_)) { version } else { Version::default() };
                let is_timed = self.has_lifetimes && matches!(cell, Cell::Value(_)) && self.random.bool();
                let expiry = Expiry::from_unix_ms(if is_timed {
                    self.clock + self.random.u64(..2 * RETENTION)
                } else {
                    0
                });
                let row = value.map(|value| Row { value, version, expiry });
                all.append(&Write::of(cell.view(), row.as_ref()).into());
                let old = match row {
                    Some(row) => self.rows.insert(cell.clone(), row),
                    None => self.rows.remove(&cell),
                };
                met.push(if self.random.u8(..4) == 0 {
                    Met::UNKNOWN
                } else {
                    Met::of(cell.view(), old.as_ref())
                });
            }
        }
        (all, met)
    }

    /// A copy of the model's rows, with more of them in its tail.
    fn stage(&mut self, span: &Span) -> Edit {
        let rows = self.rows.iter().filter(|(cell, _)| span.contains(cell.key()));
        let mut tail: Vec<_> = rows.map(|(cell, row)| Write::of(cell.view(), Some(row)).into()).collect();
        tail.push(self.draw_writes(span).0);
        self.copies += 1;
        let copy = CopyId(self.copies);
        self.store().bulk(BulkWork::StageTail(copy, tail)).unwrap();
        self.store().bulk(BulkWork::Seal(copy)).unwrap();
        Edit::Install(copy, span.clone())
    }

    fn draw_edit(&mut self) -> Edit {
        let span = self.draw_span();
        match self.random.u8(..24) {
            0 => {
                self.rows.retain(|cell, _| !span.contains(cell.key()));
                Edit::Clear(span)
            }
            1 => self.stage(&span),
            2 => Edit::Reseal(if self.random.bool() { span.listing() } else { span }),
            3..6 => {
                let span = if self.random.bool() { span } else { Span::data() };
                Edit::Expire(span, self.uuid(self.clock - RETENTION).time())
            }
            6 => {
                let cell = balance(self.random.u32(..ACCOUNTS));
                Edit::WriteBack(Write::of(cell.view(), self.rows.get(&cell)).into())
            }
            7..10 => Edit::Write(self.draw_writes(&Span::data()).0),
            _ => {
                let (writes, met) = self.draw_writes(&Span::data());
                Edit::Rewrite(writes, met)
            }
        }
    }

    /// Writes what the store lacks of the journal. A replay may have forgotten the rows that were met.
    fn write_to(&mut self, store: &Store, is_replay: bool) -> Result<(), Error> {
        let is_blind = is_replay && self.random.bool();
        let edit = |edit: &Edit| match edit.clone() {
            Edit::Write(writes) => Some(StoreEdit::Write(writes)),
            Edit::Rewrite(writes, _) if is_blind => Some(StoreEdit::Write(writes)),
            Edit::Rewrite(writes, met) => Some(StoreEdit::Rewrite(writes, met)),
            Edit::WriteBack(writes) => Some(StoreEdit::WriteBack(writes)),
            Edit::Clear(span) => Some(StoreEdit::Clear(span)),
            Edit::Install(copy, span) => Some(StoreEdit::Install(copy, span)),
            Edit::Expire(span, before) => (!is_replay).then_some(StoreEdit::Expire(span, before)),
            Edit::Reseal(span) => (!is_replay).then_some(StoreEdit::Reseal(span)),
        };
        let unstored = (1..).map(Position).zip(&self.journal).skip(store.applied_position().0 as usize);
        let batches: Vec<_> = unstored
            .map(|(position, edits)| StoreBatch { position, edits: edits.iter().filter_map(edit).collect() })
            .collect();
        batches.chunks(self.random.usize(1..4)).try_for_each(|batches| store.write(batches))
    }

    /// Some batches, beside other work. Returns the files as they were at a moment of that, if it is to `crash`.
    fn live(&mut self, crashes: bool) -> Option<TempDir> {
        for _ in 0..self.random.usize(1..4) {
            let edits = (0..self.random.usize(..4)).map(|_| self.draw_edit()).collect();
            self.journal.push(edits);
        }
        if self.random.u8(..10) == 0 {
            let ranges = [self.draw_span(), self.draw_span()];
            self.store().set_edges(&ranges.each_ref());
        }
        let (store, mut random, has_ended) =
            (self.store.take().unwrap(), self.random.fork(), AtomicBool::new(false));
        let image = thread::scope(|scope| {
            scope.spawn(|| {
                loop {
                    match random.u8(..8) {
                        0 => store.flush().unwrap(),
                        1..4 => assert_eq!(store.tend_seals(|| true).unwrap(), []),
                        _ => assert_eq!(prove_all(&store).unwrap().broken, []),
                    }
                    if has_ended.load(Relaxed) {
                        return;
                    }
                }
            });
            let written = self.write_to(&store, false);
            let image = crashes.then(|| image_of(self.folder.path()));
            has_ended.store(true, Relaxed);
            written.map(|()| image).unwrap()
        });
        self.store = Some(store);
        image
    }

    /// Repairs what it finds, and replaces the rows that are lost.
    fn start(&mut self) {
        let lost = loop {
            self.store = None;
            let started = Store::open(self.folder.path(), &self.options).and_then(|store| {
                self.write_to(&store, true)?;
                let lost = store.finish_replay()?;
                assert_eq!(prove_all(&store)?.broken, []);
                self.read_all(&store)?;
                self.store = Some(store);
                Ok(lost)
            });
            match started {
                Ok(lost) => break lost,
                Err(report) => _ = repair(self.folder.path(), &self.options, &report).unwrap(),
            }
        };
        for span in lost {
            // A straggler's writes may come before its copy does.
            let edits = vec![Edit::Write(self.draw_writes(&Span::data()).0)];
            self.journal.push(edits);
            self.write();
            self.store().flush().unwrap();
            seals::try_all(self.store()).unwrap();
            let edits = vec![self.stage(&span)];
            self.journal.push(edits);
            self.write();
        }
    }

    fn write(&mut self) {
        let store = self.store.take().unwrap();
        self.write_to(&store, false).unwrap();
        self.store = Some(store);
    }

    fn read_all(&self, store: &Store) -> Result<Vec<Option<Row>>, Error> {
        let (copy, span) = (CopyId(0), Span::data());
        store.read(ReadWork::Chunk {
            copy,
            span,
            cursor: None,
            bytes: 1 << 30,
            omission: None,
            proves: false,
        })?;
        let Completion::Loaded(rows) =
            store.read(ReadWork::Load((0..).map(ReadId).zip(self.rows.keys().cloned()).collect()))?
        else {
            unreachable!()
        };
        Ok(rows.into_iter().map(|(_, row)| row).collect())
    }

    /// Flips a bit in the first block of a table of rows, once the journal is no longer needed, and starts again.
    fn damage(&mut self) {
        self.store().flush().unwrap();
        self.store().release(self.store().applied_position().next()).unwrap();
        self.store = None;
        let rows = self.folder.path().join("rows-v2");
        let db = DB::open_cf_with_opts_for_read_only(&Default::default(), &rows, by_hand::families(), false)
            .unwrap();
        let mut tables = db.live_files().unwrap();
        tables
            .retain(|table| table.column_family_name != "default" && table.num_entries > table.num_deletions);
        drop(db);
        let Some(table) = self.random.choice(tables).map(|table| rows.join(&table.name[1..])) else {
            return self.start();
        };
        let sound = fs::read(&table).unwrap();
        let mut damaged = sound.clone();
        damaged[5] ^= 1;
        fs::write(&table, &damaged).unwrap();
        self.start();
        // A start need not read a block whose rows are all gone. Later work would rightly report it, at any step.
        let is_unmet = || fs::read(&table).is_ok_and(|bytes| bytes == damaged);
        if is_unmet() {
            self.store = None;
            if is_unmet() {
                fs::write(&table, sound).unwrap();
            }
            self.start();
        }
    }
}

fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let found =
        fs::read_dir(folder).into_iter().flatten().flatten().flat_map(|entry| match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => files(&entry.path()),
            metadata => vec![(entry.path(), metadata.map_or(0, |metadata| metadata.len()))],
        });
    found.collect()
}

/// The files as they are at one moment.
fn image_of(folder: &Path) -> TempDir {
    let seals = || fs::read(folder.join("drained/seals")).ok();
    loop {
        let (image, before) = (tempfile::tempdir().unwrap(), (seals(), files(folder)));
        let copied = before.1.iter().all(|(path, _)| {
            let target = image.path().join(path.strip_prefix(folder).unwrap());
            fs::create_dir_all(target.parent().unwrap()).and_then(|()| fs::copy(path, target)).is_ok()
        });
        if copied && before == (seals(), files(folder)) {
            return image;
        }
    }
}

fn seeds(usual: &str) -> impl Iterator<Item = u64> {
    let seeds = std::env::var("SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").unwrap();
    (first.parse().unwrap()..end.parse().unwrap()).inspect(|seed| println!("seed {seed}"))
}

#[test]
fn no_history_of_writes_copies_expiry_repairs_and_crashes_raises_an_alarm() {
    seeds("0..8").for_each(|seed| play(Run::new(seed, |_, _| {}), STEPS));
}

/// Every few drains make a run, and merges take many steps. Every other store begins in levels.
#[test]
fn nor_does_one_in_which_tiers_begin_and_are_merged_all_the_time() {
    for seed in seeds("0..4") {
        let run = Run::new(seed, |options, random| {
            (options.write_buffer_bytes, options.table_bytes) =
                (random.usize(200..1_000), random.u64(1_000..20_000));
            options.is_new_in_tiers = seed % 2 == 0;
        });
        play(Run { has_ids: true, ..run }, STEPS / 3);
    }
}

/// Half of the values have them, and are overwritten before and after they have gone.
#[test]
fn nor_does_one_with_lifetimes() {
    for seed in seeds("0..4") {
        let run = Run::new(seed, |options, random| {
            (options.write_buffer_bytes, options.table_bytes) =
                (random.usize(500..20_000), random.u64(1_000..20_000));
        });
        play(Run { has_ids: seed % 2 == 0, has_lifetimes: true, ..run }, 0);
    }
}

fn play(mut run: Run, tiers_begin_at: usize) {
    for step in 0..STEPS {
        if step == tiers_begin_at {
            run.store().begin_tiers().unwrap();
        }
        let kind = run.random.u8(..40);
        if let Some(image) = run.live(kind < 6) {
            run.store = None;
            run.folder = image;
            if kind == 0 {
                _ = fs::remove_file(run.folder.path().join("drained/seals"));
            }
            run.start();
        } else if kind == 6 {
            run.damage();
        }
    }
    assert_all_hold(run.store());
    let horizon = run.uuid(run.clock - RETENTION).time();
    run.rows.retain(|cell, _| !matches!(cell, Cell::Outcome(id) if id.uuid.time() < horizon));
    for (found, row) in run.read_all(run.store()).unwrap().into_iter().zip(run.rows.values()) {
        assert!(
            found.as_ref().map_or(row.expiry.time() < horizon, |found| found == row),
            "{found:?} is not {row:?}"
        );
    }

    // The seals are still of use.
    let cell = balance(0);
    let edits =
        vec![Edit::Rewrite(writes([cell.clone()], &row(1)), vec![Met::of(cell.view(), row(2).as_ref())])];
    run.journal.push(edits);
    run.write();
    assert_eq!(prove_all(run.store()).unwrap().broken.len(), 1);
}
