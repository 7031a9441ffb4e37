//! How far an attempt would reach, and what its shares would take, worked out before any is built.
//!
//! A scan is repeated in the share of each of its ranges, and every share lists all the others. So a request of a
//! hundred bytes can make gigabytes.

use foldhash::HashSet;
use tessera_map::Map;
use tessera_model::{GenerationId, RANGES_MAX, SCANNED_RANGES_MAX};

use super::widths::Widths;
use crate::format::body::{Action, Body, KeyedStep};

/// A share is kept by its coordinator, and copied into a packet for each holder.
const COPIES: usize = 4;
/// What one scan takes in one share, beside the bounds of its span.
const PIECE_BYTES: usize = 64;
/// What one entry of one route takes in all those copies. It is short in a packet.
const HOP_BYTES: usize = 2 * size_of::<GenerationId>();
/// So few keys make so few shares that they are not worth counting.
const FEW_KEYS: usize = 16;

#[derive(Default)]
pub(super) struct Reach {
    /// What the shares take beyond the request's own bytes.
    pub bytes: usize,
    /// The scan that takes the attempt over a limit. Counting stops there.
    pub excessive: Option<u16>,
}

impl Reach {
    pub fn of(request: &Body, map: &Map, widths: &Widths) -> Self {
        let mut reach = Self::default();
        if !request.has_scans() && request.keys().nth(FEW_KEYS).is_none() {
            return reach;
        }
        let mut ranges: HashSet<_> = request.cells().map(|(cell, _)| map.range_of(cell.key()).id).collect();
        let mut pieces = 0;
        for (index, scan) in request.operations().filter_map(|step| Some((step.index, step.action.scan()?))) {
            if scan.span.is_empty() {
                continue;
            }
            let mut covered = map.ranges_over(&scan.span);
            let next = || if scan.reverse { covered.next_back() } else { covered.next() };
            for range in std::iter::from_fn(next).take(widths.of(index)) {
                ranges.insert(range.id);
                pieces += 1;
                reach.bytes += COPIES * (PIECE_BYTES + range.span.start.len() + range.span.end.len());
                if ranges.len() > RANGES_MAX || pieces > SCANNED_RANGES_MAX {
                    return Self { excessive: Some(index), ..reach };
                }
            }
        }
        reach.bytes += HOP_BYTES * ranges.len().pow(2);
        reach
    }
}

/// What runs in place of a write that reaches too far: its claim, its guards and its earlier operations, any of which
/// may fail first, and then an operation of that index that always fails.
///
/// The limits depend on the map, so another call with the same id may have run, or may yet. This way the
/// outcome row decides, and the failure is as final as any other (R8).
pub(super) fn failing(request: &Body, index: u16) -> Option<Body> {
    let claim = request.claim()?;
    let steps = [Action::Put(b"no integer"), Action::Add(0)];
    let comes_first =
        |step: &KeyedStep| step.action.is_guard() || step.index < index && step.action.has_cell();
    let steps = steps.into_iter().map(|action| KeyedStep { index, key: claim.home, action });
    Some(Body::build(Some(claim), request.keyed_steps().filter(comes_first).chain(steps)))
}
