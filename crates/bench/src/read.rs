//! Reads of single balances.
//!
//! Each answer must be the account asked for, and hold an integer that is not negative. On a cluster
//! that has seen no transfers, it must be exactly the opening balance.

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tessera_client::Transaction;

use crate::accounts::{Accounts, integer};
use crate::load::{Job, Lane, Load, Turn};
use crate::opening::{self, TRANSFERRED};
use crate::popularity::{Pool, Popularity, ZIPF_EXPONENT};
use crate::report::Report;
use crate::settings::Settings;
use crate::tally::{Fate, Tally};
use crate::target::Target;
use crate::team::Team;
use crate::usage::{self, Usage};

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Which accounts are read
    #[arg(long, default_value = "zipf")]
    skew: Skew,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Skew {
    Uniform,
    Zipf,
}

struct Reads {
    accounts: Accounts,
    popularity: Popularity,
    all: Pool,
}

#[derive(Default)]
struct Oddities {
    impossible: u64,
    changed: u64,
}

impl Job for Reads {
    type Notes = Oddities;
    const RATE_PER_THREAD: f64 = 125_000.0;

    async fn run(&self, lane: &Lane<Self>, turn: Turn) -> Fate {
        let account = self.accounts.number(self.popularity.draw(&self.all));
        let receipt =
            match lane.client.transact(Transaction::new().get(account.key()).deadline(turn.deadline)).await {
                Ok(receipt) => receipt,
                Err(error) => return Fate::GivenUp(error.to_string()),
            };
        let entry =
            receipt.entry(0).filter(|entry| *entry.key == *account.key() && !entry.version.is_empty());
        match entry.and_then(|entry| integer(&entry.value)) {
            Some(balance) if balance == account.opening_balance() => {}
            Some(0..) => lane.notes.lock().changed += 1,
            _ => lane.notes.lock().impossible += 1,
        }
        Fate::Committed
    }
}

#[derive(Serialize, Deserialize)]
struct Results {
    tally: Tally,
    wrong: u64,
}

pub async fn run(target: Target, args: Args) -> Result<Report> {
    let settings = &args.settings;
    settings.check()?;
    settings.choose_keys();
    let target = target.explore(settings).await?;
    let client = target.connect_patiently().await?;
    let team =
        Team::join(&client, settings, format!("{:?}", Args { settings: settings.shared(), ..args })).await?;
    let accounts = Accounts(settings.accounts);
    opening::open(&client, &team, accounts).await?;

    let popularity = Popularity::new(accounts, if args.skew == Skew::Zipf { ZIPF_EXPONENT } else { 0.0 });
    let reads = Reads { accounts, all: popularity.pool(0..accounts.0), popularity };
    let load = Load::connect(&target, settings, settings.demand(), reads).await?;
    let schedule = settings.schedule(team.start().await?);
    let (load, usage) =
        tokio::join!(load.run(schedule, "reads"), usage::measure(&client, schedule, team.part));
    let (tally, oddities) = load?;

    let untouched = client.get(TRANSFERRED).await?.is_none();
    let wrong = oddities.iter().map(|odd| odd.impossible + u64::from(untouched) * odd.changed).sum();
    team.conclude(Results { tally, wrong }, |parts| report(parts, usage, settings)).await
}

fn report(parts: Vec<Results>, usage: Usage, settings: &Settings) -> Result<Report> {
    let wrong: u64 = parts.iter().map(|part| part.wrong).sum();
    let tally: Tally = parts.into_iter().map(|part| part.tally).sum();
    settings.write_timeline(&tally.timeline, &[])?;
    let mut report = Report { wrong: wrong > 0, ..Report::default() };
    report.ratio("reads_per_second", tally.commits, settings.seconds.as_secs_f64(), 1);
    report.quantiles(&tally.waits);
    report.ratio("server_cpu_us_per_read", usage.cpu_us, tally.commits as f64, 1);
    report.troubles(&tally);
    report.set("wrong_answers", wrong);
    Ok(report)
}
