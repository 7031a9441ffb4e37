//! Random damage to the files of a store that is changed at random. Every row is then right or reported lost, and the store goes on.
//!
//! `SEEDS` says how many stories are played, and `FIRST` which comes first.

#[path = "common/seals.rs"]
mod seals;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::{env, fs};

use fastrand::Rng;
use tempfile::TempDir;
use tessera_format::disk::{
    BulkWork, Completion, ReadId, ReadWork, ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes,
};
use tessera_format::trust::incarnation::Author;
use tessera_model::*;
use tessera_store::{Error, Options, Scans, Store, repair};

const AUTHOR: Author =
    Author { member: (ClusterId(1), 1), incarnation: IncarnationId(1), first: Position(1) };
/// One start may meet several damaged files, but must not meet the same one for ever.
const REPAIRS_MAX: usize = 20;
/// The kinds of change. Any other is a write.
const CLEAR: u8 = 0;
const INSTALL: u8 = 1;

/// A store beside its journal, and what that journal makes of a store that never fails.
struct Node {
    store: Option<Store>,
    folder: TempDir,
    journal: Vec<StoreBatch>,
    rows: BTreeMap<Cell, Option<Value>>,
    lost: Vec<Span>,
    random: Rng,
    options: Options,
}

fn options() -> Options {
    Options { write_buffer_bytes: 256 << 10, table_bytes: 128 << 10, ..Options::small() }
}

/// Of few letters, so that keys are beginnings of each other, and the index has short ones between them.
fn any_key(random: &mut Rng) -> Key {
    let mut key = Vec::from_iter((0..random.usize(1..6)).map(|_| [0, 1, b'k', 0xFE][random.usize(..4)]));
    key.extend(random.bool().then_some(0xFF));
    key.resize(key.len() + [0, 0, 50, 700][random.usize(..4)], b'l');
    Key::new(key)
}

fn any_span(random: &mut Rng) -> Span {
    let mut ends = [any_key(random), any_key(random)];
    ends.sort();
    let [start, end] = ends;
    Span { end: if start == end { Span::data().end } else { end }, start }
}

fn any_row(random: &mut Rng) -> (Cell, Option<Value>) {
    let (key, bytes, byte_max) =
        (any_key(random), [0, 10, 300, 3_000][random.usize(..4)], random.u8(..2) * 255);
    let value = Value::new(Vec::from_iter(
        (0..4 + bytes).map(|at| random.u8(..=if at < 4 { 255 } else { byte_max })),
    ));
    match random.u8(..4) {
        0 => (Cell::Outcome(RequestId { home: key, uuid: Uuid([random.u8(1..4); 16]) }), Some(value)),
        kind => (Cell::Value(key), (kind > 1).then_some(value)),
    }
}

fn scan(store: &Store, reverse: bool) -> Scans<'_> {
    let scan = ScanRead {
        span: Span::data(),
        reverse,
        rows_max: 1 << 20,
        unstored: vec![],
        age: Default::default(),
    };
    store.begin_scans(ReadId(0), vec![scan], ScanBudget { rows: 1 << 20, bytes: 1 << 30 })
}

impl Node {
    fn next(&self) -> Position {
        self.journal.last().map_or(Position(0), |batch| batch.position).next()
    }

    fn change(&mut self, store: &Store, kind: u8) -> Result<(), Error> {
        let (position, random) = (self.next(), &mut self.random);
        let (span, rows) = (any_span(random), (0..random.usize(1..300)).map(|_| any_row(random)));
        let mut rows = BTreeMap::from_iter(rows);
        let writes = |rows: &BTreeMap<_, _>| Writes::of(Version::default(), rows.clone());
        let edits = match kind {
            CLEAR => {
                rows.clear();
                vec![StoreEdit::Clear(span.clone())]
            }
            INSTALL => {
                rows.retain(|cell, _| span.contains(cell.key()));
                let copy = CopyId(random.u64(..));
                store.bulk(BulkWork::StageTail(copy, vec![writes(&rows)]))?;
                let Some(Completion::Sealed(_, hash)) = store.bulk(BulkWork::Seal(copy))? else {
                    panic!("a seal gives a hash")
                };
                vec![StoreEdit::Verify(copy, hash), StoreEdit::Install(copy, span.clone())]
            }
            _ => vec![StoreEdit::Write(writes(&rows))],
        };
        let replaced = self.rows.iter_mut().filter(|(cell, _)| kind <= INSTALL && span.contains(cell.key()));
        replaced.for_each(|(_, value)| *value = None);
        self.rows.append(&mut rows);
        self.journal.push(StoreBatch { position, edits });
        store.write(&self.journal[self.journal.len() - 1..])
    }

