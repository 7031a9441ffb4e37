//! Whatever happens to its files, a log gives true slices or none.

#[path = "damage/breaks.rs"]
mod breaks;
#[path = "damage/doubted.rs"]
mod doubted;
#[path = "damage/failures.rs"]
mod failures;

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use tessera_changelog::{Changelog, Files, MemoryFiles};
use tessera_model::{Cell, Epoch, JournalHash, Key, Position, Span, Timestamp, Value, Version};
use tessera_protocol::backup::{Mark, Order, Regions};
use tessera_protocol::disk::{StoreBatch, StoreEdit, Writes};

/// Its segments hold a few batches each.
const BUDGET: u64 = 64 << 10;

fn write(at: u64) -> (Version, Cell, Option<Value>) {
    (
        Version { at: Timestamp(at), ..Version::default() },
        Cell::Value(Key::new("k")),
        Some((at as i64).into()),
    )
}

fn edits(at: u64) -> Vec<StoreEdit> {
    let ((version, cell, value), next) = (write(at), Timestamp(at + 1));
    let mark = Mark { span: Span::data(), resolved: next, unwritten: next, resumed: Timestamp(0) };
    vec![StoreEdit::Write(Writes::of(version, [(cell, value)])), StoreEdit::Resolved(Epoch(1), mark.into())]
}

/// Batch N writes at the time N, and resolves that.
fn append(log: &Changelog<impl Files>, batches: Range<u64>) {
    for at in batches {
        let edits = edits(at);
        assert!(log.append(&StoreBatch { position: Position(at), edits }, || Some(JournalHash(at))));
    }
}

fn append_and_write(log: &Changelog<impl Files>, batches: Range<u64>) {
    for at in batches {
        append(log, at..at + 1);
        log.write();
    }
}

/// Returns the times that it has shipped, each with just its write.
fn ship(log: &Changelog<impl Files>) -> Vec<(u64, u64)> {
    let (archived, left_to_others) = (Regions::default(), Regions::default());
    let mut order = Order {
        archive: Epoch(1),
        tick: Duration::from_nanos(4),
        archived,
        left_to_others,
        bytes: 200,
        stage: Default::default(),
    };
    loop {
        let shipment = log.slices(&order, Duration::from_nanos(16), |_, _| Ok::<_, ()>(vec![])).unwrap();
        for slice in &shipment.slices {
            let times = slice.region.times.start.0..slice.region.times.end.0;
            assert_eq!(times.start / 16, (times.end - 1) / 16, "a slice lies within one period");
            assert_eq!(slice.writes.to_vec(), Vec::from_iter(times.map(write)));
            order.archived.add(&slice.region);
        }
        if !shipment.has_more && shipment.failure.is_none() {
            return order.archived.iter().map(|region| (region.times.start.0, region.times.end.0)).collect();
        }
    }
}

#[test]
fn files_with_wrong_bits_or_missing_ends_give_true_slices_and_the_log_goes_on() {
    let mut starts = std::collections::BTreeSet::new();
    for seed in 0..1000 {
        let (files, rng) = (MemoryFiles::default(), &mut Rng::with_seed(seed));
        append_and_write(&Changelog::open(files.clone(), BUDGET).unwrap(), 1..50);
        files.harm(|bytes, _| match (rng.u8(..40), rng.usize(..bytes.len())) {
            (0, place) => bytes[place] ^= 1 << rng.u8(..8),
            (1, place) => bytes.truncate(place),
            (2, _) => bytes.clear(),
            _ => {}
        });
        let log = Changelog::open(files, BUDGET).unwrap();
        log.begin_replay(|last| (last.0 >= 44).then_some(JournalHash(last.0)));
        for (at, (version, cell, value)) in (45..50).map(|at| (at, write(at))) {
            let edits = vec![StoreEdit::Write(Writes::of(version, [(cell, value)]))];
            _ = log.append(&StoreBatch { position: Position(at), edits }, || Some(JournalHash(at)));
        }
        append_and_write(&log, 50..60);
        let [.., (start, 60)] = ship(&log)[..] else { panic!("seed {seed} ships nothing new") };
        starts.insert(start);
    }
    assert!(starts.contains(&2) && starts.contains(&51) && starts.len() > 4, "{starts:?}");
}

