//! Real stores, scaled down until a gathering takes a few drains.

use std::collections::BTreeMap;
use std::fs;

use fastrand::Rng;
use rocksdb::DB;
use tempfile::TempDir;
use tessera_budget::Work;
use tessera_format::disk::{
    BulkWork, Completion, ReadId, ReadWork, ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes,
};
use tessera_model::{Cell, CopyId, Key, RequestId, Span, Uuid, Value, Version};

use super::*;
use crate::tables::{FOLDER, TableFiles, path_of};
use crate::{Memory, Quota, Store, folder};

const FIRST_MILLIS: u128 = 1_800_000_000_000;
const ACCOUNTS: u32 = 300;
const ROW_BYTES: usize = 1_000;
/// Of ledger rows. Two such drains fill level 0.
const DRAINED_ROWS: usize = 100;

struct Node {
    store: Option<Store>,
    folder: TempDir,
    options: Options,
    random: Rng,
    millis: u128,
    rows: BTreeMap<Cell, Option<Value>>,
}

fn uuid(millis: u128) -> u128 {
    millis << 80 | 7 << 76 | 2 << 62
}

fn account(number: u32) -> String {
    format!("accounts/{number:08}-0000-4000-8000-000000000000")
}

fn span(accounts: std::ops::Range<u32>) -> Span {
    Span { start: Key::new(account(accounts.start)), end: Key::new(account(accounts.end)) }
}

impl Node {
    fn new() -> Self {
        Self::with(|_| {})
    }

    fn with(change: impl FnOnce(&mut Options)) -> Self {
        let folder = TempDir::new().unwrap();
        // As a disk of its own, which is nearly empty.
        let quota = Some(Quota { folder: folder.path().into(), bytes: 1 << 30 });
        let mut options =
            Options { write_buffer_bytes: 16 << 10, table_bytes: 48 << 10, quota, ..Options::small() };
        change(&mut options);
        let (random, rows) = (Rng::with_seed(1), BTreeMap::new());
        let mut node = Self { store: None, folder, options, random, millis: FIRST_MILLIS, rows };
        node.restart();
        node
    }

    fn restart(&mut self) {
        self.store = None;
        self.store = Some(Store::open(self.folder.path(), &self.options).unwrap());
    }

    fn store(&self) -> &Store {
        self.store.as_ref().unwrap()
    }

    fn tables(&self) -> &Tables {
        &self.store().rows.tables
    }

    fn apply(&self, edit: StoreEdit) {
        let position = self.store().applied_position().next();
        self.store().write(&[StoreBatch { position, edits: vec![edit] }]).unwrap();
    }

    fn drain(&mut self, rows: Vec<(Cell, Option<Value>)>) {
        self.rows.extend(rows.clone());
        self.apply(StoreEdit::Write(Writes::of(Version::default(), rows)));
        self.store().flush().unwrap();
    }

    fn value(&mut self) -> Option<Value> {
        Some(Value::new(Vec::from_iter((0..ROW_BYTES).map(|_| self.random.u8(..)))))
    }

    /// Each row has an account and a time of its own.
    fn draw(&mut self, cell: impl Fn(String, u128) -> Cell) -> Vec<(Cell, Option<Value>)> {
        let row = |_| {
            self.millis += 1;
            (cell(account(self.random.u32(..ACCOUNTS)), uuid(self.millis)), self.value())
        };
        (0..DRAINED_ROWS).map(row).collect()
    }

    fn add(&mut self, drains: usize, cell: impl Fn(String, u128) -> Cell) {
        for _ in 0..drains {
            let rows = self.draw(&cell);
            self.drain(rows);
            self.settle();
        }
    }

    fn settle(&self) {
        self.eventually(|| !self.store().is_compacting());
    }

    #[track_caller]
    fn eventually(&self, holds: impl Fn() -> bool) {
        assert!((0..60_000).any(|_| holds() || {
            thread::sleep(Duration::from_millis(1));
            false
        }));
    }

    /// The levels of a family's tables, by their names.
    fn levels(&self, family: Family) -> BTreeMap<String, i32> {
        let tables = self.tables().db.live_files().unwrap().into_iter();
        tables.filter(|it| it.column_family_name == family.name()).map(|it| (it.name, it.level)).collect()
    }

