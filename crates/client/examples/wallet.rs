//! A wallet: transfers, holds and captures, statements, and what to do after a timeout.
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
//! acct/NAME/hold/UUID      cents set aside
//! acct/NAME/ledger/ROW     one change of the balance, and why
//! ```
//!
//! The newest rows sort first, next to the balance, so a ledger that outgrows its range sheds only old rows.

use std::env;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tessera_client::{Client, Error, Options, RequestId, Scan, Tls, Transaction, Verdict};

const TIMEOUT: Duration = Duration::from_secs(10);
const TRIES_MAX: usize = 5;

struct Wallet {
    client: Client,
    /// For the first try of each payment.
    timeout: Duration,
}

struct Hold {
    account: String,
    key: String,
    cents: i64,
}

fn ledger(account: &str) -> String {
    format!("{account}/ledger/")
}

/// A balance never changes without its ledger row.
fn post(transaction: Transaction, id: &RequestId, account: &str, cents: i64, memo: &str) -> Transaction {
    transaction.add(account, cents).put(id.row(ledger(account)), format!("{cents:+} {memo}"))
}

impl Wallet {
    async fn deposit(&self, account: &str, cents: i64) -> Result<bool> {
        ensure!(cents > 0, "a deposit must be positive");
        Ok(self.run(account, |id| post(Transaction::new(), id, account, cents, "deposit")).await?.is_some())
    }

    /// False if the payer has too little.
    async fn transfer(&self, payer: &str, payee: &str, cents: i64, memo: &str) -> Result<bool> {
        ensure!(cents > 0 && payer != payee, "a transfer pays another a positive amount");
        let build = |id: &RequestId| {
            let debit = post(Transaction::new().if_at_least(payer, cents), id, payer, -cents, memo);
            post(debit, id, payee, cents, memo)
        };
        Ok(self.run(payer, build).await?.is_some())
    }

    /// Sets money aside, so that nothing else can spend it.
    async fn hold(&self, account: &str, cents: i64) -> Result<Option<Hold>> {
        ensure!(cents > 0, "a hold must be positive");
        let key = |id: &RequestId| format!("{account}/hold/{}", id.uuid.simple());
        let build = |id: &RequestId| {
            let debit = post(Transaction::new().if_at_least(account, cents), id, account, -cents, "hold");
            debit.put(key(id), cents.to_string())
        };
        Ok(self.run(account, build).await?.map(|id| Hold { account: account.into(), key: key(&id), cents }))
    }

    /// Pays out of a hold and gives the rest back. False if the hold is gone, so it is paid only once.
    async fn capture(&self, hold: &Hold, payee: &str, cents: i64) -> Result<bool> {
        ensure!(
            (0..=hold.cents).contains(&cents) && payee != hold.account,
            "a capture pays another, out of its hold"
        );
        let build = |id: &RequestId| {
            let ended = Transaction::new().if_equals(&hold.key, hold.cents.to_string()).delete(&hold.key);
            let paid = post(ended, id, payee, cents, "capture");
            post(paid, id, &hold.account, hold.cents - cents, "rest of hold")
        };
        Ok(self.run(&hold.account, build).await?.is_some())
    }

    /// The balance and the latest rows, newest first, as of one moment.
    async fn statement(&self, account: &str, rows: u32) -> Result<(i64, Vec<String>)> {
        let latest = Scan::prefix(ledger(account)).limit(rows);
        let receipt = self.client.transact(Transaction::new().get(account).scan(latest)).await?;
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        let balance = receipt.entry(0).map_or(Ok(0), |entry| text(&entry.value).parse())?;
        Ok((balance, receipt.results[1].entries.iter().map(|row| text(&row.value)).collect()))
    }

    /// Applies a payment exactly once and returns its id, or `None` if it is declined.
    ///
    /// A new id is taken only when the last one is known to have applied nothing.
    async fn run(&self, payer: &str, build: impl Fn(&RequestId) -> Transaction) -> Result<Option<RequestId>> {
        for tries in 0..TRIES_MAX {
            // A service saves the id with its order here, and after a crash calls `settle` with it.
            let id = RequestId::in_ledger(ledger(payer));
            let deadline = Instant::now() + if tries == 0 { self.timeout } else { TIMEOUT };
            let verdict = match self.client.transact(build(&id).id(id.clone()).deadline(deadline)).await {
                Ok(receipt) => receipt.verdict,
                Err(Error::Unknown { .. }) => self.settle(&id).await?,
                Err(error) => return Err(error.into()),
            };
            if verdict != Verdict::Cancelled {
                return Ok((verdict == Verdict::Committed).then_some(id));
            }
        }
        bail!("the cluster did not take the payment, and nothing was applied; try again later")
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
    let hold = wallet.hold(&alice, 6000).await?;
    say("hold 6000", hold.is_some());
    say("transfer 2000", wallet.transfer(&alice, &bob, 2000, "books").await?);
    if let Some(hold) = hold {
        say("capture 4500", wallet.capture(&hold, &bob, 4500).await?);
        say("capture again", wallet.capture(&hold, &bob, 4500).await?);
    }
    let hasty = Wallet { client, timeout: Duration::from_micros(200) };
    say("transfer 300, through a timeout", hasty.transfer(&alice, &bob, 300, "coffee").await?);

    for (name, account) in [("alice", &alice), ("bob", &bob)] {
        let (balance, rows) = wallet.statement(account, 20).await?;
        println!("{name} has {balance}");
        rows.iter().for_each(|row| println!("  {row}"));
    }
    Ok(())
}
