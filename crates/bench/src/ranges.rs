//! Figures by range, because one range in 600 could be down without showing in a p99.
//!
//! The ranges are those of the map at the start. One counts as moving while any range of a later
//! map that overlaps it is changing, whoever asked for that.

use std::ops::Range;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tessera_client::Client;
use tokio::time::sleep;

use crate::accounts::Accounts;
use crate::latency::{Wait, Waits};
use crate::schedule::Schedule;

const WATCH_PAUSE_MIN: Duration = Duration::from_millis(10);
const WATCH_PAUSE_MAX: Duration = Duration::from_millis(100);

pub struct Ranges {
    accounts: Accounts,
    /// The accounts of each range that has any, in order.
    pub spans: Vec<Range<u32>>,
    states: Vec<Mutex<State>>,
}

#[derive(Default)]
struct State {
    waiting: u32,
    /// Since when transfers have been waiting and none has been answered.
    stalled_since: Option<Instant>,
    answered: Option<Instant>,
    longest_stall: Duration,
    /// How many observers now see it moving.
    moving: u32,
    moved_until: Option<Instant>,
    at_rest: Waits,
}

/// The ranges count as moving until this is dropped.
pub struct Moving<'a>(&'a [Mutex<State>]);

impl Drop for Moving<'_> {
    fn drop(&mut self) {
        for mut state in self.0.iter().map(Mutex::lock) {
            state.moving -= 1;
            state.moved_until = Some(Instant::now());
        }
    }
}

impl Ranges {
    pub fn new(accounts: Accounts, mut spans: Vec<Range<u32>>) -> Self {
        spans.retain(|span| !span.is_empty());
        Self { accounts, states: spans.iter().map(|_| Mutex::default()).collect(), spans }
    }

    pub fn of(&self, account: u32) -> usize {
        self.spans.partition_point(|span| span.end <= account)
    }

    pub fn sent(&self, touched: &[usize], due: Instant) {
        for mut state in self.lock_each(touched) {
            if state.waiting == 0 {
                state.stalled_since = state.answered.max(Some(due));
            }
            state.waiting += 1;
        }
    }

    /// Returns whether one of the ranges moved while the transfer waited.
    pub fn ended(&self, touched: &[usize], due: Instant, now: Instant, wait: Wait, from: Instant) -> bool {
        let mut moved = false;
        for mut state in self.lock_each(touched) {
            let stall = now.saturating_duration_since(state.stalled_since.unwrap_or(due).max(from));
            state.longest_stall = state.longest_stall.max(stall);
            state.waiting -= 1;
            if wait != Wait::Endless {
                state.answered = state.answered.max(Some(now));
                state.stalled_since = state.answered;
            }
            moved |= state.moving > 0 || state.moved_until >= Some(due);
        }
        if !moved && due >= from {
            self.lock_each(touched).for_each(|mut state| state.at_rest.record(wait));
        }
        moved
    }

    fn lock_each(&self, ranges: &[usize]) -> impl Iterator<Item = parking_lot::MutexGuard<'_, State>> {
        ranges.iter().map(|&range| self.states[range].lock())
    }

    pub fn moving(&self, range: &tessera_client::Range) -> Moving<'_> {
        self.accounts_moving(self.accounts.before(&range.start)..self.accounts.before(&range.end))
    }

    fn accounts_moving(&self, accounts: Range<u32>) -> Moving<'_> {
        let overlapped =
            if accounts.is_empty() { 0..0 } else { self.of(accounts.start)..self.of(accounts.end - 1) + 1 };
        let states = &self.states[overlapped];
        states.iter().for_each(|state| state.lock().moving += 1);
        Moving(states)
    }

    /// Keeps the client's map fresh and follows it, for ever. Notes in `timeline` how many ranges
    /// moved in each slot.
    pub async fn watch(&self, client: &Client, schedule: Schedule, timeline: &mut Vec<usize>) {
        let mut moving = vec![];
        loop {
            let asked = Instant::now();
            let routing = client.refresh().await.unwrap_or_else(|_| client.routing());
            let changing = routing.ranges.iter().filter(|range| range.moving);
            let before = std::mem::replace(&mut moving, changing.map(|range| self.moving(range)).collect());
            if let Some(slot) = schedule.slot(Instant::now()) {
                timeline.resize(timeline.len().max(slot + 1), before.len());
                timeline[slot] = timeline[slot].max(moving.len());
            }
            drop(before);
            sleep((4 * asked.elapsed()).clamp(WATCH_PAUSE_MIN, WATCH_PAUSE_MAX)).await;
        }
    }

    pub fn longest_stall(&self) -> Duration {
        self.states.iter().map(|state| state.lock().longest_stall).max().unwrap_or_default()
    }

    /// The waits on the ranges that moved, from the times when they did not.
    pub fn at_rest(&self) -> Waits {
        let mut waits = Waits::default();
        for state in self.states.iter().map(Mutex::lock) {
            if state.moving > 0 || state.moved_until.is_some() {
                waits.merge(&state.at_rest);
            }
        }
        waits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ranges() -> Ranges {
        Ranges::new(Accounts(20), vec![0..10, 10..10, 10..20])
    }

    #[test]
    fn a_stall_is_time_with_transfers_waiting_and_none_answered() {
        let (ranges, start) = (ranges(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        let answer = |due, now| ranges.ended(&[1], at(due), at(now), Wait::Took(at(now) - at(due)), start);
        ranges.sent(&[1], at(1000));
        ranges.sent(&[1], at(1010));
        answer(1010, 1030);
        answer(1000, 1050);
        assert_eq!(ranges.longest_stall(), Duration::from_millis(30));

        ranges.sent(&[1], at(2000));
        ranges.sent(&[1], at(2050));
        ranges.ended(&[1], at(2000), at(2100), Wait::Endless, start);
        answer(2050, 2120);
        assert_eq!(ranges.longest_stall(), Duration::from_millis(120), "giving up is no answer");
    }

    #[test]
    fn a_transfer_is_moving_if_its_wait_overlaps_a_move_of_one_of_its_ranges() {
        let (ranges, start) = (ranges(), Instant::now());
        let moved = |touched: &[usize], due| {
            ranges.sent(touched, due);
            ranges.ended(touched, due, due, Wait::Took(Duration::ZERO), start)
        };
        let moving = ranges.accounts_moving(12..15);
        assert!(moved(&[0, 1], start) && !moved(&[0], start));
        drop(moving);
        assert!(moved(&[1], start) && !moved(&[1], Instant::now() + Duration::from_secs(1)));
        assert_eq!(ranges.at_rest().count(), 1);
    }
}