    fn runs(&self, family: Family) -> usize {
        self.tables().tiers.layout(&self.tables().db.live_files().unwrap(), family).runs.len()
    }

    fn live_bytes(&self) -> u64 {
        (self.rows.values().flatten().count() * ROW_BYTES) as u64
    }

    fn load(&self, cells: impl Iterator<Item = Cell>) -> Vec<Option<Value>> {
        let loaded = self.store().read(ReadWork::Load((0..).map(ReadId).zip(cells).collect())).unwrap();
        let Completion::Loaded(rows) = loaded else { unreachable!() };
        rows.into_iter().map(|(_, row)| row.map(|row| row.value)).collect()
    }

    /// The restart empties the cache.
    #[track_caller]
    fn assert_all_is_there(&mut self) {
        self.restart();
        assert!(self.load(self.rows.keys().cloned()).iter().eq(self.rows.values()));
        let mut rest = vec![Span::data(), Span::data().listing()];
        while !rest.is_empty() {
            let proof = self.store().prove(rest).unwrap();
            assert_eq!(proof.broken, []);
            rest = proof.rest;
        }
    }

    fn spent(&self, work: Work) -> u64 {
        self.store().budget().usage().spent_bytes().find(|(kind, _)| *kind == work).unwrap().1
    }
}

fn ledger_row(account: String, uuid: u128) -> Cell {
    Cell::Value(Key::new(format!("{account}/{:032x}", !uuid)))
}

fn balance(account: String, _: u128) -> Cell {
    Cell::Value(Key::new(account))
}

fn outcome(account: String, uuid: u128) -> Cell {
    Cell::Outcome(RequestId { home: Key::new(account), uuid: Uuid(uuid.to_be_bytes()) })
}

fn bytes_read() -> u64 {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap()
}

#[test]
fn runs_are_left_alone_until_there_are_too_many_and_then_merged_within_the_budget() {
    let mut node = Node::new();
    node.add(2 * RUNS_MAX - 2, ledger_row);
    let before = node.levels(Family::Long);
    node.add(2, ledger_row);
    assert_eq!(node.runs(Family::Long), RUNS_MAX);
    assert!(before.keys().all(|name| node.levels(Family::Long).contains_key(name)));
    node.add(2, ledger_row);
    assert_eq!(node.runs(Family::Long), 1);
    // Once by the gatherings, once by the merge, and some by its cuts.
    let rewrites = node.spent(Work::Compaction) as f64 / node.live_bytes() as f64;
    assert!((2.0..2.8).contains(&rewrites), "{rewrites}");
    node.assert_all_is_there();
}

#[test]
fn a_merge_that_restarts_cut_short_goes_on() {
    let mut node = Node::new();
    node.add(2 * RUNS_MAX + 1, ledger_row);
    let rows = node.draw(ledger_row);
    node.drain(rows);
    while node.store().is_compacting() {
        let before = node.levels(Family::Long);
        node.eventually(|| node.levels(Family::Long) != before || !node.store().is_compacting());
        node.restart();
    }
    assert!(node.runs(Family::Long) <= RUNS_MAX && node.tables().young_files(Family::Long) == 0);
    node.assert_all_is_there();
}

#[test]
fn overwritten_and_deleted_rows_do_not_pile_up() {
    let (mut node, mut most_bytes) = (Node::new(), 0);
    for _ in 0..40 {
        node.add(1, balance);
        most_bytes = most_bytes.max(node.tables().family_bytes(Family::Long));
    }
    assert!(most_bytes < 3 * node.live_bytes(), "{most_bytes} for {}", node.live_bytes());

    let mut node = Node::new();
    node.add(16, ledger_row);
    let deletions = node.rows.keys().enumerate().filter(|(at, _)| at % 4 > 0);
    node.drain(deletions.map(|(_, cell)| (cell.clone(), None)).collect());
    node.add(2, ledger_row);
    assert!(node.tables().family_bytes(Family::Long) < node.live_bytes() * 3 / 2);
    node.assert_all_is_there();
}

