//! The threads among which a campaign divides its seeds, and the watchdog for a seed that never ends.
//!
//! The watchdog goes by each thread's CPU time, so a seed that only waits for a core is no hang.

#![expect(unsafe_code, reason = "none of our libraries reads the CPU clock of another thread")]

use std::ops::{ControlFlow, Range};
use std::os::unix::thread::JoinHandleExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(100);

struct Worker {
    thread: JoinHandle<()>,
    /// Its seed, and its CPU time when that began.
    current: Arc<Mutex<Option<(u64, Duration)>>>,
}

impl Worker {
    fn current(&self) -> Option<(u64, Duration)> {
        *self.current.lock().unwrap()
    }

    fn time_on_seed(&self) -> Option<Duration> {
        let mut clock = 0;
        // SAFETY: the thread is neither joined nor detached while its handle is here.
        let has_clock = unsafe { libc::pthread_getcpuclockid(self.thread.as_pthread_t(), &mut clock) } == 0;
        cpu_time(has_clock.then_some(clock)?)?.checked_sub(self.current()?.1)
    }
}

/// `None` once the clock's thread has ended.
fn cpu_time(clock: libc::clockid_t) -> Option<Duration> {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only to `time`.
    let is_read = unsafe { libc::clock_gettime(clock, &mut time) } == 0;
    is_read.then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Gives `ended` each seed with its result and its CPU time, until it breaks off. Returns the seeds that hang:
/// once all that are left have each had more CPU time than `patience`, they are not waited for.
pub(crate) fn divide<T: Send + 'static>(
    seeds: Range<u64>,
    threads: usize,
    patience: Duration,
    work: impl Fn(u64) -> T + Clone + Send + 'static,
    mut ended: impl FnMut(u64, T, Duration) -> ControlFlow<()>,
) -> Vec<u64> {
    let next = Arc::new(AtomicU64::new(seeds.start));
    let (sender, results) = mpsc::sync_channel(threads * 16);
    let start = move |_| {
        let current = Arc::new(Mutex::new(None));
        let (work, shown, next, sender) = (work.clone(), current.clone(), next.clone(), sender.clone());
        // Not scoped, so that a seed in an endless loop can be left behind.
        let thread = thread::spawn(move || {
            let now = || cpu_time(libc::CLOCK_THREAD_CPUTIME_ID).expect("this thread runs");
            let drawn = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
            for seed in drawn.take_while(|&seed| seed < seeds.end) {
                let began = now();
                *shown.lock().unwrap() = Some((seed, began));
                let result = work(seed);
                *shown.lock().unwrap() = None;
                if sender.send((seed, result, now() - began)).is_err() {
                    break;
                }
            }
        });
        Worker { thread, current }
    };
    let workers = Vec::from_iter((0..threads).map(start));

    let is_over = |worker: &Worker| worker.thread.is_finished() || worker.time_on_seed() > Some(patience);
    let mut are_over = false;
    loop {
        match results.recv_timeout(LOOK_EVERY) {
            Ok((seed, result, time)) => {
                if ended(seed, result, time).is_break() {
                    return vec![];
                }
                are_over = false;
            }
            // One more look follows, for what a thread sent just before it finished.
            Err(RecvTimeoutError::Timeout) if !are_over => are_over = workers.iter().all(is_over),
            Err(_) => return workers.iter().filter_map(Worker::current).map(|(seed, _)| seed).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicBool;

    use super::*;

    #[test]
    fn a_seed_that_spins_hangs_and_one_that_gets_no_cpu_does_not() {
        static IS_JUDGED: AtomicBool = AtomicBool::new(false);
        let work = |seed| match seed {
            1 => thread::sleep(LOOK_EVERY * 10),
            2 => {
                while !IS_JUDGED.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
            }
            _ => {}
        };
        let mut ended = vec![];
        let hung = divide(0..5, 2, LOOK_EVERY, work, |seed, (), _| {
            ended.push(seed);
            ControlFlow::Continue(())
        });
        IS_JUDGED.store(true, Ordering::Relaxed);
        ended.sort();
        assert_eq!((hung, ended), (vec![2], vec![0, 1, 3, 4]));
    }
}
