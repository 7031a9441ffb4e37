//! Taking work off a node that answers far later than the others.
//!
//! A range's calls all go to its first replica, where they can share attempts. A node that is short of processor time
//! would hold them up, although as a mere voter it would delay nobody. So its ranges go to their next replicas, one after
//! another, for as long as it stays late. That sends nothing twice.

use std::time::Duration;

pub(super) const PERIOD: Duration = Duration::from_millis(100);
/// A node is late if its mean wait is this much more than one and a half times the median node's.
const MARGIN: Duration = Duration::from_millis(5);
/// Fewer answers in a period say nothing of a node.
const ANSWERS_MIN: u32 = 8;
/// What share of its ranges a node is spared more after a late period, and less after any other, in 256ths.
const STEP_UP: u8 = 32;
const STEP_DOWN: u8 = 2;

#[derive(Default)]
pub(super) struct Relief {
    waited: Duration,
    answers: u32,
    share: u8,
}

impl Relief {
    pub fn note_answer(&mut self, wait: Duration) {
        (self.waited, self.answers) = (self.waited + wait, self.answers + 1);
    }

    /// All clients spare a node the same ranges first.
    pub fn covers(&self, range: usize) -> bool {
        (range as u8).wrapping_mul(157) < self.share
    }

    fn mean(&self) -> Option<Duration> {
        (self.answers >= ANSWERS_MIN).then(|| self.waited / self.answers)
    }
}

/// Call it once in each period.
pub(super) fn compare(mut all: Vec<&mut Relief>) {
    let mut means = Vec::from_iter(all.iter().filter_map(|relief| relief.mean()));
    means.sort_unstable();
    let late = means.get(means.len().saturating_sub(1) / 2).map(|&median| median * 3 / 2 + MARGIN);
    for relief in &mut all {
        let share = match relief.mean() > late {
            true => relief.share.saturating_add(STEP_UP),
            false => relief.share.saturating_sub(STEP_DOWN),
        };
        **relief = Relief { share, ..Relief::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_node_that_is_later_than_the_others_is_spared_and_only_while_it_is() {
        let mut all: [Relief; 3] = Default::default();
        let mut spared_after = |periods, waits: [u64; 3]| {
            for _ in 0..periods {
                for (relief, wait) in all.iter_mut().zip(waits) {
                    (0..ANSWERS_MIN).for_each(|_| relief.note_answer(Duration::from_millis(wait)));
                }
                compare(all.iter_mut().collect());
            }
            all.each_ref().map(|relief| (0..256).filter(|&range| relief.covers(range)).count())
        };
        assert_eq!(spared_after(9, [400, 500, 600]), [0, 0, 0]);
        assert_eq!(spared_after(9, [1, 1, 5]), [0, 0, 0]);
        assert_eq!(spared_after(4, [10, 40, 10]), [0, 128, 0]);
        assert_eq!(spared_after(64, [10, 10, 10]), [0, 0, 0]);
    }
}
