//! What a restore asks: where ranges could end, and what the cut of each range reads.

use std::collections::BTreeSet;
use std::thread;

use serde::{Deserialize, Serialize};
use tessera_model::{Key, Span, Timestamp};
use xxhash_rust::xxh3::xxh3_64;

use super::overlay::Basis;
use super::sort::Sorter;
use super::tiling::Piece;
use crate::error::{despite_deletions, require};
use crate::region::span_of;
use crate::{Archive, Cut, Error, Note, NoteKind, Region, Result, cells_of, format};

/// Notes that are stored at once.
const PUTS_MAX: usize = 16;

/// All that a cut reads. It is stored.
#[derive(Serialize, Deserialize)]
struct Plan {
    bases: Vec<Basis>,
    pieces: Vec<Piece>,
}

/// The cut of one span.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Planned {
    pub note: Note,
    /// Of the span, the time and the parts. Unlike the note, it stays the same when slices are joined.
    pub fingerprint: u64,
    /// As [`Cut::horizon`].
    pub horizon: Timestamp,
}

impl Archive {
    /// The keys that the cut takes from each part of its base, with that part's stored size. Ranges can be cut by these.
    pub fn sizes(&self, at: Timestamp) -> Result<Vec<(Span, u64)>> {
        let bases = self.bases(&cells_of(&Span::data()), at)?;
        Ok(bases.iter().map(|basis| (span_of(&basis.cells), basis.part.object.bytes)).collect())
    }

    /// Keys at which the cluster's ranges began just before that time, or when its base was written. An import has none.
    /// Slices alone would not do, since a node ships neighbouring ranges as one.
    pub fn range_starts(&self, at: Timestamp) -> Result<BTreeSet<Key>> {
        let before = Timestamp(at.0.saturating_sub(1));
        let slices = self.slices(self.list_slices(before)?, &mut Err)?;
        let regions = slices.iter().map(|slice| &slice.region).filter(|it| it.times.contains(&before));
        let mut starts = BTreeSet::from_iter(regions.map(|region| region.span.start.clone()));
        for Basis { cells, .. } in self.bases(&cells_of(&Span::data())[1..], at)?.into_iter().skip(1) {
            let [_, outcomes] = cells_of(&span_of(&cells));
            starts.extend((outcomes.start == cells.start).then(|| cells.start.key().clone()));
        }
        Ok(starts)
    }

    /// Fails where a [`plan`](Self::plan) would, but stores nothing.
    pub fn confirm(&self, spans: &[Span], at: Timestamp) -> Result<()> {
        let confirm = || despite_deletions(|| self.each_piece(&self.bases_of_spans(spans, at)?, |_| Ok(())));
        self.check_label()?;
        match confirm() {
            // Objects may have been joined or pruned since they were listed.
            Err(Error::Gap(_)) => confirm(),
            confirmed => confirmed,
        }
    }

    fn bases_of_spans(&self, spans: &[Span], at: Timestamp) -> Result<Vec<Basis>> {
        let mut cells: Vec<_> = spans.iter().flat_map(cells_of).collect();
        cells.sort_by(|a, b| a.start.cmp(&b.start));
        self.bases(&cells, at)
    }

    /// Tiles the archive once, and stores a note for each span that names what its cut reads.
    /// Hundreds of nodes can then each take their own cut without listing anything.
    pub fn plan(&self, spans: &[Span], at: Timestamp) -> Result<Vec<Planned>> {
        let is_sorted = spans.is_sorted_by(|a, b| a.end <= b.start) && !spans.iter().any(Span::is_empty);
        require(is_sorted, "a plan's spans must be in order, and neither overlap nor be empty")?;
        let bases = self.bases_of_spans(spans, at)?;
        let mut plans: Vec<_> =
            spans.iter().map(|_| Plan { bases: Vec::new(), pieces: Vec::new() }).collect();
        for basis in &bases {
            plans[spans.partition_point(|span| span.end <= *basis.cells.start.key())]
                .bases
                .push(basis.clone());
        }
        self.each_piece(&bases, |pieces| {
            for Piece { slice, region } in pieces {
                let first = spans.partition_point(|span| span.end <= region.span.start);
                for index in first..spans.partition_point(|span| span.start < region.span.end) {
                    let region =
                        Region { span: spans[index].intersect(&region.span), times: region.times.clone() };
                    plans[index].pieces.push(Piece { slice: slice.clone(), region });
                }
            }
            Ok(())
        })?;
        let least = self.fences()?.horizon(at);
        let store = |plan: &Plan| {
            Ok(Planned {
                note: self.put_note(NoteKind::Plan, at.0, &format::encode(plan))?,
                fingerprint: xxh3_64(&format::encode(&plan.bases)),
                horizon: plan.bases.iter().map(|basis| basis.part.horizon).fold(least, Ord::max),
            })
        };
        thread::scope(|scope| {
            let shares = plans.chunks(plans.len() / PUTS_MAX + 1);
            let threads = Vec::from_iter(
                shares.map(|plans| scope.spawn(|| plans.iter().map(store).collect::<Result<Vec<_>>>())),
            );
            let stored = threads.into_iter().map(|thread| thread.join().expect("storing does not panic"));
            Ok(stored.collect::<Result<Vec<_>>>()?.concat())
        })
    }

    /// The latest horizon that a [`plan`](Self::plan) of all keys would give. It stores nothing.
    pub fn horizon(&self, at: Timestamp) -> Result<Timestamp> {
        let bases = self.bases_of_spans(&[Span::data()], at)?;
        Ok(bases.iter().map(|basis| basis.part.horizon).fold(self.fences()?.horizon(at), Ord::max))
    }

    /// The cut that one note of a [`plan`](Self::plan) describes.
    pub fn planned_cut(&self, note: Note) -> Result<Cut> {
        require(note.kind == NoteKind::Plan, "the note must be a plan")?;
        let Plan { bases, pieces } = format::decode(&self.bucket, &note.name(), &self.note(note)?)?;
        let mut sorter = Sorter::new(self.options.clone());
        self.gather(&bases, &pieces, &mut sorter)?;
        Ok(Cut::new(self, sorter.finish()?, bases))
    }
}
