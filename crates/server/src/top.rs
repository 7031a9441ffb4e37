//! Which callers, keys and spans have lately been asked for most. `journal/decisions/top.md` has the reasons, costs and errors.
//!
//! Each period begins by counting every request, and halves its sample whenever it has counted so many keys. So a quiet node is
//! exact, and a busy one spends a random number on most requests. A request's chance grows with its size, every scan is counted,
//! and whatever is counted stands for all that it was drawn from.

mod sketch;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use tessera_api::pb::{TopRequest, TopResponse, Usage};
use tessera_api::top::{ENTRIES_MAX, UNIT_BYTES, merge};
use tessera_model::{Action, Answer, OperationResult, Reply};
use tessera_node::Origin;
use tessera_protocol::Body;

use self::sketch::Sketch;

/// The figures are those of the present period and the last.
const PERIOD_SECONDS: u64 = 5;
const KEYS_PER_HALVING: u64 = 8192;
/// It would take billions of requests in a period to need more.
const HALVINGS_MAX: u64 = 24;

pub struct Top {
    began: Instant,
    /// The present period's number, and in the last byte how often its sample has been halved.
    sampling: AtomicU64,
    periods: Mutex<Periods>,
}

#[derive(Default)]
struct Periods {
    number: u64,
    present: Period,
    last: Period,
}

#[derive(Default)]
struct Period {
    sampled_keys: u64,
    total: Usage,
    callers: Sketch,
    keys: Sketch,
    spans: Sketch,
}

impl Top {
    pub fn new(began: Instant) -> Self {
        Self { began, sampling: AtomicU64::new(0), periods: Mutex::default() }
    }

    /// It counts whether or not the node then has room for it.
    #[inline]
    pub fn count_request(&self, request: &Body, origin: &Origin, now: Instant) {
        if let Some(times) = self.draw(request, request.weight(), now) {
            self.count(request, origin, now, |period| period.add_request(request, origin, times));
        }
    }

    /// Adds what the gets and scans have found, which is about so many bytes.
    #[inline]
    pub fn count_answer(&self, request: &Body, reply: &Reply, bytes: usize, origin: &Origin, now: Instant) {
        if let Ok(Answer::Ran { results, .. }) = reply
            && let Some(times) = self.draw(request, bytes, now)
        {
            // A page has thousands of rows, which are added up before the lock is taken.
            let found = Vec::from_iter(results.iter().map(bytes_of));
            self.count(request, origin, now, |period| {
                period.add_answer(request, results, &found, origin, times)
            });
        }
    }

    /// Adds a page of a snapshot, as the answer to the request's one scan.
    pub fn count_page(&self, request: &Body, rows: usize, bytes: usize, origin: &Origin, now: Instant) {
        let usage = Usage { rows: rows as f64, bytes: bytes as f64, ..Usage::default() };
        self.count(request, origin, now, |period| {
            request.scans().for_each(|scan| period.spans.add_scan(&scan, usage, origin.name()));
            usage
        });
    }

    pub fn read(&self, request: &TopRequest, now: Instant) -> TopResponse {
        let (order, limit) = (request.order(), request.limit.min(ENTRIES_MAX) as usize);
        let periods = self.periods_at(now);
        let earlier = periods.number.saturating_sub(1) * PERIOD_SECONDS;
        let seconds = ((now - self.began).as_secs_f64() - earlier as f64).max(1.0);
        let both = [&periods.last, &periods.present];
        let mut total = Usage::default();
        both.iter().for_each(|period| total += period.total * seconds.recip());
        let tables =
            both.map(|it| [&it.callers, &it.keys, &it.spans].map(|it| it.greatest(order, limit, seconds)));
        drop(periods);
        let [last, present] = tables;
        let mut tables =
            last.into_iter().zip(present).map(|(a, b)| merge(a.into_iter().chain(b), order, limit));
        let [callers, keys, spans] = std::array::from_fn(|_| tables.next().unwrap_or_default());
        TopResponse { total: Some(total), callers, keys, spans, ..Default::default() }
    }

