//! How far the history of some keys is known, across generations.
//!
//! Floors speak only of open generations. That is enough between replicas that have all the retired ones, but not to
//! compare one of them with a straggler whose rows stopped at a generation that is long gone.

use serde::{Deserialize, Serialize};
use tessera_map::{Generation, Range};
use tessera_model::{GenerationId, Span};

use crate::attempt::ShareId;
use crate::floor::Floors;

/// It says nothing of keys that are in no segment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Frontier(Vec<Segment>);

/// On these keys: all of the generations before `oldest`, and what the floors cover of the others.
/// The generations of one key have rising ids.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Segment {
    span: Span,
    oldest: GenerationId,
    floors: Floors,
}

impl Segment {
    fn new(closing: Option<&Generation>, current: &Generation, known: &Floors) -> Self {
        let span = closing.unwrap_or(current).span.intersect(&current.span);
        let oldest = closing.filter(|closing| !known.of(closing.id).is_complete()).unwrap_or(current).id;
        let mut floors = Floors::default();
        [oldest, current.id].into_iter().for_each(|id| floors.raise(id, known.of(id)));
        Self { span, oldest, floors }
    }

    /// On the keys that the two share.
    fn includes(&self, other: &Segment) -> bool {
        self.oldest >= other.oldest
            && other.floors.iter().all(|(id, floor)| *id < self.oldest || self.floors.of(*id).includes(floor))
    }
}

impl Frontier {
    /// All that the range has retired, and these floors of its open generations.
    pub fn of(range: &Range, floors: &Floors) -> Self {
        let closing = || range.closing.iter().map(Some).chain(range.closing.is_empty().then_some(None));
        let segments = |current| closing().map(move |closing| Segment::new(closing, current, floors));
        Self(range.current.iter().flat_map(segments).collect())
    }

    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.0.iter().map(|segment| &segment.span)
    }

    /// Those of the generations that were open on each span.
    pub fn floors(&self) -> impl Iterator<Item = (&Span, &Floors)> {
        self.0.iter().map(|segment| (&segment.span, &segment.floors))
    }

    /// As [`Floors::lift`].
    pub fn lift(&mut self, test: impl Fn(ShareId) -> bool) {
        self.0.iter_mut().for_each(|segment| segment.floors.lift(&test));
    }

    /// The parts of the span of which it says nothing.
    pub fn gaps(&self, span: &Span) -> Vec<Span> {
        let without = |rest: Vec<Span>, known| rest.iter().flat_map(|span| span.without(known)).collect();
        self.spans().fold(vec![span.clone()], without)
    }

    pub fn within(&self, span: &Span) -> Self {
        let cut = |segment: &Segment| Segment { span: segment.span.intersect(span), ..segment.clone() };
        Self(self.0.iter().filter(|segment| segment.span.overlaps(span)).map(cut).collect())
    }

    /// What it has that the other lacks, in whole segments.
    pub fn beyond(&self, other: &Self) -> Self {
        let is_known = |ours: &&Segment| {
            let mut theirs = other.0.iter().filter(|theirs| theirs.span.overlaps(&ours.span));
            theirs.all(|theirs| theirs.includes(ours)) && other.gaps(&ours.span).is_empty()
        };
        Self(self.0.iter().filter(|ours| !is_known(ours)).cloned().collect())
    }

    /// Whether it has all that the other has of the span.
    pub fn includes(&self, other: &Self, span: &Span) -> bool {
        other.within(span).beyond(self).0.is_empty()
    }

    /// If segments then overlap, only a frontier that includes each of them includes this one.
    pub fn join(&mut self, other: Self) {
        let is_within = |one: &Segment, other: &Segment| {
            other.includes(one) && one.span.without(&other.span).count() == 0
        };
        for new in other.0 {
            if !self.0.iter().any(|old| is_within(&new, old)) {
                self.0.retain(|old| !is_within(old, &new));
                self.0.push(new);
            }
        }
    }

    /// Whether it lacks some of a generation that the range has retired.
    pub fn predates(&self, range: &Range) -> bool {
        self.0.iter().any(|segment| range.generation(segment.oldest).is_none())
    }
}

#[cfg(test)]
pub mod tests {
    use tessera_model::{Key, Timestamp};

    use super::*;
    use crate::floor::Floor;

    fn span(start: &str, end: &str) -> Span {
        Span { start: Key::new(start), end: Key::new(end) }
    }

    pub fn frontier(span: Span, generation: u64, bound: u64) -> Frontier {
        let (oldest, mut floors) = (GenerationId(generation), Floors::default());
        floors.raise(oldest, &Floor { bound: Timestamp(bound), except: vec![] });
        Frontier(vec![Segment { span, oldest, floors }])
    }

    #[test]
    fn a_later_generation_includes_an_earlier_one_whatever_their_floors() {
        let all = span("a", "z");
        let [low, high, later] =
            [(1, 10), (1, 20), (2, 0)].map(|(id, bound)| frontier(all.clone(), id, bound));
        assert!(high.includes(&low, &all) && later.includes(&high, &all));
        assert!(!low.includes(&high, &all) && !high.includes(&later, &all));
    }

    #[test]
    fn each_key_is_compared_by_itself_and_one_that_is_unknown_includes_nothing() {
        let needed = frontier(span("a", "z"), 5, 10);
        let mut rows = frontier(span("a", "m"), 7, 0);
        rows.join(frontier(span("m", "t"), 3, 99));
        assert!(rows.includes(&needed, &span("b", "m")));
        assert!(!rows.includes(&needed, &span("b", "n")) && !rows.includes(&needed, &span("u", "v")));
    }
}
