//! What a node did between two of its reports, per second.

use std::collections::{BTreeMap, HashMap};
use std::time::Instant;

use tessera_api::pb::ReportResponse;
use tessera_node::AnswerKind::{self, *};
use tessera_node::LATENCY_BOUNDS_US;

#[derive(Default)]
pub struct Activity {
    /// Transactions that ran. Replays are left out, or each resend would count as throughput.
    pub answered: f64,
    pub failed: f64,
    pub fast_path: f64,
    pub slow_path: f64,
    pub cores: f64,
    pub latencies: Latencies,
    /// Attempts applied, by range.
    pub applied: HashMap<u64, f64>,
}

impl Activity {
    /// `None` if the node has restarted in between, which sets its totals back.
    pub fn between(
        (began, before): &(Instant, ReportResponse),
        (ended, after): &(Instant, ReportResponse),
    ) -> Option<Self> {
        let seconds = Some((*ended - *began).as_secs_f64()).filter(|&seconds| seconds > 0.0)?;
        let rate = |before: u64, after: u64| Some(after.checked_sub(before)? as f64 / seconds);
        let named = |before: &BTreeMap<String, u64>, after: &BTreeMap<String, u64>, name: &str| {
            rate(*before.get(name).unwrap_or(&0), *after.get(name).unwrap_or(&0))
        };
        let answers = |kinds: &[AnswerKind]| {
            kinds.iter().map(|kind| named(&before.answers, &after.answers, kind.into())).sum::<Option<f64>>()
        };
        let applied: HashMap<_, _> = before.ranges.iter().map(|range| (range.range, range.applied)).collect();
        let latencies = before.latencies.iter().zip(&after.latencies);
        Some(Self {
            answered: answers(&[Committed, GuardFailed, OperationFailed])?,
            failed: answers(&[Aborted, Unreachable, Overloaded, OverQuota, DiskFull, NotServing, Unknown])?,
            fast_path: named(&before.counters, &after.counters, "fast_path")?,
            slow_path: named(&before.counters, &after.counters, "slow_path")?,
            cores: rate(before.cpu_us, after.cpu_us)? / 1e6,
            latencies: Latencies(
                latencies.map(|(&before, &after)| rate(before, after)).collect::<Option<_>>()?,
            ),
            applied: (after.ranges.iter())
                .filter_map(|range| Some((range.range, rate(*applied.get(&range.range)?, range.applied)?)))
                .collect(),
        })
    }
}

/// Requests per second in each bucket of [`LATENCY_BOUNDS_US`].
#[derive(Default)]
pub struct Latencies(Vec<f64>);

impl Latencies {
    /// Percentiles cannot be averaged, so the cluster's come from the sum of the nodes' buckets.
    pub fn sum<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = vec![0.0; LATENCY_BOUNDS_US.len() + 1];
        all.for_each(|one| sum.iter_mut().zip(&one.0).for_each(|(sum, rate)| *sum += rate));
        Self(sum)
    }

    /// Interpolates within a bucket. `None` without requests.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut left = Some(quantile * self.0.iter().sum::<f64>()).filter(|&rank| rank > 0.0)?;
        let mut lower = 0.0;
        for (&rate, &bound_us) in self.0.iter().zip(&LATENCY_BOUNDS_US) {
            let upper = f64::from(bound_us) / 1e3;
            if left <= rate {
                return Some(super::rounded(lower + (upper - lower) * left / rate));
            }
            (left, lower) = (left - rate, upper);
        }
        Some(lower)
    }
}
