//! Replicas apply adds in orders of their own, and must all come to the same slice.

use fastrand::Rng;
use tessera_archive::*;
use tessera_model::Value;

use crate::support::*;

/// Applies the lines in their order, and gives each add its sum.
fn apply(mut lines: Vec<Logged>) -> Vec<Logged> {
    let mut value = None;
    for Logged { write, delta } in &mut lines {
        if let Some(delta) = delta {
            write.value = Some((value.as_ref().and_then(Value::integer).unwrap_or(0) + *delta).into());
        }
        value = write.value.clone();
    }
    lines
}

#[test]
fn any_order_of_adds_with_repeats_and_a_trimmed_start_gives_the_serial_values() {
    for seed in 0..3000 {
        let (mut rng, mut serial, mut log) = (Rng::with_seed(seed), Vec::new(), Vec::new());
        let region = all(rng.u64(0..15)..rng.u64(15..30));
        for key in ["a", "b"] {
            let lines = (0..30).map(|at| {
                let value = rng.bool().then(|| rng.i64(0..1000).into());
                Logged {
                    write: Write { value, ..put(at, key, "") },
                    delta: (rng.u8(..5) > 0).then(|| rng.i64(-99..99)),
                }
            });
            let mut lines = apply(lines.collect());
            serial.extend(lines.iter().map(|line| line.write.clone()));
            lines.chunk_by_mut(|a, b| a.delta.and(b.delta).is_some()).for_each(|run| rng.shuffle(run));
            // The replica has all below the region's end, and some of what follows.
            let needed = lines.iter().rposition(|line| line.write.version.at < region.times.end).unwrap() + 1;
            lines.truncate(rng.usize(needed..=30));
            let mut lines = apply(lines);
            let crash = rng.usize(..=lines.len());
            lines.splice(crash..crash, lines[rng.usize(..=crash)..crash].to_vec());
            let first = lines.iter().position(|line| line.write.version.at >= region.times.start).unwrap();
            log.extend(lines.split_off(rng.usize(..=first)));
        }
        serial.retain(|write| region.times.contains(&write.version.at));
        serial.sort_by_key(|write| write.version);
        assert_eq!(absolute_writes(log, &region).unwrap(), serial, "seed {seed}");
    }
}

#[test]
fn sums_that_cannot_be_are_refused() {
    let add = |at, sum: &str, delta| Logged { write: put(at, "a", sum), delta: Some(delta) };
    for log in [vec![add(1, "text", 1)], vec![add(1, "1", 1), add(2, &i64::MAX.to_string(), -1)]] {
        fails_with(absolute_writes(log, &all(0..9)), &["must add up"]);
    }
}
