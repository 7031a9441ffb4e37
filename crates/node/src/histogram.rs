//! Durations counted in buckets, which any thread may read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The upper bounds of the latency buckets: ten to a decade, from 100 microseconds to 10 seconds.
/// One more bucket takes all that is slower.
pub const LATENCY_BOUNDS_US: [u32; 51] = {
    const DECADE: [u32; 10] = [100, 125, 150, 200, 250, 300, 400, 500, 600, 800];
    let (mut bounds, mut index) = ([0; 51], 0);
    while index < bounds.len() {
        bounds[index] = DECADE[index % 10] * 10u32.pow(index as u32 / 10);
        index += 1;
    }
    bounds
};

#[derive(Debug)]
pub struct Histogram {
    counts: [AtomicU64; LATENCY_BOUNDS_US.len() + 1],
    sum_us: AtomicU64,
}

impl Default for Histogram {
    fn default() -> Self {
        Self { counts: std::array::from_fn(|_| AtomicU64::new(0)), sum_us: AtomicU64::new(0) }
    }
}

impl Histogram {
    pub(crate) fn add(&self, duration: Duration, times: u64) {
        let us = duration.as_micros() as u64;
        let bucket = LATENCY_BOUNDS_US.partition_point(|&bound| u64::from(bound) < us);
        self.counts[bucket].fetch_add(times, Relaxed);
        self.sum_us.fetch_add(us * times, Relaxed);
    }

    /// For each bucket of [`LATENCY_BOUNDS_US`].
    pub fn counts(&self) -> impl Iterator<Item = u64> {
        self.counts.iter().map(|count| count.load(Relaxed))
    }

    pub fn sum(&self) -> Duration {
        Duration::from_micros(self.sum_us.load(Relaxed))
    }
}
