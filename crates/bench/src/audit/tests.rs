//! A small bank in memory is damaged in each way that the audit must notice.

use std::collections::BTreeMap;

use tessera_client::Uuid;

use super::*;
use crate::accounts::row_value;

const ACCOUNTS: Accounts = Accounts(1000);
const RUN: RunTag = RunTag(2);

struct Bank {
    entries: BTreeMap<Vec<u8>, Vec<u8>>,
    committed: Sketch,
}

fn account(index: u32) -> Number {
    ACCOUNTS.number(index)
}

fn row_key(index: u32, transfer: u128) -> Vec<u8> {
    account(index).row_key(Uuid::from_u128(transfer)).to_vec()
}

impl Bank {
    /// Transfer 1 is from an earlier run. Transfer 2 moves 7 from account 10 to account 900.
    fn new() -> Self {
        fastrand::seed(1);
        let opened = (0..ACCOUNTS.0).map(account);
        let entries =
            opened.map(|number| (number.key().to_vec(), number.opening_balance().to_string().into()));
        let mut bank = Self { entries: entries.collect(), committed: Sketch::default() };
        bank.transfer(RunTag(1), 1, 10, 11, 5);
        bank.transfer(RUN, 2, 10, 900, 7).into_iter().for_each(|row| bank.committed.insert(row));
        bank
    }

    fn transfer(&mut self, run: RunTag, id: u128, payer: u32, payee: u32, amount: i64) -> [Row; 2] {
        [(payer, -amount), (payee, amount)].map(|(index, gain)| {
            self.add(index, gain);
            let value = row_value(gain, run, 100);
            self.entries.insert(row_key(index, id), value.to_vec());
            Row::new(account(index), Uuid::from_u128(id), &value)
        })
    }

    fn add(&mut self, index: u32, gain: i64) {
        let balance = self.entries.get_mut(&account(index).key()[..]).unwrap();
        *balance = (integer(balance).unwrap() + gain).to_string().into();
    }

    fn undo(&mut self, index: u32, transfer: u128) {
        let (gain, _) = parse_row(&self.entries.remove(&row_key(index, transfer)).unwrap()).unwrap();
        self.add(index, -gain);
    }

    /// In three slices, as three parts would.
    fn audit(&self) -> Vec<String> {
        let scope = Scope { run: RUN, accounts: ACCOUNTS, sets: vec![ACCOUNTS], has_whole_ledgers: true };
        let mut findings = Findings::default();
        for numbers in Part::all(3).map(|part| part.share(NUMBERS)) {
            let mut auditor = Auditor::new(&scope, numbers.clone());
            let within = |key: &[u8]| parse_key(&key[..13]).is_some_and(|(at, _)| numbers.contains(&at.0));
            self.entries
                .iter()
                .filter(|(key, _)| within(key))
                .for_each(|(key, value)| auditor.take(key, value));
            findings.merge(auditor.finish());
        }
        findings.problems(&self.committed)
    }
}

#[track_caller]
fn check(damage: impl FnOnce(&mut Bank), expected: &[&str]) {
    let mut bank = Bank::new();
    damage(&mut bank);
    let problems = bank.audit();
    assert_eq!(problems.is_empty(), expected.is_empty(), "{problems:#?}");
    for expected in expected {
        assert!(
            problems.iter().any(|problem| problem.contains(expected)),
            "no {expected:?} in {problems:#?}"
        );
    }
}

#[test]
fn earlier_runs_and_other_keys_are_no_damage() {
    let others = [b"acct/00000001".to_vec(), b"acct/00000000/note".to_vec()];
    check(|bank| bank.entries.extend(others.map(|key| (key, b"-1".into()))), &[]);
}

#[test]
fn money_from_nowhere() {
    check(|bank| bank.add(500, 1), &["acct/50000000 holds", "changed by 1"]);
}

#[test]
fn a_transfer_applied_twice() {
    let twice =
        |bank: &mut Bank| [(10, -7), (900, 7)].into_iter().for_each(|(index, gain)| bank.add(index, gain));
    check(twice, &["acct/01000000 holds", "acct/90000000 holds"]);
}

#[test]
fn a_transfer_applied_on_one_side() {
    check(|bank| bank.undo(900, 2), &["changed by -7", "fd was committed, and is missing"]);
    check(|bank| bank.undo(11, 1), &["changed by -5"]);
}

#[test]
fn an_acknowledged_transfer_lost_without_a_trace() {
    let lose = |bank: &mut Bank| [10, 900].into_iter().for_each(|index| bank.undo(index, 2));
    check(lose, &["acct/01000000/fffffffffffffffffffffffffffffffd was committed", "acct/90000000/"]);
}

#[test]
fn a_declined_transfer_applied() {
    check(|bank| _ = bank.transfer(RUN, 3, 20, 21, 1), &["fc is not what any committed transfer wrote"]);
}

#[test]
fn many_lost_and_as_many_invented() {
    let swap = |bank: &mut Bank| {
        for id in 10..5000 {
            bank.transfer(RUN, id, 20, 21, 1);
            for index in [20, 21] {
                bank.committed.insert(Row::new(account(index), Uuid::from_u128(id + 10_000), b""));
            }
        }
    };
    check(swap, &["the 9982 rows found are not the 9982 that were committed"]);
}

#[test]
fn a_row_with_one_bit_flipped() {
    check(|bank| bank.entries.get_mut(&row_key(10, 2)).unwrap()[50] ^= 1, &["missing or altered"]);
    check(|bank| bank.entries.get_mut(&row_key(10, 1)).unwrap()[0] ^= 64, &["is no ledger row"]);
}

#[test]
fn an_overdraft() {
    let poor = (0..ACCOUNTS.0).find(|&index| account(index).opening_balance() == 0).unwrap();
    let overdraw = |bank: &mut Bank| {
        bank.transfer(RUN, 3, poor, 10, 1).into_iter().for_each(|row| bank.committed.insert(row));
    };
    check(overdraw, &["is negative: -1"]);
}

#[test]
fn a_missing_or_garbled_balance() {
    for index in [0, 333, 334, 500, 999] {
        let expected = format!("missing: 1, from {} on", account(index));
        check(|bank| _ = bank.entries.remove(&account(index).key()[..]), &[&expected]);
    }
    check(|bank| _ = bank.entries.insert(account(5).key().to_vec(), b"five".into()), &["holds no integer"]);
}
