//! What is limiting the rate, by the requests that wait at all nodes.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tessera_api::pb::ReportResponse;

use crate::output::{count, escape, some_of};

const HOT_KEYS_MAX: usize = 3;

#[derive(Serialize)]
pub struct LimitStatus {
    /// What most requests wait for, as the metric `tessera_requests_waiting` names it.
    by: String,
    waiting: u64,
    /// Where those wait.
    nodes: Vec<String>,
    hot_keys: Vec<String>,
}

impl LimitStatus {
    /// `None` if no request waits.
    pub fn of<'a>(reports: impl Iterator<Item = &'a ReportResponse>) -> Option<Self> {
        let reports = Vec::from_iter(reports.filter(|report| !report.waiting.is_empty()));
        let waiting = reports.iter().flat_map(|report| &report.waiting).map(|(by, &waiting)| (by, waiting));
        let (by, waiting) = by_sum(waiting).next()?;
        let keys = reports.iter().flat_map(|report| &report.hot_keys).map(|hot| (&hot.key, hot.requests));
        let limited = reports.iter().filter_map(|report| Some((&report.name, *report.waiting.get(by)?)));
        Some(Self {
            by: by.clone(),
            waiting,
            nodes: by_sum(limited).map(|(name, _)| name.clone()).collect(),
            hot_keys: by_sum(keys).take(HOT_KEYS_MAX).map(|(key, _)| escape(key)).collect(),
        })
    }
}

/// Each name with the sum of its numbers, the highest first.
fn by_sum<N: Ord>(numbers: impl Iterator<Item = (N, u64)>) -> impl Iterator<Item = (N, u64)> {
    let mut sums = BTreeMap::<N, u64>::new();
    numbers.for_each(|(name, number)| *sums.entry(name).or_default() += number);
    let mut sums = Vec::from_iter(sums);
    sums.sort_by_key(|&(_, sum)| Reverse(sum));
    sums.into_iter()
}

impl fmt::Display for LimitStatus {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let cause = match self.by.as_str() {
            "node" => "what the nodes can carry",
            "range" => "a range whose replicas are behind",
            "key" => "a key whose writers wait for each other",
            "stall" => "a range or key that gives no answers",
            other => other,
        };
        let (waiting, nodes) = (count(self.waiting as usize, "request"), some_of(&self.nodes));
        write!(f, "the rate is limited by {cause}, with {waiting} waiting at {nodes}")?;
        if !self.hot_keys.is_empty() {
            write!(f, "; the hottest keys: {}", self.hot_keys.join(", "))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tessera_api::pb::HotKey;

    use super::*;

    #[test]
    fn it_names_what_most_requests_wait_for_and_the_keys_of_all_nodes_together() {
        let report = |name: &str, by: &str, waiting, key: &'static str| ReportResponse {
            name: name.into(),
            waiting: [(by.into(), waiting)].into(),
            hot_keys: vec![HotKey { key: key.into(), requests: waiting }],
            ..Default::default()
        };
        let reports =
            [report("n1", "node", 30, "a"), report("n2", "key", 20, "b"), report("n3", "key", 25, "b")];
        assert_eq!(
            LimitStatus::of(reports.iter()).unwrap().to_string(),
            "the rate is limited by a key whose writers wait for each other, with 45 requests waiting at n3, n2; \
             the hottest keys: b, a"
        );
        assert!(LimitStatus::of([ReportResponse::default()].iter()).is_none());
    }
}
