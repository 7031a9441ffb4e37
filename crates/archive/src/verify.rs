//! Checks every byte of an archive, that its slices tile and agree, and that each base follows from the one before.
//!
//! Only the last shows a wrong row in a replica, or a write that never reached a log.

use std::collections::HashSet;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;
use std::sync::Arc;

use rangemap::RangeMap;
use tessera_model::{Cell, Timestamp};

use crate::disorder::despite_disorder;
use crate::error::{OnProblem, despite_deletions, require};
use crate::format::head::{Part, Slice, Stored};
use crate::lineage::{Lineage, Step};
use crate::read::overlay::Basis;
use crate::read::section::ahead;
use crate::read::sort::Sorted;
use crate::region::{Coverage, divide};
use crate::{Archive, Error, NoteKind, Result, Windows, Write};

/// A gap that is being filled is another at each look.
const LOOKS_MAX: usize = 5;

#[derive(Debug)]
pub struct Verified {
    /// What can be restored without the damaged objects, and without the periods in which slices differ.
    pub windows: Windows,
    /// The gaps are among them. The archive is sound if there are none.
    pub problems: Vec<Error>,
}

/// What a verification has found sound. Each of its three passes goes by time, so that a later run also checks what is new.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checkpoint {
    /// The parts that begin before this.
    parts: Timestamp,
    /// The periods that begin before this.
    periods: Timestamp,
    /// The parts that end before this follow from their predecessors.
    compared: Timestamp,
}

impl fmt::Display for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}{:016x}{:016x}", self.parts.0, self.periods.0, self.compared.0)
    }
}

impl FromStr for Checkpoint {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut times = [[0; 8]; 3];
        let is_whole = hex::decode_to_slice(text, times.as_flattened_mut()).is_ok();
        require(is_whole, "that is no checkpoint; pass one exactly as a line of progress gave it")?;
        let [parts, periods, compared] = times.map(|time| Timestamp(u64::from_be_bytes(time)));
        Ok(Self { parts, periods, compared })
    }
}

/// The last part that has some cells.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Last {
    index: usize,
    /// How often those cells have been compared.
    round: usize,
}

impl Archive {
    /// Fails only if the archive cannot be read at all. `progress` is told each checkpoint, until there is a problem.
    pub fn verify(&self, progress: impl FnMut(Checkpoint)) -> Result<Verified> {
        self.verify_from(Checkpoint::default(), progress)
    }

    /// The same, but of what lies behind the checkpoint it reads only the heads.
    ///
    /// An archive that is being written or pruned changes between its listings. So what a look finds absent is a problem
    /// only if the next look misses it too.
    pub fn verify_from(
        &self,
        mut start: Checkpoint,
        mut progress: impl FnMut(Checkpoint),
    ) -> Result<Verified> {
        let (mut absent, mut looks) = (HashSet::new(), 0);
        loop {
            let look = || {
                self.look(start, |reached| {
                    start = reached;
                    progress(reached);
                })
            };
            let verified = despite_disorder(look, |verified| &verified.windows.gaps)?;
            looks += 1;
            let absences =
                verified.problems.iter().filter(|it| matches!(it, Error::Missing { .. } | Error::Gap(_)));
            let before = std::mem::replace(&mut absent, absences.map(Error::to_string).collect());
            if absent.is_subset(&before) || looks == LOOKS_MAX {
                return Ok(verified);
            }
        }
    }

    fn look(&self, start: Checkpoint, mut progress: impl FnMut(Checkpoint)) -> Result<Verified> {
        let (mut problems, is_sound, mut reached) = (Vec::new(), std::cell::Cell::new(true), start);
        let mut reach = |pass: fn(&mut Checkpoint) -> &mut Timestamp, time| {
            if is_sound.get() && time > *pass(&mut reached) {
                *pass(&mut reached) = time;
                progress(reached);
            }
        };
        let on_problem: OnProblem = &mut |error| match error {
            error if error.is_of_access() => Err(error),
            problem => {
                is_sound.set(false);
                problems.push(problem);
                Ok(())
            }
        };
        for note in [self.notes(NoteKind::Settings)?, self.notes(NoteKind::Calendar)?].concat() {
            self.note(note).map(drop).or_else(&mut *on_problem)?;
        }
        let closed = self.last_closed()?;
        let mut parts = self.parts(Timestamp::MAX, on_problem)?;
        let mut rest = parts.split_off(parts.partition_point(|part| part.from < start.parts));
        let mut numbers = self.progress().count("checking part", 0..rest.len());
        self.keep_sound(&mut rest, on_problem, |part| {
            numbers.next();
            reach(|it| &mut it.parts, part.from);
        })?;
        parts.append(&mut rest);
        // A period is listed again whenever one of its objects has gone, and only what is new in it is then read.
        let mut sound = (Timestamp(0), HashSet::new());
        let coverage = self.survey(Timestamp(0), on_problem, |period, slices, on_problem| {
            reach(|it| &mut it.periods, period);
            if period < start.periods {
                return Ok(());
            }
            if sound.0 != period {
                sound = (period, HashSet::new());
            }
            let name = |slice: &Arc<Stored<Slice>>| {
                (slice.object.name.clone(), slice.section.start..slice.section.end)
            };
            let mut new = slices.extract_if(.., |slice| !sound.1.contains(&name(slice))).collect();
            let checked = self.keep_sound(&mut new, on_problem, |_| ());
            sound.1.extend(new.iter().map(name));
            slices.append(&mut new);
            checked
        })?;
        self.derive(&parts, &coverage, start.compared, on_problem, |time| {
            reach(|it| &mut it.compared, time)
        })?;
        let windows = self.windows_of(&parts, &coverage)?;
        problems.extend(windows.gaps.iter().cloned().map(Error::from));
        problems.extend(windows.end.iter().filter_map(|end| end.before_closing(closed)).map(Error::from));
        if problems.is_empty() && windows.restorable.is_empty() {
            problems.extend(windows.end.clone().map(Error::from));
        }
        let mut seen = HashSet::new();
        problems.retain(|problem| seen.insert(problem.to_string()));
        Ok(Verified { windows, problems })
    }

