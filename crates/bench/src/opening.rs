//! Opens the accounts, once for each cluster, and never over a key that is already there.
//!
//! Each batch of accounts is written only if all of them are absent, together with a note of itself, and a
//! set of accounts gets a note when it is fully open. An account that a note covers is the benchmark's own, and
//! may have a history. Any other that exists is someone else's, and stops the run before its first transfer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use tessera_api::limits::STEPS_MAX;
use tessera_client::{Client, Scan, Transaction, Verdict};

use crate::accounts::{Accounts, Number, integer};
use crate::team::Team;

/// Exists once balances may differ from what they opened with.
pub const TRANSFERRED: &str = "bench/transferred";
/// Followed by the size of the set.
const OPEN_SETS: &str = "bench/accounts/";
/// Followed by the size of the set, the batch's first index and the index after its last, with slashes between.
const OPEN_BATCHES: &str = "bench/batches/";
/// An account takes a guard and a put, and the note one step more.
const BATCH_MAX: usize = (STEPS_MAX - 1) / 2;
const AT_ONCE_PER_NODE: usize = 16;
const AT_ONCE_MAX: usize = 512;

/// Returns every set of accounts that is now open.
pub async fn open(client: &Client, team: &Team, accounts: Accounts) -> Result<Vec<Accounts>> {
    let mut sets = open_sets(client).await?;
    if !sets.contains(&accounts) {
        let (share, mut opened) = (team.part.share(accounts.0), Opened::read(client).await?);
        while let Some(taken) =
            write(client, &share, accounts, opened).await.context("cannot open the accounts")?
        {
            // Another run may have opened it meanwhile.
            opened = Opened::read(client).await?;
            ensure!(
                opened.contains(taken),
                "{taken} exists, and no benchmark opened it; it was left as it is, and no transfer was sent. \
                 Use a cluster that has no other accounts"
            );
        }
        sets.push(accounts);
    }
    team.meet("opened").await?;
    client.put(format!("{OPEN_SETS}{}", accounts.0), "").await?;
    Ok(sets)
}

/// The accounts that benchmarks have opened: by the size of each set, runs of indexes, in order and apart.
#[derive(Default)]
struct Opened(BTreeMap<u32, Vec<Range<u32>>>);

impl Opened {
    async fn read(client: &Client) -> Result<Self> {
        let mut batches = notes(client, OPEN_BATCHES).await?;
        batches.extend(open_sets(client).await?.iter().map(|set| [set.0, 0, set.0]));
        Ok(Self::of(batches))
    }

    fn of(mut batches: Vec<[u32; 3]>) -> Self {
        batches.sort_unstable();
        let mut opened = Self::default();
        for [size, start, end] in batches.into_iter().filter(|&[size, ..]| size > 0) {
            let runs = opened.0.entry(size).or_default();
            match runs.last_mut() {
                Some(last) if start <= last.end => last.end = last.end.max(end),
                _ => runs.push(start..end),
            }
        }
        opened
    }

    fn contains(&self, number: Number) -> bool {
        self.0.iter().filter(|(size, _)| Accounts(**size).contains(number)).any(|(&size, runs)| {
            let index = Accounts(size).below(number);
            runs.get(runs.partition_point(|run| run.end <= index)).is_some_and(|run| run.contains(&index))
        })
    }
}

async fn open_sets(client: &Client) -> Result<Vec<Accounts>> {
    let sizes = notes(client, OPEN_SETS).await?;
    Ok(sizes.into_iter().filter(|&[size]| size > 0).map(|[size]| Accounts(size)).collect())
}

/// The numbers in each key with this prefix.
async fn notes<const N: usize>(client: &Client, prefix: &str) -> Result<Vec<[u32; N]>> {
    let parse = |key: &[u8]| {
        let numbers = key[prefix.len()..].split(|&byte| byte == b'/');
        let numbers: Option<Vec<u32>> = numbers.map(|text| integer(text)?.try_into().ok()).collect();
        <[u32; N]>::try_from(numbers?).ok()
    };
    let (mut notes, mut pages) = (vec![], client.scan(Scan::prefix(prefix)));
    while let Some(page) = pages.next().await? {
        notes.extend(page.iter().filter_map(|entry| parse(&entry.key)));
    }
    Ok(notes)
}

/// Stops at the first account that turns out to exist, and returns it.
async fn write(
    client: &Client,
    share: &Range<u32>,
    accounts: Accounts,
    opened: Opened,
) -> Result<Option<Number>> {
    let (routing, opened) = (client.routing(), Arc::new(opened));
    let at_once = AT_ONCE_MAX.min(AT_ONCE_PER_NODE * routing.nodes.len());
    let writes = batches(accounts.by_range(&routing), share).into_iter().map(|batch| {
        let (client, opened) = (client.clone(), opened.clone());
        tokio::spawn(async move { (batch.len(), write_batch(&client, accounts, batch, &opened).await) })
    });
    let mut writes = stream::iter(writes).buffer_unordered(at_once);
    let (began, mut shown, mut done) = (Instant::now(), Instant::now(), 0);
    while let Some(written) = writes.next().await {
        let (count, taken) = written?;
        if let Some(taken) = taken? {
            return Ok(Some(taken));
        }
        done += count;
        if shown.elapsed() > Duration::from_secs(2) {
            progress!("opening accounts: {done} of {}", share.len());
            shown = Instant::now();
        }
    }
    progress!("opened {done} accounts in {:.1} s", began.elapsed().as_secs_f64());
    Ok(None)
}

async fn write_batch(
    client: &Client,
    accounts: Accounts,
    batch: Range<u32>,
    opened: &Opened,
) -> Result<Option<Number>> {
    let note = format!("{OPEN_BATCHES}{}/{}/{}", accounts.0, batch.start, batch.end);
    let numbers: Vec<_> =
        batch.map(|index| accounts.number(index)).filter(|&number| !opened.contains(number)).collect();
    if numbers.is_empty() {
        return Ok(None);
    }
    let puts = numbers.iter().fold(Transaction::new(), |puts, number| {
        puts.if_absent(number.key()).put(number.key(), number.opening_balance().to_string())
    });
    match client.transact(puts.put(note, "")).await?.verdict {
        Verdict::Committed => Ok(None),
        Verdict::GuardFailed(index) => Ok(Some(numbers[index as usize])),
        verdict => bail!("a batch ended as {verdict:?}"),
    }
}

/// Batches that each lie in one range, taken from the ranges in turn so that all nodes have work.
fn batches(spans: Vec<Range<u32>>, share: &Range<u32>) -> Vec<Range<u32>> {
    let of_span = |span: Range<u32>| {
        let (start, end) = (span.start.max(share.start), span.end.min(share.end));
        (start..end).step_by(BATCH_MAX).map(move |first| first..end.min(first + BATCH_MAX as u32)).enumerate()
    };
    let mut batches: Vec<_> = spans.into_iter().flat_map(of_span).collect();
    batches.sort_by_key(|(round, _)| *round);
    batches.into_iter().map(|(_, batch)| batch).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_of_interrupted_runs_may_overlap_and_leave_gaps() {
        let opened = Opened::of(vec![[1000, 100, 200], [1000, 0, 700], [1000, 800, 900], [4, 3, 4]]);
        let contains = |index| opened.contains(Accounts(1000).number(index));
        assert!([0, 150, 300, 699, 750, 800, 899].into_iter().all(contains));
        assert!(![700, 749, 799, 900].into_iter().any(contains));
        assert!(!opened.contains(Number(1)));
    }
}
