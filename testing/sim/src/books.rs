//! Clients whose transfers leave a receipt beside each account, so that the rows alone show which of them are whole.

use std::collections::BTreeMap;

use fastrand::Rng;
use tessera_check::{History, Keys};
use tessera_model::{
    Answer, Cell, Guard, Key, Operation, Request, RequestId, Row, Test, Timestamp, Transaction, Uuid, Value,
    Verdict, Version,
};
use tessera_recovery::{Draft, Torn};

use crate::breach::{Breach, Checked};
use crate::dice::Dice;

pub struct Books {
    rng: Rng,
    accounts: Vec<Key>,
    /// So many in a hundred adds are exact.
    exact: u32,
    pub transfers: Vec<Transfer>,
}

pub struct Transfer {
    pub request: Transaction,
    /// Each account with its receipt and its change.
    legs: Vec<(Key, Key, i64)>,
}

impl Books {
    pub fn new(keys: &Keys, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let accounts = (0..keys.slots).flat_map(|slot| keys.group(slot, 0)).collect();
        Self { exact: rng.one_of(&[0, 0, 10, 50]), rng, accounts, transfers: vec![] }
    }

    pub fn next(&mut self, now: Timestamp) -> Request {
        let (number, amount, mut accounts) =
            (self.transfers.len(), self.rng.i64(1..12), self.accounts.clone());
        self.rng.shuffle(&mut accounts);
        // A busy payee makes stars.
        if let Some(place) =
            accounts.iter().position(|it| *it == self.accounts[0]).filter(|_| self.rng.bool())
        {
            accounts.swap(1, place);
        }
        let changes = if self.rng.percent(15) { vec![-amount - 1, amount, 1] } else { vec![-amount, amount] };
        let receipt = |account: &Key| Key::new([account, format!("/{number}").as_bytes()].concat());
        let legs = Vec::from_iter(
            accounts.iter().zip(changes).map(|(it, change)| (it.clone(), receipt(it), change)),
        );
        let mut operations = Vec::new();
        for (account, receipt, change) in legs.iter().cloned() {
            let add = if self.rng.percent(self.exact) { Operation::Add } else { Operation::QuietAdd };
            operations.extend([add(account, change), Operation::QuietAdd(receipt, 1)]);
        }
        let guarded = accounts[if self.rng.percent(90) { 0 } else { accounts.len() - 1 }].clone();
        let guards =
            Vec::from_iter(self.rng.bool().then_some(Guard { key: guarded, test: Test::AtLeast(-40) }));
        let home =
            if self.rng.percent(80) { &accounts[0] } else { &accounts[self.rng.usize(..accounts.len())] };
        let uuid = Uuid((u128::from(now.0 / 1_000_000) << 80 | number as u128).to_be_bytes());
        let request = Transaction { id: Some(RequestId { home: home.clone(), uuid }), guards, operations };
        self.transfers.push(Transfer { request: request.clone(), legs });
        Request::Transact(request)
    }

    /// The invariant of a recovery, on the rows of all ranges.
    pub fn audit(&self, rows: &BTreeMap<Cell, Row>, drafts: &[Draft], history: &History) -> Checked {
        let number =
            |key: &Key| rows.get(&Cell::Value(key.clone())).and_then(|it| it.value.integer()).unwrap_or(0);
        let torn = || drafts.iter().flat_map(|draft| &draft.torn);
        let is_unseen = |key: &Key, at| {
            drafts
                .iter()
                .flat_map(|it| &it.unseen)
                .any(|(it, _)| it.span.contains(key) && it.times.start <= at)
        };
        let mut confirmed = BTreeMap::<_, Vec<Version>>::new();
        for call in &history.calls {
            if let Ok(Answer::Ran { outcome, .. } | Answer::Recorded(outcome)) = &call.reply
                && outcome.verdict == Verdict::Committed
            {
                confirmed.entry(call.request.id()).or_default().extend(outcome.version);
            }
        }
        let (mut expected, mut faults) = (BTreeMap::<_, i64>::new(), Vec::new());
        for Transfer { request, legs } in &self.transfers {
            let runs = Vec::from_iter(legs.iter().map(|(_, receipt, _)| number(receipt)));
            let listed = torn().find(|torn| {
                torn.id == request.id || torn.standing.iter().any(|it| legs.iter().any(|leg| leg.1 == it.key))
            });
            let is_listed = listed.is_some();
            // A boundary may lie between an account and its receipt, and then only the list says which of them stands.
            for ((account, receipt, change), &runs) in legs.iter().zip(&runs) {
                let is_parted = is_unseen(account, Timestamp::MAX) || is_unseen(receipt, Timestamp::MAX);
                let listed = listed.filter(|_| is_parted);
                let stands = |torn: &Torn| torn.standing.iter().any(|it| it.key == *account);
                *expected.entry(account).or_default() += change * listed.map_or(runs, |it| stands(it).into());
            }
            let is_older = |(_, receipt, _): &(Key, Key, i64)| {
                let row = rows.get(&Cell::Value(receipt.clone()));
                row.is_some_and(|row| {
                    drafts.iter().flat_map(|it| &it.unseen).any(|it| row.version.at < it.0.times.end)
                })
            };
            let is_dropped = drafts.iter().flat_map(|it| &it.dropped).any(|it| it.id == request.id)
                && legs.iter().any(is_older);
            let keys = || legs.iter().map(|leg| &leg.0).chain(request.id.iter().map(|id| &id.home));
            let guarded = || request.guards.iter().map(|guard| &guard.key);
            let receipts = || legs.iter().map(|leg| &leg.1).filter(|_| is_listed);
            let may_be_lost =
                |it: &Version| keys().chain(guarded()).chain(receipts()).any(|key| is_unseen(key, it.at));
            let versions = confirmed.get(&request.id.as_ref()).into_iter().flatten();
            faults.extend(
                match runs.iter().min().zip(runs.iter().max()) {
                    Some((_, 2..)) => Some("paid twice"),
                    Some((_, 1)) if is_dropped => Some("listed as dropped, but it had run"),
                    Some((0, 1)) if !is_listed => Some("torn, but not listed"),
                    Some((0, _)) if !versions.into_iter().all(may_be_lost) => Some("confirmed, and lost"),
                    _ => None,
                }
                .map(|kind| Breach::new(kind, format!("{request:?} has run {runs:?} times"))),
            );
        }
        let value = |it: &Option<Value>| it.as_ref().and_then(Value::integer).unwrap_or(0);
        // Neither an id nor a receipt says which transfers these were.
        let is_nameless =
            |it: &&Torn| it.id.is_none() && it.standing.iter().all(|it| self.accounts.contains(&it.key));
        for write in torn().filter(is_nameless).flat_map(|torn| &torn.standing) {
            *expected.entry(&write.key).or_default() += value(&write.after) - value(&write.before);
        }
        let wrong = expected.into_iter().filter(|(account, sum)| number(account) != *sum);
        faults.extend(wrong.map(|(account, sum)| {
            Breach::new(
                "a balance lacks its receipts",
                format!("{account:?} has {}, not {sum}", number(account)),
            )
        }));
        let standing = torn().flat_map(|torn| &torn.standing).filter(|it| self.accounts.contains(&it.key));
        let listed: i64 = standing.map(|it| value(&it.after) - value(&it.before)).sum();
        let total: i64 = self.accounts.iter().map(number).sum();
        let off = Breach::new("the books are off", format!("by {total}, and the report says {listed}"));
        faults.into_iter().chain((total != listed).then_some(off)).next().map_or(Ok(()), Err)
    }
}
