//! When rows go, written from the contract and promise 15, and not from the protocol's code.

use std::collections::BTreeMap;
use std::time::Duration;

use tessera_map::ClusterVersion;
use tessera_model::{Age, Ageing, Expiry, Key, Lifetime, Operation, Timestamp, Transaction, Version};

use super::{Run, State};
use crate::breach::{Breach, Checked};

const MS: u64 = 1_000_000;

/// Up to when one transaction finds rows gone, and how it dates those that it puts.
#[derive(Clone, Copy)]
pub struct Calendar {
    pub age: Age,
    pub retention: Duration,
    /// A put that gives an expiry up to this deletes its key.
    pub passed: Timestamp,
}

impl Calendar {
    pub fn at(
        at: Timestamp,
        Ageing { tick_ms, limit }: Ageing,
        retention: Duration,
        version: Option<ClusterVersion>,
    ) -> Self {
        let (time, tick) = (limit.map_or(at, |limit| at.min(limit.0)).0, (tick_ms * MS).max(1));
        let passed = Timestamp(if version >= Some(ClusterVersion::V11) { time } else { 0 });
        Self { age: Age(Timestamp(time / tick * tick)), retention, passed }
    }

    pub fn expiry(self, at: Timestamp, lifetime: Lifetime) -> Expiry {
        let step = self.retention / 256;
        let due = match lifetime {
            Lifetime::For(ms) => (at + Duration::from_millis(ms + 5000) + 4 * step).0.div_ceil(MS),
            Lifetime::Until(unix_ms) if unix_ms * MS <= self.passed.0 => return Expiry::from_unix_ms(1),
            Lifetime::Until(unix_ms) => unix_ms,
        };
        Expiry::from_unix_ms(due.next_multiple_of((step.as_millis() as u64).max(1)))
    }
}

/// For each key, the age that answers have shown. No later request may have a lower one, or a row would come back.
#[derive(Clone, Default)]
pub struct Shown(BTreeMap<Key, Age>);

impl Shown {
    pub fn least_for(&self, transaction: &Transaction) -> Age {
        self.0
            .iter()
            .filter(|(key, _)| meets(transaction, key))
            .map(|(_, age)| *age)
            .max()
            .unwrap_or_default()
    }

    /// Returns whether the transaction has met a row that had gone.
    pub fn note(&mut self, state: &State, transaction: &Transaction, age: Age) -> bool {
        let mut has_met = false;
        for (key, (row, _)) in state.iter().filter(|(key, _)| meets(transaction, key)) {
            if let Some(gone) = row.as_ref().filter(|row| row.expiry.has_passed(age)) {
                let shown = self.0.entry(key.clone()).or_default();
                (*shown, has_met) = (Age(gone.expiry.time()).max(*shown), true);
            }
        }
        has_met
    }
}

/// The rows that transactions have found gone, each with the first that did.
#[derive(Default)]
pub struct Gone(BTreeMap<(Key, Version), Version>);

impl Gone {
    /// Takes the next transaction of a serial order, and the state before it.
    pub fn follow(&mut self, state: &State, run: &Run) -> Checked {
        // What a scan finds counts only if a client has had it.
        let mut transaction = run.transaction.clone();
        transaction.operations.retain(|it| run.is_answered || it.key().is_some());
        for (key, (row, _)) in state.iter().filter(|(key, _)| meets(&transaction, key)) {
            let Some(row) = row else { continue };
            if row.expiry.has_passed(run.calendar.age) {
                self.0.entry((key.clone(), row.version)).or_insert(run.version);
            } else if let Some(first) = self.0.get(&(key.clone(), row.version)) {
                return Err(Breach::new(
                    "a row comes back",
                    format!("{:?} finds {key:?} after {first:?}", run.version),
                ));
            }
        }
        Ok(())
    }
}

fn meets(Transaction { guards, operations, .. }: &Transaction, key: &Key) -> bool {
    guards.iter().any(|guard| guard.key == *key)
        || operations
            .iter()
            .any(|it| it.key() == Some(key) || matches!(it, Operation::Scan(scan) if scan.span.contains(key)))
}

/// The ages in this span that a reader of the state could tell apart, in order.
pub fn candidates(state: &State, least: Age, most: Age) -> Vec<Age> {
    let expiries = state.values().flat_map(|(row, _)| row).map(|row| Age(row.expiry.time()));
    let mut ages = Vec::from_iter(expiries.filter(|age| (least..=most).contains(age)).chain([least]));
    ages.sort();
    ages
}
