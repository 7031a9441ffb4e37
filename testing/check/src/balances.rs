//! A few *balances* that only quiet adds change, so that those can pass one another, and their audit.
//!
//! No list gives the order of such transfers, since its appends would make them wait for each other. But whatever a
//! transaction saw of a balance has all the transfers that ended before it began, and none that began after it ended. The
//! balances begin at zero and so always add up to that, and guards keep each within a narrow limit.

use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use foldhash::HashMap;
use tessera_model::{Guard, Key, Operation, Test, Transaction, Verdict};

use crate::outcome::Run;
use crate::{Anomaly, Kind};

const COUNT: usize = 4;
/// With a merchant, which is the first. Its customers pay or are paid one unit each, all at once.
const COUNT_WITH_MERCHANT: usize = 9;
/// Either way. A few transfers in flight are enough to come near it.
const LIMIT: i64 = 40;
const AMOUNT_MAX: i64 = 15;
/// In their keys, and in no others.
const MARK: u8 = b'$';

pub(crate) struct Balances {
    rng: Rng,
    keys: Vec<Key>,
    has_merchant: bool,
}

impl Balances {
    /// Half lie before the groups with this prefix, and half behind them, so that no scan of those meets any.
    pub fn new(prefix: &str, has_merchant: bool, seed: u64) -> Self {
        let key = |number: usize| {
            Key::new(format!(
                "{prefix}{}{}/{:x}.{number}",
                ["", "~"][number % 2],
                char::from(MARK),
                seed as u32
            ))
        };
        let count = if has_merchant { COUNT_WITH_MERCHANT } else { COUNT };
        Self { rng: Rng::with_seed(!seed), keys: (0..count).map(key).collect(), has_merchant }
    }

    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    /// So many times in a hundred, a few transactions to be sent at once. They have no ids yet.
    pub fn burst(&mut self, percent: u32) -> Vec<Transaction> {
        if self.rng.u32(..100) >= percent {
            return Vec::new();
        } else if self.has_merchant {
            let read = (self.rng.u32(..8) == 0).then(|| self.read_all());
            return (1..self.keys.len()).map(|customer| self.trade(customer)).chain(read).collect();
        }
        let count = self.rng.usize(1..=4);
        (0..count).map(|_| if self.rng.u32(..6) == 0 { self.read_all() } else { self.transfer() }).collect()
    }

    pub fn read_all(&self) -> Transaction {
        Transaction {
            operations: self.keys.iter().cloned().map(Operation::Get).collect(),
            ..Transaction::default()
        }
    }

    fn transfer(&mut self) -> Transaction {
        let (first, amount) = (self.rng.usize(..COUNT), self.rng.i64(1..=AMOUNT_MAX));
        let second = (first + self.rng.usize(1..COUNT)) % COUNT;
        self.payment([first, second], amount)
    }

    fn trade(&mut self, customer: usize) -> Transaction {
        let parties = if self.rng.bool() { [customer, 0] } else { [0, customer] };
        self.payment(parties, 1)
    }

    fn payment(&self, parties: [usize; 2], amount: i64) -> Transaction {
        let [payer, payee] = parties.map(|number| self.keys[number].clone());
        let guards = vec![
            Guard { key: payer.clone(), test: Test::AtLeast(amount - LIMIT) },
            Guard { key: payee.clone(), test: Test::AtMost(LIMIT - amount) },
        ];
        let operations = vec![Operation::QuietAdd(payer, -amount), Operation::QuietAdd(payee, amount)];
        Transaction { id: None, guards, operations }
    }
}

/// A transaction uses either balances or groups.
pub fn uses_balances(transaction: &Transaction) -> bool {
    transaction.operations.first().and_then(Operation::key).is_some_and(|key| key.contains(&MARK))
}

