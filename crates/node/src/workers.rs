//! Threads that exist only while they have work.
//!
//! A busy node needs a dozen threads for its disk, and a thousand idle nodes on one machine should
//! have none. A thread starts when a job finds all others busy, and ends when it has long been idle.

use std::collections::VecDeque;
use std::sync::Arc;
use std::thread::Scope;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::Error;
use crate::threads;

const IDLE_MAX: Duration = Duration::from_secs(10);

/// Dropping it drops the jobs that have not begun. The scope waits for those that have.
pub struct Workers<'scope, 'env, Job> {
    scope: &'scope Scope<'scope, 'env>,
    name: &'static str,
    threads_max: usize,
    finishes: bool,
    shared: Arc<Shared<'scope, Job>>,
}

struct Shared<'scope, Job> {
    work: Box<dyn Fn(Vec<Job>) + Send + Sync + 'scope>,
    jobs_at_once: usize,
    state: Mutex<State<Job>>,
    arrival: Condvar,
}

struct State<Job> {
    jobs: VecDeque<Job>,
    threads: usize,
    busy: usize,
    closed: bool,
}

impl<'scope, 'env, Job: Send + 'scope> Workers<'scope, 'env, Job> {
    /// One thread, which does the jobs in order, and is given up to `jobs_at_once` together.
    pub fn in_order(
        scope: &'scope Scope<'scope, 'env>,
        name: &'static str,
        jobs_at_once: usize,
        work: impl Fn(Vec<Job>) + Send + Sync + 'scope,
    ) -> Self {
        let state = Mutex::new(State { jobs: VecDeque::new(), threads: 0, busy: 0, closed: false });
        let shared = Shared { work: Box::new(work), jobs_at_once, state, arrival: Condvar::new() };
        Self { scope, name, threads_max: 1, finishes: false, shared: Arc::new(shared) }
    }

    /// Several threads, each of which does one job at a time.
    pub fn pool(
        scope: &'scope Scope<'scope, 'env>,
        name: &'static str,
        threads_max: usize,
        work: impl Fn(Job) + Send + Sync + 'scope,
    ) -> Self {
        let mut workers = Self::in_order(scope, name, 1, move |jobs| jobs.into_iter().for_each(&work));
        workers.threads_max = threads_max.max(1);
        workers
    }

    pub fn jobs_waiting(&self) -> usize {
        self.shared.state.lock().jobs.len()
    }

    /// Unlike a drop, it leaves the jobs that have not begun to be done.
    pub fn finish(mut self) {
        self.finishes = true;
    }

    /// Takes back a job that has not begun.
    pub fn withdraw(&self, is_meant: impl Fn(&Job) -> bool) -> Option<Job> {
        let jobs = &mut self.shared.state.lock().jobs;
        jobs.remove(jobs.iter().position(is_meant)?)
    }

    /// Never waits. The caller bounds the jobs that it has outstanding.
    pub fn give(&self, jobs: impl IntoIterator<Item = Job>) -> Result<(), Error> {
        let mut jobs = jobs.into_iter().peekable();
        if jobs.peek().is_none() {
            return Ok(());
        }
        let mut state = self.shared.state.lock();
        state.jobs.extend(jobs);
        self.staff(state)
    }

    /// The same, but ahead of the jobs that wait.
    pub fn give_first(&self, jobs: Vec<Job>) -> Result<(), Error> {
        let mut state = self.shared.state.lock();
        jobs.into_iter().rev().for_each(|job| state.jobs.push_front(job));
        self.staff(state)
    }

    fn staff(&self, mut state: MutexGuard<State<Job>>) -> Result<(), Error> {
        let wanted = state.jobs.len().min(self.threads_max - state.busy);
        let idle = state.threads - state.busy;
        let missing = wanted.saturating_sub(idle);
        state.threads += missing;
        drop(state);

        (0..wanted.min(idle)).for_each(|_| _ = self.shared.arrival.notify_one());
        for _ in 0..missing {
            let shared = self.shared.clone();
            threads::spawn_scoped(self.scope, self.name, move || shared.serve()).map_err(Error::Thread)?;
        }
        Ok(())
    }
}

impl<Job> Shared<'_, Job> {
    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            self.arrival.wait_while_for(&mut state, |state| state.jobs.is_empty() && !state.closed, IDLE_MAX);
            if state.jobs.is_empty() {
                state.threads -= 1;
                return;
            }
            let count = state.jobs.len().min(self.jobs_at_once);
            let jobs = state.jobs.drain(..count).collect();
            state.busy += 1;
            MutexGuard::unlocked(&mut state, || (self.work)(jobs));
            state.busy -= 1;
        }
    }
}

impl<Job> Drop for Workers<'_, '_, Job> {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.closed = true;
        if !self.finishes {
            state.jobs.clear();
        }
        self.shared.arrival.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn one_thread_keeps_the_order() {
        let (done, results) = mpsc::channel();
        thread::scope(|scope| {
            let workers = Workers::in_order(scope, "test", 7, |jobs| done.send(jobs).unwrap());
            (0..1000).for_each(|job| workers.give([job]).unwrap());
            assert!(results.iter().flatten().take(1000).eq(0..1000));
        });
    }

    #[test]
    fn a_pool_grows_while_its_threads_are_busy() {
        let all_at_work = Barrier::new(4);
        thread::scope(|scope| {
            let workers = Workers::pool(scope, "test", 3, |()| _ = all_at_work.wait());
            (0..3).for_each(|_| workers.give([()]).unwrap());
            all_at_work.wait();
        });
    }
}
