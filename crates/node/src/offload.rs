//! Decides how many threads serve the connections to peers.
//!
//! A node answers soonest, and with the least CPU, when one thread reads its packets, runs the turn
//! and writes the replies. But that thread is also the node's limit. Connections are a fifth of its work in a
//! small cluster, and can be several cores' worth on a hot node with hundreds of peers (journal/decisions/socket-threads.md).
//!
//! Only the time on a core counts. Turns are also long where threads wait for one, and another thread then adds
//! wake-ups and gains no core (journal/decisions/crowded-nodes.md).

use std::time::{Duration, Instant};

use crate::Meter;
use crate::process::Process;

/// Turns grow longer as the thread nears its limit, since more gathers during each. Lanes divide these times.
const STRAINED_TURN: Duration = Duration::from_micros(600);
const EASY_TURN: Duration = Duration::from_micros(300);
/// Shares of a thread's time that connections take.
const STRAINED_SHARE: f64 = 0.7;
const EASY_SHARE: f64 = 0.45;
/// Threads come quickly, and leave slowly.
const STRAINED_FOR: Duration = Duration::from_millis(30);
const EASY_FOR: Duration = Duration::from_secs(1);

pub struct Offload {
    lanes: u32,
    short: Load,
    long: Load,
}

struct Load {
    since: Instant,
    turns: u32,
    in_turns: Duration,
    on_connections: Duration,
}

impl Offload {
    pub fn new(now: Instant, lanes: usize) -> Self {
        Self { lanes: lanes as u32, short: Load::new(now), long: Load::new(now) }
    }

    pub fn after_turn(&mut self, start: Instant, end: Instant, running_share: f64, process: &Process) {
        let pool = process.peers.pool();
        let threads = pool.threads();
        let wanted = self.wanted((end - start).mul_f64(running_share), end, threads, || {
            pool.take_busy_time().mul_f64(running_share)
        });
        let wanted = wanted.min(process.options.resources.peer_threads);
        if wanted != threads && pool.set_threads(wanted).is_ok() {
            process.meters.add(Meter::Offloads, wanted.saturating_sub(threads));
        }
    }

    fn wanted(
        &mut self,
        turn: Duration,
        end: Instant,
        threads: usize,
        on_connections: impl FnOnce() -> Duration,
    ) -> usize {
        let is_due = end - self.short.since >= STRAINED_FOR;
        let on_connections = if is_due { on_connections() } else { Duration::ZERO };
        for load in [&mut self.short, &mut self.long] {
            load.turns += 1;
            load.in_turns += turn;
            load.on_connections += on_connections;
        }
        if is_due && self.short.restart(end).needs_more_than(threads, self.lanes, end) {
            self.long.restart(end);
            threads + 1
        } else if is_due && end - self.long.since >= EASY_FOR {
            let long = self.long.restart(end);
            threads
                .checked_sub(1)
                .filter(|&fewer| long.is_easy_for(fewer, self.lanes, end))
                .unwrap_or(threads)
        } else {
            threads
        }
    }
}

impl Load {
    fn new(since: Instant) -> Self {
        Self { since, turns: 0, in_turns: Duration::ZERO, on_connections: Duration::ZERO }
    }

    fn restart(&mut self, now: Instant) -> Self {
        std::mem::replace(self, Self::new(now))
    }

    fn needs_more_than(&self, threads: usize, lanes: u32, now: Instant) -> bool {
        let (elapsed, spent) = (now - self.since, self.in_turns + self.on_connections);
        match threads {
            0 => spent >= elapsed / 2 && spent / self.turns >= STRAINED_TURN / lanes,
            _ => self.on_connections >= elapsed.mul_f64(STRAINED_SHARE * threads as f64),
        }
    }

    fn is_easy_for(&self, threads: usize, lanes: u32, now: Instant) -> bool {
        let (elapsed, spent) = (now - self.since, self.in_turns + self.on_connections);
        self.on_connections <= elapsed.mul_f64(EASY_SHARE * threads.max(1) as f64)
            && (threads > 0 || spent <= elapsed / 3 || spent / self.turns <= EASY_TURN / lanes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_follow_the_load_without_coming_and_going() {
        let (mut now, mut threads) = (Instant::now(), 0);
        let (mut offload, mut asked) = (Offload::new(now, 1), now);
        // Returns each number of threads that it goes to in ten seconds.
        let mut changes = |turn_us, cores_on_connections| {
            let (turn, until, mut seen) = (Duration::from_micros(turn_us), now + 10 * EASY_FOR, vec![]);
            while now < until {
                now += turn;
                let busy = || (now - std::mem::replace(&mut asked, now)).mul_f64(cores_on_connections);
                let wanted = offload.wanted(turn, now, threads, busy);
                seen.extend(Some(wanted).filter(|_| std::mem::replace(&mut threads, wanted) != wanted));
            }
            seen
        };
        assert!(changes(30, 0.6).is_empty(), "a lone client");
        assert_eq!(changes(600, 0.2), [1]);
        assert!(changes(400, 0.2).is_empty());
        assert_eq!(changes(200, 2.0), [2, 3]);
        assert_eq!(changes(100, 0.6), [2]);
        assert_eq!(changes(100, 0.2), [1, 0]);
    }
}
