//! How far a long call has come, for another thread to show.

use std::fmt;
use std::sync::{Mutex, PoisonError};

/// It shows as a few words, or as nothing between two steps.
#[derive(Default)]
pub struct Progress(Mutex<Option<(&'static str, usize, usize)>>);

impl Progress {
    /// Shows the number of each item while that is being worked on.
    pub(crate) fn count<T>(
        &self,
        doing: &'static str,
        items: impl IntoIterator<Item = T, IntoIter: ExactSizeIterator>,
    ) -> impl Iterator<Item = T> {
        let mut items = items.into_iter();
        let total = items.len();
        std::iter::from_fn(move || {
            self.set(doing, items.len(), total);
            items.next()
        })
    }

    pub(crate) fn set(&self, doing: &'static str, left: usize, total: usize) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) =
            (left > 0).then(|| (doing, total - left + 1, total));
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let step = *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        step.map_or(Ok(()), |(doing, number, total)| write!(f, "{doing} {number} of {total}"))
    }
}