    pub(crate) fn keep_sound<T>(
        &self,
        all: &mut Vec<Arc<Stored<T>>>,
        on_problem: OnProblem,
        mut on_begin: impl FnMut(&T),
    ) -> Result<()> {
        let open = |it: Arc<Stored<T>>| (it.section.bytes(), (self.read_all(&it.object, it.section), it));
        for (reader, stored) in ahead(std::mem::take(all).into_iter().map(open)) {
            on_begin(&stored);
            reader.check().map(|()| all.push(stored)).or_else(&mut *on_problem)?;
        }
        Ok(())
    }

    /// Compares each part with those before it. The result means nothing after any problem but a difference.
    ///
    /// Parts that end before `compared` are taken to follow, and `on_compared` is told as that time rises.
    pub(crate) fn derive(
        &self,
        parts: &[Arc<Stored<Part>>],
        coverage: &Coverage,
        compared: Timestamp,
        on_problem: OnProblem,
        mut on_compared: impl FnMut(Timestamp),
    ) -> Result<Lineage> {
        let (mut lasts, mut lineage) = (RangeMap::<Cell, Last>::new(), Lineage::default());
        // The comparisons of a round share no cell, so one pass over the slices serves them all.
        let mut rounds = Vec::<Vec<_>>::new();
        for (index, part) in parts.iter().enumerate() {
            let (writer, mut next) = (part.object.origin.writer, Vec::new());
            for (cells, last) in divide(&lasts, &part.cells) {
                let mut note = |step| lineage.push(cells.clone(), index, writer, step);
                let Some(&Last { index: older, round }) = last else {
                    note(Step::First);
                    next.push((cells, Last { index, round: 0 }));
                    continue;
                };
                let older = &parts[older];
                let basis = Basis { part: older.clone(), cells: cells.clone(), at: older.to.max(part.to) };
                if older.resumed != part.resumed || coverage.gap(&basis.region(), part.resumed).is_some() {
                    note(Step::AfterGap);
                    next.push((cells, Last { index, round }));
                    continue;
                }
                rounds.resize_with(rounds.len().max(round + 1), Vec::new);
                let link = note(Step::Follows);
                rounds[round].extend((part.to >= compared).then_some((basis, (part, link))));
                next.push((cells, Last { index, round: round + 1 }));
            }
            lasts.extend(next);
        }
        while let Some(first) = rounds.iter().flatten().map(|(_, (newer, _))| newer.to).min() {
            on_compared(first);
            let mut round = rounds.remove(0);
            round.sort_by(|a, b| a.0.cells.start.cmp(&b.0.cells.start));
            let (bases, newer): (Vec<_>, Vec<_>) = round.into_iter().unzip();
            let compared = despite_deletions(|| self.overlay(&bases)).and_then(|mut overlay| {
                let pairs = self.progress().count("comparing part", bases.iter().zip(newer));
                pairs
                    .map(|(older, (newer, link))| {
                        Ok(self.compare(older, newer, &mut overlay)?.map(|it| (link, it)))
                    })
                    .collect::<Result<Vec<_>>>()
            });
            match compared {
                Ok(differences) => {
                    for (link, difference) in differences.into_iter().flatten() {
                        lineage.note_difference(link);
                        on_problem(difference)?;
                    }
                }
                Err(error) => on_problem(error)?,
            }
        }
        Ok(lineage)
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
        (Cell::Value(_), [Some(only), None] | [None, Some(only)]) => only.expiry.time() < horizon,
        (Cell::Value(_), _) | (_, [None, None]) => rows[0] == rows[1],
        (Cell::Outcome(_), [Some(a), Some(b)]) => a.value == b.value,
        // No log records that an outcome has expired.
        (Cell::Outcome(id), _) => id.uuid.time() < horizon,
    }
}