    /// A scan's snapshot has compactions keep several versions of a key.
    fn work(&mut self) -> Result<(), Error> {
        let store = self.store.take().unwrap();
        let _scans = self.random.bool().then(|| scan(&store, false));
        for _ in 0..self.random.usize(1..30) {
            let kind = self.random.u8(..12);
            self.change(&store, kind)?;
            if self.random.bool() {
                store.flush()?;
                self.journal.drain(..self.journal.len().saturating_sub(self.random.usize(1..30)));
            }
        }
        // No flush follows, so the copy is still staged at the next start.
        self.change(&store, INSTALL)
    }

    fn harm(&mut self) {
        let (random, store) = (&mut self.random, self.folder.path());
        let list = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let mut files: Vec<_> =
            list(store.join("rows-v2")).chain(list(store.join("staged")).flat_map(list)).collect();
        files.sort();
        let other = fs::read(random.choice(&files).unwrap()).unwrap();
        let name = *["MANIFEST", "MANIFEST", "seal", "CURRENT", "staged", "staged"]
            .get(random.usize(..20))
            .unwrap_or(&".sst");
        files.retain(|file| file.to_string_lossy().contains(name));
        // Most of a small table describes it, and damage there ends in the same way each time.
        let files = (0..4).filter_map(|_| random.choice(&files));
        let Some(file) = files.max_by_key(|file| file.metadata().unwrap().len()) else { return };
        let mut bytes = fs::read(file).unwrap();
        let end = bytes.len();
        if end == 0 {
            return;
        }
        let is_near_the_end = random.u8(..8) == 0;
        let at = random.usize(if is_near_the_end { end.saturating_sub(3_000) } else { 0 }..end);
        let unit = [16, 512, 4_096][random.usize(..3)];
        let sector = at / unit * unit..end.min((at / unit + 1) * unit);
        let kind = random.u8(..30);
        println!("{}: harm {kind} at {at} in {sector:?} of {end}", file.display());
        match kind {
            0 => bytes.truncate(at),
            1 => bytes.extend(other.iter().take(unit)),
            2..5 => bytes[sector].fill(0),
            5..8 => random.fill(&mut bytes[sector]),
            8..11 => sector.zip(other.iter().skip(at / unit * unit)).for_each(|(at, byte)| bytes[at] = *byte),
            _ => bytes[at] ^= 1 << random.u8(..8),
        }
        fs::write(file, bytes).unwrap();
    }

    fn try_to_start(&mut self) -> Result<(), Error> {
        let store = Store::open(self.folder.path(), &self.options)?;
        let applied_position = store.applied_position();
        if let Some(first) = self.journal.first().filter(|first| first.position > applied_position.next()) {
            store.lose_all_before(first.position)?;
        }
        store.sign(AUTHOR);
        for batch in self.journal.chunks(1).filter(|batch| batch[0].position > applied_position) {
            store.write(batch)?;
        }
        self.lost = store.finish_replay_reporting(|at| (at >= AUTHOR.first).then_some(AUTHOR), drop)?;
        self.compare(&store)?;
        self.store = Some(store);
        Ok(())
    }

