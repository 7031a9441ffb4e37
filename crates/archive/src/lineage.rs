//! Which parts of bases can be trusted, once each has been compared with those before it.
//!
//! A part is *verified* if it follows from its predecessor. Nothing follows across a gap, and of two parts that differ either may
//! be the wrong one. So after those it also takes two nodes' parts that agree.

use std::ops::Range;

use rangemap::RangeMap;
use tessera_model::{Cell, NodeId};

use crate::region::divide;

/// How some cells of a part stand to the last part that had them.
#[derive(Clone, Copy)]
pub enum Step {
    First,
    AfterGap,
    Follows,
    /// So many differences were found before this one.
    Differs(usize),
}

struct Link {
    cells: Range<Cell>,
    part: usize,
    writer: NodeId,
    step: Step,
}

#[derive(Default)]
pub struct Lineage {
    /// In the order of their parts.
    links: Vec<Link>,
    differences: usize,
}

impl Lineage {
    /// Returns the link's number.
    pub fn push(&mut self, cells: Range<Cell>, part: usize, writer: NodeId, step: Step) -> usize {
        self.links.push(Link { cells, part, writer, step });
        self.links.len() - 1
    }

    pub fn note_difference(&mut self, link: usize) {
        self.links[link].step = Step::Differs(self.differences);
        self.differences += 1;
    }

    /// Each cell's newest verified part, or the number of a difference that no verified part has come after.
    pub fn verified(&self) -> Result<RangeMap<Cell, usize>, usize> {
        let (mut verified, mut sole_writers, mut unsettled) =
            (RangeMap::new(), RangeMap::new(), RangeMap::new());
        for Link { cells, part, writer, step } in &self.links {
            match step {
                Step::First => {}
                Step::AfterGap => sole_writers.insert(cells.clone(), writer),
                Step::Differs(number) => {
                    sole_writers.insert(cells.clone(), writer);
                    unsettled.insert(cells.clone(), *number);
                }
                Step::Follows => {
                    let seconded =
                        divide(&sole_writers, cells).into_iter().filter(|(_, sole)| *sole != Some(&writer));
                    for cells in Vec::from_iter(seconded.map(|(cells, _)| cells)) {
                        sole_writers.remove(cells.clone());
                        unsettled.remove(cells.clone());
                        verified.insert(cells, *part);
                    }
                }
            }
        }
        unsettled.iter().map(|(_, &number)| number).min().map_or(Ok(verified), Err)
    }
}
