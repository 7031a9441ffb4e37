//! What a share would have done, worked out apart from any replica. A recovery needs that of the shares that a lost range held.

use tessera_map::Map;
use tessera_model::{Cell, Key, Row, Timestamp, Verdict};

use super::{Evaluation, Inputs, rule, rule_on_spoke};
use crate::format::attempt::{Part, Route, Ruling, Share, ShortEffect};
use crate::format::body::{Body, KeyedStep, Tally};
use crate::format::writes::Writes;

pub struct Rerun {
    /// With the outcome row, if the share has the rider's home.
    pub writes: Writes,
    /// The first of its guards that does not hold on these rows.
    pub failed_guard: Option<u16>,
}

/// Runs one rider on those of the rows given that had not gone, as if its guards held and its verdict were this. `None` if an operation fails.
pub fn rerun(
    map: &Map,
    (share, rider): (&Share, usize),
    (at, verdict): (Timestamp, Verdict),
    row: impl Fn(&Key) -> Option<Row>,
) -> Option<Rerun> {
    let (keys, generation) = (Vec::from_iter(share.body.keys()), share.id.generation);
    let (route, rider) = (
        Route::of_spoke(generation, generation, share.route.first_rider() + rider),
        share.body.riders().nth(rider)?,
    );
    let row = |key: &Key| row(key).filter(|row| row.at(share.ageing.at(at)).is_some());
    let evaluate = |with_guards: bool| {
        let steps = rider.steps().filter(|step| with_guards || step.action.writes()).filter_map(|step| {
            Some(KeyedStep { index: step.index, key: keys[usize::from(step.cell?)], action: step.action })
        });
        let alone = Share { route: route.clone(), body: Body::build(rider.claim(), steps), ..share.clone() };
        let cells = alone.body.cells().map(|(cell, access)| match cell.to_cell() {
            Cell::Value(key) => (row(&key), access.reads, Cell::Value(key)),
            outcome => (None, access.reads, outcome),
        });
        let rows = Rows(cells.collect());
        (Evaluation::new(map, &alone, alone.version(at), &rows, None), rows.count(), alone)
    };
    let ((mut evaluation, cells, alone), ruling) = (evaluate(false), Ruling::Ran(verdict));
    let is_committed = verdict == Verdict::Committed;
    (!is_committed || evaluation.part.riders()[0].failed_operation.is_none()).then_some(())?;
    let updates = evaluation.take_updates(map, &alone, cells, at, &ruling);
    let failed_guard = evaluate(true).0.part.riders()[0].failed_guard.filter(|_| is_committed);
    Some(Rerun { writes: ShortEffect { at, ruling, updates }.in_full(&alone).writes, failed_guard })
}

/// The ruling on an attempt that is no star, from the part of each of its ranges.
pub fn rule_on_parts(parts: &[&Part]) -> Ruling {
    rule(parts.iter().copied())
}

/// The ruling on these riders of a star, which are those of the spoke.
pub fn rule_on_star_parts(hub: &Part, riders: std::ops::Range<usize>, spoke: &Part) -> Ruling {
    rule_on_spoke(hub, riders, spoke)
}

struct Rows(Vec<(Option<Row>, bool, Cell)>);

impl Inputs for Rows {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn cell(&self, index: u16) -> &Cell {
        &self.0[usize::from(index)].2
    }

    fn row(&self, index: u16) -> Option<&Row> {
        self.0[usize::from(index)].0.as_ref()
    }

    fn is_read(&self, index: u16) -> bool {
        self.0[usize::from(index)].1
    }

    fn is_tally(&self, _: u16) -> bool {
        false
    }

    fn tally(&self, _: u16) -> Option<Tally> {
        None
    }
}
