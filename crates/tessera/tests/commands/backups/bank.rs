//! Transfers that run beside a test. Their receipts say exactly what any cut must hold.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::future::join_all;
use tessera_client::{Client, Error, Receipt, RequestId, Scan, Transaction, Version};
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use crate::harness::{Dev, eventually};

const ACCOUNTS: u64 = 40;
const OPENING_BALANCE: i64 = 5000;

/// Values and versions, by key.
pub type Rows = BTreeMap<String, (String, String)>;

#[derive(Clone)]
pub struct Transfer {
    /// Accounts, and what each gains.
    legs: [(String, i64); 2],
    id: RequestId,
    pub version: Version,
}

pub struct Bank {
    runtime: Runtime,
    tellers: Vec<JoinHandle<()>>,
    is_closing: Arc<AtomicBool>,
    opened: Version,
    committed: Arc<Mutex<Vec<Transfer>>>,
}

fn account(number: u64) -> String {
    format!("acct/{:08}", number * 100_000_000 / ACCOUNTS)
}

/// The store keeps short and long values apart.
fn memo(amount: i64) -> String {
    format!("{amount:0width$}", width = if amount % 20 == 0 { 9000 } else { 1 })
}

impl Bank {
    pub fn open(dev: &Dev) -> Self {
        Self::open_with_bursts(dev, 1)
    }

    /// Transfers that are sent at once may share an attempt.
    pub fn open_with_bursts(dev: &Dev, burst: usize) -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let client = runtime.block_on(Client::connect([dev.address()])).unwrap();
        let puts =
            (0..ACCOUNTS).fold(Transaction::new(), |puts, number| puts.add(account(number), OPENING_BALANCE));
        let opened = runtime.block_on(commit(&client, puts, RequestId::new(account(0)))).unwrap();
        let (is_closing, committed) = Default::default();
        let mut bank = Self { runtime, tellers: vec![], is_closing, opened, committed };
        for _ in 0..8 {
            let (client, is_closing, committed) =
                (client.clone(), bank.is_closing.clone(), bank.committed.clone());
            bank.tellers.push(bank.runtime.spawn(async move {
                while !is_closing.load(Ordering::Relaxed) {
                    let one = async |_| {
                        let transfer = transfer(&client).await;
                        committed.lock().unwrap().extend(transfer);
                    };
                    join_all((0..burst).map(one)).await;
                    tokio::time::sleep(Duration::from_millis(fastrand::u64(..30 * burst as u64))).await;
                }
            }));
        }
        bank
    }

    /// The greatest timestamp of all that was acknowledged so far.
    pub fn acknowledged(&self) -> u64 {
        self.committed.lock().unwrap().iter().map(|it| it.version).max().unwrap_or(self.opened).at.0
    }

    pub fn wait_for_transfers(&self, count: usize) {
        let so_far = || self.committed.lock().unwrap().len();
        let goal = so_far() + count;
        eventually("transfers commit", || (so_far() >= goal).then_some(()));
    }

    /// From then on it knows every transfer's fate.
    pub fn close(&mut self) {
        self.is_closing.store(true, Ordering::Relaxed);
        eventually("the last transfers end", || {
            self.tellers.iter().all(JoinHandle::is_finished).then_some(())
        });
        self.tellers.drain(..).for_each(|teller| self.runtime.block_on(teller).unwrap());
    }

    pub fn cut(&self, at: u64) -> Rows {
        assert!(self.tellers.is_empty() && self.opened.at.0 < at);
        let row = |value: String, version: Version| (value, hex::encode(version.to_bytes()));
        let mut rows: Rows =
            (0..ACCOUNTS).map(|it| (account(it), row(OPENING_BALANCE.to_string(), self.opened))).collect();
        let mut transfers = self.committed.lock().unwrap().clone();
        transfers.sort_by_key(|transfer| transfer.version);
        for Transfer { legs, id, version } in transfers.into_iter().take_while(|it| it.version.at.0 < at) {
            for (account, gain) in legs {
                let balance = rows[&account].0.parse::<i64>().unwrap() + gain;
                rows.insert(format!("{account}/{}", id.uuid), row(memo(gain), version));
                rows.insert(account, row(balance.to_string(), version));
            }
        }
        rows
    }

    /// Sends the transfers from around a cut, twice, to a cluster that began with it. Only the later ones may run, and only once.
    pub fn resend(&self, address: &str, at: u64) {
        let mut transfers = self.committed.lock().unwrap().clone();
        transfers.sort_by_key(|transfer| transfer.version);
        let edge = transfers.partition_point(|transfer| transfer.version.at.0 < at);
        let some =
            transfers.iter().enumerate().filter(|(place, _)| place % 16 == 0 || place.abs_diff(edge) < 50);
        let client = self.runtime.block_on(Client::connect([address])).unwrap();
        let send =
            async |Transfer { legs, id, .. }: &Transfer| answer(&client, payment(legs, id), id.clone()).await;
        self.runtime.block_on(join_all(some.map(async |(place, transfer)| {
            let (first, second) = (send(transfer).await, send(transfer).await);
            if place < edge {
                assert!(first.replayed && first.version == Some(transfer.version), "{first:?}");
            } else {
                assert!(first.version.is_none_or(|version| version.at.0 > at && version != transfer.version));
            }
            assert!(second.replayed && second.version == first.version, "{second:?} after {first:?}");
        })));
    }
}

