//! The memory of the blocks that wait to be written to the backlog.
//!
//! Spills have no completion to pace them, so past a bound they are dropped, as the backlog may do.

use std::collections::VecDeque;

const BYTES_MAX: usize = 512 << 20;
/// What any job counts for, so that their number is bounded too.
const JOB_BYTES_MIN: usize = BYTES_MAX / 4096;

/// The sizes of the backlog's jobs, oldest first.
#[derive(Default)]
pub struct Spills {
    jobs: VecDeque<usize>,
    bytes: usize,
}

impl Spills {
    /// The others have begun.
    pub fn keep_last(&mut self, count: usize) {
        self.bytes -= self.jobs.drain(..self.jobs.len().saturating_sub(count)).sum::<usize>();
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn are_urgent(&self) -> bool {
        self.bytes > BYTES_MAX / 8
    }

    /// Says whether a job is taken, given the size of its block if it is a spill. Any other is.
    pub fn admit(&mut self, block_bytes: Option<usize>) -> bool {
        let is_taken = block_bytes.is_none() || self.bytes <= BYTES_MAX;
        if is_taken {
            let bytes = block_bytes.unwrap_or(0).max(JOB_BYTES_MIN);
            self.jobs.push_back(bytes);
            self.bytes += bytes;
        }
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_blocks_are_dropped_sooner_than_small_ones_and_recalls_never() {
        for (bytes, taken) in [(100, 4097), (4 << 20, 129)] {
            let mut spills = Spills::default();
            assert_eq!((0..10_000).filter(|_| spills.admit(Some(bytes))).count(), taken);
            assert!(spills.are_urgent() && spills.admit(None));
            spills.keep_last(1);
            assert!(!spills.are_urgent() && spills.admit(Some(bytes)));
        }
    }
}