pub(crate) fn audit(runs: &[Run]) -> Result<(), Anomaly> {
    let mut ledgers: HashMap<&Key, Ledger> = HashMap::default();
    let mut versions = HashMap::default();
    for run in runs.iter().filter(|run| run.looked()) {
        let wrong =
            |story: String| Anomaly::new(Kind::WrongResult, run.calls(), format!("#{} {story}", run.call));
        let mut possible = |key| ledgers.entry(key).or_insert_with(|| Ledger::new(key, runs)).possible(run);
        for (index, Guard { key, test }) in (0..).zip(&run.transaction.guards) {
            let (range, failed) = (possible(key), run.verdict == Some(Verdict::GuardFailed(index)));
            let fails = |balance: i64| match *test {
                Test::AtLeast(least) => balance < least,
                Test::AtMost(most) => balance > most,
                _ => failed,
            };
            if fails(*range.start()) != failed && fails(*range.end()) != failed {
                return Err(wrong(format!("misjudged guard {index}, since {key:?} was in {range:?}")));
            } else if failed {
                break;
            }
        }
        if matches!(run.verdict, Some(Verdict::OperationFailed(_))) {
            return Err(wrong("failed, although balances are small integers".into()));
        }
        let mut seen = vec![];
        for (operation, result) in run.transaction.operations.iter().zip(run.results) {
            let Operation::Get(key) = operation else { continue };
            let (row, range) = (result.entries.first().map(|(_, row)| row), possible(key));
            let balance = row.map_or(Some(0), |row| row.value.integer());
            let Some(balance) =
                balance.filter(|balance| range.contains(balance) && (-LIMIT..=LIMIT).contains(balance))
            else {
                return Err(wrong(format!(
                    "misread {key:?}, which was in {range:?} and within {LIMIT} of zero"
                )));
            };
            let (first, call) =
                *versions.entry((key, row.map(|row| row.version))).or_insert((balance, run.call));
            if first != balance {
                let story = format!("{key:?} had two values under one version");
                return Err(Anomaly::new(Kind::WrongResult, [call, run.call], story));
            }
            seen.push(balance);
        }
        if seen.len() >= COUNT && seen.iter().sum::<i64>() != 0 {
            return Err(wrong("found that the balances do not add up to zero".into()));
        }
    }
    Ok(())
}

/// The adds to one balance: those that may have committed by when they began, and those that have by when they ended.
struct Ledger {
    begun: Totals,
    ended: Totals,
}

impl Ledger {
    fn new(key: &Key, runs: &[Run]) -> Self {
        let totals = |time: fn(&Run) -> Option<Duration>| {
            Totals::new(runs.iter().filter_map(|run| time(run).zip(delta(run, key))).collect())
        };
        Self {
            begun: totals(|run| {
                run.verdict
                    .map_or(!run.refused, |verdict| verdict == Verdict::Committed)
                    .then_some(run.start.time)
            }),
            ended: totals(|run| (run.verdict == Some(Verdict::Committed)).then(|| run.end_time())),
        }
    }

    /// What the run can have seen. It is one number if no add overlaps the run.
    fn possible(&self, run: &Run) -> RangeInclusive<i64> {
        let (sure, maybe) = (
            self.ended.of_those(|end| end < run.start.time),
            self.begun.of_those(|start| start <= run.end_time()),
        );
        sure.credits + maybe.debits..=maybe.credits + sure.debits
    }
}

fn delta(run: &Run, balance: &Key) -> Option<i64> {
    run.transaction.operations.iter().find_map(|operation| match operation {
        Operation::QuietAdd(key, delta) if key == balance => Some(*delta),
        _ => None,
    })
}

/// Running totals, in the order of their times.
struct Totals(Vec<(Duration, Total)>);

#[derive(Clone, Copy, Default)]
struct Total {
    debits: i64,
    credits: i64,
}

impl Totals {
    fn new(mut adds: Vec<(Duration, i64)>) -> Self {
        adds.sort_unstable();
        let add = |total: &mut Total, (time, delta): (Duration, i64)| {
            *total = Total { debits: total.debits + delta.min(0), credits: total.credits + delta.max(0) };
            Some((time, *total))
        };
        Self(adds.into_iter().scan(Total::default(), add).collect())
    }

    fn of_those(&self, is_early: impl Fn(Duration) -> bool) -> Total {
        let early = &self.0[..self.0.partition_point(|(time, _)| is_early(*time))];
        early.last().map(|(_, total)| *total).unwrap_or_default()
    }
}
