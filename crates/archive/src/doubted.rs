//! Slices that a node has set aside, because a removed node may have forged their writes.
//!
//! No reader looks at them. Most only repeat times that other nodes have shipped, and are deleted. Those that would fill a gap
//! stay until an operator accepts or discards them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rangemap::RangeMap;
use tessera_model::{NodeId, Timestamp};

use crate::format::head::{Slice, Stored};
use crate::format::name;
use crate::prune::by_object;
use crate::read::feed::Stretch;
use crate::read::section::Pace;
use crate::read::tiling::Piece;
use crate::region::Coverage;
use crate::{Archive, Pruned, Region, Result, Transaction};

/// What the archive had of those at one moment.
pub struct Doubted {
    archive: Archive,
    slices: Vec<Arc<Stored<Slice>>>,
    /// What the archive lacks of their times, and of later ones.
    wanted: Vec<Region>,
}

/// A gap that has doubted slices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DoubtedGap {
    pub region: Region,
    pub writers: BTreeSet<NodeId>,
    /// They cover all of it.
    pub is_whole: bool,
}

fn touches(slices: &[Arc<Stored<Slice>>], region: &Region) -> bool {
    slices.iter().any(|slice| Piece::of(slice, region).is_some())
}

impl Archive {
    /// It takes one request if there are none.
    pub fn doubted(&self) -> Result<Doubted> {
        let slices = self.slices(self.wait(self.bucket.list(name::DOUBTED, "0"))?, &mut Err)?;
        let wanted = match slices.iter().map(|slice| slice.region.times.start).min() {
            Some(oldest) => self.wants_from(oldest.max(self.first_base()?))?,
            None => Vec::new(),
        };
        Ok(Doubted { archive: self.clone(), slices, wanted })
    }

    /// Only lists them.
    pub fn doubted_objects(&self) -> Result<Vec<String>> {
        Ok(self.wait(self.bucket.list(name::DOUBTED, "0"))?.into_iter().map(|object| object.name).collect())
    }

    /// Each log begins at its own time, and no reader needs those before this.
    fn first_base(&self) -> Result<Timestamp> {
        let parts = self.parts(Timestamp::MAX, &mut Err)?;
        let oldest = RangeMap::from_iter(parts.iter().rev().map(|part| (part.cells.clone(), part.from)));
        Ok(oldest.iter().map(|(_, &from)| from).min().unwrap_or_default())
    }
}

impl Doubted {
    pub fn is_empty(&self) -> bool {
        self.slices.is_empty()
    }

    /// Times after the archive's last slices are no gap. A forged slice may claim any of them, and the true one has yet to come.
    fn gap_regions(&self) -> impl Iterator<Item = &Region> {
        self.wanted.iter().filter(|region| region.times.end < Timestamp::MAX && touches(&self.slices, region))
    }

    pub(crate) fn lie_in(&self, gap: &Region) -> bool {
        self.gap_regions().any(|region| touches(&self.slices, &region.intersect(gap)))
    }

    /// Oldest first.
    pub fn gaps(&self) -> Vec<DoubtedGap> {
        let gap = |region: &Region| {
            let (mut coverage, mut writers) = (Coverage::default(), BTreeSet::new());
            for piece in self.slices.iter().filter_map(|slice| Piece::of(slice, region)) {
                coverage.add(&piece.region, Timestamp(0));
                writers.insert(piece.slice.object.origin.writer);
            }
            DoubtedGap { region: region.clone(), writers, is_whole: coverage.breaks(region).is_empty() }
        };
        self.gap_regions().map(gap).collect()
    }

    /// In the order of their starts. It fails if two nodes have set aside different writes.
    fn pieces(&self) -> Result<Vec<Piece>> {
        let mut pieces = Vec::new();
        for region in self.gap_regions() {
            pieces.extend(self.archive.tile(&self.slices, region)?);
        }
        pieces.sort_by_key(|piece| piece.region.times.start);
        Ok(pieces)
    }

    /// What [`accept`](Self::accept) would add, in the order of versions. A transaction lacks its writes to keys outside the gaps.
    pub fn transactions(&self) -> Result<impl Iterator<Item = Result<Transaction>>> {
        let mut stretch = Stretch::of(&self.archive, self.pieces()?, Timestamp::MAX);
        Ok(std::iter::from_fn(move || stretch.next(self.archive.cluster()).transpose()))
    }

    /// Stores what lies within the gaps as ordinary slices, and so replaces nothing. It can be stopped and called again.
    pub fn accept(self) -> Result<()> {
        let (archive, mut by_source) = (&self.archive, BTreeMap::<_, Vec<_>>::new());
        for piece in self.pieces()? {
            by_source.entry(piece.slice.object.name.clone()).or_default().push(piece);
        }
        for pieces in by_source.into_values() {
            let (origin, period) =
                (pieces[0].slice.object.origin, archive.period_of(pieces[0].region.times.start));
            let archive = archive.writing(pieces[0].slice.object.format);
            let is_idle = pieces.iter().any(|piece| piece.region.times.end > period.end);
            let mut object = if is_idle { archive.idle_writer(origin) } else { archive.slice_writer(origin) };
            for piece in pieces {
                let mut reader = archive.read_piece(&piece, Pace::SLICE);
                let writes: Result<Vec<_>> = std::iter::from_fn(|| reader.next().transpose()).collect();
                object.add(piece.region, piece.slice.resumed, writes?)?;
            }
            archive.put(&mut object.finish()?)?;
        }
        archive.doubted()?.delete_needless(&mut Pruned::default())
    }

    /// Deletes the objects that reach into the gaps.
    pub fn discard(self) -> Result<()> {
        let in_gaps = by_object(&self.slices).filter(|all| self.gap_regions().any(|gap| touches(all, gap)));
        self.archive.delete(in_gaps.map(|all| &*all[0].object), &mut Pruned::default())
    }

    /// Deletes the objects that have nothing which the archive lacks.
    pub fn delete_needless(&self, pruned: &mut Pruned) -> Result<()> {
        let needless = by_object(&self.slices).filter(|all| !self.wanted.iter().any(|it| touches(all, it)));
        self.archive.delete(needless.map(|all| &*all[0].object), pruned)
    }
}
