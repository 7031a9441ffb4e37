//! The flags that all benchmarks share.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tessera_client::Options;

use crate::accounts::{KEY_KIND, LONG_KEYS, NUMBERS, SUFFIXED_KEYS};
use crate::demand::Demand;
use crate::part::Part;
use crate::schedule::Schedule;
use crate::timeline::Timeline;

#[derive(Clone, Debug, clap::Args)]
pub struct Settings {
    /// Accounts to use. They are opened unless an earlier run did so
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(2..=i64::from(NUMBERS)))]
    pub accounts: u32,
    /// Give the accounts keys like acct/<uuid>. They are other accounts than those with short keys
    #[arg(long)]
    pub long_keys: bool,
    /// Give the accounts keys that end in /balance, so that a snapshot can pick them. They too are other accounts
    #[arg(long, conflicts_with = "long_keys")]
    pub suffixed_keys: bool,
    /// Run on a cluster that `tessera dev` did not make. This leaves made-up accounts under acct/, and
    /// notes under bench/. An account that is already there stops the run, and is not touched
    #[arg(long, env = "TESSERA_BENCH_ANY_CLUSTER")]
    pub any_cluster: bool,
    /// How long to measure
    #[arg(long, value_name = "S", default_value = "10", value_parser = seconds)]
    pub seconds: Duration,
    /// Seconds of load before the measuring starts
    #[arg(long, value_name = "S", default_value = "0", value_parser = seconds)]
    pub warmup: Duration,
    /// Requests a second, sent on time whatever the answers do (open loop)
    #[arg(long, value_name = "R", value_parser = positive)]
    pub rate: Option<f64>,
    /// Multiplies the rate during the middle third of the run
    #[arg(long, value_name = "FACTOR", requires = "rate", value_parser = positive)]
    pub surge: Option<f64>,
    /// Without --rate: clients that each send as soon as they are answered (closed loop)
    #[arg(long, value_name = "N", default_value_t = 256, conflicts_with = "rate")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: u32,
    /// Seconds after which a request is given up
    #[arg(long, value_name = "S", default_value = "10", value_parser = seconds)]
    pub timeout: Duration,
    /// Seconds after which a node may count as slow, and others are asked. Raise it if the nodes share cores
    /// [default: the client's own]
    #[arg(long, value_name = "S", value_parser = seconds)]
    pub slow: Option<Duration>,
    /// Threads that send [default: enough for the load]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,
    /// Write the commits, waits and moves of each 100 ms to this CSV file (by part 1 only)
    #[arg(long, value_name = "FILE")]
    pub timeline: Option<PathBuf>,
    /// Be one of N generators that share the load and the audit. Give all the same other flags: rates
    /// and clients are for the whole run, and each part prints the whole result
    #[arg(long, value_name = "I/N", default_value = "1/1", requires = "run")]
    pub part: Part,
    /// A new name, under which the parts find each other in the cluster
    #[arg(long, value_name = "NAME")]
    pub run: Option<String>,
}

impl Settings {
    /// What all parts of a run must agree on.
    pub fn shared(&self) -> Self {
        Self { threads: None, timeline: None, part: Part { index: 0, ..self.part }, ..self.clone() }
    }

    pub fn client_options(&self) -> Options {
        let usual = Options::default();
        Options { slow: self.slow.unwrap_or(usual.slow), ..usual }
    }

    pub fn demand(&self) -> Demand {
        match self.rate {
            Some(rate) => Demand::Open { rate, surge: self.surge.unwrap_or(1.0) },
            None => Demand::Closed { clients: self.clients },
        }
    }

    pub fn schedule(&self, start: Instant) -> Schedule {
        Schedule { start, measured: start + self.warmup, end: start + self.warmup + self.seconds }
    }

    pub fn check(&self) -> Result<()> {
        ensure!(!self.seconds.is_zero(), "--seconds must be above 0");
        ensure!(!self.timeout.is_zero(), "--timeout must be above 0");
        ensure!(self.slow != Some(Duration::ZERO), "--slow must be above 0");
        // Better to fail now than after the run.
        self.write_timeline(&Timeline::default(), &[])
    }

    /// Call it before any account's key is made.
    pub fn choose_keys(&self) {
        if self.long_keys || self.suffixed_keys {
            KEY_KIND.get_or_init(|| if self.long_keys { LONG_KEYS } else { SUFFIXED_KEYS });
        }
    }

    pub fn keeps_timeline(&self) -> bool {
        self.timeline.is_some() || self.part.count > 1
    }

    pub fn write_timeline(&self, timeline: &Timeline, moving: &[usize]) -> Result<()> {
        let Some(path) = self.timeline.as_ref().filter(|_| self.part.leads()) else { return Ok(()) };
        std::fs::write(path, timeline.csv(moving))
            .with_context(|| format!("cannot write the timeline to {}", path.display()))
    }
}

fn seconds(text: &str) -> Result<Duration> {
    let seconds: f64 = text.parse()?;
    ensure!((0.0..=1e7).contains(&seconds), "must be from 0 to 10,000,000");
    Ok(Duration::from_secs_f64(seconds))
}

fn positive(text: &str) -> Result<f64> {
    let number: f64 = text.parse()?;
    ensure!((1e-3..=1e9).contains(&number), "must be from 0.001 to 1,000,000,000");
    Ok(number)
}

pub fn positive_or_zero(text: &str) -> Result<f64> {
    if text.parse() == Ok(0.0) { Ok(0.0) } else { positive(text) }
}

pub fn share(text: &str) -> Result<f64> {
    let share: f64 = text.parse()?;
    ensure!((0.0..=1.0).contains(&share), "must be from 0 to 1");
    Ok(share)
}
