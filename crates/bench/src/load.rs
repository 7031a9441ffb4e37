//! Sends requests on a schedule, from several threads that each have a client of their own.

mod alarm;
mod beat;
mod lane;
mod sender;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use tokio::time::interval_at;

pub use self::lane::{Job, Lane, Turn};
use self::sender::Sender;
use crate::demand::Demand;
use crate::part::Part;
use crate::schedule::Schedule;
use crate::settings::Settings;
use crate::tally::Tally;
use crate::target::Target;
use crate::timeline::Stretch;

pub struct Load<J> {
    job: Arc<J>,
    /// Of this part of the run.
    demand: Demand,
    senders: Vec<Sender>,
    settings: Settings,
}

impl<J: Job> Load<J> {
    /// `demand` is that of the whole run.
    pub async fn connect(target: &Target, settings: &Settings, demand: Demand, job: J) -> Result<Self> {
        let demand = demand.share(settings.part);
        let cores = std::thread::available_parallelism().map_or(1, usize::from) as u32;
        let needed = demand.threads_needed(J::RATE_PER_THREAD).clamp(1, cores.div_ceil(4));
        let (threads, mut senders) = (settings.threads.unwrap_or(needed), vec![]);
        for thread in Part::all(threads) {
            senders.push(Sender::start(target, demand.share(thread), settings.client_options()).await?);
        }
        Ok(Self { job: Arc::new(job), demand, senders, settings: settings.clone() })
    }

    /// Returns once every request has ended. Shows progress under the name `what`.
    pub async fn run(self, schedule: Schedule, what: &str) -> Result<(Tally, Vec<J::Notes>)> {
        let (mut lanes, mut tasks) = (vec![], vec![]);
        for (sender, thread) in self.senders.iter().zip(Part::all(self.senders.len() as u32)) {
            let lane = Arc::new(Lane::new(self.job.clone(), sender.client.clone(), schedule, &self.settings));
            tasks.push(sender.runtime.spawn(lane.clone().run(self.demand, thread, sender.beat.clone())));
            lanes.push(lane);
        }
        tokio::select! {
            ended = try_join_all(tasks) => ended?.into_iter().collect::<io::Result<()>>()?,
            () = show_progress(&lanes, schedule, what) => {}
        }
        let (tallies, notes): (Vec<_>, _) = lanes.iter().map(|lane| lane.take_results()).unzip();
        Ok((tallies.into_iter().sum(), notes))
    }
}

async fn show_progress<J: Job>(lanes: &[Arc<Lane<J>>], schedule: Schedule, what: &str) {
    let second = Duration::from_secs(1);
    let mut ticks = interval_at((schedule.start + second).into(), second);
    for seconds in 1.. {
        let now = ticks.tick().await.into_std();
        let mut recent = Stretch::default();
        lanes.iter().for_each(|lane| recent.merge(&lane.take_recent()));
        let [p50, p99, max] = recent.quantiles("-");
        let note = match recent.waits.endless() {
            0 if now <= schedule.measured => "  (warming up)".into(),
            0 => String::new(),
            errors => format!("  {errors} given up"),
        };
        let commits = recent.commits;
        progress!("{seconds:>4} s {commits:>8} {what}/s  p50 {p50:>7}  p99 {p99:>7}  max {max:>7} ms{note}");
    }
}
