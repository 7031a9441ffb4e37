//! Replicas apply adds in orders of their own, and must all come to the same slice.

use fastrand::Rng;
use tessera_model::{Cell, CellView, Span, Value};

use super::*;

#[derive(Clone)]
struct Line {
    key: &'static str,
    version: Version,
    delta: Option<i64>,
    value: Option<Value>,
    row_version: Version,
}

/// Applies the lines of one key in their order, and gives each the row that it leaves.
fn apply(lines: &mut [Line]) {
    let (mut value, mut version) = (None, Version::default());
    for line in lines {
        if let Some(delta) = line.delta {
            line.value = Some((value.as_ref().and_then(Value::integer).unwrap_or(0) + delta).into());
        }
        (value, version) = (line.value.clone(), version.max(line.version));
        line.row_version = version;
    }
}

#[test]
fn any_order_of_adds_and_a_trimmed_start_give_the_serial_values() {
    for seed in 0..3000 {
        let (mut rng, mut serial, mut log) = (Rng::with_seed(seed), Vec::new(), Vec::new());
        let (times, riders) = (Timestamp(rng.u64(0..15))..Timestamp(rng.u64(15..30)), rng.usize(1..=3));
        for key in ["a", "b"] {
            let mut lines = Vec::from_iter((0..30 * riders).map(|number| {
                let at = Timestamp((number / riders) as u64);
                let version = Version { at, ..Version::default() }.of_rider(number % riders);
                let value = rng.bool().then(|| rng.i64(0..1000).into());
                let delta = (rng.u8(..5) > 0).then(|| rng.i64(-99..99));
                Line { key, version, delta, value, row_version: version }
            }));
            apply(&mut lines);
            serial.extend(lines.iter().map(|it| (it.version, Cell::Value(Key::new(key)), it.value.clone())));
            lines.chunk_by_mut(|a, b| a.delta.and(b.delta).is_some()).for_each(|run| rng.shuffle(run));
            // The replica has all below the region's end, and some of what follows.
            let needed = lines.iter().rposition(|line| line.version.at < times.end).unwrap() + 1;
            lines.truncate(rng.usize(needed..=lines.len()));
            apply(&mut lines);
            let first = lines.iter().position(|line| line.version.at >= times.start).unwrap();
            log.extend(lines.split_off(rng.usize(..=first)));
        }
        serial.retain(|(version, ..)| times.contains(&version.at));
        serial.sort_by_key(|(version, ..)| *version);

        let mut slicer = Slicer::new(vec![Region { span: Span::data(), times }], Timestamp::MAX, vec![]);
        for Line { key, version, delta, value, row_version } in log.into_iter().rev() {
            let cell = CellView::Value(key.as_bytes());
            slicer.take(
                version,
                Write {
                    version: row_version,
                    cell,
                    value: value.as_deref(),
                    delta,
                    expiry: Default::default(),
                },
            );
        }
        assert_eq!(slicer.finish()[0].writes.to_vec(), serial, "seed {seed}");
    }
}

#[test]
fn memory_goes_by_the_adds_and_not_by_the_pairs_that_have_passed_each_other() {
    let version = |at| Version { at: Timestamp(at), ..Version::default() };
    let add =
        |at| Line { key: "a", version: version(at), delta: Some(1), value: None, row_version: version(at) };
    let mut log = Vec::from_iter((501..=2000).chain(1..=500).map(add));
    apply(&mut log);
    let region = Region { span: Span::data(), times: Timestamp(0)..Timestamp::MAX };
    let mut slicer = Slicer::new(vec![region], Timestamp::MAX, vec![]);
    for Line { version, delta, value, row_version, .. } in log.into_iter().rev() {
        let cell = CellView::Value(b"a");
        slicer.take(
            version,
            Write { version: row_version, cell, value: value.as_deref(), delta, expiry: Default::default() },
        );
    }
    let lines = slicer.finish().remove(0).writes;
    assert!(lines.to_vec().into_iter().map(|(.., sum)| sum.unwrap().integer().unwrap()).eq(1..=2000));
    assert!(lines.bytes() < 2000 * 20, "{}", lines.bytes());
}
