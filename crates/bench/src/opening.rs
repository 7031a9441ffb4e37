//! Opens the accounts, once for each cluster.
//!
//! The cluster keeps a key for each set of accounts that is fully open. An account that belongs to
//! such a set may have a history, and is never written again; any other may be.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use tessera_api::limits::STEPS_MAX;
use tessera_client::{Client, Scan, Transaction};

use crate::accounts::{Accounts, integer};
use crate::team::Team;

/// Exists once balances may differ from what they opened with.
pub const TRANSFERRED: &str = "bench/transferred";
const OPEN_SETS: &str = "bench/accounts/";
const AT_ONCE_PER_NODE: usize = 8;
const AT_ONCE_MAX: usize = 256;

/// Returns every set of accounts that is now open.
pub async fn open(client: &Client, team: &Team, accounts: Accounts) -> Result<Vec<Accounts>> {
    let mut sets = open_sets(client).await?;
    if !sets.contains(&accounts) {
        write(client, team.part.share(accounts.0), accounts, &sets)
            .await
            .context("cannot open the accounts")?;
        sets.push(accounts);
    }
    team.meet("opened").await?;
    client.put(format!("{OPEN_SETS}{}", accounts.0), "").await?;
    Ok(sets)
}

async fn open_sets(client: &Client) -> Result<Vec<Accounts>> {
    let (mut sets, mut pages) = (vec![], client.scan(Scan::prefix(OPEN_SETS)));
    while let Some(page) = pages.next().await? {
        let counts = page.iter().filter_map(|entry| integer(&entry.key[OPEN_SETS.len()..])?.try_into().ok());
        sets.extend(counts.filter(|&count| count > 0).map(Accounts));
    }
    Ok(sets)
}

async fn write(client: &Client, share: Range<u32>, accounts: Accounts, open: &[Accounts]) -> Result<()> {
    let routing = client.routing();
    let at_once = AT_ONCE_MAX.min(AT_ONCE_PER_NODE * routing.nodes.len());
    let writes = batches(accounts.by_range(&routing), &share).into_iter().map(|batch| {
        let (client, open) = (client.clone(), open.to_vec());
        tokio::spawn(async move {
            let mut numbers = (batch.clone().map(|index| accounts.number(index)))
                .filter(|&number| !open.iter().any(|set| set.contains(number)))
                .peekable();
            if numbers.peek().is_some() {
                let puts = numbers.fold(Transaction::new(), |puts, number| {
                    puts.put(number.key(), number.opening_balance().to_string())
                });
                let verdict = client.transact(puts).await?.verdict;
                ensure!(verdict == tessera_client::Verdict::Committed, "a batch ended as {verdict:?}");
            }
            Ok(batch.len())
        })
    });
    let mut writes = stream::iter(writes).buffer_unordered(at_once);
    let (began, mut shown, mut done) = (Instant::now(), Instant::now(), 0);
    while let Some(written) = writes.next().await {
        done += written??;
        if shown.elapsed() > Duration::from_secs(2) {
            eprintln!("opening accounts: {done} of {}", share.len());
            shown = Instant::now();
        }
    }
    eprintln!("opened {done} accounts in {:.1} s", began.elapsed().as_secs_f64());
    Ok(())
}

/// Batches that each lie in one range, taken from the ranges in turn so that all nodes have work.
fn batches(spans: Vec<Range<u32>>, share: &Range<u32>) -> Vec<Range<u32>> {
    let of_span = |span: Range<u32>| {
        let (start, end) = (span.start.max(share.start), span.end.min(share.end));
        (start..end).step_by(STEPS_MAX).map(move |first| first..end.min(first + STEPS_MAX as u32)).enumerate()
    };
    let mut batches: Vec<_> = spans.into_iter().flat_map(of_span).collect();
    batches.sort_by_key(|(round, _)| *round);
    batches.into_iter().map(|(_, batch)| batch).collect()
}
