//! Scans over many tables of level 0: what they find, and how many bytes they read for it.

use std::collections::BTreeMap;
use std::fs;

use tempfile::TempDir;
use tessera_format::disk::{Completion, ReadId, ScanBudget, ScanRead, StoreBatch, StoreEdit, Writes};
use tessera_model::{Cell, Key, Span, Value, Version};

use super::*;
use crate::{Options, Store};

const DRAINS: u32 = 40;
const ACCOUNTS: u32 = 60;
const STATEMENT_ROWS: usize = 20;
const STATEMENT_BYTES: u64 = STATEMENT_ROWS as u64 * 160;

fn open(folder: &TempDir) -> Store {
    Store::open(folder.path(), &Options::small()).unwrap()
}

fn edit(store: &Store, edit: StoreEdit) {
    store.write(&[StoreBatch { position: store.applied_position().next(), edits: vec![edit] }]).unwrap();
}

fn write(store: &Store, key: &[u8], value: Option<Value>) {
    edit(store, StoreEdit::Write(Writes::of(Version::default(), [(Cell::Value(Key::new(key)), value)])));
}

fn summarize(store: &Store) {
    store.rows.tables.summaries.review(&store.rows.tables, true);
}

fn scan(store: &Store, keys: &Bounds, reverse: bool, rows_max: usize) -> (Vec<(Key, Value)>, Option<Key>) {
    let span = Span { start: Key::new(&keys.start), end: Key::new(&keys.end) };
    let scans = vec![ScanRead { span, reverse, rows_max, unstored: vec![], age: Default::default() }];
    let done = store.begin_scans(ReadId(0), scans, ScanBudget { rows: 1000, bytes: 1 << 20 }).run().unwrap();
    let Completion::Scanned(_, mut pages) = done else { unreachable!() };
    let page = pages.remove(0);
    (page.rows.into_iter().map(|(key, row)| (key, row.value)).collect(), page.next)
}

/// Each drain has a balance and four ledger rows of every even account. An odd one is in a single drain.
/// One more row in each may be very late, as after an overload.
fn ledgers(has_late_rows: bool) -> TempDir {
    let (folder, mut random, mut time) = (TempDir::new().unwrap(), fastrand::Rng::with_seed(1), u64::MAX);
    let store = open(&folder);
    for drain in 0..DRAINS {
        let accounts = (0..4 * ACCOUNTS).map(|turn| turn % ACCOUNTS);
        for account in accounts.filter(|account| account % 2 == 0 || account % DRAINS == drain) {
            time -= 1;
            let row: Vec<_> = (0..100).map(|_| random.u8(..)).collect();
            let key = format!("acct/{account:08}/{time:016x}{:016x}", random.u64(..));
            write(&store, key.as_bytes(), Some(Value::new(row)));
            write(&store, format!("acct/{account:08}").as_bytes(), Some(Value::new("100")));
        }
        let late = format!("acct/{ACCOUNTS:08}/{:016x}{drain:016x}", u64::MAX);
        if has_late_rows {
            write(&store, late.as_bytes(), Some(Value::new("late")));
        }
        store.flush().unwrap();
    }
    folder
}

/// What this thread reads from files for a statement, on average over every second account.
fn bytes_of_a_statement(store: &Store, first: u32, reverse: bool, rows: usize) -> u64 {
    let read = || -> u64 {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        counts.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
    };
    let before = read();
    for account in (first..ACCOUNTS).step_by(2) {
        let keys = format!("acct/{account:08}/").into()..format!("acct/{account:08}0").into();
        assert_eq!(scan(store, &keys, reverse, STATEMENT_ROWS).0.len(), rows);
    }
    (read() - before) / u64::from(ACCOUNTS / 2)
}

#[test]
fn a_statement_reads_only_the_tables_that_have_its_rows() {
    let folder = ledgers(false);
    let store = open(&folder);
    assert!(bytes_of_a_statement(&store, 0, false, STATEMENT_ROWS) > 40 * STATEMENT_BYTES);
    summarize(&store);
    for reverse in [false, true] {
        let busy = bytes_of_a_statement(&store, 0, reverse, STATEMENT_ROWS);
        let quiet = bytes_of_a_statement(&store, 1, reverse, 4);
        assert!(busy <= 10 * STATEMENT_BYTES && quiet <= 2 * 4096, "{busy} and {quiet} bytes");
    }
}

#[test]
fn a_few_late_rows_in_each_table_do_not_make_the_newest_rows_dearer() {
    let folder = ledgers(true);
    let store = open(&folder);
    summarize(&store);
    let bytes = bytes_of_a_statement(&store, 0, false, STATEMENT_ROWS);
    assert!(bytes <= 10 * STATEMENT_BYTES, "{bytes} bytes");
}