/// All that a cluster has.
pub fn rows_of(address: &str) -> Rows {
    Runtime::new().unwrap().block_on(async {
        let (mut pages, mut rows) =
            (Client::connect([address]).await.unwrap().scan(Scan::prefix("")), Rows::new());
        while let Some(page) = pages.next().await.unwrap() {
            let text = |bytes: &[u8]| String::from_utf8(bytes.to_vec()).unwrap();
            rows.extend(page.iter().map(|it| (text(&it.key), (text(&it.value), hex::encode(&it.version)))));
        }
        rows
    })
}

#[track_caller]
pub fn assert_conserved(rows: &Rows) {
    let balances = (0..ACCOUNTS).map(|number| rows[&account(number)].0.parse::<u64>().unwrap());
    assert_eq!(balances.sum::<u64>(), ACCOUNTS * OPENING_BALANCE as u64);
}

/// Half of them pay one account, so that quiet adds pass each other.
async fn transfer(client: &Client) -> Option<Transfer> {
    let payee = if fastrand::bool() { 0 } else { fastrand::u64(..ACCOUNTS) };
    let (payer, amount) = (account((payee + fastrand::u64(1..ACCOUNTS)) % ACCOUNTS), fastrand::i64(1..=40));
    let (id, legs) = (RequestId::new(&payer), [(payer, -amount), (account(payee), amount)]);
    Some(Transfer { version: commit(client, payment(&legs, &id), id.clone()).await?, legs, id })
}

fn payment(legs: &[(String, i64); 2], id: &RequestId) -> Transaction {
    legs.iter().fold(Transaction::new().if_at_least(&legs[0].0, legs[1].1), |transaction, (account, gain)| {
        transaction.add_quietly(account, *gain).put(format!("{account}/{}", id.uuid), memo(*gain))
    })
}

/// `None` if it was declined.
async fn commit(client: &Client, transaction: Transaction, id: RequestId) -> Option<Version> {
    let receipt = answer(client, transaction, id).await;
    receipt.is_committed().then(|| receipt.version.unwrap())
}

async fn answer(client: &Client, transaction: Transaction, id: RequestId) -> Receipt {
    loop {
        match client.transact(transaction.clone().id(id.clone())).await {
            Ok(receipt) => return receipt,
            Err(Error::Unknown { cause, .. }) => assert!(!cause.is_lasting(), "{cause}"),
            Err(error) => panic!("{error}"),
        }
    }
}
