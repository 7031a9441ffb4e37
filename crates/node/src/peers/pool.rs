//! The threads that serve the connections to peers: the core thread, or else up to a few others.
//!
//! Each has an event loop of its own, so a packet wakes only the thread that will read it. A connection is one future
//! for as long as it lasts, which keeps its messages in order. When the number of threads changes, that future moves to its
//! new thread the next time that it is woken, and its [`Socket`](super::socket::Socket) follows.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;

use crate::threads;

/// Beyond so many, one protocol thread cannot keep up with the packets.
pub const THREADS_MAX: usize = 4;

/// It must be dropped before the core thread's runtime, whose timers its connections may use.
pub struct Pool {
    pub(super) loops: Arc<Loops>,
    /// One that is not in use sleeps, except for the timers of connections that it once had.
    started: Mutex<Vec<(oneshot::Sender<()>, JoinHandle<Runtime>)>>,
}

pub struct Loops {
    /// The first is the core thread's.
    all: [OnceLock<Loop>; 1 + THREADS_MAX],
    threads: AtomicUsize,
}

/// Aligned so that no two share a cache line.
#[repr(align(128))]
struct Loop {
    runtime: Handle,
    busy_ns: AtomicU64,
}

/// Decides which thread serves a connection.
#[derive(Clone, Copy)]
pub struct ConnectionNumber(usize);

impl ConnectionNumber {
    pub fn next() -> Self {
        static COUNT: AtomicUsize = AtomicUsize::new(0);
        Self(COUNT.fetch_add(1, Relaxed))
    }
}

impl Pool {
    pub(super) fn new(core: Handle) -> Self {
        let loops = Loops { all: Default::default(), threads: 0.into() };
        loops.add(0, core);
        Self { loops: Arc::new(loops), started: Mutex::default() }
    }

    /// With none, the core thread serves the connections between its turns.
    pub fn threads(&self) -> usize {
        self.loops.threads.load(Acquire)
    }

    /// Nothing changes if a thread cannot be started.
    pub fn set_threads(&self, count: usize) -> io::Result<()> {
        let mut started = self.started.lock();
        while started.len() < count {
            let (runtime, (alive, dropped)) =
                (Builder::new_current_thread().enable_all().build()?, oneshot::channel());
            let (handle, (give, given)) = (runtime.handle().clone(), oneshot::channel::<Runtime>());
            let serve = || {
                let runtime = given.blocking_recv().expect("a thread that has started gets its runtime");
                _ = runtime.block_on(dropped);
                runtime
            };
            match threads::spawn("peers", serve) {
                Ok(thread) => started.push((alive, thread)),
                Err(error) => {
                    // Dropping it within another runtime would panic.
                    runtime.shutdown_background();
                    return Err(error);
                }
            }
            _ = give.send(runtime);
            self.loops.add(started.len(), handle);
        }
        self.loops.threads.store(count, Release);
        Ok(())
    }

    /// How long all threads together have worked on connections since the last call.
    pub fn take_busy_time(&self) -> Duration {
        let loops = self.loops.all.iter().filter_map(OnceLock::get);
        Duration::from_nanos(loops.map(|it| it.busy_ns.swap(0, Relaxed)).sum())
    }
}

impl Drop for Pool {
    /// All threads stop before any runtime goes, since polling a timer of a runtime that is gone panics.
    fn drop(&mut self) {
        let threads: Vec<_> = self.started.get_mut().drain(..).map(|(_alive, thread)| thread).collect();
        drop(Vec::from_iter(threads.into_iter().map(JoinHandle::join)));
    }
}

impl Loops {
    /// Runs a connection, at each moment on the thread where it belongs.
    pub fn serve(
        self: &Arc<Self>,
        number: ConnectionNumber,
        connection: Pin<Box<dyn Future<Output = ()> + Send>>,
    ) {
        let (loops, place, mut connection) = (self.clone(), self.place_of(number), Some(connection));
        self.at(place).runtime.spawn(poll_fn(move |context| {
            if let Some(connection) = connection.take_if(|_| loops.place_of(number) != place) {
                loops.serve(number, connection);
            }
            let Some(connection) = &mut connection else { return Poll::Ready(()) };
            let start = Instant::now();
            let end = connection.as_mut().poll(context);
            loops.at(place).busy_ns.fetch_add(start.elapsed().as_nanos() as u64, Relaxed);
            end
        }));
    }

    /// Has each connection woken by its own thread. That costs the caller a system call for each thread, and not for
    /// each connection.
    pub fn wake(
        &self,
        connections: impl Iterator<Item = (ConnectionNumber, impl FnOnce() + Send + 'static)>,
    ) {
        let mut batches: [Vec<_>; THREADS_MAX] = Default::default();
        for (number, wake) in connections {
            match self.place_of(number) {
                0 => wake(),
                place => batches[place - 1].push(wake),
            }
        }
        for (place, batch) in (1..).zip(batches).filter(|(_, batch)| !batch.is_empty()) {
            self.at(place).runtime.spawn(async { batch.into_iter().for_each(|wake| wake()) });
        }
    }

    fn place_of(&self, ConnectionNumber(number): ConnectionNumber) -> usize {
        number.checked_rem(self.threads.load(Acquire)).map_or(0, |thread| 1 + thread)
    }

    fn add(&self, place: usize, runtime: Handle) {
        self.all[place].get_or_init(|| Loop { runtime, busy_ns: 0.into() });
    }

    fn at(&self, place: usize) -> &Loop {
        self.all[place].get().expect("a thread is started before it is counted")
    }
}
