//! Sends requests on a schedule, from several threads that each have a client of their own.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use tessera_client::{Client, Options};
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{interval_at, sleep_until};

use crate::settings::{Settings, Target};
use crate::tally::{Fate, Schedule, Slot, Tally};

/// A generator that has fallen behind lets answers in after this many requests.
const BURST_MAX: u32 = 256;
const CLIENTS_PER_THREAD: u32 = 512;

/// One kind of request.
pub trait Job: Send + Sync + 'static {
    /// What a thread keeps beside its [`Tally`].
    type Notes: Default + Send + 'static;

    /// Requests a second that one thread sends with time to spare.
    const RATE_PER_THREAD: f64;

    fn run(&self, lane: &Lane<Self::Notes>, turn: Turn) -> impl Future<Output = Fate> + Send;
}

/// One request's place in the schedule.
#[derive(Clone, Copy)]
pub struct Turn {
    pub due: Instant,
    pub deadline: Instant,
}

/// The load of this part of the run.
#[derive(Clone, Copy)]
pub enum Demand {
    Open { rate: f64, surge: f64 },
    Closed { clients: u32 },
}

impl Demand {
    pub fn of(settings: &Settings) -> Self {
        match settings.rate {
            Some(rate) => Self::Open {
                rate: rate / f64::from(settings.part.count),
                surge: settings.surge.unwrap_or(1.0),
            },
            None => Self::Closed { clients: settings.part.share(settings.clients).len() as u32 },
        }
    }
}

/// What one thread works with.
pub struct Lane<Notes> {
    pub client: Client,
    pub schedule: Schedule,
    pub notes: Mutex<Notes>,
    timeout: Duration,
    keeps_timeline: bool,
    /// Beside the tally, what has ended since progress was last shown.
    counts: Mutex<(Tally, Slot)>,
}

/// A thread, and the client that lives on it.
struct Sender {
    runtime: Option<Runtime>,
    client: Client,
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

pub struct Load<J> {
    job: Arc<J>,
    demand: Demand,
    senders: Vec<Sender>,
    settings: Settings,
}

impl<J: Job> Load<J> {
    pub async fn connect(target: &Target, settings: &Settings, demand: Demand, job: J) -> Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as u32;
        let (needed, open_max) = match demand {
            Demand::Open { rate, surge } => ((rate * surge.max(1.0) / J::RATE_PER_THREAD).ceil() as u32, 0),
            Demand::Closed { clients } => (clients.div_ceil(CLIENTS_PER_THREAD), clients as usize),
        };
        let options = Options { open_max: open_max.max(Options::default().open_max), ..Options::default() };
        let mut senders = vec![];
        for _ in 0..settings.threads.unwrap_or(needed.clamp(1, cores.div_ceil(4))) {
            let runtime =
                Builder::new_multi_thread().worker_threads(1).thread_name("load").enable_all().build()?;
            match runtime.spawn(target.clone().connect(options.clone())).await? {
                Ok(client) => senders.push(Sender { runtime: Some(runtime), client }),
                Err(error) => {
                    runtime.shutdown_background();
                    return Err(error.into());
                }
            }
        }
        Ok(Self { job: Arc::new(job), demand, senders, settings: settings.clone() })
    }

    /// Returns once every request has ended. Shows progress under the name `what`.
    pub async fn run(self, schedule: Schedule, what: &str) -> Result<(Tally, Vec<J::Notes>)> {
        let lane = |sender: &Sender| Lane {
            client: sender.client.clone(),
            schedule,
            notes: Mutex::default(),
            timeout: self.settings.timeout,
            keeps_timeline: self.settings.timeline.is_some() || self.settings.part.count > 1,
            counts: Mutex::default(),
        };
        let lanes: Vec<_> = self.senders.iter().map(lane).map(Arc::new).collect();
        let count = lanes.len() as u32;
        let runtimes = self.senders.iter().filter_map(|sender| sender.runtime.as_ref());
        let tasks = (0..).zip(runtimes.zip(&lanes)).map(|(index, (runtime, lane))| {
            let (job, lane) = (self.job.clone(), lane.clone());
            match self.demand {
                Demand::Open { rate, surge } => {
                    let first = schedule.start + Duration::from_secs_f64(f64::from(index) / rate);
                    runtime.spawn(open_loop(job, lane, first, rate / f64::from(count), surge))
                }
                Demand::Closed { clients } => runtime.spawn(closed_loop(
                    job,
                    lane,
                    clients / count + u32::from(index < clients % count),
                )),
            }
        });
        tokio::select! {
            ended = try_join_all(tasks) => drop(ended?),
            () = show_progress(&lanes, schedule, what) => {}
        }
        let mut total = Tally::default();
        for lane in &lanes {
            let tessera_client::Counters { resends, aborts, overloads } = lane.client.counters();
            total.merge(Tally { resends, aborts, overloads, ..std::mem::take(&mut lane.counts.lock().0) });
        }
        Ok((total, lanes.iter().map(|lane| std::mem::take(&mut *lane.notes.lock())).collect()))
    }
}