#[test]
fn a_long_run_of_deletions_goes_whether_it_comes_in_one_drain_or_in_many() {
    for drained in [20_000, 2_000] {
        let mut node = Node::with(|options| {
            (options.write_buffer_bytes, options.table_bytes) = (4 << 20, 64 << 20);
        });
        let cell = |account, row| ledger_row(self::account(account), uuid(FIRST_MILLIS + row));
        let cells = |account, count| (0..count).map(move |row| cell(account, row));
        let kept = cells(0, 100).chain(cells(2, 100)).map(|cell| (cell, Some(Value::new([7; 50_000]))));
        node.drain(kept.chain(cells(1, 20_000).map(|cell| (cell, Some(Value::new("1"))))).collect());
        node.tables().merge_down(Family::Long, 0, Family::Long.bounds(&all_keys()), false).unwrap();
        let random = Vec::from_iter((3..3_000).map(|account| (cell(account, 0), node.value())));
        node.drain(random);
        for some in Vec::from_iter(cells(1, 20_000).map(|cell| (cell, None))).chunks(drained) {
            node.drain([some, &[(cell(9, 0), None), (cell(0, 999), None)]].concat());
        }
        while drained < 20_000 && node.tables().young_files(Family::Long) > 0 {
            node.drain(vec![(cell(0, 999), None), (cell(9, 0), None)]);
            node.settle();
        }
        node.settle();
        let deletions: u64 = node.tables().db.live_files().unwrap().iter().map(|it| it.num_deletions).sum();
        assert!(deletions < 100, "{deletions} are left of drains of {drained}");
        node.assert_all_is_there();
    }
}

#[test]
fn cleared_and_replaced_rows_give_their_room_back() {
    let mut node = Node::new();
    node.add(20, ledger_row);
    let (before, replaced, cleared) = (node.live_bytes(), span(20..70), span(100..290));
    let copied = vec![(balance(account(30), 0), node.value())];
    node.store()
        .bulk(BulkWork::StageTail(CopyId(1), vec![Writes::of(Version::default(), copied.clone())]))
        .unwrap();
    node.store().bulk(BulkWork::Seal(CopyId(1))).unwrap();
    for (edit, span) in [
        (StoreEdit::Install(CopyId(1), replaced.clone()), replaced),
        (StoreEdit::Clear(cleared.clone()), cleared),
    ] {
        node.apply(edit);
        node.rows
            .iter_mut()
            .filter(|(cell, _)| span.contains(cell.key()))
            .for_each(|(_, value)| *value = None);
        node.rows.extend(copied.clone());
        node.store().flush().unwrap();
        let slack = before / 8;
        node.eventually(|| node.tables().family_bytes(Family::Long) < node.live_bytes() + slack);
    }
    node.assert_all_is_there();
}

#[test]
fn a_purge_leaves_no_old_value_in_any_run_and_rewrites_little_else() {
    let mut node = Node::with(|options| options.table_bytes = 16 << 10);
    let (secret, old) = (balance(account(7), 0), node.value());
    for _ in 0..10 {
        node.drain(vec![(secret.clone(), old.clone())]);
        node.add(2, ledger_row);
    }
    node.drain(vec![(secret.clone(), None)]);
    let (before, (tell, told)) = (node.levels(Family::Long), std::sync::mpsc::channel());
    assert!(node.store().compact(Span::only(secret.key()), move |done| tell.send(done).unwrap()).unwrap());
    told.recv().unwrap().unwrap();
    let (tables, old) = (node.tables(), old.unwrap());
    for table in tables.db.live_files().unwrap() {
        let bytes = fs::read(path_of(&table, tables.db.path())).unwrap();
        assert!(!bytes.windows(32).any(|bytes| *bytes == old[..32]));
    }
    let after = node.levels(Family::Long);
    assert!(before.keys().filter(|name| after.contains_key(*name)).count() > before.len() * 2 / 3);
    node.assert_all_is_there();
}

#[test]
fn outcomes_expire_after_a_restart_and_newer_runs_are_left_alone() {
    let mut node = Node::new();
    node.add(5, outcome);
    let (horizon, old) = (Uuid(uuid(node.millis + 1).to_be_bytes()).time(), std::mem::take(&mut node.rows));
    let old_tables = node.levels(Family::Outcomes);
    node.add(5, outcome);
    let mut newer = node.levels(Family::Outcomes);
    newer.retain(|name, _| !old_tables.contains_key(name));
    node.restart();
    node.apply(StoreEdit::Expire(Span::data(), horizon));
    node.eventually(|| node.levels(Family::Outcomes) == newer);
    assert!(node.load(old.into_keys()).iter().all(Option::is_none));
    node.assert_all_is_there();
}

