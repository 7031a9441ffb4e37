//! The keys and times for which a log is whole.
//!
//! The first mark of a span says that no earlier write has reached its `unwritten`, so the log has all from there on.
//! Each mark says up to when they have all come. That lasts until the span's rows change in a way that no write shows.
//! A copy is such a change, but it may leave some times intact for which no mark has come yet.
//! What the log was whole for when its span was voided is *doubted* from then on.

use std::ops::Range;

use rangemap::RangeMap;
use serde::{Deserialize, Serialize};
use tessera_model::{Key, Span, Timestamp};
use tessera_protocol::backup::{Mark, Region, Regions};

#[derive(Clone, Serialize, Deserialize)]
pub enum Note {
    Mark(Mark),
    /// The span was cleared or replaced by a copy, or some of its writes were left out.
    Break(Span),
    /// All that was logged of the span so far may be false.
    Void(Span),
    /// A break for the times from this one on. The copy has brought no earlier write. Since version 9.
    Copy(Span, Timestamp),
}

impl Note {
    pub fn span(&self) -> &Span {
        let (Self::Mark(Mark { span, .. }) | Self::Break(span) | Self::Void(span) | Self::Copy(span, _)) =
            self;
        span
    }

    /// Adds it to the notes before it. Of a span's marks in a row, only the first and the last count.
    pub fn add_to(self, notes: &mut Vec<Note>) {
        let mut earlier = notes.iter_mut().rev().filter(|note| note.span().overlaps(self.span()));
        if let (Self::Mark(next), Some(Self::Mark(last)), Some(Self::Mark(first))) =
            (&self, earlier.next(), earlier.next())
            && [&*first, &*last].iter().all(|mark| (&mark.span, mark.resumed) == (&next.span, next.resumed))
        {
            last.resolved = last.resolved.max(next.resolved);
        } else {
            notes.push(self);
        }
    }
}

/// What the log was whole for, of a span, when that had a break. Its other writes so far may come again, as when the node gets
/// a range back from a replica that lags.
pub struct Break {
    pub span: Span,
    pub whole: Regions,
}

/// Which of a log's times to read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Trusted,
    Doubted,
}

#[derive(Default)]
pub struct Coverage {
    /// Where further marks may add later times.
    open: RangeMap<Key, Range<Timestamp>>,
    closed: Regions,
    /// Times from before a copy, which further marks may still close.
    awaited: Regions,
    pub doubted: Regions,
}

impl Coverage {
    pub fn of<'a>(notes: impl Iterator<Item = &'a Note>) -> Self {
        let mut coverage = Self::default();
        notes.for_each(|note| coverage.add(note));
        coverage
    }

    /// One for each [`Note::Break`].
    pub fn breaks<'a>(notes: impl Iterator<Item = &'a Note>, kind: Kind) -> Vec<Break> {
        let (mut coverage, mut breaks) = (Self::default(), Vec::new());
        for note in notes {
            coverage.add(note);
            match note {
                Note::Break(span) => {
                    let doubted = coverage.doubted.within(span).filter(|_| kind == Kind::Doubted);
                    let whole = coverage.closed.within(span).chain(doubted).collect();
                    breaks.push(Break { span: span.clone(), whole });
                }
                Note::Void(span) if kind == Kind::Trusted => {
                    breaks.iter_mut().for_each(|it| it.whole = it.whole.without(&all_times(span)))
                }
                Note::Void(_) | Note::Mark(_) | Note::Copy(..) => {}
            }
        }
        breaks
    }

    fn add(&mut self, note: &Note) {
        let (span, keys) = (note.span(), note.span().keys());
        let clip =
            |(keys, times): (&Range<Key>, &Range<_>)| (span.intersect(&keys.clone().into()), times.clone());
        for (span, times) in Vec::from_iter(self.open.overlapping(&keys).map(clip)) {
            match note {
                // A range that was resumed may have lost writes that are archived, so no log covers that moment.
                Note::Mark(mark) if mark.resumed < times.end => {
                    self.open.insert(span.keys(), times.start..times.end.max(mark.resolved))
                }
                Note::Mark(_) | Note::Break(_) | Note::Void(_) | Note::Copy(..) => {
                    self.open.remove(span.keys());
                    if let Note::Copy(_, until) = note {
                        self.awaited
                            .add(&Region { span: span.clone(), times: times.start.max(times.end)..*until });
                    }
                    self.closed.add(&Region { span, times });
                }
            }
        }
        if !self.awaited.is_empty() {
            self.settle_awaited(note);
        }
        if let Note::Void(span) = note {
            self.closed.within(span).for_each(|region| self.doubted.add(&region));
            self.closed = self.closed.without(&all_times(span));
        } else if let Note::Mark(mark) = note {
            for keys in Vec::from_iter(self.open.gaps(&keys)) {
                self.open.insert(keys, mark.unwritten.max(mark.resumed.next())..mark.resolved);
            }
        }
    }

    fn settle_awaited(&mut self, note: &Note) {
        let ours = Vec::from_iter(self.awaited.within(note.span()));
        self.awaited = self.awaited.without(&all_times(note.span()));
        for Region { span, times: Range { start, end } } in ours {
            let times = match note {
                Note::Mark(mark) if mark.resumed < start => {
                    self.closed.add(&Region { span: span.clone(), times: start..end.min(mark.resolved) });
                    start.max(mark.resolved)..end
                }
                Note::Copy(_, until) => start..end.min(*until),
                Note::Mark(_) | Note::Break(_) | Note::Void(_) => continue,
            };
            self.awaited.add(&Region { span, times });
        }
    }

    /// A span that is still open counts up to when it is resolved, or up to `end` if that is later.
    pub fn regions(&self, end: Timestamp) -> Regions {
        let mut regions = self.closed.clone();
        for (keys, times) in self.open.iter() {
            regions.add(&Region { span: keys.clone().into(), times: times.start..times.end.max(end) });
        }
        for Region { span, times } in self.awaited.iter() {
            regions.add(&Region { span, times: times.start..times.end.min(end) });
        }
        regions
    }
}

pub fn all_times(span: &Span) -> Regions {
    Regions::from_iter([Region { span: span.clone(), times: Timestamp(0)..Timestamp::MAX }])
}
