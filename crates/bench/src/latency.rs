//! A histogram of waits, some of which may be endless. It rounds up, by less than 1%.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Wait {
    Took(Duration),
    /// The request was given up.
    Endless,
}

impl std::fmt::Display for Wait {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Took(time) => write!(f, "{:.2}", time.as_secs_f64() * 1e3),
            Self::Endless => f.write_str("inf"),
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Sparse", into = "Sparse")]
pub struct Waits {
    /// Made on first use, since most ranges' histograms stay empty.
    micros: Option<Box<Histogram<u64>>>,
    endless: u64,
}

impl Waits {
    pub fn record(&mut self, wait: Wait) {
        match wait {
            Wait::Took(time) => self.record_micros(time.as_nanos().div_ceil(1000) as u64, 1),
            Wait::Endless => self.endless += 1,
        }
    }

    fn record_micros(&mut self, micros: u64, count: u64) {
        let histogram =
            self.micros.get_or_insert_with(|| Histogram::new(2).expect("a valid precision").into());
        histogram.record_n(micros, count).expect("the histogram grows as needed");
    }

    fn counts(&self) -> impl Iterator<Item = (u64, u64)> {
        let buckets = self.micros.iter().flat_map(|micros| micros.iter_recorded());
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
    }

    pub fn merge(&mut self, other: &Self) {
        other.counts().for_each(|(micros, count)| self.record_micros(micros, count));
        self.endless += other.endless;
    }

    pub fn count(&self) -> u64 {
        self.micros.as_ref().map_or(0, |micros| micros.len()) + self.endless
    }

    pub fn endless(&self) -> u64 {
        self.endless
    }

    /// `None` if nothing was recorded.
    pub fn quantile(&self, quantile: f64) -> Option<Wait> {
        let rank = ((quantile * self.count() as f64).ceil() as u64).max(1);
        let mut passed = 0;
        let reached = self.counts().find(|(_, count)| {
            passed += count;
            passed >= rank
        });
        let finite = reached.map(|(micros, _)| Wait::Took(Duration::from_micros(micros)));
        finite.or((self.endless > 0).then_some(Wait::Endless))
    }
}

#[derive(Serialize, Deserialize)]
struct Sparse {
    counts: Vec<(u64, u64)>,
    endless: u64,
}

impl From<Waits> for Sparse {
    fn from(waits: Waits) -> Self {
        Self { counts: waits.counts().collect(), endless: waits.endless }
    }
}

impl From<Sparse> for Waits {
    fn from(Sparse { counts, endless }: Sparse) -> Self {
        let mut waits = Self { micros: None, endless };
        counts.into_iter().for_each(|(micros, count)| waits.record_micros(micros, count));
        waits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn given_up_requests_fill_the_top_quantiles_even_after_a_trip_between_parts() {
        let took = |micros| Wait::Took(Duration::from_micros(micros));
        let mut waits = Waits::default();
        assert_eq!(waits.quantile(0.5), None);
        (1..=98).map(took).chain([Wait::Endless; 2]).for_each(|wait| waits.record(wait));
        let waits: Waits = postcard::from_bytes(&postcard::to_stdvec(&waits).unwrap()).unwrap();
        assert_eq!(waits.quantile(0.5), Some(took(50)));
        assert_eq!(waits.quantile(0.98), Some(took(98)));
        assert_eq!(waits.quantile(0.99), Some(Wait::Endless));
    }
}
