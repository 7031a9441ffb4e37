//! Checks every byte of an archive, that its slices tile and agree, and that each base follows from the one before.
//!
//! Only the last shows a wrong row in a replica, or a write that never reached a log.

use std::ops::Range;
use std::sync::Arc;

use rangemap::RangeMap;
use tessera_model::{Cell, NodeId, Timestamp};

use crate::error::OnProblem;
use crate::format::head::{Part, Stored};
use crate::read::overlay::Basis;
use crate::read::section::ahead;
use crate::read::sort::Sorted;
use crate::region::{Coverage, divide};
use crate::{Archive, Error, NoteKind, Result, Windows, Write};

#[derive(Debug)]
pub struct Verified {
    /// What can be restored without the damaged objects, and without the periods in which slices differ.
    pub windows: Windows,
    /// The gaps are among them. The archive is sound if there are none.
    pub problems: Vec<Error>,
}

/// The last part that has some cells.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Last {
    index: usize,
    /// How often those cells have been compared.
    round: usize,
    /// The one node that has written all their parts since a gap.
    sole_writer: Option<NodeId>,
}

impl Archive {
    /// Fails only if the archive cannot be read at all. `progress` is told the stored bytes of each section that is checked.
    pub fn verify(&self, mut progress: impl FnMut(u64)) -> Result<Verified> {
        let mut problems = Vec::new();
        let on_problem: OnProblem = &mut |error| match error {
            error if error.is_of_access() => Err(error),
            problem => {
                problems.push(problem);
                Ok(())
            }
        };
        for note in self.notes(NoteKind::Settings)? {
            self.note(note).map(drop).or_else(&mut *on_problem)?;
        }
        let mut parts = self.parts(Timestamp::MAX, on_problem)?;
        self.keep_sound(&mut parts, on_problem, &mut progress)?;
        let coverage = self.survey(Timestamp(0), on_problem, |slices, on_problem| {
            self.keep_sound(slices, on_problem, &mut progress)
        })?;
        self.derive(&parts, &coverage, on_problem)?;
        let windows = self.windows_of(&parts, &coverage)?;
        problems.extend(windows.gaps.iter().cloned().map(Error::from));
        if problems.is_empty() && windows.restorable.is_empty() {
            problems.extend(windows.end.clone().map(Error::from));
        }
        let mut seen = std::collections::HashSet::new();
        problems.retain(|problem| seen.insert(problem.to_string()));
        Ok(Verified { windows, problems })
    }

    pub(crate) fn keep_sound<T>(
        &self,
        all: &mut Vec<Arc<Stored<T>>>,
        on_problem: OnProblem,
        progress: &mut impl FnMut(u64),
    ) -> Result<()> {
        let open = |it: Arc<Stored<T>>| (it.section.bytes(), (self.read_all(&it.object, it.section), it));
        for (reader, stored) in ahead(std::mem::take(all).into_iter().map(open)) {
            progress(stored.section.bytes());
            reader.check().map(|()| all.push(stored)).or_else(&mut *on_problem)?;
        }
        Ok(())
    }

    /// Compares each part with those before it, and returns the index of each cell's newest *verified* part.
    ///
    /// That is one which follows from its predecessor. Nothing follows across a gap, so after one it also takes two
    /// nodes' parts that agree. The result means nothing if there was a problem.
    pub(crate) fn derive(
        &self,
        parts: &[Arc<Stored<Part>>],
        coverage: &Coverage,
        on_problem: OnProblem,
    ) -> Result<RangeMap<Cell, usize>> {
        let (mut lasts, mut verified) = (RangeMap::<Cell, Last>::new(), RangeMap::new());
        // The comparisons of a round share no cell, so one pass over the slices serves them all.
        let mut rounds = Vec::<Vec<_>>::new();
        for (index, part) in parts.iter().enumerate() {
            let (writer, mut next) = (part.object.origin.writer, Vec::new());
            for (cells, last) in divide(&lasts, &part.cells) {
                let Some(&Last { index: older, round, sole_writer }) = last else {
                    next.push((cells, Last { index, round: 0, sole_writer: None }));
                    continue;
                };
                let older = &parts[older];
                let basis = Basis { part: older.clone(), cells: cells.clone(), at: older.to.max(part.to) };
                if older.resumed != part.resumed || coverage.gap(&basis.region(), part.resumed).is_some() {
                    next.push((cells, Last { index, round, sole_writer: Some(writer) }));
                    continue;
                }
                rounds.resize_with(rounds.len().max(round + 1), Vec::new);
                rounds[round].push((basis, part));
                let sole_writer = sole_writer.filter(|&sole| sole == writer);
                if sole_writer.is_none() {
                    verified.insert(cells.clone(), index);
                }
                next.push((cells, Last { index, round: round + 1, sole_writer }));
            }
            lasts.extend(next);
        }
        for mut round in rounds {
            round.sort_by(|a, b| a.0.cells.start.cmp(&b.0.cells.start));
            let (bases, newer): (Vec<_>, Vec<_>) = round.into_iter().unzip();
            let compared = self.overlay(&bases).and_then(|mut overlay| {
                let pairs = bases.iter().zip(newer);
                pairs
                    .map(|(older, newer)| self.compare(older, newer, &mut overlay))
                    .collect::<Result<Vec<_>>>()
            });
            match compared {
                Ok(differences) => differences.into_iter().flatten().try_for_each(&mut *on_problem)?,
                Err(error) => on_problem(error)?,
            }
        }
        Ok(verified)
    }

    /// The first difference between the cuts that two parts give.
    fn compare(&self, older: &Basis, newer: &Stored<Part>, overlay: &mut Sorted) -> Result<Option<Error>> {
        let Basis { part: older, cells: cells @ Range { start, end }, .. } = older;
        while overlay.next_if(|write| write.cell < *start)?.is_some() {}
        let mut readers = [&**older, newer].map(|part| self.read_part(part, cells));
        let mut heads = [readers[0].next()?, readers[1].next()?];
        loop {
            let next = heads.iter().flatten().chain(overlay.peek()).map(|write| &write.cell).min();
            let Some(cell) = next.filter(|cell| *cell < end).cloned() else { return Ok(None) };
            let mut rows = [None, None];
            for ((row, head), reader) in rows.iter_mut().zip(&mut heads).zip(&mut readers) {
                if head.as_ref().is_some_and(|head| head.cell == cell) {
                    *row = std::mem::replace(head, reader.next()?);
                }
            }
            match overlay.next_if(|write| write.cell == cell)? {
                Some(write) if write.version.at >= newer.from => continue,
                Some(write) => rows[0] = Some(write).filter(|write| write.value.is_some()),
                None => {}
            }
            if !agree(&cell, &rows, older.horizon.max(newer.horizon)) {
                let [older, newer] = [&older.object, &newer.object].map(|object| self.describe(object));
                return Ok(Some(Error::BasesDiffer { older, newer, cell: Box::new(cell) }));
            }
        }
    }
}

fn agree(cell: &Cell, rows: &[Option<Write>; 2], horizon: Timestamp) -> bool {
    match (cell, rows) {
        (Cell::Value(_), _) | (_, [None, None]) => rows[0] == rows[1],
        (Cell::Outcome(_), [Some(a), Some(b)]) => a.value == b.value,
        // No log records that an outcome has expired.
        (Cell::Outcome(id), _) => id.uuid.time() < horizon,
    }
}