    /// For how many like it this one stands, if it is in the sample.
    #[inline]
    fn draw(&self, request: &Body, bytes: usize, now: Instant) -> Option<f64> {
        let (sampling, size) = (self.sampling.load(Relaxed), 1 + (bytes / UNIT_BYTES) as u64);
        let stride = if sampling >> 8 < self.number_at(now) { 1 } else { 1 << (sampling & 0xFF) };
        if size >= stride || request.has_scans() {
            return Some(1.0);
        }
        (fastrand::u64(..stride) < size).then(|| stride as f64 / size as f64)
    }

    #[cold]
    fn count(&self, request: &Body, origin: &Origin, now: Instant, add: impl FnOnce(&mut Period) -> Usage) {
        let mut periods = self.periods_at(now);
        let Periods { number, present, .. } = &mut *periods;
        let usage = add(present);
        present.total += usage;
        present.callers.add(origin.name().as_bytes(), usage, origin.address());
        // Halving would not make the scans fewer.
        if !request.has_scans() {
            present.sampled_keys += request.keys().count().max(1) as u64;
        }
        let sampling = *number << 8 | HALVINGS_MAX.min(present.sampled_keys / KEYS_PER_HALVING);
        // Every thread reads it for every request, and would have to fetch it again after each write.
        if self.sampling.load(Relaxed) != sampling {
            self.sampling.store(sampling, Relaxed);
        }
    }

    fn number_at(&self, now: Instant) -> u64 {
        (now - self.began).as_secs() / PERIOD_SECONDS
    }

    fn periods_at(&self, now: Instant) -> MutexGuard<'_, Periods> {
        let (mut periods, number) = (self.periods.lock(), self.number_at(now));
        if number > periods.number {
            let Periods { number: ended, present, last } = &mut *periods;
            std::mem::swap(present, last);
            present.clear();
            if number > std::mem::replace(ended, number) + 1 {
                last.clear();
            }
        }
        periods
    }
}

impl Period {
    /// It keeps the tables' memory, since growing them again would hold up requests.
    fn clear(&mut self) {
        (self.sampled_keys, self.total) = Default::default();
        [&mut self.callers, &mut self.keys, &mut self.spans].into_iter().for_each(Sketch::clear);
    }

    fn add_request(&mut self, request: &Body, origin: &Origin, times: f64) -> Usage {
        let mut all = Usage { requests: 1.0, writes: request.writes().into(), ..Usage::default() };
        let cells = request.keys().zip(request.cells());
        let mut keys = Vec::from_iter(cells.map(|(key, (_, access))| (key, access.writes, key.len())));
        for step in request.guards().chain(request.operations()) {
            if let (
                Some(cell),
                Action::Put(value)
                | Action::TimedPut(value, _)
                | Action::Append(value)
                | Action::Equals(value),
            ) = (step.cell, step.action)
            {
                keys[usize::from(cell)].2 += value.len();
            }
        }
        for (key, writes, bytes) in keys {
            let usage =
                Usage { requests: 1.0, writes: writes.into(), scans: 0.0, rows: 1.0, bytes: bytes as f64 };
            self.keys.add(key, usage * times, origin.name());
            all.rows += usage.rows;
            all.bytes += usage.bytes;
        }
        for scan in request.scans() {
            let usage = Usage { requests: 1.0, scans: 1.0, ..Usage::default() };
            self.spans.add_scan(&scan, usage * times, origin.name());
            all.scans += usage.scans;
        }
        all * times
    }

    fn add_answer(
        &mut self,
        request: &Body,
        results: &[OperationResult],
        bytes: &[usize],
        origin: &Origin,
        times: f64,
    ) -> Usage {
        let mut all = Usage::default();
        for ((step, result), &bytes) in request.operations().zip(results).zip(bytes) {
            if let Some(scan) = step.action.scan() {
                let usage =
                    Usage { rows: result.entries.len() as f64, bytes: bytes as f64, ..Usage::default() };
                self.spans.add_scan(&scan, usage * times, origin.name());
                all += usage;
            } else if let (Action::Get, [(key, row)]) = (step.action, &result.entries[..]) {
                let usage = Usage { bytes: row.value.len() as f64, ..Usage::default() };
                self.keys.add(key, usage * times, origin.name());
                all += usage;
            }
        }
        all * times
    }
}

fn bytes_of(result: &OperationResult) -> usize {
    result.entries.totals().bytes
}
