//! Keeps the connections that move megabytes off the thread that serves payments.
//!
//! Memory that a process touches for the first time stops its thread, in a virtual machine for milliseconds at a
//! time, so no turn is short enough to hide it. A connection that holds much input or output is therefore
//! polled by other threads, the *bulk lane*, until it holds little again. Nothing is refused or put off for this.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::Poll;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::Caller;
use crate::queues::Queues;

/// Cheap to clone.
#[derive(Clone)]
pub struct Lanes {
    usual: Lane,
    bulk: Lane,
}

#[derive(Clone)]
struct Lane {
    threads: Handle,
    turns: Queues,
}

/// The bulk lane's threads end when this is dropped.
pub struct BulkThreads(Option<Runtime>);

impl Lanes {
    /// The usual lane is the current runtime, and the bulk lane gets as many threads.
    pub fn start() -> io::Result<(Self, BulkThreads)> {
        let usual = Handle::current();
        let threads = usual.metrics().num_workers();
        let bulk =
            Builder::new_multi_thread().worker_threads(threads).thread_name("bulk").enable_all().build()?;
        let lane = |threads| Lane { threads, turns: Queues::new() };
        Ok((Self { usual: lane(usual), bulk: lane(bulk.handle().clone()) }, BulkThreads(Some(bulk))))
    }

    /// Runs work for one connection, at each moment in the lane where that connection belongs.
    pub async fn run(self, caller: Caller, mut work: Pin<Box<impl Future<Output = ()> + Send + 'static>>) {
        while let Some(heavy) = run_while(work, || !caller.is_heavy()).await {
            let caller = caller.clone();
            let visit = self.bulk.threads.spawn(run_while(heavy, move || caller.is_heavy()));
            let Ok(Some(light)) = AbortOnDropHandle::new(visit).await else { return };
            work = light;
        }
    }

    /// For a connection that has used up its turn on a thread and wants another. Each caller gets one such
    /// turn in a round of a lane's event loop, so those who ask for little never wait behind many.
    ///
    /// The wait is a task of its own, so it holds up no queue if the connection stops asking.
    pub fn next_turn(&self, caller: &Caller) -> AbortOnDropHandle<()> {
        let lane = if caller.is_heavy() { &self.bulk } else { &self.usual };
        let (turns, caller) = (lane.turns.clone(), caller.clone());
        AbortOnDropHandle::new(lane.threads.spawn(async move {
            let _first = turns.first(&caller).await;
            tokio::task::yield_now().await;
        }))
    }
}

/// Gives the work back if it has not ended by the time that it no longer `belongs` here.
async fn run_while<F: Future>(mut work: Pin<Box<F>>, belongs: impl Fn() -> bool) -> Option<Pin<Box<F>>> {
    let mut polled = work.as_mut();
    let has_ended = poll_fn(move |context| {
        if !belongs() {
            return Poll::Ready(false);
        }
        match polled.as_mut().poll(context) {
            Poll::Pending if belongs() => Poll::Pending,
            end => Poll::Ready(end.is_ready()),
        }
    });
    (!has_ended.await).then_some(work)
}

impl Drop for BulkThreads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
