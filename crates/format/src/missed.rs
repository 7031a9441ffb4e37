//! Where the writes lie that a replica has forgotten while another holder lacked them.
//!
//! Everywhere else the straggler's rows are as good as this replica's, and can replace those that it loses. A backlog would
//! show the same, but that ends with its budget or a restart. This is a few kilobytes at most, and is journaled with the floors.
//! It goes on across generations, and a copy brings it along.

use serde::{Deserialize, Serialize};
use tessera_map::Range;
use tessera_model::Span;

use crate::attempt::Effect;
use crate::frontier::Frontier;
use crate::stretches::Stretches;

/// A note that has been joined from more than this begins anew.
const SEGMENTS_MAX: usize = 16;

/// Whatever `until` has and `since` has not has written only keys within the stretches. The default says nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Missed {
    since: Frontier,
    until: Frontier,
    stretches: Stretches<()>,
    /// The journal has it as it is.
    #[serde(skip)]
    is_saved: bool,
}

impl Missed {
    /// Call it when the replica is journaled. Returns whether the note is worth leaving out, since the journal has it.
    pub fn mark_saved(&mut self) -> bool {
        std::mem::replace(&mut self.is_saved, true) && !self.stretches.is_empty()
    }

    pub fn is_begun(&self) -> bool {
        self.until.spans().next().is_some()
    }

    /// Goes on to a later frontier. All effects between the two must then be added.
    pub fn extend(&mut self, from: &Frontier, to: Frontier) {
        let unnoted = from.beyond(&self.until);
        if unnoted.spans().eq(from.spans()) || self.since.spans().count() > SEGMENTS_MAX {
            *self = Self { since: from.clone(), ..Self::default() };
        }
        self.since.join(unnoted);
        self.conclude(to);
    }

    pub fn add(&mut self, effects: &[Effect]) {
        effects.iter().for_each(|effect| self.add_loosely(effect));
        self.tighten(None);
    }

    /// Call [`Self::tighten`] after the last.
    pub fn add_loosely(&mut self, effect: &Effect) {
        effect.writes.iter().for_each(|write| self.stretches.add(write.cell.key(), ()));
    }

    /// Also takes in these keys.
    pub fn tighten(&mut self, keys: Option<&Stretches<()>>) {
        keys.into_iter().for_each(|keys| self.stretches.join(keys));
        self.is_saved = false;
        self.stretches.coarsen();
    }

    /// Takes on what another replica has noted of all that it has forgotten.
    pub fn join(&mut self, mut other: Self, forgotten: &Frontier, span: &Span) {
        other.extend(forgotten, forgotten.within(span));
        self.since.join(other.since.within(span));
        self.until.join(other.until);
        self.stretches.join(&other.stretches);
        self.is_saved = false;
        self.stretches.coarsen();
    }

    /// The notes that were joined have all of this between them.
    pub fn conclude(&mut self, until: Frontier) {
        (self.until, self.is_saved) = (until, false);
    }

    /// Whether a replica with these rows has every write to the span that is `forgotten`.
    pub fn spares(&self, span: &Span, forgotten: &Frontier, rows: &Frontier) -> bool {
        self.until.includes(forgotten, span)
            && rows.includes(&self.since, span)
            && !self.stretches.touch(span)
    }

    /// Whether it may serve a holder that has missed a generation, which no floors of the open ones show.
    pub fn predates(&self, range: &Range) -> bool {
        self.since.predates(range)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frontier::tests::frontier;

    /// The replica has come from 20 to 30 by a copy, and so has not seen what was written then.
    #[test]
    fn nothing_is_spared_across_floors_that_were_not_noted() {
        let span = Span::only(b"key");
        let floors = |bound| frontier(span.clone(), 1, bound);
        let missed = Missed { since: floors(10), until: floors(20), ..Missed::default() };
        assert!(missed.spares(&span, &floors(20), &floors(10)));
        assert!(!missed.spares(&span, &floors(20), &floors(9)));
        assert!(!missed.spares(&span, &floors(30), &floors(10)));
    }
}