#[test]
fn runs_of_outcomes_move_down_as_the_deepest_expire() {
    let mut node = Node::new();
    for _ in 0..LEVELS + 10 {
        let horizon = Uuid(uuid(node.millis + 1).to_be_bytes()).time();
        node.rows.clear();
        node.add(1, outcome);
        node.apply(StoreEdit::Expire(Span::data(), horizon));
        node.eventually(|| node.runs(Family::Outcomes) <= 2);
        assert!(node.levels(Family::Outcomes).values().all(|level| *level != 1));
    }
    node.assert_all_is_there();
}

#[test]
fn drains_wait_while_level_zero_is_too_deep_unless_the_disk_has_no_room_to_compact() {
    let mut node = Node::new();
    let (store, mut drains) = (node.store.take().unwrap(), 0);
    let (tiers, cells) = (&store.rows.tables.tiers, [0, 1].map(|number| balance(account(number), 0)));
    let mut drain = || {
        drains += 1;
        let edits = vec![StoreEdit::Write(Writes::of(
            Version::default(),
            cells.clone().map(|it| (it, Some(drains.into()))),
        ))];
        store.write(&[StoreBatch { position: store.applied_position().next(), edits }]).unwrap();
        store.flush().unwrap();
    };
    tiers.allow(false);
    (0..tuning::SLOWING_FILES + 100).for_each(|_| drain());
    let turn = tiers.turns[Family::Long as usize].lock();
    tiers.allow(true);
    thread::scope(|scope| {
        let waiting = scope.spawn(drain);
        thread::sleep(Duration::from_millis(300));
        assert!(!waiting.is_finished());
        drop(turn);
    });
    assert!(store.rows.tables.young_files(Family::Long) < 10);
}

#[test]
fn a_merge_that_meets_a_bad_block_fails_the_next_flush_and_the_repair_loses_only_that_block() {
    let mut node = Node::new();
    node.add(2 * RUNS_MAX + 1, ledger_row);
    let (name, _) = node.levels(Family::Long).into_iter().find(|(_, level)| *level == LEVELS - 5).unwrap();
    let path = node.folder.path().join(FOLDER).join(&name[1..]);
    let mut bytes = fs::read(&path).unwrap();
    bytes[500] ^= 1;
    fs::write(path, bytes).unwrap();
    let rows = node.draw(ledger_row);
    node.rows.extend(rows.clone());
    node.apply(StoreEdit::Write(Writes::of(Version::default(), rows.clone())));
    node.eventually(|| node.store().flush().is_err());
    let report = node.store().flush().unwrap_err();
    assert!(matches!(report, Error::Corrupt(_)), "{report}");

    node.store = None;
    crate::repair(node.folder.path(), &node.options, &report).unwrap();
    node.restart();
    node.drain(rows);
    let (lost, all) = (node.store().finish_replay().unwrap(), node.rows.len());
    node.settle();
    node.rows.retain(|cell, _| !lost.iter().any(|span| span.contains(cell.key())));
    assert!((all * 3 / 4..all).contains(&node.rows.len()) && node.runs(Family::Long) <= 2);
    node.assert_all_is_there();
}

#[test]
fn nothing_is_merged_while_the_disk_lacks_the_room_and_it_goes_on_afterwards() {
    let mut node = Node::new();
    node.tables().allow_compaction(false).unwrap();
    node.add(6, ledger_row);
    assert_eq!(node.tables().young_files(Family::Long), 6);
    node.tables().allow_compaction(true).unwrap();
    node.settle();
    assert_eq!(node.tables().young_files(Family::Long), 0);
}

/// As release 0.9.0 does.
fn opens_with_seven_levels(node: &mut Node) -> Option<DB> {
    node.store = None;
    let (options, rows) = (rocksdb::Options::default(), node.folder.path().join(FOLDER));
    DB::open_cf_for_read_only(&options, rows, Family::ALL.map(Family::name), false).ok()
}

