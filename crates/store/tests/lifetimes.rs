//! Rows whose lifetimes are over leave the disk by themselves, and take nothing else with them.

#[path = "common/seals.rs"]
mod seals;

use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tessera_format::disk::{
    Completion, Met, ReadId, ReadWork, ScanBudget, ScanRead, StoreBatch, StoreEdit, Write, Writes,
};
use tessera_format::snapshot::{PinId, PinRead, Selection};
use tessera_model::*;
use tessera_store::{Options, Scans, Store};

const FOR_GOOD: u64 = 0;

struct Node {
    store: Store,
    _folder: TempDir,
}

/// Odd numbers have long keys, and even ones short.
fn cell(number: u32) -> Cell {
    Cell::Value(Key::new(format!("{number:06}{}", "-".repeat(number as usize % 2 * 50))))
}

fn row(expires_unix_ms: u64) -> Row {
    let value = Value::new(format!("until {expires_unix_ms}").repeat(20));
    Row { value, version: Version::default(), expiry: Expiry::from_unix_ms(expires_unix_ms) }
}

fn time(unix_ms: u64) -> Timestamp {
    Timestamp(unix_ms * 1_000_000)
}

impl Node {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { store: Store::open(folder.path(), &Options::small()).unwrap(), _folder: folder }
    }

    fn edit(&self, edit: StoreEdit) {
        let position = self.store.applied_position().next();
        self.store.write(&[StoreBatch { position, edits: vec![edit] }]).unwrap();
    }

    /// Into a table of their own.
    fn put(&self, numbers: Range<u32>, expires_unix_ms: u64) {
        let (mut writes, row) = (Writes::default(), row(expires_unix_ms));
        numbers.for_each(|number| writes.append(&Write::of(cell(number).view(), Some(&row)).into()));
        self.edit(StoreEdit::Write(writes));
        self.store.flush().unwrap();
    }

    fn stored(&self, numbers: Range<u32>) -> Vec<Row> {
        let load = ReadWork::Load((0..).map(ReadId).zip(numbers.map(cell)).collect());
        let Completion::Loaded(rows) = self.store.read(load).unwrap() else { panic!("not a load") };
        rows.into_iter().filter_map(|(_, row)| row).collect()
    }

    fn await_dropping(&self, span: &Span, horizon_ms: u64, numbers: Range<u32>) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while !self.stored(numbers.clone()).is_empty() {
            assert!(Instant::now() < deadline, "{} rows are left", self.stored(numbers).len());
            self.edit(StoreEdit::Expire(span.clone(), time(horizon_ms)));
            thread::sleep(Duration::from_millis(20));
        }
    }

    fn begin_scan(&self, age_ms: u64) -> Scans<'_> {
        let scan = ScanRead {
            span: Span::data(),
            reverse: false,
            rows_max: 9999,
            unstored: vec![],
            age: Age(time(age_ms)),
        };
        self.store.begin_scans(ReadId(0), vec![scan], ScanBudget { rows: 9999, bytes: 1 << 30 })
    }
}

fn count(scans: Scans) -> usize {
    let Completion::Scanned(_, pages) = scans.run().unwrap() else { panic!("not a scan") };
    pages[0].rows.len()
}

#[test]
fn dropping_rows_uncovers_no_older_version_and_spares_those_that_were_written_again() {
    let node = Node::new();
    node.put(0..1000, FOR_GOOD);
    node.put(0..900, 100);
    node.put(0..100, FOR_GOOD);
    node.put(100..200, 300);
    node.await_dropping(&Span::data(), 200, 200..900);
    assert_eq!(node.stored(0..1000), [FOR_GOOD, 300, FOR_GOOD].map(|it| vec![row(it); 100]).concat());
    seals::assert_all_hold(&node.store);
}

#[test]
fn a_span_keeps_its_rows_until_its_own_horizon_has_passed() {
    let node = Node::new();
    node.put(0..1000, 100);
    let first = Span { start: Key::default(), end: cell(800).key().clone() };
    node.await_dropping(&first, 200, 0..800);
    assert_eq!(node.stored(800..1000).len(), 200);
    seals::assert_all_hold(&node.store);
}

#[test]
fn a_scan_finds_the_rows_of_its_age_however_late_it_runs() {
    let node = Node::new();
    node.put(0..900, 100);
    node.put(900..1000, 200);
    assert_eq!([99, 100, 199, 200].map(|age_ms| count(node.begin_scan(age_ms))), [1000, 100, 100, 0]);
    let late = node.begin_scan(150);
    node.await_dropping(&Span::data(), 300, 0..900);
    assert_eq!(count(late), 100);
    node.await_dropping(&Span::data(), 300, 900..1000);
}

#[test]
fn a_pin_keeps_the_rows_of_its_age_until_it_is_let_go() {
    let (node, pin, age) = (Node::new(), PinId(1), Age(time(150)));
    node.put(0..900, 100);
    node.put(900..1000, 200);
    node.store.pin(pin, age).unwrap();
    node.await_dropping(&Span::data(), 300, 0..900);
    let selection = Selection { span: Span::data(), reverse: false, suffix: Key::default(), rows_max: 9999 };
    let (page_bytes, work_bytes) = (1 << 30, 1 << 30);
    let read = PinRead { id: ReadId(0), pin, selection, age, corrections: vec![], page_bytes, work_bytes };
    let read = node.store.read(ReadWork::Pinned(read.into())).unwrap();
    assert!(matches!(read, Completion::PinRead { page: Some(page), .. } if page.rows().count() == 100));
    node.store.unpin(pin);
    node.await_dropping(&Span::data(), 300, 900..1000);
}

#[test]
fn a_seal_covers_the_expiry() {
    let (cell, hash) = (cell(0), |it: &Row| tessera_store::RowView::from(it).hash(cell(0).view()));
    let timed = Row { expiry: Expiry::from_unix_ms(100), ..row(FOR_GOOD) };
    assert_ne!(hash(&timed), hash(&Row { expiry: Expiry::from_unix_ms(101), ..timed.clone() }));

    let node = Node::new();
    node.edit(StoreEdit::Write(Write::of(cell.view(), Some(&timed)).into()));
    node.store.flush().unwrap();
    seals::assert_all_hold(&node.store);
    // As if a load had lost it.
    let met = vec![Met::of(cell.view(), Some(&row(FOR_GOOD)))];
    node.edit(StoreEdit::Rewrite(Write::of(cell.view(), None).into(), met));
    assert_eq!(seals::prove_all(&node.store).unwrap().broken.len(), 1);
}