#[test]
fn many_periods_without_a_write_are_one_slice_unless_the_shipper_ends_it() {
    let (log, period) = (Changelog::open(MemoryFiles::default(), BUDGET).unwrap(), Duration::from_nanos(16));
    [1..10, 1_000_000..1_000_003].into_iter().for_each(|batches| append_and_write(&log, batches));
    let (archived, left_to_others) = (Regions::default(), Regions::default());
    let mut order = Order {
        archive: Epoch(1),
        tick: period / 4,
        archived,
        left_to_others,
        bytes: 1 << 20,
        stage: Default::default(),
    };
    let mut ship = |may_be_idle: bool| {
        let mut shipment = log.slices(&order, period, |_, _| Ok::<_, ()>(vec![])).unwrap();
        if !may_be_idle {
            shipment.end_with_period(period);
        }
        let [slice] = &shipment.slices[..] else { panic!("{shipment:?}") };
        order.archived.add(&slice.region);
        (slice.region.times.end.0, slice.writes.iter().len(), shipment.is_idle(period), shipment.has_more)
    };
    assert_eq!(ship(true), (16, 8, false, true));
    assert_eq!(ship(false), (32, 0, false, true));
    assert_eq!(ship(true), (1_000_000, 0, true, true));
    assert_eq!(ship(true), (1_000_003, 3, false, false));
}

#[test]
fn the_log_of_another_journal_is_dropped() {
    let files = MemoryFiles::default();
    append_and_write(&Changelog::open(files.clone(), BUDGET).unwrap(), 1..10);
    let log = Changelog::open(files, BUDGET).unwrap();
    log.begin_replay(|last| Some(JournalHash(!last.0)));
    append_and_write(&log, 10..20);
    assert_eq!((ship(&log), log.losses()), (vec![(11, 20)], 1));
}

#[test]
fn writes_that_a_slow_disk_cannot_take_are_left_out_and_leave_a_gap() {
    let log = Changelog::open(MemoryFiles::default(), BUDGET).unwrap();
    append_and_write(&log, 1..10);
    append(&log, 10..200);
    log.write();
    assert!(matches!(ship(&log)[..], [(2, 10), (100.., 200)]) && log.losses() > 0);
}

#[test]
fn writes_that_are_logged_again_after_their_range_has_come_back_are_shipped_once() {
    for (left_at, copied_until) in (5..40).flat_map(|left_at| (2..left_at).map(move |until| (left_at, until)))
    {
        let files = MemoryFiles::default();
        let log = Changelog::open(files.clone(), BUDGET).unwrap();
        append_and_write(&log, 1..left_at);
        let breaks = [(); 2].map(|()| vec![StoreEdit::Clear(Span::data())]);
        for (edits, position) in breaks.into_iter().chain((copied_until..50).map(edits)).zip(left_at..) {
            _ = log.append(&StoreBatch { position: Position(position), edits }, || None);
            log.write();
        }
        assert_eq!(ship(&Changelog::open(files, BUDGET).unwrap()), [(2, 50)]);
    }
}

/// An upgrade must not cost the archive what a node had yet to ship.
#[test]
fn the_files_keep_their_format() {
    let (files, mut all) = (MemoryFiles::default(), vec![]);
    append_and_write(&Changelog::open(files.clone(), BUDGET).unwrap(), 1..3);
    files.harm(|bytes, _| all.extend_from_slice(bytes));
    assert_eq!(Vec::from_iter(files.list().unwrap().into_keys()), ["0.bodies", "0.heads"]);
    assert_eq!(xxhash_rust::xxh3::xxh3_64(&all), 17_197_338_286_412_300_477);
}