#[test]
fn an_old_store_keeps_its_levels_until_tiers_begin_and_has_more_from_the_next_start() {
    let mut node = Node::with(|options| options.is_new_in_tiers = false);
    node.add(20, ledger_row);
    node.options.is_new_in_tiers = true;
    node.restart();
    node.add(10, ledger_row);
    assert!(opens_with_seven_levels(&mut node).is_some());

    node.restart();
    node.store().begin_tiers().unwrap();
    let mut most_runs = 0;
    for _ in 0..30 {
        node.add(1, ledger_row);
        most_runs = most_runs.max(node.runs(Family::Long));
    }
    assert_eq!(most_runs, 5);

    node.restart();
    node.add(14, ledger_row);
    assert!(node.runs(Family::Long) > 6 && opens_with_seven_levels(&mut node).is_none());
    fs::remove_file(node.folder.path().join(MARKER)).unwrap();
    node.assert_all_is_there();
    assert!(node.tables().tiers.has(Family::Long) && node.folder.path().join(MARKER).exists());
}

#[test]
fn a_load_reads_one_run_for_an_old_id_and_none_for_a_new_one_or_another_key() {
    for cell in [ledger_row, outcome] {
        let mut node = Node::new();
        node.add(10, cell);
        node.restart();
        let read_for = |cells: Vec<Cell>| {
            let (before, count) = (bytes_read(), cells.len() as u64);
            cells.into_iter().for_each(|cell| _ = node.load([cell].into_iter()));
            (bytes_read() - before) / count
        };
        assert!(node.runs(Family::of(cell(account(0), 0).view())) >= 5);
        assert!(read_for(node.rows.keys().step_by(10).cloned().collect()) < 18 << 10);
        for millis in [FIRST_MILLIS - 1, node.millis + 1] {
            assert!(read_for((0..ACCOUNTS).map(|it| cell(account(it), uuid(millis))).collect()) < 100);
        }
        assert!(read_for((0..ACCOUNTS).map(|it| balance(account(it), 0)).collect()) < 100);
    }
}

#[test]
fn the_usual_bloom_filter_takes_those_of_ids_to_hold_every_key() {
    let mut node = Node::with(|options| options.is_new_in_tiers = false);
    node.add(3, balance);
    node.add(9, ledger_row);
    node.store = None;
    let (mut tables, mut options) = (rocksdb::BlockBasedOptions::default(), rocksdb::Options::default());
    tables.set_bloom_filter(10.0, false);
    options.set_block_based_table_factory(&tables);
    let rows = node.folder.path().join(FOLDER);
    let has_ids = |table: &_| fs::read(table).unwrap().windows(16).any(|name| name == b"tessera.ids.long");
    assert!(
        folder::list(&rows).unwrap().iter().filter(|it| it.extension() == Some("sst".as_ref())).any(has_ids)
    );
    let db = DB::open_cf_with_opts_for_read_only(&options, rows, [("long", options.clone())], false).unwrap();
    assert!(
        node.rows
            .keys()
            .all(|cell| db.get_cf(db.cf_handle("long").unwrap(), &cell.key()[..]).unwrap().is_some())
    );
}

/// Stored filters depend on it.
#[test]
fn the_ids_in_keys_never_change() {
    let (row, id) = ("fe5ce83b2a1f8c3b5d0e9a7c41f2b6d8", Some(u128::from_be_bytes(*b"fe5ce83b2a1f8c3b")));
    let id_in = |key: &str| Family::Long.id_in(key.as_bytes());
    for key in [format!("a/{row}"), format!("a{row}"), format!("a/{row}/0001"), format!("a/{row}/name")] {
        assert_eq!(id_in(&key), id);
    }
    assert_eq!(
        [format!("a/{row}/"), format!("a/{row}/00001"), format!("a/{row}.0001")].map(|it| id_in(&it)),
        [None; 3]
    );
    let allowed = |at: usize| {
        let with = |byte| [&row.as_bytes()[..at], &[byte], &row.as_bytes()[at + 1..]].concat();
        Vec::from_iter((0..=u8::MAX).filter(|byte| Family::Long.id_in(&with(*byte)).is_some()))
    };
    assert_eq!([0, 1, 12, 16].map(allowed), [&b"f"[..], b"cde", b"8", b"4567"]);
    assert_eq!((0..32).filter(|at| allowed(*at).len() >= 255).count(), 28);
    assert_eq!(Family::Outcomes.id_in(b"home\0\0fe5ce83b2a1f8c3b"), id);
}

