//! Opens the accounts, once for each cluster, and never over a key that is already there.
//!
//! Each batch of accounts is written only if all of them are absent, together with a note of itself, and a
//! set of accounts gets a note when it is fully open. An account that a note covers is the benchmark's own, and
//! may have a history. Any other that exists is someone else's, and stops the run before its first transfer.
//!
//! The notes of a range's batches lie in a folder beside its first account, since no one range could take those of a large
//! cluster. The folders are listed under `bench/`, and deleted once their set is open.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tessera_api::limits::STEPS_MAX;
use tessera_client::{Client, Scan, Transaction, Verdict};

use crate::accounts::{Accounts, KEY_KIND, Number, integer};
use crate::team::Team;

/// Exists once balances may differ from what they opened with.
pub const TRANSFERRED: &str = "bench/transferred";
/// Exists once ledger rows may have gone, so that balances no longer agree with their ledgers.
pub const AGED: &str = "bench/aged";
/// Followed by the size of the set.
const OPEN_SETS: &str = "bench/accounts/";
/// Followed by the size of the set, the batch's first index and the index after its last, with slashes between.
/// It follows a folder's account. Builds of cluster version 7 wrote it with nothing in front.
const OPEN_BATCHES: &str = "bench/batches/";
/// Followed by the size of the set, a slash and the index of the folder's account.
const FOLDERS: &str = "bench/folders/";
/// An account takes a guard and a put, and the note one step more.
const BATCH_MAX: usize = (STEPS_MAX - 1) / 2;
const AT_ONCE_PER_NODE: usize = 16;
const AT_ONCE_MAX: usize = 512;

/// Accounts with another kind of key have notes of their own.
fn for_these_keys(notes: &str) -> String {
    KEY_KIND.get().map_or(notes.into(), |kind| notes.replacen("bench/", &format!("bench/{}/", kind.name), 1))
}

/// Returns every set of accounts that is now open.
pub async fn open(client: &Client, team: &Team, accounts: Accounts) -> Result<Vec<Accounts>> {
    let (mut sets, share) = (open_sets(client).await?, team.part.share(accounts.0));
    if !sets.contains(&accounts) {
        let mut opened = Opened::of(sets.iter().map(as_batch).collect());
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
    client.put(format!("{}{}", for_these_keys(OPEN_SETS), accounts.0), "").await?;
    let folders =
        Folder::all(client).await?.filter(|it| it.accounts == accounts && share.contains(&it.index));
    let deletions = stream::iter(folders).map(|folder| folder.delete(client));
    deletions.buffer_unordered(AT_ONCE_PER_NODE).try_collect::<()>().await?;
    Ok(sets)
}

/// Where the notes of some batches are.
#[derive(Clone, Copy)]
struct Folder {
    accounts: Accounts,
    index: u32,
}

impl Folder {
    async fn all(client: &Client) -> Result<impl Iterator<Item = Self> + use<>> {
        let listed =
            notes(client, &for_these_keys(FOLDERS)).await?.into_iter().filter(|[size, index]| index < size);
        Ok(listed.map(|[size, index]| Self { accounts: Accounts(size), index }))
    }

    fn listing(self) -> String {
        format!("{}{}/{}", for_these_keys(FOLDERS), self.accounts.0, self.index)
    }

    fn prefix(self) -> String {
        format!("{}.{OPEN_BATCHES}", self.accounts.number(self.index))
    }

    fn note(self, batch: &Range<u32>) -> String {
        format!("{}{}/{}/{}", self.prefix(), self.accounts.0, batch.start, batch.end)
    }

    async fn batches(self, client: &Client) -> Result<Vec<[u32; 3]>> {
        notes(client, &self.prefix()).await
    }

    async fn delete(self, client: &Client) -> Result<()> {
        let keys = self.batches(client).await?.into_iter().map(|[_, start, end]| self.note(&(start..end)));
        edit_all(client, keys.collect(), |all, key| all.delete(key)).await?;
        edit_all(client, vec![self.listing()], |all, key| all.delete(key)).await
    }
}

async fn edit_all(
    client: &Client,
    keys: Vec<String>,
    edit: fn(Transaction, &String) -> Transaction,
) -> Result<()> {
    for keys in keys.chunks(STEPS_MAX) {
        let receipt = client.transact(keys.iter().fold(Transaction::new(), edit)).await?;
        ensure!(receipt.is_committed(), "a change of the notes ended as {:?}", receipt.verdict);
    }
    Ok(())
}

fn as_batch(set: &Accounts) -> [u32; 3] {
    [set.0, 0, set.0]
}

/// The accounts that benchmarks have opened: by the size of each set, runs of indexes, in order and apart.
#[derive(Default)]
struct Opened(BTreeMap<u32, Vec<Range<u32>>>);

impl Opened {
    async fn read(client: &Client) -> Result<Self> {
        let mut batches = notes(client, OPEN_BATCHES).await?;
        let folders = stream::iter(Folder::all(client).await?).map(|folder| folder.batches(client));
        batches.extend(folders.buffer_unordered(AT_ONCE_PER_NODE).try_concat().await?);
        // These come last, since a set has its note before its folders go.
        batches.extend(open_sets(client).await?.iter().map(as_batch));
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
    let sizes = notes(client, &for_these_keys(OPEN_SETS)).await?;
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
    let spans = accounts.by_range(&routing).into_iter();
    let spans = spans.map(|span| span.start.max(share.start)..span.end.min(share.end));
    let spans: Vec<_> = spans
        .filter(|span| !span.is_empty())
        .map(|span| (Folder { accounts, index: span.start }, span))
        .collect();
    let listings = spans.iter().map(|(folder, _)| folder.listing());
    edit_all(client, listings.collect(), |all, key| all.put(key, "")).await?;
    let writes = batches(spans).into_iter().map(|(folder, batch)| {
        let (client, opened) = (client.clone(), opened.clone());
        tokio::spawn(async move { (batch.len(), write_batch(&client, folder, batch, &opened).await) })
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
    folder: Folder,
    batch: Range<u32>,
    opened: &Opened,
) -> Result<Option<Number>> {
    let (accounts, note) = (folder.accounts, folder.note(&batch));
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
fn batches(spans: Vec<(Folder, Range<u32>)>) -> Vec<(Folder, Range<u32>)> {
    let of_span = |(folder, Range { start, end }): (Folder, Range<u32>)| {
        let firsts = (start..end).step_by(BATCH_MAX);
        firsts.map(move |first| (folder, first..end.min(first + BATCH_MAX as u32))).enumerate()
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
