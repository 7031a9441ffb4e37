//! A second thread for the connections to peers, for as long as the core thread cannot keep up.
//!
//! A node answers soonest, and with the least CPU, when one thread reads its letters, runs the turn
//! and writes the replies. But that thread is also the node's limit, and a fifth of its work can be
//! done elsewhere. The connections stay on the one runtime, which is run by whichever thread entered it first.

use std::sync::mpsc;
use std::thread::Scope;
use std::time::{Duration, Instant};

use tokio::runtime::Runtime;
use tokio::sync::oneshot;

use crate::threads;

/// Turns grow longer as the thread nears its limit, since more gathers during each.
const STRAINED_TURN: Duration = Duration::from_micros(600);
const EASY_TURN: Duration = Duration::from_micros(300);
/// The second thread comes quickly, and leaves slowly.
const STRAINED_FOR: Duration = Duration::from_millis(30);
const EASY_FOR: Duration = Duration::from_secs(1);

pub struct Offload {
    /// Dropping it ends the thread, and the core thread takes the runtime back.
    on_duty: Option<oneshot::Sender<()>>,
    since: Instant,
    turns: u32,
    spent: Duration,
}

impl Offload {
    pub fn new(now: Instant) -> Self {
        Self { on_duty: None, since: now, turns: 0, spent: Duration::ZERO }
    }

    /// Takes note of a turn, and returns whether the thread should be called.
    pub fn after_turn(&mut self, start: Instant, end: Instant) -> bool {
        (self.turns, self.spent) = (self.turns + 1, self.spent + (end - start));
        let elapsed = end - self.since;
        if elapsed < if self.on_duty.is_some() { EASY_FOR } else { STRAINED_FOR } {
            return false;
        }
        let (turn, is_busy) = (self.spent / self.turns, self.spent >= elapsed / 2);
        *self = Self { on_duty: self.on_duty.take().filter(|_| turn > EASY_TURN), ..Self::new(end) };
        self.on_duty.is_none() && is_busy && turn >= STRAINED_TURN
    }

    /// The caller must be outside the runtime. Returns once the new thread is inside, if one is to be had.
    pub fn call<'scope>(&mut self, scope: &'scope Scope<'scope, '_>, runtime: &'scope Runtime) {
        let ((arrived, arrival), (on_duty, dismissal)) = (mpsc::channel::<()>(), oneshot::channel());
        let serve = || {
            runtime.block_on(async {
                drop(arrived);
                _ = dismissal.await;
            })
        };
        if threads::spawn_scoped(scope, "peers", serve).is_ok() {
            _ = arrival.recv();
            self.on_duty = Some(on_duty);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn tasks_go_to_the_offload_and_come_back() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let task_runs_here = || {
            let task = runtime.spawn(async { thread::current().id() });
            runtime.block_on(task).unwrap() == thread::current().id()
        };
        let mut now = Instant::now();
        let mut offload = Offload::new(now);
        let mut take_turns = |offload: &mut Offload, length: Duration| {
            (0..20_000).any(|_| {
                now += length;
                offload.after_turn(now - length, now)
            })
        };
        thread::scope(|scope| {
            assert!(!take_turns(&mut offload, EASY_TURN) && take_turns(&mut offload, STRAINED_TURN));
            offload.call(scope, &runtime);
            assert!(!take_turns(&mut offload, STRAINED_TURN) && !task_runs_here());
            take_turns(&mut offload, EASY_TURN);
        });
        assert!(task_runs_here());
    }
}