#[test]
fn rows_that_are_loaded_in_order_are_compressed_although_nothing_compacts_them() {
    let mut node = Node::new();
    for first in (0..2_000).step_by(100) {
        node.drain(
            (first..first + 100)
                .map(|it| (balance(account(it), 0), Some(Value::new([0; ROW_BYTES]))))
                .collect(),
        );
    }
    assert!(node.tables().family_bytes(Family::Long) < node.live_bytes() / 4);
}

#[test]
fn a_statement_passes_over_the_runs_that_are_older_than_its_page() {
    let mut node = Node::new();
    let one_in_ten_accounts = |_, uuid: u128| ledger_row(account((uuid >> 80) as u32 % 10), uuid);
    node.add(2 * RUNS_MAX - 1, one_in_ten_accounts);
    let keys = Span { start: Key::new(account(5) + "/"), end: Key::new(account(5) + "0") };
    let statement = |reverse, rows_max| {
        let (scans, before) = (
            vec![ScanRead {
                span: keys.clone(),
                reverse,
                rows_max,
                unstored: vec![],
                age: Default::default(),
            }],
            bytes_read(),
        );
        let scans = node.store().begin_scans(ReadId(0), scans, ScanBudget { rows: 1_000, bytes: 1 << 20 });
        let Completion::Scanned(_, pages) = scans.run().unwrap() else { unreachable!() };
        let mut all: Vec<_> = node.rows.keys().map(Cell::key).filter(|key| keys.contains(key)).collect();
        if reverse {
            all.reverse();
        }
        assert!(pages[0].rows.iter().map(|(key, _)| key).eq(all.into_iter().take(rows_max)));
        bytes_read() - before
    };
    let without = statement(false, 20);
    node.eventually(|| statement(false, 20) < without / 3);
    assert!(statement(true, 10) < without / 3);
    (1..300).step_by(7).for_each(|rows| _ = [true, false].map(|reverse| statement(reverse, rows)));
}

#[test]
fn old_tables_are_rewritten_and_the_cache_gives_way_as_the_indexes_grow_and_then_memory_is_short() {
    let mut node = Node::with(|options| {
        (options.write_buffer_bytes, options.table_bytes) = (2 << 20, 64 << 20);
        (options.index_bytes, options.cache_bytes) = (50_000, 400_000);
    });
    // As release 0.9.0 has left them.
    let (path, budget) = (node.folder.path().join("old.sst"), node.store().budget());
    let mut old =
        TableFiles::for_life(budget, Work::Flush, tuning::Life::Short).create(Family::Long, &path).unwrap();
    for millis in (FIRST_MILLIS..FIRST_MILLIS + 50_000).rev() {
        old.add(ledger_row(account(0), uuid(millis)).key(), Some(b"row")).unwrap();
    }
    old.finish().and_then(|()| node.tables().adopt(Family::Long, &[path])).unwrap();
    let measure = |node: &Node| node.store().measure_memory(Memory::default());
    assert!(measure(&node).index_bytes > 60_000);
    node.eventually(|| measure(&node).index_bytes < 30_000);

    let balances =
        |numbers: std::ops::Range<u32>| numbers.map(|it| (balance(account(it), 0), Some(Value::new("1"))));
    let cached = |node: &mut Node| {
        (0..8).for_each(|_| node.apply(StoreEdit::Write(Writes::of(Version::default(), balances(0..5_000)))));
        node.store().load_now(&mut balances(0..5_000).map(|(cell, _)| (ReadId(0), cell)).collect()).len()
    };
    let (before, mut next) = (cached(&mut node), 0);
    while !measure(&node).is_short {
        assert!(measure(&node).index_bytes < measure(&node).index_bytes_max);
        node.drain(balances(next..next + 5_000).chain(balances(0..1)).collect());
        next += 5_000;
    }
    assert!((1..before / 2).contains(&cached(&mut node)), "{before} were cached");
}
