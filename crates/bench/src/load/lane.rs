//! One thread's share of a load: it sends each request when it is due, and counts how it ended.

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, iter};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessera_client::{Client, Counters};
use tokio::task::coop::unconstrained;
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep_until;

use super::alarm::Alarm;
use super::beat::Beat;
use crate::demand::{Demand, dues};
use crate::part::Part;
use crate::schedule::Schedule;
use crate::settings::Settings;
use crate::tally::{Fate, Tally};
use crate::timeline::Stretch;

/// A generator that has fallen behind lets answers in after this many requests.
const BURST_MAX: usize = 256;

/// One kind of request.
pub trait Job: Sized + Send + Sync + 'static {
    /// What a thread keeps beside its [`Tally`].
    type Notes: Default + Send + 'static;

    /// Requests a second that one thread sends with time to spare.
    const RATE_PER_THREAD: f64;

    fn run(&self, lane: &Lane<Self>, turn: Turn) -> impl Future<Output = Fate> + Send;
}

/// One request's place in the schedule.
#[derive(Clone, Copy)]
pub struct Turn {
    pub due: Instant,
    pub deadline: Instant,
}

pub struct Lane<J: Job> {
    pub client: Client,
    pub schedule: Schedule,
    pub notes: Mutex<J::Notes>,
    job: Arc<J>,
    timeout: Duration,
    keeps_timeline: bool,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    tally: Tally,
    recent: Stretch,
}

impl<J: Job> Lane<J> {
    pub(super) fn new(job: Arc<J>, client: Client, schedule: Schedule, settings: &Settings) -> Self {
        Self {
            client,
            schedule,
            notes: Mutex::default(),
            job,
            timeout: settings.timeout,
            keeps_timeline: settings.keeps_timeline(),
            counts: Mutex::default(),
        }
    }

    /// Returns once every request of this thread's share has ended.
    pub(super) async fn run(
        self: Arc<Self>,
        demand: Demand,
        thread: Part,
        beat: Arc<Beat>,
    ) -> io::Result<()> {
        match demand {
            Demand::Open { rate, surge } => {
                self.open_loop(dues(self.schedule, rate, surge, thread), &beat).await?
            }
            Demand::Closed { clients } => self.closed_loop(thread.share(clients).len()).await,
        }
        Ok(())
    }

    /// What has ended since the last call.
    pub(super) fn take_recent(&self) -> Stretch {
        std::mem::take(&mut self.counts.lock().recent)
    }

    pub(super) fn take_results(&self) -> (Tally, J::Notes) {
        let Counters { resends, aborts, overloads } = self.client.counters();
        let tally = std::mem::take(&mut self.counts.lock().tally);
        (Tally { resends, aborts, overloads, ..tally }, std::mem::take(&mut self.notes.lock()))
    }

    /// The requests are no tasks of their own, and the runtime's budget would have them polled in vain.
    async fn open_loop(&self, dues: impl Iterator<Item = Instant>, beat: &Beat) -> io::Result<()> {
        let (alarm, mut dues, mut open) = (Alarm::new()?, dues.peekable(), FuturesUnordered::new());
        let mut now = Instant::now();
        while let Some(&next) = dues.peek() {
            let pause = async {
                if next <= now {
                    yield_now().await;
                } else if beat.reaches(next) {
                    beat.next().await;
                } else {
                    alarm.wait_until(next).await?;
                }
                io::Result::Ok(())
            };
            let answers = async {
                while open.next().await.is_some() {}
                pending().await
            };
            tokio::select! {
                biased;
                () = unconstrained(answers) => {}
                paused = pause => paused?,
            }
            now = Instant::now();
            open.extend(
                iter::from_fn(|| dues.next_if(|&due| due <= now)).take(BURST_MAX).map(|due| self.send(due)),
            );
        }
        unconstrained(open.count()).await;
        Ok(())
    }

    async fn closed_loop(self: &Arc<Self>, clients: usize) {
        sleep_until(self.schedule.start.into()).await;
        let client = async |lane: Arc<Self>| {
            let mut due = Instant::now();
            while due < lane.schedule.end {
                due = lane.send(due).await;
            }
        };
        (0..clients).map(|_| client(self.clone())).collect::<JoinSet<_>>().join_all().await;
    }

    /// Returns when the request ended.
    async fn send(&self, due: Instant) -> Instant {
        let sent = Instant::now();
        let fate = self.job.run(self, Turn { due, deadline: due + self.timeout }).await;
        let ended = Instant::now();
        let (committed, wait) = (fate == Fate::Committed, fate.wait(due, ended));
        let Counts { tally, recent } = &mut *self.counts.lock();
        recent.record(committed, wait);
        if self.keeps_timeline
            && let Some(slot) = self.schedule.slot(ended)
        {
            tally.timeline.at(slot).record(committed, wait);
        }
        tally.record(&self.schedule, fate, due, sent, ended);
        ended
    }
}
