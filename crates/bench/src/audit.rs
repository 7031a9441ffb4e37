//! The audit: money is conserved, no balance is negative, each balance agrees with its ledger, and
//! this run's rows are exactly those of its committed transfers.
//!
//! An account's rows follow its balance, so one pass over any slice of the accounts checks that
//! slice. What spans slices is a sum and a [`Sketch`], and both add up across threads and machines.

mod sketch;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tessera_api::limits::SCAN_ENTRIES_MAX;
use tessera_client::{Client, Scan};

use self::sketch::Difference;
pub use self::sketch::{Row, Sketch};
use crate::accounts::{Accounts, NUMBERS, Number, RunTag, integer, parse_key, parse_row};
use crate::part::Part;

const PROBLEMS_SHOWN_MAX: usize = 20;
const ACCOUNTS_PER_SLICE: u32 = 20_000;
const AT_ONCE_PER_NODE: usize = 4;
const AT_ONCE_MAX: usize = 64;

/// What the audit looks at.
pub struct Scope {
    pub run: RunTag,
    /// This run's accounts, which must all be there.
    pub accounts: Accounts,
    /// Those of every run so far. Other keys are someone else's.
    pub sets: Vec<Accounts>,
    /// No run has given its rows a lifetime.
    pub has_whole_ledgers: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    pub entries: u64,
    /// The sum of the balances, less what they opened with.
    gain: i128,
    rows: Sketch,
    problems: Vec<String>,
}

impl Findings {
    fn problem(&mut self, problem: String) {
        if self.problems.len() < PROBLEMS_SHOWN_MAX {
            self.problems.push(problem);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.entries += other.entries;
        self.gain += other.gain;
        self.rows.merge(&other.rows);
        other.problems.into_iter().for_each(|problem| self.problem(problem));
    }

    /// The first few problems, given the findings of all slices and the rows of all committed transfers.
    pub fn problems(mut self, committed: &Sketch) -> Vec<String> {
        if self.gain != 0 {
            self.problems.push(format!("money is not conserved: the total changed by {}", self.gain));
        }
        let differences: Vec<_> = self.rows.differences(committed).collect();
        if !differences.is_empty() {
            let (found, expected) = (self.rows.rows(), committed.rows());
            self.problems.push(format!("the {found} rows found are not the {expected} that were committed"));
        }
        let named = differences.into_iter().filter_map(|difference| match difference {
            Difference::Missing(row) => Some(format!("{row} was committed, and is missing or altered")),
            Difference::Unexpected(row) => Some(format!("{row} is not what any committed transfer wrote")),
            Difference::Tangled => None,
        });
        self.problems.extend(named.take(PROBLEMS_SHOWN_MAX));
        self.problems
    }
}

/// Checks the entries of one slice, given in key order.
struct Auditor<'a> {
    scope: &'a Scope,
    /// The indexes of the accounts whose balances have yet to come.
    awaited: Range<u32>,
    account: Option<Account>,
    findings: Findings,
}

struct Account {
    number: Number,
    balance: i64,
    by_ledger: i128,
}

impl<'a> Auditor<'a> {
    fn new(scope: &'a Scope, numbers: Range<u32>) -> Self {
        let awaited = scope.accounts.below(Number(numbers.start))..scope.accounts.below(Number(numbers.end));
        Self { scope, awaited, account: None, findings: Findings::default() }
    }

    fn take(&mut self, key: &[u8], value: &[u8]) {
        let Some((number, transfer)) = parse_key(key) else { return };
        if !self.scope.sets.iter().any(|set| set.contains(number)) {
            return;
        }
        self.findings.entries += 1;
        let Some(transfer) = transfer else { return self.take_balance(number, value) };
        let Some((gain, run)) = parse_row(value) else {
            return self.findings.problem(format!("{} is no ledger row", key.escape_ascii()));
        };
        if run == self.scope.run {
            self.findings.rows.insert(Row::new(number, transfer, value));
        }
        match self.account.as_mut().filter(|account| account.number == number) {
            Some(account) => account.by_ledger += i128::from(gain),
            None => self.findings.problem(format!("{} belongs to no balance", key.escape_ascii())),
        }
    }

