//! A wallet: transfers, holds that expire, statements, and what to do after a timeout.
//!
//! ```text
//! tessera dev &
//! cargo run --release -p tessera-client --example wallet
//! ```
//!
//! All of an account's keys begin alike, so they lie together and one read sees them at one moment:
//!
//! ```text
//! acct/NAME                the balance that can be spent, in cents
//! acct/NAME/hold/UUID      cents set aside, and until when
//! acct/NAME/ledger/ROW     one change of the balance, and why
//! ```
//!
//! The newest rows sort first, next to the balance, so a ledger that outgrows its range sheds only old rows.
//! A row is named by the time of its id, but takes effect at its version. Every payment has a deadline that bounds
//! how much later that can be, and so a statement can put the rows in order without reading them all.

use std::collections::BinaryHeap;
use std::env;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use tessera_client::{Client, Error, Options, RequestId, Scan, Tls, Transaction, Verdict, Version};

const TIMEOUT: Duration = Duration::from_secs(10);
const TRIES_MAX: usize = 5;
/// Statements rely on this bound for all the rows that were ever written, so it may be raised but never lowered.
const LATENESS_MAX_MS: u64 = 10_000;

struct Wallet {
    client: Client,
    /// For the first try of each payment.
    timeout: Duration,
}

struct Hold {
    account: String,
    key: String,
    cents: i64,
    until_ms: u64,
}

fn ledger(account: &str) -> String {
    format!("{account}/ledger/")
}

fn now_ms() -> Result<u64> {
    Ok(UNIX_EPOCH.elapsed()?.as_millis().try_into()?)
}

/// Every payment's first guard.
fn begin(id: &RequestId) -> Transaction {
    Transaction::new().id(id.clone()).if_stamped_before(id.unix_ms() + LATENESS_MAX_MS)
}

/// A balance never changes without a ledger row of its own.
fn post(transaction: Transaction, id: &RequestId, account: &str, cents: i64, memo: &str) -> Transaction {
    let row = id.leg_row(ledger(account), transaction.operation_count());
    transaction.add_quietly(account, cents).put(row, format!("{cents:+} {memo}"))
}

impl Wallet {
    async fn deposit(&self, account: &str, cents: i64) -> Result<bool> {
        ensure!(cents > 0, "a deposit must be positive");
        Ok(self.run(account, |id| post(begin(id), id, account, cents, "deposit")).await?.is_some())
    }

    /// False if the payer has too little.
    async fn transfer(&self, payer: &str, payee: &str, cents: i64, memo: &str) -> Result<bool> {
        ensure!(cents > 0 && payer != payee, "a transfer pays another a positive amount");
        let build = |id: &RequestId| {
            let debit = post(begin(id).if_at_least(payer, cents), id, payer, -cents, memo);
            post(debit, id, payee, cents, memo)
        };
        Ok(self.run(payer, build).await?.is_some())
    }

    /// Sets money aside, so that nothing else can spend it.
    async fn hold(&self, account: &str, cents: i64, lasts_ms: u64) -> Result<Option<Hold>> {
        ensure!(cents > 0, "a hold must be positive");
        let until_ms = now_ms()? + lasts_ms;
        let key = |id: &RequestId| format!("{account}/hold/{}", id.uuid.simple());
        let build = |id: &RequestId| {
            let debit = post(begin(id).if_at_least(account, cents), id, account, -cents, "hold");
            debit.put(key(id), format!("{cents} {until_ms}"))
        };
        Ok(self.run(account, build).await?.map(|id| Hold {
            account: account.into(),
            key: key(&id),
            cents,
            until_ms,
        }))
    }

    /// Pays out of a hold and gives the rest back. False if it has expired, or has been paid.
    async fn capture(&self, hold: &Hold, payee: &str, cents: i64) -> Result<bool> {
        ensure!(
            (0..=hold.cents).contains(&cents) && payee != hold.account,
            "a capture pays another, out of its hold"
        );
        let build = |id: &RequestId| {
            let ended = begin(id).if_before(hold.until_ms).if_exists(&hold.key).delete(&hold.key);
            let paid = post(ended, id, payee, cents, "capture");
            post(paid, id, &hold.account, hold.cents - cents, "rest of hold")
        };
        Ok(self.run(&hold.account, build).await?.is_some())
    }

    /// Gives all of a hold back. False if it is gone.
    async fn release(&self, Hold { account, key, cents, .. }: &Hold) -> Result<bool> {
        let build =
            |id: &RequestId| post(begin(id).if_exists(key).delete(key), id, account, *cents, "release");
        Ok(self.run(account, build).await?.is_some())
    }

    /// Releases the holds that have expired.
    async fn sweep(&self, account: &str) -> Result<()> {
        let mut pages = self.client.scan(Scan::prefix(format!("{account}/hold/")));
        while let Some(page) = pages.next().await? {
            for entry in page {
                let (cents, until_ms) =
                    str::from_utf8(&entry.value)?.split_once(' ').context("not a hold")?;
                let key = str::from_utf8(&entry.key)?.into();
                let hold =
                    Hold { account: account.into(), key, cents: cents.parse()?, until_ms: until_ms.parse()? };
                if hold.until_ms <= now_ms()? {
                    self.release(&hold).await?;
                }
            }
        }
        Ok(())
    }

