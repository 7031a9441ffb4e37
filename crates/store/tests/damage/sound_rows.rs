//! The checks that find wrong rows find none in a sound store, whatever it is doing.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use super::*;

/// Of few letters, so that keys are beginnings of each other. Some are long, and one is empty.
fn any_key(random: &mut Rng) -> Key {
    let mut key = Vec::from_iter((0..random.usize(..6)).map(|_| [0, 1, b'k', 0xFE][random.usize(..4)]));
    key.resize(key.len() + [0, 0, 50][random.usize(..3)], b'l');
    Key::new(key)
}

fn any_span(random: &mut Rng) -> Span {
    let mut ends = [any_key(random), any_key(random)];
    ends.sort();
    let [start, end] = ends;
    Span { start, end }
}

fn uuid_at(millis: u64) -> Uuid {
    Uuid((u128::from(millis) << 80).to_be_bytes())
}

fn any_writes(random: &mut Rng, now: u64) -> Writes {
    let cells = (0..random.usize(1..300)).map(|_| {
        let (key, bytes) = (any_key(random), [0, 10, 300, 3_000][random.usize(..4)]);
        let value = Value::new(Vec::from_iter((0..bytes).map(|at| random.u8(..=(at / 100 % 2 * 255) as u8))));
        match random.u8(..4) {
            0 => (Cell::Outcome(RequestId { home: key, uuid: uuid_at(now) }), Some(value)),
            kind => (Cell::Value(key), (kind > 1).then_some(value)),
        }
    });
    Writes::of(Version::default(), cells)
}

fn copy_any_span(store: &Store, random: &mut Rng) {
    let (span, bytes, mut cursor) = (any_span(random), [0, 5_000, 1 << 20][random.usize(..3)], None);
    for _ in 0..20 {
        match store
            .read(ReadWork::Chunk {
                copy: CopyId(0),
                span: span.clone(),
                cursor,
                bytes,
                omission: None,
                proves: true,
            })
            .unwrap()
        {
            Completion::Chunk { cursor: next @ Some(_), .. } => cursor = next,
            _ => return,
        }
    }
}

/// The scan's snapshot has compactions keep several versions of a key, and the rows beneath a tombstone.
fn change_at_random(disk: &Disk, random: &mut Rng) {
    let _scans = random.bool().then(|| disk.begin_scan());
    for _ in 0..60 {
        let now = disk.store().applied_position().0 + 10;
        disk.write(StoreEdit::Write(any_writes(random, now))).unwrap();
        disk.write(match random.u8(..8) {
            0 => StoreEdit::Clear(any_span(random)),
            _ => StoreEdit::Expire(any_span(random), uuid_at(now - 10).time()),
        })
        .unwrap();
        disk.store().flush().unwrap();
    }
}

#[test]
fn neither_a_copy_nor_a_repair_finds_fault_with_a_busy_store() {
    let seed = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    let (mut disk, mut random) = (Disk::new(), Rng::with_seed(seed));
    for _ in 0..2 {
        let (has_ended, mut reader) = (AtomicBool::new(false), random.fork());
        thread::scope(|scope| {
            let copier = scope.spawn(|| {
                while !has_ended.load(Relaxed) {
                    copy_any_span(disk.store(), &mut reader);
                }
            });
            let writer = scope.spawn(|| change_at_random(&disk, &mut random)).join();
            has_ended.store(true, Relaxed);
            writer.and(copier.join()).unwrap();
        });
        disk.store = None;
        let repaired = repair(disk.folder.path(), &Options::small(), &Error::WrongRow(vec![]));
        assert!(matches!(repaired, Err(Error::Unfounded(_))), "{repaired:?}");
        disk.reopen(&[]);
        assert_eq!(disk.lost, []);
    }
}