#[test]
fn statements_bring_about_summaries_after_a_start_and_after_a_drain() {
    let folder = ledgers(false);
    let store = open(&folder);
    let summaries = &store.rows.tables.summaries;
    let are_made = || {
        let files = store.rows.tables.db.live_files().unwrap().into_iter();
        let young =
            files.filter(|it| it.level == 0 && Family::named(&it.column_family_name).is_some()).count();
        assert!(summaries.tables.read().len() < young);
        (0..6000).any(|_| {
            bytes_of_a_statement(&store, 0, false, STATEMENT_ROWS);
            thread::sleep(Duration::from_millis(10));
            summaries.tables.read().iter().flat_map(|table| &table.summary).count() == young
        })
    };
    assert!(are_made());
    write(&store, b"acct/00000002", None);
    store.flush().unwrap();
    assert!(are_made());

    for family in Family::VALUES.map(|family| store.rows.tables.family(family)) {
        store.rows.tables.db.compact_range_cf(family, None::<&[u8]>, None::<&[u8]>);
    }
    summaries.review(&store.rows.tables, false);
    assert_eq!(summaries.bytes(), 0);
}

#[test]
fn scans_find_the_same_rows_as_a_map_through_overwrites_deletions_and_clears() {
    let (mut passed, mut divided) = (0, 0);
    for seed in 0..4 {
        let (folder, mut random) = (TempDir::new().unwrap(), fastrand::Rng::with_seed(seed));
        let (store, mut map) = (open(&folder), BTreeMap::new());
        let far = format!("{}/", "f".repeat(130));
        let prefixes = ["", "a/", "a/b/", "a/c/", "a//", "a0/", "b:", "b:1#", "c|", "/////////", &far];
        let pick_prefix = |random: &mut fastrand::Rng| random.choice(prefixes).unwrap().as_bytes();
        let key = |random: &mut fastrand::Rng, prefix: &[u8], time: u8| {
            let rest = vec![
                random.choice([0, b'/', b'x', 0xFF]).unwrap();
                random.choice([0, 1, 15, 16, 50]).unwrap()
            ];
            if random.u8(..30) == 0 { [prefix, &rest].concat() } else { [prefix, &[time], &rest].concat() }
        };
        for time in 0..20 {
            for _ in 0..random.usize(1..80) {
                let (prefix, is_late) = (pick_prefix(&mut random), time % 4 == 3);
                let time = if is_late { random.u8(..=time) } else { time };
                let key = key(&mut random, prefix, time);
                let value = (!is_late || random.bool()).then(|| Value::new(random.u32(..).to_le_bytes()));
                write(&store, &key, value.clone());
                map.insert(key, value);
            }
            if time % 7 == 6 {
                let [start, end] = [time - 3, time - 1].map(|time| vec![b'a', b'/', time]);
                edit(&store, StoreEdit::Clear(Span { start: Key::new(&start), end: Key::new(&end) }));
                map.retain(|key, _| !(&start..&end).contains(&key));
            }
            if time % 5 != 4 {
                store.flush().unwrap();
            }
            if time % 3 != 0 {
                summarize(&store);
            }
            for _ in 0..200 {
                let (prefix, reverse, rows_max) =
                    (pick_prefix(&mut random), random.bool(), random.usize(..30));
                let mut above = prefix.to_vec();
                let last = above.pop().map_or(b'z', |last| last + 1);
                above.push(last);
                let [start, end] = [prefix.to_vec(), above].map(|whole| {
                    let time = random.u8(..=time + 1);
                    if random.bool() { whole } else { key(&mut random, prefix, time) }
                });
                let keys = start..end;
                let within = map.iter().filter(|(key, _)| keys.contains(key));
                let mut rows: Vec<_> =
                    within.filter_map(|(key, it)| Some((Key::new(key), it.clone()?))).collect();
                if reverse {
                    rows.reverse();
                }
                let next = rows.get(rows_max).map(|(key, _)| key.clone());
                rows.truncate(rows_max);
                assert_eq!(scan(&store, &keys, reverse, rows_max), (rows, next), "seed {seed}, {keys:?}");
                passed += store.rows.tables.summaries.tables_without(Family::Long, &keys).len();
                divided += store.rows.tables.summaries.likely_end(&keys, reverse, rows_max).iter().count();
            }
        }
    }
    assert!(passed > 1000 && divided > 100, "{passed} tables were passed over, and {divided} scans divided");
}
