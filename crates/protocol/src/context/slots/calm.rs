//! Q2: the tallies at the front of a queue that need not wait for each other.
//!
//! They are *calm* if each is inside its window whichever of the others commit, decided or not. That is so if
//! every window holds the row's value plus all the others' debits, and the value plus all their credits.
//! An absent row counts as 0, unless one of them could tell the difference.

use crate::format::body::Tally;

/// Running sums over some tallies, so that a long queue costs no more than a short one.
#[derive(Clone, Copy)]
pub(super) struct Calm {
    pub count: usize,
    debits: i128,
    credits: i128,
    /// What the value must keep within, with all the debits and with all the credits.
    floor: i128,
    ceiling: i128,
    needs_row: bool,
    /// Those three may be stricter than they need be, since a tally has left.
    pub is_loose: bool,
}

impl Calm {
    pub const NONE: Self = Self {
        count: 0,
        debits: 0,
        credits: 0,
        floor: i128::MIN,
        ceiling: i128::MAX,
        needs_row: false,
        is_loose: false,
    };

    pub fn with(self, Tally { low, high, debit, credit, needs_row }: Tally) -> Self {
        let (debit, credit) = (i128::from(debit), i128::from(credit));
        Self {
            count: self.count + 1,
            debits: self.debits + debit,
            credits: self.credits + credit,
            floor: self.floor.max(i128::from(low) + debit),
            ceiling: self.ceiling.min(i128::from(high) + credit),
            needs_row: self.needs_row || needs_row,
            ..self
        }
    }

    pub fn without(self, Tally { debit, credit, .. }: Tally) -> Self {
        let (debits, credits) = (self.debits - i128::from(debit), self.credits - i128::from(credit));
        Self { count: self.count - 1, debits, credits, is_loose: true, ..self }
    }

    pub fn holds(&self, value: Option<i64>) -> bool {
        let Some(value) = value.or((!self.needs_row).then_some(0)) else { return false };
        self.floor <= i128::from(value) + self.debits && i128::from(value) + self.credits <= self.ceiling
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_just_if_each_is_inside_its_window_whichever_of_the_others_commit() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..20_000 {
            let mut draw = |_| {
                let (low, high, delta) = (random.i64(-20..2), random.i64(-2..20), random.i64(-6..6));
                Tally { low, high, debit: delta.min(0), credit: delta.max(0), needs_row: false }
            };
            let tallies: [_; 4] = std::array::from_fn(&mut draw);
            let is_inside = |own: usize, committed: usize| {
                let others = (0..4).filter(|&other| other != own && committed >> other & 1 == 1);
                (tallies[own].low..=tallies[own].high)
                    .contains(&others.map(|other| tallies[other].debit + tallies[other].credit).sum())
            };
            let expected = (0..4).all(|own| (0..16).all(|committed| is_inside(own, committed)));
            assert_eq!(
                tallies.into_iter().fold(Calm::NONE, Calm::with).holds(Some(0)),
                expected,
                "{tallies:?}"
            );
        }
    }
}
