//! Sizes of spans, and keys that halve them.

use tessera_protocol::disk::{Size, Survey};
use tessera_protocol::{Key, Span};

use super::Walk;
use crate::Error;
use crate::cell::{Bounds, Family};
use crate::rows::Rows;

/// Estimates are coarse and include overwritten rows, so a span is counted row by row up to this size.
const COUNTED_BYTES_MAX: u64 = 64 << 10;
/// How many times the search for a middle narrows down before it takes the best so far.
const DEPTH_MAX: usize = 32;

pub fn survey(rows: &Rows, spans: Vec<Span>, halve_above: u64) -> Result<Survey, Error> {
    let size = |span| {
        let bytes = measure(rows, &span)?;
        let middle = if bytes > halve_above { middle(rows, &span)? } else { None };
        Ok(Size { span, bytes, middle })
    };
    let sizes = spans.into_iter().map(size).collect::<Result<_, Error>>()?;
    Ok(Survey { sizes, free_percent: rows.tables.space()?.free_percent() })
}

/// The shortest key that has two to three fifths of the span's bytes below it. Being short, it keeps
/// together rows that share a long prefix, such as an account and its ledger.
///
/// Each round tries the cuts at the first byte in which the keys of a part differ, and goes on with
/// the part between two cuts that holds the true middle. Only estimates are compared.
fn middle(rows: &Rows, span: &Span) -> Result<Option<Key>, Error> {
    let below = |end: &[u8]| -> u64 {
        let lower = Span { start: span.start.clone(), end: Key::new(end) };
        Family::ALL.into_iter().map(|family| estimate(rows, family, &family.bounds(&lower))).sum()
    };
    let total = below(&span.end);
    let error = |cut: &[u8]| (below(cut) * 2).abs_diff(total);
    let (mut part, mut best) = (Family::Short.bounds(span), None::<Vec<u8>>);
    for _ in 0..DEPTH_MAX {
        let cuts = cuts(rows, part.clone())?;
        let index = cuts.partition_point(|cut| below(cut) * 2 < total);
        let (before, after) = (cuts[..index].last(), cuts.get(index));
        best = best.iter().chain(before).chain(after).min_by_key(|cut| error(cut)).cloned();
        if cuts.is_empty() || best.as_ref().is_some_and(|best| error(best) * 5 <= total) {
            break;
        }
        part = before.cloned().unwrap_or(part.start)..after.cloned().unwrap_or(part.end);
    }
    Ok(best.filter(|_| total > 0).map(Key::new))
}

/// The shortest keys that have rows of the part on both sides, in order.
fn cuts(rows: &Rows, part: Bounds) -> Result<Vec<Vec<u8>>, Error> {
    let (mut first, mut last) = (None, None);
    for (end, reverse) in [(&mut first, false), (&mut last, true)] {
        let walk = Walk { families: &Family::VALUES, keys: part.clone(), reverse, fill_cache: true };
        walk.run(rows, |key, _| {
            *end = Some(key.to_vec());
            Ok(false)
        })?;
    }
    let Some((first, last)) = first.zip(last).filter(|(first, last)| first < last) else {
        return Ok(vec![]);
    };
    let shared = first.iter().zip(&last).take_while(|(a, b)| a == b).count();
    let lowest = first.get(shared).map_or(0, |byte| byte + 1);
    Ok((lowest..=last[shared]).map(|byte| [&last[..shared], &[byte]].concat()).collect())
}

pub fn measure(rows: &Rows, span: &Span) -> Result<u64, Error> {
    Family::ALL.into_iter().map(|family| measure_family(rows, family, span)).sum()
}

fn measure_family(rows: &Rows, family: Family, span: &Span) -> Result<u64, Error> {
    let (keys, mut counted) = (family.bounds(span), 0);
    Walk { families: &[family], keys: keys.clone(), reverse: false, fill_cache: false }.run(
        rows,
        |key, stored| {
            counted += (key.len() + stored.len()) as u64;
            Ok(counted <= COUNTED_BYTES_MAX)
        },
    )?;
    Ok(if counted <= COUNTED_BYTES_MAX { counted } else { estimate(rows, family, &keys).max(counted) })
}

fn estimate(rows: &Rows, family: Family, keys: &Bounds) -> u64 {
    let buffered: usize = rows.buffers().iter().map(|buffer| buffer.bytes_within(family, keys)).sum();
    buffered as u64 + rows.tables.estimate(family, keys)
}
