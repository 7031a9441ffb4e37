//! The few kinds of random draw that the simulator makes.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::time::us;

pub trait Dice {
    fn percent(&mut self, chance: u32) -> bool;
    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T;
    fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T>;
    /// Between half and one and a half times the mean.
    fn around(&mut self, mean: Duration) -> Duration;
    /// Each doubling within the bounds is about as likely as any other.
    fn spread(&mut self, bounds: RangeInclusive<Duration>) -> Duration;
}

impl Dice for fastrand::Rng {
    fn percent(&mut self, chance: u32) -> bool {
        chance > 0 && self.u32(..100) < chance
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.usize(..choices.len())]
    }

    fn pick<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        self.choice(choices.into_iter().collect::<Vec<_>>())
    }

    fn around(&mut self, mean: Duration) -> Duration {
        let mean = mean.as_nanos() as u64;
        Duration::from_nanos(mean / 2 + self.u64(..=mean))
    }

    fn spread(&mut self, bounds: RangeInclusive<Duration>) -> Duration {
        let [least, most] = [bounds.start(), bounds.end()].map(|bound| bound.as_micros().max(1) as u64);
        let octave = least << self.u32(..=(most / least).max(1).ilog2());
        us(self.u64(octave..=(2 * octave).min(most).max(octave)))
    }
}
