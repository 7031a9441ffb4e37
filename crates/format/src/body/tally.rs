//! Q1: the uses of a cell whose order among each other may make no difference.

use smallvec::{SmallVec, smallvec};
use tessera_map::Map;

use super::{Action, Body, Step, traits};
use crate::attempt::Share;

/// The longest integer.
const INTEGER_BYTES_MAX: usize = "-9223372036854775808".len();

/// A use that consists only of quiet adds, and of the guards `at_least`, `at_most` and `exists = true`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tally {
    /// Its *window*: the integers on which its guards hold, and none of its adds overflows.
    pub low: i64,
    pub high: i64,
    /// The least and the most that it may add, which is nothing if it does not commit. Only in a bundle are both other than zero.
    pub debit: i64,
    pub credit: i64,
    /// Otherwise an absent row is to it as 0 is.
    pub needs_row: bool,
}

impl Tally {
    const NOTHING: Self = Self { low: i64::MIN, high: i64::MAX, debit: 0, credit: 0, needs_row: false };

    /// `None` if the step makes the use exact, as do adds that together overflow.
    #[inline(always)]
    fn then(self, action: Action) -> Option<Self> {
        let Self { low, high, debit, credit, .. } = self;
        Some(match action {
            Action::Exists(true) => Self { needs_row: true, ..self },
            Action::AtLeast(least) => Self { low: low.max(least), ..self },
            Action::AtMost(most) => Self { high: high.min(most), ..self },
            Action::QuietAdd(more) => {
                let delta = (debit + credit).checked_add(more)?;
                let (least, most) = (i64::MIN.saturating_sub(delta), i64::MAX.saturating_sub(delta));
                Self {
                    low: low.max(least),
                    high: high.min(most),
                    debit: delta.min(0),
                    credit: delta.max(0),
                    ..self
                }
            }
            _ => return None,
        })
    }

    /// Joins the tally of a later rider. Each must be inside its window whichever of the others commit, since the riders
    /// of a star pass one another (S3).
    #[inline]
    fn and(self, later: Self) -> Option<Self> {
        Some(Self {
            low: self.low.checked_sub(later.debit)?.max(later.low.checked_sub(self.debit)?),
            high: self.high.checked_sub(later.credit)?.min(later.high.checked_sub(self.credit)?),
            debit: self.debit.checked_add(later.debit)?,
            credit: self.credit.checked_add(later.credit)?,
            needs_row: self.needs_row || later.needs_row,
        })
    }

    /// Whether the integer, or the absence of a row, is inside its window.
    pub fn admits(&self, value: Option<i64>) -> bool {
        (value.is_some() || !self.needs_row) && (self.low..=self.high).contains(&value.unwrap_or(0))
    }

    /// What a stored value of so many bytes counts for against the limit on reading, if a tally reads it.
    /// Replicas may show a tally integers of different lengths, and must yet find the same part.
    pub fn read_bytes(stored_bytes: usize) -> usize {
        if stored_bytes <= INTEGER_BYTES_MAX { 0 } else { stored_bytes }
    }
}

/// By the numbers of a body's cells. It ends where the rest are exact.
pub type Tallies = SmallVec<[Option<Tally>; 6]>;

impl Body {
    /// A bundle's use is a tally if every rider's is.
    pub fn tallies(&self, cells: usize) -> Tallies {
        if self.bytes()[0] & traits::TALLIES == 0 {
            return SmallVec::new();
        }
        let mut all: Tallies = smallvec![Some(Tally::NOTHING); cells - self.claim_count()];
        let tallies = &mut all[..];
        if !self.is_bundle() {
            for Step { cell, action, .. } in self.guards().chain(self.operations()) {
                if let Some(tally) = cell.map(|cell| &mut tallies[usize::from(cell)]) {
                    *tally = tally.and_then(|tally| tally.then(action));
                }
            }
            return all;
        }
        // A rider has so few cells that a search is quicker than a table.
        let mut own = Vec::<(u16, Tally)>::with_capacity(8);
        for rider in self.riders() {
            for Step { cell, action, .. } in rider.steps() {
                let Some(cell) = cell else { continue };
                let earlier = own.iter_mut().find(|(other, _)| *other == cell);
                match (earlier.as_ref().map_or(Tally::NOTHING, |(_, tally)| *tally).then(action), earlier) {
                    (None, _) => tallies[usize::from(cell)] = None,
                    (Some(tally), Some((_, earlier))) => *earlier = tally,
                    (Some(tally), None) => own.push((cell, tally)),
                }
            }
            while let Some((cell, own)) = own.pop() {
                let tally = &mut tallies[usize::from(cell)];
                *tally = tally.and_then(|earlier| earlier.and(own));
            }
        }
        all
    }
}

