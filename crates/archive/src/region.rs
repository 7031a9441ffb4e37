//! The plane of keys and time, and how much of it some slices cover.

use std::fmt;
use std::ops::Range;

use rangemap::{RangeMap, RangeSet};
use serde::{Deserialize, Serialize};
use tessera_model::{Cell, Key, RequestId, Span, Timestamp, Uuid};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub span: Span,
    pub times: Range<Timestamp>,
}

impl Region {
    pub(crate) fn all_keys(times: Range<Timestamp>) -> Self {
        Self { span: Span::data(), times }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.span.is_empty() || self.times.is_empty()
    }

    pub(crate) fn intersect(&self, other: &Self) -> Self {
        Self { span: self.span.intersect(&other.span), times: intersect(&self.times, &other.times) }
    }

    /// The two must overlap.
    pub(crate) fn without(&self, other: &Self) -> impl Iterator<Item = Self> + use<> {
        let (Self { span, times }, both) = (self.clone(), self.intersect(other));
        let sides = [
            Self { span: Span { end: both.span.start.clone(), ..span.clone() }, times: times.clone() },
            Self { span: Span { start: both.span.end.clone(), ..span }, times: times.clone() },
            Self { span: both.span.clone(), times: times.start..both.times.start },
            Self { span: both.span, times: both.times.end..times.end },
        ];
        sides.into_iter().filter(|side| !side.is_empty())
    }

    /// For a message to someone who may not read all keys. A base's parts begin at whichever rows come next.
    pub fn hide_keys(&mut self) {
        self.span = Span { start: Key::default(), end: Key::default() };
    }
}

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { span, times } = self;
        match span.is_empty() {
            true => f.write_str("some keys ")?,
            false => write!(f, "the keys from {:?} to {:?} ", span.start, span.end)?,
        }
        match times.end {
            Timestamp::MAX => write!(f, "from {} on", times.start),
            end if end == times.start => write!(f, "at {end}"),
            end => write!(f, "between {} and {end}", times.start),
        }
    }
}

/// What no reader can pass.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    pub region: Region,
    pub kind: GapKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GapKind {
    NoBase,
    NoSlices,
    /// An operator resumed the range, which has had this mark since. It may have lost writes that the archive has.
    Resumed(Timestamp),
}

impl fmt::Display for Gap {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let region = &self.region;
        match self.kind {
            GapKind::NoBase => write!(f, "the archive has no base of {region}"),
            GapKind::NoSlices => write!(f, "the archive lacks the writes to {region}"),
            GapKind::Resumed(mark) => {
                write!(f, "{region} were resumed (mark {mark}), and may have lost writes")
            }
        }
    }
}

/// The cells of a span's values, and those of its outcomes. A base of the span has parts for both.
pub fn cells_of(span: &Span) -> [Range<Cell>; 2] {
    let first_outcome = |home: &Key| Cell::Outcome(RequestId { home: home.clone(), uuid: Uuid([0; 16]) });
    let values = Cell::Value(span.start.clone())..Cell::Value(span.end.clone());
    [values, first_outcome(&span.start)..first_outcome(&span.end)]
}

/// The least span that has all these cells, which are of one kind.
pub(crate) fn span_of(cells: &Range<Cell>) -> Span {
    let end = match &cells.end {
        Cell::Outcome(id) if id.uuid.0 != [0; 16] => Key::new([&*id.home, &[0]].concat()),
        end => end.key().clone(),
    };
    Span { start: cells.start.key().clone(), end }
}

pub(crate) fn keys_of(span: &Span) -> Range<Key> {
    span.start.clone()..span.end.clone()
}

pub(crate) fn intersect<T: Ord + Clone>(a: &Range<T>, b: &Range<T>) -> Range<T> {
    (&a.start).max(&b.start).clone()..(&a.end).min(&b.end).clone()
}

/// All of a range in order, cut wherever the map's value changes.
pub(crate) fn divide<'a, K, V>(map: &'a RangeMap<K, V>, range: &Range<K>) -> Vec<(Range<K>, Option<&'a V>)>
where
    K: Ord + Clone,
    V: Eq + Clone,
{
    let known = map.overlapping(range.clone()).map(|(known, value)| (intersect(known, range), Some(value)));
    let mut all: Vec<_> = known.chain(map.gaps(range).map(|gap| (gap, None))).collect();
    all.retain(|(range, _)| !range.is_empty());
    all.sort_by(|a, b| a.0.start.cmp(&b.0.start));
    all
}

/// The times that some keys' slices cover, each with its resumption mark.
pub(crate) type Marks = RangeMap<Timestamp, Timestamp>;

/// A union of regions. Neighbours join, so its size goes by the gaps, and not by the slices.
#[derive(Clone, Default)]
pub(crate) struct Coverage(RangeMap<Key, Marks>);

impl Coverage {
    pub fn add(&mut self, region: &Region, resumed: Timestamp) {
        if region.is_empty() {
            return;
        }
        for (span, mut marks) in self.strips(&region.span) {
            marks.insert(region.times.clone(), resumed);
            self.0.insert(span.start..span.end, marks);
        }
    }

    /// All of the span, in strips whose keys are covered alike.
    pub fn strips(&self, span: &Span) -> Vec<(Span, Marks)> {
        let strips = divide(&self.0, &keys_of(span)).into_iter();
        strips
            .map(|(Range { start, end }, marks)| (Span { start, end }, marks.cloned().unwrap_or_default()))
            .collect()
    }

    pub fn touches(&self, region: &Region) -> bool {
        self.0.overlapping(keys_of(&region.span)).any(|(_, marks)| marks.overlaps(&region.times))
    }

    /// The earliest place in the region that is not covered under this mark.
    pub fn gap(&self, region: &Region, resumed: Timestamp) -> Option<Gap> {
        let gaps = self.strips(&region.span).into_iter().filter_map(|(span, marks)| {
            let (times, mark) =
                divide(&marks, &region.times).into_iter().find(|it| it.1 != Some(&resumed))?;
            Some(Gap::of(span, times, mark.copied()))
        });
        gaps.min_by_key(|gap| gap.region.times.start)
    }

    /// The earliest of the region's times at which all its keys are covered.
    pub fn first_whole(&self, region: &Region) -> Option<Timestamp> {
        let gaps = self.breaks(region).into_iter().filter(|gap| gap.kind == GapKind::NoSlices);
        RangeSet::from_iter(gaps.map(|gap| gap.region.times)).gaps(&region.times).next().map(|it| it.start)
    }

    /// Wherever the region is not covered, or a mark changes in it.
    pub fn breaks(&self, region: &Region) -> Vec<Gap> {
        let mut gaps = Vec::new();
        for (span, marks) in self.strips(&region.span) {
            for (times, mark) in divide(&marks, &region.times) {
                let before = times.start.0.checked_sub(1).and_then(|time| marks.get(&Timestamp(time)));
                if mark.is_none() || before.is_some() && before != mark {
                    gaps.push(Gap::of(span.clone(), times, mark.copied()));
                }
            }
        }
        gaps
    }
}

impl Gap {
    fn of(span: Span, times: Range<Timestamp>, mark: Option<Timestamp>) -> Self {
        let times = if mark.is_some() { times.start..times.start } else { times };
        Self { region: Region { span, times }, kind: mark.map_or(GapKind::NoSlices, GapKind::Resumed) }
    }
}
