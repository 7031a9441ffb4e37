//! Sizes of spans, and keys that halve them.

use tessera_format::disk::{Size, SplitPoint, Survey};
use tessera_model::{Key, Span};

use super::Walk;
use crate::Error;
use crate::cell::{Bounds, Family};
use crate::rows::Rows;

/// Estimates are coarse and include overwritten rows, so a span is counted row by row up to this size.
const COUNTED_BYTES_MAX: u64 = 64 << 10;
/// How many times the search for a middle narrows down at most.
const DEPTH_MAX: usize = 32;

pub fn survey(rows: &Rows, spans: Vec<Span>, halve_above: u64) -> Result<Survey, Error> {
    let size = |span| {
        let bytes = measure(rows, &span)?;
        let cuts = if bytes > halve_above { cuts(rows, &span)? } else { vec![] };
        Ok(Size { span, bytes, cuts })
    };
    let sizes = spans.into_iter().map(size).collect::<Result<_, Error>>()?;
    let space = rows.tables.space()?;
    Ok(Survey { sizes, disk_bytes: space.size_bytes, free_bytes: space.free_bytes })
}

/// The keys that are met on the way to the span's middle, and to that of its values alone. The second
/// matters where one key has so many outcomes that the first lies among them.
fn cuts(rows: &Rows, span: &Span) -> Result<Vec<SplitPoint>, Error> {
    let mut keys = approach_middle(rows, span, &Family::ALL)?;
    keys.extend(approach_middle(rows, span, &Family::VALUES)?);
    keys.sort_by(|one, other| (one.len(), one).cmp(&(other.len(), other)));
    keys.dedup();
    let total = below(rows, span, &Family::ALL, &span.end);
    let cut = |key: Key| {
        let below = below(rows, span, &Family::ALL, &key);
        SplitPoint { key, below, above: total.saturating_sub(below) }
    };
    Ok(keys.into_iter().map(cut).collect())
}

/// Ever longer keys on both sides of the middle, until one has two to three fifths of the bytes below it.
/// A short key keeps together rows that share a long prefix, such as an account and its ledger.
///
/// Each round tries the cuts at the first byte in which the keys of a part differ, and goes on with
/// the part between two cuts that holds the true middle. Only estimates are compared.
fn approach_middle(rows: &Rows, span: &Span, families: &[Family]) -> Result<Vec<Key>, Error> {
    let total = below(rows, span, families, &span.end);
    let is_near = |cut: &Key| (below(rows, span, families, cut) * 2).abs_diff(total) * 5 <= total;
    let (mut part, mut met) = (span.clone(), vec![]);
    for _ in 0..DEPTH_MAX {
        let cuts = shortest_cuts(rows, part.clone(), families)?;
        let index = cuts.partition_point(|cut| below(rows, span, families, cut) * 2 < total);
        let (before, after) = (cuts[..index].last(), cuts.get(index));
        met.extend(before.into_iter().chain(after).cloned());
        if cuts.is_empty() || before.into_iter().chain(after).any(is_near) {
            break;
        }
        part = Span { start: before.cloned().unwrap_or(part.start), end: after.cloned().unwrap_or(part.end) };
    }
    Ok(met)
}

fn below(rows: &Rows, span: &Span, families: &[Family], key: &Key) -> u64 {
    let lower = Span { start: span.start.clone(), end: key.clone() };
    families.iter().map(|&family| estimate(rows, family, &family.bounds(&lower))).sum()
}

/// The shortest keys that have cells of the part on both sides, in order. None falls between a key and the
/// first of those that extend it, which is where a balance meets its newest ledger row.
fn shortest_cuts(rows: &Rows, mut part: Span, families: &[Family]) -> Result<Vec<Key>, Error> {
    while let Some((first, last)) = ends(rows, &part, families)?.filter(|(first, last)| first < last) {
        let shared = first.iter().zip(last.iter()).take_while(|(a, b)| a == b).count();
        if let Some(&lowest) = first.get(shared) {
            let cut = |byte| Key::new([&last[..shared], &[byte]].concat());
            return Ok((lowest + 1..=last[shared]).map(cut).collect());
        }
        part.start = Key::new([&first[..], &[0]].concat());
    }
    Ok(vec![])
}

/// The lowest and the highest key that has a cell.
fn ends(rows: &Rows, span: &Span, families: &[Family]) -> Result<Option<(Key, Key)>, Error> {
    let mut ends = vec![];
    for &family in families {
        for reverse in [false, true] {
            let walk = Walk { families: &[family], keys: family.bounds(span), reverse };
            walk.run(rows, |key, _| {
                ends.push(family.span_over(key, key).start);
                Ok(false)
            })?;
        }
    }
    Ok(ends.iter().min().cloned().zip(ends.into_iter().max()))
}

pub fn measure(rows: &Rows, span: &Span) -> Result<u64, Error> {
    Family::ALL.into_iter().map(|family| measure_family(rows, family, span)).sum()
}

fn measure_family(rows: &Rows, family: Family, span: &Span) -> Result<u64, Error> {
    let (keys, mut counted) = (family.bounds(span), 0);
    Walk { families: &[family], keys: keys.clone(), reverse: false }.run(rows, |key, stored| {
        counted += (key.len() + stored.len()) as u64;
        Ok(counted <= COUNTED_BYTES_MAX)
    })?;
    Ok(if counted <= COUNTED_BYTES_MAX { counted } else { estimate(rows, family, &keys).max(counted) })
}

fn estimate(rows: &Rows, family: Family, keys: &Bounds) -> u64 {
    let buffered: usize = rows.buffers().iter().map(|buffer| buffer.bytes_within(family, keys)).sum();
    buffered as u64 + rows.tables.estimate(family, keys)
}
