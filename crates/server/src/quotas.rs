//! Keeps callers to the quotas in the map, by what they have asked of this node.
//!
//! Each limit is a bucket that holds a second's worth. A request is let in while neither is empty, and may overdraw it, so
//! none is too large for good. A scan pays for its limit at first, and gets back what it did not list.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_map::{Map, Quota};
use tessera_model::{Answer, Reply};
use tessera_node::Origin;
use tessera_protocol::Body;
use tonic::Status;

/// Cheap to clone. It has no more names than admins have given quotas.
#[derive(Clone, Default)]
pub struct Quotas(Arc<Mutex<HashMap<Arc<str>, Arc<Allowance>>>>);

/// What is left of one caller's quota. All its connections share it.
pub struct Allowance {
    caller: Arc<str>,
    quota: Quota,
    left: Mutex<Left>,
}

struct Left {
    requests: f64,
    rows: f64,
    filled_at: Instant,
}

/// The rows that a request's scans have paid for and not listed. They go back when this is dropped.
pub struct Deposit {
    allowance: Arc<Allowance>,
    rows: AtomicU64,
}

impl Quotas {
    /// `None` if the caller has no quota.
    #[inline]
    pub fn allowance(&self, map: Option<&Map>, origin: &Origin) -> Option<Arc<Allowance>> {
        let (caller, quota) = (origin.name(), map?.quota_of(origin.name())?);
        let mut all = self.0.lock();
        if all.get(caller).is_none_or(|allowance| allowance.quota != quota) {
            all.insert(caller.clone(), Arc::new(Allowance::new(caller.clone(), quota, Instant::now())));
        }
        all.get(caller).cloned()
    }
}

impl Allowance {
    fn new(caller: Arc<str>, quota: Quota, now: Instant) -> Self {
        let left = Left { requests: rate(quota.requests), rows: rate(quota.rows), filled_at: now };
        Self { caller, quota, left: Mutex::new(left) }
    }

    pub fn rows_a_second(&self) -> Option<u64> {
        self.quota.rows.map(NonZeroU64::get)
    }

    /// For rows that have been read already.
    pub fn charge_rows(&self, rows: usize) {
        self.left.lock().rows -= rows as f64;
    }

    /// A request that is refused costs nothing.
    pub fn spend(self: &Arc<Self>, request: &Body, now: Instant) -> Result<Option<Arc<Deposit>>, Status> {
        let (Quota { requests, rows }, mut left) = (self.quota, self.left.lock());
        let seconds = (now - left.filled_at).as_secs_f64();
        left.filled_at = left.filled_at.max(now);
        left.requests = rate(requests).min(left.requests + seconds * rate(requests));
        left.rows = rate(rows).min(left.rows + seconds * rate(rows));
        for (left, limit, what) in [(left.rows, rows, "rows"), (left.requests, requests, "requests")] {
            if let Some(limit) = limit.filter(|_| left < 1.0) {
                let wait = Duration::from_secs_f64((1.0 - left) / limit.get() as f64);
                return Err(Status::resource_exhausted(format!(
                    "{} is over its quota of {limit} {what} a second at this node; wait {} ms, then send it again with the same id",
                    self.caller,
                    wait.as_millis() + 1
                )));
            }
        }
        let scanned: u64 = request.scans().map(|scan| u64::from(scan.limit)).sum();
        left.requests -= 1.0;
        left.rows -= (request.keys().count() as u64 + scanned) as f64;
        Ok((scanned > 0).then(|| Arc::new(Deposit { allowance: self.clone(), rows: scanned.into() })))
    }
}

fn rate(limit: Option<NonZeroU64>) -> f64 {
    limit.map_or(0.0, |limit| limit.get() as f64)
}

impl Deposit {
    pub fn keep_listed(&self, request: &Body, reply: &Reply) {
        let Ok(Answer::Ran { results, .. }) = reply else { return };
        let scans = request.operations().zip(results).filter(|(step, _)| step.action.scan().is_some());
        let listed: usize = scans.map(|(_, page)| page.entries.len()).sum();
        self.rows.store(self.rows.load(Relaxed).saturating_sub(listed as u64), Relaxed);
    }
}

impl Drop for Deposit {
    fn drop(&mut self) {
        self.allowance.left.lock().rows += *self.rows.get_mut() as f64;
    }
}

#[cfg(test)]
mod tests {
    use tessera_api::decode::transact_request;
    use tessera_api::pb::{self, operation::Kind};

    use super::*;

    fn body(kind: Kind) -> Body {
        let operations = vec![pb::Operation { kind: Some(kind) }];
        let bytes = prost::Message::encode_to_vec(&pb::TransactRequest { operations, ..Default::default() });
        Body::from(&transact_request(&bytes).unwrap())
    }

    fn allowance(requests: u64, rows: u64, now: Instant) -> Arc<Allowance> {
        let quota = Quota { requests: NonZeroU64::new(requests), rows: NonZeroU64::new(rows) };
        Arc::new(Allowance::new("reports".into(), quota, now))
    }

    #[test]
    fn a_flood_gets_its_rate_and_saves_up_no_more_than_a_second() {
        let (now, get) = (Instant::now(), body(Kind::Get(pb::Get { key: "a".into() })));
        for allowance in [allowance(100, 0, now), allowance(0, 100, now), allowance(100, 5000, now)] {
            let flood = |millis| {
                (0..1000)
                    .filter(|_| allowance.spend(&get, now + Duration::from_millis(millis)).is_ok())
                    .count()
            };
            assert_eq!([0, 0, 500, 60_000].map(flood), [100, 0, 50, 100]);
        }
    }

    #[test]
    fn a_scan_beyond_the_quota_runs_and_keeps_others_out_until_its_rows_are_given_back() {
        let (now, scan) = (Instant::now(), body(Kind::Scan(pb::Scan { limit: 1099, ..Default::default() })));
        let allowance = allowance(0, 100, now);
        let deposit = allowance.spend(&scan, now).unwrap();
        let refusal = allowance.spend(&scan, now).err().unwrap();
        assert!(
            refusal.message().contains("quota of 100 rows a second at this node; wait 10001 ms"),
            "{refusal}"
        );
        drop(deposit);
        assert!(allowance.spend(&scan, now).is_ok());
    }
}
