//! The attempts that may be able to go further.
//!
//! Each of a bundle's hundreds of cells may wake it, and each run may walk them all. So an attempt is listed once.

use smallvec::SmallVec;

use crate::format::attempt::ShareId;

/// Only so many of the latest are searched, since a restart lists every unfinished attempt. A repeat costs nothing but time.
const SEARCHED_MAX: usize = 32;

/// The last to be woken runs first.
#[derive(Default)]
pub(crate) struct Runnable(SmallVec<[ShareId; 2]>);

impl Runnable {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn push(&mut self, id: ShareId) {
        if self.0.last() != Some(&id) {
            self.move_to_the_end(id);
        }
    }

    fn move_to_the_end(&mut self, id: ShareId) {
        let first = self.0.len().saturating_sub(SEARCHED_MAX);
        match self.0[first..].iter().rposition(|other| *other == id) {
            Some(index) => self.0[first + index..].rotate_left(1),
            None => self.0.push(id),
        }
    }

    pub fn pop(&mut self) -> Option<ShareId> {
        self.0.pop()
    }

    #[inline]
    pub fn extend(&mut self, ids: impl IntoIterator<Item = ShareId>) {
        ids.into_iter().for_each(|id| self.push(id));
    }
}

/// The ids must differ.
impl FromIterator<ShareId> for Runnable {
    fn from_iter<I: IntoIterator<Item = ShareId>>(ids: I) -> Self {
        Self(ids.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use tessera_model::{GenerationId, Timestamp};

    use super::*;

    #[test]
    fn an_attempt_runs_once_for_all_that_woke_it_and_again_if_it_is_woken_later() {
        let id = |time| ShareId::bound(GenerationId(1), Timestamp(time));
        let mut runnable = Runnable::default();
        runnable.extend([1, 2, 3, 1, 2, 2, 1].map(id));
        assert_eq!(runnable.pop(), Some(id(1)));
        runnable.push(id(1));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| runnable.pop())), [1, 2, 3].map(id));
    }
}
