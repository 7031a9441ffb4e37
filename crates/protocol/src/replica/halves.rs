//! Copying half of a range that is being merged.
//!
//! Until a merge its halves forgot on their own. So one replica may have forgotten attempts of the left
//! half that another lacks, and that one attempts of the right. Neither can give the other a whole copy,
//! which must only add (H6). But one can take just the half in which it is behind.
//!
//! Attempts of the merged generation may span both halves. On each key a replica has applied a prefix
//! of one order, and whatever only one of the two has applied, it still remembers. So the taker lays
//! its own surplus over the half that it takes, and applies the source's to the half that it keeps.

use std::collections::BTreeSet;

use super::Replica;
use crate::Span;
use crate::attempt::Effect;
use crate::disk::Writes;
use crate::map::{Generation, Step};
use crate::message::Progress;

impl Replica {
    pub(super) fn halves(&self) -> &[Generation] {
        if self.range.step() == Some(Step::Merging) { &self.range.closing } else { &[] }
    }

    pub(super) fn holds_half(&self, span: &Span) -> bool {
        self.halves()
            .iter()
            .any(|half| half.span == *span && (self.filled || self.filled_half == Some(half.id)))
    }

    /// A half that would leave this replica with more than it has.
    pub(super) fn half_to_take(&self, source: &Progress) -> Option<Span> {
        let helps = |half: &&Generation| {
            !self.filled || !self.progress.reached.of(half.id).includes(source.reached.of(half.id))
        };
        let half =
            self.halves().iter().filter(helps).find(|half| self.is_complemented(&half.span, source))?;
        Some(half.span.clone())
    }

    /// Whether each of the two has all that the other has forgotten, where its rows are the ones to last.
    pub(super) fn is_complemented(&self, half: &Span, source: &Progress) -> bool {
        let has = |one: &Progress, other: &Progress, id| one.reached.of(id).includes(other.forgotten.of(id));
        let mut kept = self.halves().iter().filter(|known| known.span != *half);
        matches!((kept.next(), kept.next()), (Some(kept), None) if self.holds_half(&kept.span))
            && self.range.generations().all(|open| {
                (!open.span.overlaps(half) || has(source, &self.progress, open.id))
                    && (open.span == *half || has(&self.progress, source, open.id))
            })
    }

    /// The writes to the half that the source has yet to apply, oldest first.
    pub(super) fn surplus(&self, half: &Span, source: &Progress, remembered: &[Effect]) -> Vec<Writes> {
        let theirs: BTreeSet<_> = remembered.iter().map(|effect| effect.id).collect();
        let ours = self.effects_in_order(|_| true).into_iter();
        let surplus = ours.filter(|effect| !theirs.contains(&effect.id) && !source.reached.covers(effect.id));
        surplus.map(|effect| effect.writes().within(half)).collect()
    }
}