impl Share {
    /// As [`Body::tallies`]. Before version 9, the riders of a bundle over several ranges pass one another only on a row
    /// that exists. Its part shows that, so no other attempt may create the row out of turn.
    #[inline]
    pub fn tallies(&self, map: &Map, cells: usize) -> Tallies {
        let mut tallies = self.body.tallies(cells);
        if self.body.is_bundle()
            && self.route.len() > 1
            && !map.version_at(self.epoch).has_tallies_on_absent_rows()
        {
            tallies.iter_mut().flatten().for_each(|tally| tally.needs_row = true);
        }
        tallies
    }
}

#[cfg(test)]
mod tests {
    use tessera_map::ClusterVersion;
    use tessera_model::{
        ClusterId, Epoch, GenerationId, Guard, Key, Operation, Request, RequestId, Span, Test, Transaction,
        Uuid,
    };

    use super::*;
    use crate::attempt::ShareId;
    use crate::route::Route;

    fn body(tests: &[Test], operations: &[fn(Key) -> Operation]) -> Body {
        let key = || Key::new("balance");
        Body::from(Request::Transact(Transaction {
            id: Some(RequestId { home: key(), uuid: Uuid([0; 16]) }),
            guards: tests.iter().map(|test| Guard { key: key(), test: test.clone() }).collect(),
            operations: operations.iter().map(|operation| operation(key())).collect(),
        }))
    }

    const DEBIT: fn(Key) -> Operation = |key| Operation::QuietAdd(key, -5);

    #[test]
    fn a_use_is_a_tally_only_if_all_its_steps_allow() {
        let tally = |tests: &[Test], operations: &[_]| body(tests, operations).tallies(2)[0];
        assert_eq!(tally(&[Test::AtLeast(5)], &[DEBIT]), Some(Tally { low: 5, debit: -5, ..Tally::NOTHING }));
        assert_eq!(tally(&[], &[DEBIT; 2]), Some(Tally { low: i64::MIN + 10, debit: -10, ..Tally::NOTHING }));
        assert_eq!(tally(&[Test::Exists(false)], &[DEBIT]), None);
        assert_eq!(tally(&[], &[DEBIT, Operation::Get]), None);
        assert_eq!(tally(&[], &[DEBIT, |key| Operation::QuietAdd(key, i64::MIN)]), None);
    }

    #[test]
    fn a_bundle_of_version_8_needs_its_row_under_any_later_map() {
        let old =
            Map::found(ClusterId(1), Default::default(), vec![], vec![]).beginning_at(ClusterVersion::V8);
        let map = old.advance(&old.draft(&old.migration()).0.unwrap()).unwrap();
        let needs_row = |epoch| {
            let share = Share {
                id: ShareId { generation: GenerationId(1), attempt: Default::default() },
                epoch: Epoch(epoch),
                route: Route::new([1, 2].map(GenerationId).into_iter(), 2),
                local: false,
                read_only: false,
                ageing: Default::default(),
                body: Body::bundle(&[&body(&[], &[DEBIT]); 2], &Span::data()),
            };
            share.tallies(&map, 3)[0].unwrap().needs_row
        };
        assert_eq!([1, 2].map(needs_row), [true, false]);
    }

    #[test]
    fn a_resend_may_differ_in_whether_its_add_is_quiet() {
        let intent = |operation| body(&[], &[operation]).claim().map(|claim| claim.intent);
        assert_eq!(intent(DEBIT), intent(|key| Operation::Add(key, -5)));
    }
}