    fn take_balance(&mut self, number: Number, value: &[u8]) {
        self.close_account();
        self.skip_to(self.scope.accounts.below(number));
        self.awaited.start += u32::from(self.scope.accounts.contains(number));
        match integer(value) {
            Some(balance) => {
                self.account = Some(Account { number, balance, by_ledger: number.opening_balance().into() });
            }
            None => self.findings.problem(format!("{number} holds no integer")),
        }
    }

    fn skip_to(&mut self, index: u32) {
        if self.awaited.start < index {
            let (first, count) = (self.scope.accounts.number(self.awaited.start), index - self.awaited.start);
            self.findings.problem(format!("balances are missing: {count}, from {first} on"));
            self.awaited.start = index;
        }
    }

    fn close_account(&mut self) {
        let Some(Account { number, balance, by_ledger }) = self.account.take() else { return };
        self.findings.gain += i128::from(balance) - i128::from(number.opening_balance());
        if balance < 0 {
            self.findings.problem(format!("{number} is negative: {balance}"));
        }
        if self.scope.has_whole_ledgers && i128::from(balance) != by_ledger {
            self.findings.problem(format!("{number} holds {balance}, and its ledger says {by_ledger}"));
        }
    }

    fn finish(mut self) -> Findings {
        self.close_account();
        self.skip_to(self.awaited.end);
        self.findings
    }
}

/// Reads this part's share of the accounts. No transfer may be under way, in any part.
pub async fn scan(client: &Client, scope: Scope, part: Part) -> Result<Findings> {
    let at_once = AT_ONCE_MAX.min(AT_ONCE_PER_NODE * client.routing().nodes.len());
    let share = part.share(NUMBERS);
    let accounts = scope.sets.iter().map(|set| set.0).max().unwrap_or(0) / part.count;
    let count = (accounts / ACCOUNTS_PER_SLICE).max(4 * at_once as u32);
    let mut slices: Vec<_> = Part::all(count).map(|slice| slice.share(share.len() as u32)).collect();
    // Neighbours share a range, and so a node.
    fastrand::shuffle(&mut slices);
    let scope = Arc::new(scope);
    let scans = slices.into_iter().map(|slice| {
        let numbers = share.start + slice.start..share.start + slice.end;
        tokio::spawn(scan_slice(client.clone(), scope.clone(), numbers))
    });
    let mut scans = stream::iter(scans).buffer_unordered(at_once).enumerate();
    let (began, mut shown, mut findings) = (Instant::now(), Instant::now(), Findings::default());
    while let Some((done, found)) = scans.next().await {
        findings.merge(found?.context("the audit cannot read")?);
        if shown.elapsed() > Duration::from_secs(2) {
            progress!("auditing: {}%", 100 * done / count as usize);
            shown = Instant::now();
        }
    }
    progress!("audited {} balances and rows in {:.1} s", findings.entries, began.elapsed().as_secs_f64());
    Ok(findings)
}

async fn scan_slice(client: Client, scope: Arc<Scope>, numbers: Range<u32>) -> Result<Findings> {
    let bound = |number| if number == NUMBERS { b"acct/:".to_vec() } else { Number(number).key().to_vec() };
    let (start, end, routing) = (bound(numbers.start), bound(numbers.end), client.routing());
    // One range at a time, since all the replicas under one scan must talk to each other.
    let later = routing.ranges[routing.range_of(&start) + 1..].iter().map(|range| &range.start[..]);
    let cuts: Vec<_> =
        [&start[..]].into_iter().chain(later.take_while(|cut| **cut < *end)).chain([&end[..]]).collect();
    let mut auditor = Auditor::new(&scope, numbers);
    for piece in cuts.windows(2) {
        let mut pages = client.scan(Scan::new(piece[0], piece[1]).limit(SCAN_ENTRIES_MAX));
        while let Some(page) = pages.next().await? {
            page.iter().for_each(|entry| auditor.take(&entry.key, &entry.value));
        }
    }
    Ok(auditor.finish())
}
