//! Threads that sleep until they are lent a function, for as long as their caller is busy.
//!
//! Rayon's threads yield their core dozens of times before each sleep, which is costly on a crowded machine (`journal/decisions/serial-part.md`).
#![expect(unsafe_code, reason = "a lasting thread can borrow nothing from a stack without it")]

use std::fmt;
use std::hint::spin_loop;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::threads::{self, Pinned};

/// The caller waits this long before it sleeps, which is about what waking would take.
const SPIN: Duration = Duration::from_micros(50);

type Job<'a> = &'a (dyn Fn() + Sync);

pub struct Crew {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct Shared {
    /// A thread holds the lock for as long as it runs the job.
    job: RwLock<Option<Job<'static>>>,
    is_dismissed: AtomicBool,
}

/// Dropping it takes the job back.
struct Loan<'a>(&'a Crew);

impl Crew {
    /// With the caller they are `count`, or fewer if no more are to be had. Each is pinned to its entry of `cores`, if it has one.
    pub fn start(count: usize, cores: &[usize]) -> Self {
        let shared = Arc::<Shared>::default();
        let spawn = |number| {
            let (shared, core) = (shared.clone(), cores.get(number).copied());
            let serve = move || {
                let _pinned = core.and_then(Pinned::to);
                while !shared.is_dismissed.load(Relaxed) {
                    if let Ok(Some(job)) = shared.job.try_read().as_deref() {
                        job();
                    }
                    thread::park();
                }
            };
            threads::spawn("lane", serve)
                .inspect_err(|error| tracing::warn!(%error, "lanes lack a thread"))
                .ok()
        };
        Self { threads: (1..count).map_while(spawn).collect(), shared }
    }

    /// Each thread that wakes before `meanwhile` has ended runs the job, once or more. Returns when none is running it.
    pub fn lend(&mut self, job: Job, meanwhile: impl FnOnce()) {
        let _loan = Loan(self);
        // SAFETY: the job is used only under the lock, and `_loan` takes it out before this function ends, even by a panic.
        let job = unsafe { std::mem::transmute::<Job, Job<'static>>(job) };
        *self.shared.job.write().unwrap_or_else(PoisonError::into_inner) = Some(job);
        self.threads.iter().for_each(|handle| handle.thread().unpark());
        meanwhile();
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let (job, start) = (&self.0.shared.job, Instant::now());
        while job.try_write().is_err() && start.elapsed() < SPIN {
            spin_loop();
        }
        *job.write().unwrap_or_else(PoisonError::into_inner) = None;
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.shared.is_dismissed.store(true, Relaxed);
        self.threads.iter().for_each(|handle| handle.thread().unpark());
    }
}

impl fmt::Debug for Crew {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Crew").field(&self.threads.len()).finish()
    }
}