    fn compare(&self, store: &Store) -> Result<(), Error> {
        let is_kept = |key: &Key| !self.lost.iter().any(|span| span.contains(key));
        let kept = || self.rows.iter().filter(|(cell, _)| is_kept(cell.key()));
        let cells = (0..).map(ReadId).zip(self.rows.keys().cloned()).collect();
        let Completion::Loaded(loaded) = store.read(ReadWork::Load(cells))? else { unreachable!() };
        for ((cell, value), (_, row)) in self.rows.iter().zip(loaded) {
            assert!(!is_kept(cell.key()) || row.map(|row| row.value) == *value, "{cell:?} is wrong");
        }
        for reverse in [false, true] {
            let Completion::Scanned(_, mut pages) = scan(store, reverse).run()? else { unreachable!() };
            let mut rows = pages.remove(0).rows;
            rows.retain(|(key, _)| is_kept(key));
            rows.sort_by(|one, other| one.0.cmp(&other.0));
            let values = kept().filter(|(cell, _)| matches!(cell, Cell::Value(_)));
            let values = values.filter_map(|(cell, value)| Some((cell.key(), value.as_ref()?)));
            assert!(rows.iter().map(|(key, row)| (key, &row.value)).eq(values), "a scan is wrong");
        }
        let read = store.read(ReadWork::Chunk {
            copy: CopyId(0),
            span: Span::data(),
            cursor: None,
            bytes: 1 << 30,
            omission: None,
            proves: true,
        })?;
        assert!(matches!(read, Completion::Chunk { .. }), "{read:?}");
        seals::try_all(store).map(drop)
    }

    fn repair(&self, report: &Error) {
        println!("{report}");
        assert!(matches!(report, Error::Corrupt(_) | Error::LostCopy(_) | Error::WrongRow(_)), "{report}");
        let repaired = repair(self.folder.path(), &self.options, report);
        assert!(matches!(repaired, Ok(_) | Err(Error::Unfounded(_))), "{repaired:?}");
    }

    fn start(&mut self) {
        let has_started =
            (0..REPAIRS_MAX).any(|_| self.try_to_start().inspect_err(|report| self.repair(report)).is_ok());
        assert!(has_started, "the repairs do not end");
    }

    fn count_lost(&self) -> usize {
        self.rows.keys().filter(|cell| self.lost.iter().any(|lost| lost.contains(cell.key()))).count()
    }

    /// Replaces all rows, as copies from peers would.
    fn refill(&mut self) -> Result<(), Error> {
        let rows = Writes::of(Version::default(), self.rows.clone());
        let edits = vec![StoreEdit::Clear(Span::data()), StoreEdit::Write(rows)];
        self.journal.push(StoreBatch { position: self.next(), edits });
        self.store.as_ref().unwrap().write(&self.journal[self.journal.len() - 1..])
    }
}

#[test]
fn no_random_damage_makes_a_row_wrong_or_keeps_the_store_from_starting() {
    play(&options(), 2);
}

/// Nearly every drain makes a run.
#[test]
fn nor_does_it_among_many_runs() {
    play(&Options { write_buffer_bytes: 2 << 10, table_bytes: 16 << 10, ..options() }, 1);
}

fn play(options: &Options, seeds: u64) {
    let number = |name, default| env::var(name).map_or(default, |number| number.parse().unwrap());
    for seed in (number("FIRST", 0)..).take(number("SEEDS", seeds) as usize) {
        println!("seed {seed}");
        let (folder, random) = (tempfile::tempdir().unwrap(), Rng::with_seed(seed));
        let mut node = Node {
            store: None,
            folder,
            journal: vec![],
            rows: BTreeMap::new(),
            lost: vec![],
            random,
            options: options.clone(),
        };
        node.start();
        for _ in 0..10 {
            let refilled = if node.count_lost() > node.rows.len() / 2 { node.refill() } else { Ok(()) };
            let worked = refilled.and_then(|()| node.work());
            node.store = None;
            worked.unwrap_or_else(|report| node.repair(&report));
            if node.folder.path().join("rows-v2").exists() {
                (0..node.random.usize(1..4)).for_each(|_| node.harm());
            }
            node.start();
            println!("{} of {} cells are lost", node.count_lost(), node.rows.len());
        }
    }
}