async fn open_loop<J: Job>(job: Arc<J>, lane: Arc<Lane<J::Notes>>, first: Instant, rate: f64, surge: f64) {
    let Schedule { measured, end, .. } = lane.schedule;
    let third = (end - measured) / 3;
    let surging = measured + third..end - third;
    let mut open = JoinSet::new();
    let (mut due, mut offset_seconds, mut burst) = (first, 0.0, 0);
    while due < end {
        if due > Instant::now() {
            sleep_until(due.into()).await;
            burst = 0;
        } else if burst == BURST_MAX {
            tokio::task::yield_now().await;
            burst = 0;
        }
        while open.try_join_next().is_some() {}
        let (job, lane) = (job.clone(), lane.clone());
        open.spawn(async move { lane.send(&*job, due).await });
        burst += 1;
        offset_seconds += 1.0 / if surging.contains(&due) { rate * surge } else { rate };
        due = first + Duration::from_secs_f64(offset_seconds);
    }
    open.join_all().await;
}

async fn closed_loop<J: Job>(job: Arc<J>, lane: Arc<Lane<J::Notes>>, clients: u32) {
    sleep_until(lane.schedule.start.into()).await;
    let client = |_| {
        let (job, lane) = (job.clone(), lane.clone());
        async move {
            let mut due = Instant::now();
            while due < lane.schedule.end {
                due = lane.send(&*job, due).await;
            }
        }
    };
    (0..clients).map(client).collect::<JoinSet<_>>().join_all().await;
}

impl<Notes> Lane<Notes> {
    /// Returns when the request ended.
    async fn send(&self, job: &impl Job<Notes = Notes>, due: Instant) -> Instant {
        let sent = Instant::now();
        let fate = job.run(self, Turn { due, deadline: due + self.timeout }).await;
        let ended = Instant::now();
        let wait = fate.wait(due, ended);
        let (tally, recent) = &mut *self.counts.lock();
        recent.record(&fate, wait);
        if let Some(slot) = self.schedule.slot(ended).filter(|_| self.keeps_timeline) {
            tally.slot(slot).record(&fate, wait);
        }
        tally.record(&self.schedule, fate, due, sent, ended);
        ended
    }
}

async fn show_progress<Notes>(lanes: &[Arc<Lane<Notes>>], schedule: Schedule, what: &str) {
    let second = Duration::from_secs(1);
    let mut ticks = interval_at((schedule.start + second).into(), second);
    for seconds in 1.. {
        let now = ticks.tick().await.into_std();
        let mut recent = Slot::default();
        for lane in lanes {
            let of_lane = std::mem::take(&mut lane.counts.lock().1);
            recent.merge(&of_lane);
        }
        let [p50, p99, max] = [0.5, 0.99, 1.0]
            .map(|quantile| recent.waits.quantile(quantile).map_or("-".into(), |wait| wait.to_string()));
        let note = match recent.waits.endless() {
            0 if now <= schedule.measured => "  (warming up)".into(),
            0 => String::new(),
            errors => format!("  {errors} given up"),
        };
        let commits = recent.commits;
        eprintln!("{seconds:>4} s {commits:>8} {what}/s  p50 {p50:>7}  p99 {p99:>7}  max {max:>7} ms{note}");
    }
}