    /// The balance and the latest rows that led to it, newest first.
    async fn statement(&self, account: &str, count: usize) -> Result<(i64, Vec<String>)> {
        let Some(balance) = self.client.get(account).await? else { return Ok((0, vec![])) };
        let prefix = ledger(account);
        let mut pages = self.client.scan(Scan::prefix(&prefix).limit(200));
        // Each row is held back until no unread one can be newer.
        let (mut held, mut rows) = (BinaryHeap::new(), vec![]);
        while rows.len() < count && (pages.has_more() || !held.is_empty()) {
            let mut unread_before_ms = 0;
            for row in pages.next().await?.unwrap_or_default() {
                let complement = u64::from_str_radix(str::from_utf8(&row.key[prefix.len()..][..12])?, 16)?;
                unread_before_ms = (complement ^ 0xFFFF_FFFF_FFFF) + LATENESS_MAX_MS;
                // The balance has the greatest version of the rows that it counts. Others came while the pages were read.
                if row.version <= balance.version {
                    held.push((Version::from_bytes(row.version[..].try_into()?), row.key, row.value));
                }
            }
            while held.peek().is_some_and(|(version, ..)| version.at.0 / 1_000_000 >= unread_before_ms) {
                rows.extend(held.pop().map(|(.., value)| String::from_utf8_lossy(&value).into_owned()));
            }
        }
        rows.truncate(count);
        Ok((str::from_utf8(&balance.value)?.parse()?, rows))
    }

    /// Applies a payment exactly once and returns its id, or `None` if it is declined.
    ///
    /// A new id is taken only when the last one is known to have applied nothing.
    async fn run(&self, payer: &str, build: impl Fn(&RequestId) -> Transaction) -> Result<Option<RequestId>> {
        for tries in 0..TRIES_MAX {
            // A service saves the id with its order here, and after a crash calls `settle` with it.
            let id = RequestId::in_ledger(ledger(payer));
            let deadline = Instant::now() + if tries == 0 { self.timeout } else { TIMEOUT };
            let verdict = match self.client.transact(build(&id).deadline(deadline)).await {
                Ok(receipt) => receipt.verdict,
                Err(Error::Unknown { .. }) => self.settle(&id).await?,
                Err(error) => return Err(error.into()),
            };
            let was_late = verdict == Verdict::GuardFailed(0);
            if verdict != Verdict::Cancelled && !was_late {
                return Ok((verdict == Verdict::Committed).then_some(id));
            }
        }
        bail!(
            "the cluster did not take the payment, and nothing was applied; check this machine's clock, or try again later"
        )
    }

    /// A timeout is not a failure: the payment may have been made. Only the cluster can say.
    ///
    /// If even this fails, the order must stay open until a person has looked at the ledger.
    async fn settle(&self, id: &RequestId) -> Result<Verdict> {
        loop {
            match self.client.outcome(id).await {
                Err(Error::Unknown { cause, .. }) if !cause.is_lasting() => {
                    tokio::time::sleep(Duration::from_secs(1)).await
                }
                answer => return Ok(answer?.verdict),
            }
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let addresses = env::var("TESSERA_ADDR").unwrap_or_else(|_| "127.0.0.1:7401".into());
    let tls = env::var_os("TESSERA_CERTS").map(Tls::load).transpose()?;
    let client = Client::connect_with(addresses.split(','), Options { tls, ..Options::default() }).await?;
    let (wallet, run) = (Wallet { client: client.clone(), timeout: TIMEOUT }, fastrand::u32(..));
    let (alice, bob) = (format!("acct/alice-{run:08x}"), format!("acct/bob-{run:08x}"));
    let say = |what: &str, done: bool| println!("{what}: {}", if done { "done" } else { "declined" });

    say("deposit 10000", wallet.deposit(&alice, 10_000).await?);
    say("transfer 2500", wallet.transfer(&alice, &bob, 2500, "rent").await?);
    let hold = wallet.hold(&alice, 6000, 60_000).await?;
    say("hold 6000", hold.is_some());
    say("transfer 2000", wallet.transfer(&alice, &bob, 2000, "books").await?);
    if let Some(hold) = hold {
        say("capture 4500", wallet.capture(&hold, &bob, 4500).await?);
        say("capture again", wallet.capture(&hold, &bob, 4500).await?);
    }
    if let Some(brief) = wallet.hold(&alice, 700, 0).await? {
        say("capture after the hold expired", wallet.capture(&brief, &bob, 700).await?);
    }
    wallet.sweep(&alice).await?;
    let hasty = Wallet { client, timeout: Duration::from_micros(200) };
    say("transfer 300, through a timeout", hasty.transfer(&alice, &bob, 300, "coffee").await?);

    for (name, account) in [("alice", &alice), ("bob", &bob)] {
        let (balance, rows) = wallet.statement(account, 20).await?;
        println!("{name} has {balance}");
        rows.iter().for_each(|row| println!("  {row}"));
    }
    Ok(())
}
