//! A replica whose rows the store has lost (R11).
//!
//! All that it has promised is in the journal, so it votes as before. But it is no longer filled, like
//! one that has missed a generation, and gets its rows back in the same way. It keeps its floors and the
//! effects that it remembers: they tell a source what the copy must include, and may be what the source lacks.

use super::Replica;
use crate::Span;
use crate::context::Context;
use crate::map::Generation;

impl Replica {
    /// Call it at the end of a replay, before anything is read.
    pub(super) fn lose_rows(&mut self, context: &Context, lost: &[Span]) {
        let is_lost = |span: &Span| lost.iter().any(|lost| lost.overlaps(span));
        if is_lost(&self.range.span) {
            let is_intact = |half: &&Generation| self.holds_half(&half.span) && !is_lost(&half.span);
            self.filled_half = self.halves().iter().find(is_intact).map(|half| half.id);
            self.damaged = self.filled || self.range.newcomer() != Some(context.me);
            self.filled = false;
        }
    }
}
