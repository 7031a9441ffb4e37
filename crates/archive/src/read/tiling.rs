//! Picks pieces of slices that cover a region once, and makes sure that all other slices there say the same.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};
use tessera_model::Span;

use super::section::{Pace, SectionReader, Wanted, ahead};
use crate::format::block::Digest;
use crate::format::head::{Object, Origin, Slice, Stored};
use crate::region::divide;
use crate::{Archive, Error, Region, Result};

/// Some or all of a slice.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub slice: Arc<Stored<Slice>>,
    pub region: Region,
}

impl Piece {
    pub fn of(slice: &Arc<Stored<Slice>>, within: &Region) -> Option<Self> {
        let region = slice.region.intersect(within);
        (!region.is_empty()).then(|| Self { slice: slice.clone(), region })
    }
}

/// Pieces that follow each other in time, and together repeat one that was picked.
struct Repeat {
    picked: Piece,
    others: Vec<Piece>,
}

/// Long slices are picked first, since they take the fewest requests.
fn pick(mut candidates: Vec<Piece>) -> (Vec<Piece>, Vec<Repeat>) {
    candidates.sort_by_key(|Piece { region: Region { times, .. }, slice }| {
        (Reverse(times.end.0 - times.start.0), slice.section.bytes())
    });
    let edges: BTreeSet<_> =
        candidates.iter().flat_map(|it| [&it.region.span.start, &it.region.span.end]).collect();
    let edges = Vec::from_iter(edges);
    // For the keys between two edges, which candidate was picked for each time.
    let mut strips = vec![RangeMap::new(); edges.len()];
    let (mut picked, mut repeated) = (Vec::new(), Vec::new());
    for (index, Piece { slice, region }) in candidates.iter().enumerate() {
        let [first, end] =
            [&region.span.start, &region.span.end].map(|key| edges.partition_point(|it| *it < key));
        let mut found = BTreeMap::<_, RangeSet<usize>>::new();
        for (strip, owners) in (first..).zip(&mut strips[first..end]) {
            let stretches =
                divide(owners, &region.times).into_iter().map(|(times, owner)| (times, owner.copied()));
            for (times, owner) in stretches.collect::<Vec<_>>() {
                found.entry((owner, times.start, times.end)).or_default().insert(strip..strip + 1);
                owners.insert(times, owner.unwrap_or(index));
            }
        }
        for ((owner, from, to), strips) in found {
            for strips in strips {
                let span = Span { start: edges[strips.start].clone(), end: edges[strips.end].clone() };
                let piece = Piece { slice: slice.clone(), region: Region { span, times: from..to } };
                match owner {
                    None => picked.push(piece),
                    Some(owner) => repeated.push(((owner, strips.start, strips.end), piece)),
                }
            }
        }
    }

    repeated.sort_by_key(|(_, piece)| piece.region.times.start);
    let (mut repeats, mut by_end) = (Vec::new(), BTreeMap::new());
    for (place, piece) in repeated {
        let index = by_end.remove(&(place, piece.region.times.start)).unwrap_or_else(|| {
            let picked = Piece { slice: candidates[place.0].slice.clone(), region: piece.region.clone() };
            repeats.push(Repeat { picked, others: Vec::new() });
            repeats.len() - 1
        });
        by_end.insert((place, piece.region.times.end), index);
        repeats[index].picked.region.times.end = piece.region.times.end;
        repeats[index].others.push(piece);
    }
    (picked, repeats)
}

impl Archive {
    /// Pieces that cover as much of the region as these slices do, in the order of their starts.
    pub(crate) fn tile(&self, slices: &[Arc<Stored<Slice>>], region: &Region) -> Result<Vec<Piece>> {
        let (mut picked, repeats) =
            pick(self.without_replaced(slices.iter().filter_map(|slice| Piece::of(slice, region)).collect()));
        let mut ours = self.digests(repeats.iter().map(|repeat| &repeat.picked));
        let mut theirs = self.digests(repeats.iter().flat_map(|repeat| &repeat.others));
        for repeat @ Repeat { picked, others } in &repeats {
            let agrees = sum(ours.by_ref().take(1))? == sum(theirs.by_ref().take(others.len()))?;
            if !agrees || others.iter().any(|other| other.slice.resumed != picked.slice.resumed) {
                return Err(self.blame(repeat)?);
            }
        }
        picked.sort_by_key(|piece| piece.region.times.start);
        Ok(picked)
    }

    /// Names the first of the repeats that differs.
    fn blame(&self, Repeat { picked, others }: &Repeat) -> Result<Error> {
        let mut culprit = &others[0];
        for other in others {
            let ours = Piece { slice: picked.slice.clone(), region: other.region.clone() };
            let digests = self.digests([&ours, other].into_iter()).collect::<Result<Vec<_>>>()?;
            if digests[0] != digests[1] || other.slice.resumed != picked.slice.resumed {
                culprit = other;
                break;
            }
        }
        let objects = [picked, culprit].map(|piece| self.describe(&piece.slice.object));
        Ok(Error::SlicesDiffer { objects, region: Box::new(culprit.region.clone()) })
    }

    /// A whole slice's digest is in its head, so only the others are read.
    fn digests<'a>(&self, pieces: impl Iterator<Item = &'a Piece>) -> impl Iterator<Item = Result<u128>> {
        let readers = pieces.map(|piece| {
            let reader = (piece.region != piece.slice.region).then(|| self.read_piece(piece, Pace::SLICE));
            (piece.slice.section.bytes(), (piece.slice.digest, reader))
        });
        ahead(readers).map(|(whole, reader)| {
            let (Some(reader), mut digest) = (reader, Digest::default()) else { return Ok(whole) };
            reader.for_each(|write| {
                digest.add(write);
                Ok(())
            })?;
            Ok(digest.sum)
        })
    }

    pub(crate) fn read_piece(&self, Piece { slice, region }: &Piece, pace: Pace) -> SectionReader {
        self.read(&slice.object, slice.section, Wanted::Region(region.clone()), pace)
    }

    pub(crate) fn describe(&self, object: &Object) -> String {
        let Origin { writer, epoch, map_hash } = object.origin;
        format!("{} (node {writer}, epoch {epoch}, map {map_hash:016x})", self.bucket.url_of(&object.name))
    }
}

fn sum(mut digests: impl Iterator<Item = Result<u128>>) -> Result<u128> {
    digests.try_fold(0, |sum: u128, digest| Ok(sum.wrapping_add(digest?)))
}
