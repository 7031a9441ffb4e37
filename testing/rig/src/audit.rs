//! Checks every replica's rows against what the clients were told.
//!
//! A transfer counts as applied if its ledger rows are there, and they must be on every replica or on none.
//! Each balance must then be its opening value plus those transfers, each taken once. A transfer's legs sum
//! to zero, so this also shows that money is conserved.

use std::collections::BTreeMap;

use tessera_model::{Cell, Key, Row};

use crate::accounts::Account;
use crate::clients::Ending;
use crate::cluster::Cluster;
use crate::workload::{Task, Transfer};

pub fn audit(cluster: &Cluster) -> Result<(), String> {
    let mut balances = BTreeMap::new();
    for call in &cluster.clients.calls {
        let Task::Transfer(transfer) = &call.task else { continue };
        let is_applied = is_applied(cluster, transfer)?;
        match (call.ending, is_applied) {
            (Ending::Committed, false) => return Err(format!("{transfer:?} was acknowledged, and is lost")),
            (Ending::NotApplied, true) => {
                return Err(format!("{transfer:?} was turned down, and is applied"));
            }
            _ => {}
        }
        for leg in &transfer.legs {
            let balance = balances.entry(leg.account).or_insert(leg.account.opening_balance());
            *balance += if is_applied { leg.amount } else { 0 };
        }
    }
    balances.into_iter().try_for_each(|(account, expected)| check_balance(cluster, account, expected))
}

fn is_applied(cluster: &Cluster, transfer: &Transfer) -> Result<bool, String> {
    let mut found = transfer.legs.iter().filter(|leg| leg.has_row).flat_map(|leg| {
        let key = cluster.layout.accounts.ledger_key(leg.account, transfer.uuid);
        on_each_replica(cluster, leg.account, key).map(|row| row.is_some())
    });
    let first = found.next() == Some(true);
    if found.all(|other| other == first) {
        Ok(first)
    } else {
        Err(format!("{transfer:?} is applied in part"))
    }
}

fn check_balance(cluster: &Cluster, account: Account, expected: i64) -> Result<(), String> {
    let rows = on_each_replica(cluster, account, cluster.layout.accounts.balance_key(account));
    let found: Vec<_> = rows.map(|row| row?.value.integer()).collect();
    if found.iter().any(|&balance| balance != Some(expected)) {
        Err(format!("{account:?} should have {expected}, and its replicas have {found:?}"))
    } else if expected < 0 {
        Err(format!("{account:?} is overdrawn, with {expected}"))
    } else {
        Ok(())
    }
}

fn on_each_replica(cluster: &Cluster, account: Account, key: Key) -> impl Iterator<Item = Option<Row>> {
    let cell = Cell::Value(key);
    cluster.layout.holders(account).iter().map(move |id| cluster.machines[id.0].disk.store.load(&cell))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use clap::Parser;
    use tessera_model::Value;
    use tessera_protocol::disk::Writes;

    use super::*;
    use crate::Settings;

    /// Audits a sound run after one row of its first transfer has been changed on so many replicas.
    fn audit_after(replicas: usize, edit: impl Fn(&Cluster, &Transfer) -> (Key, Option<Value>)) -> String {
        let settings = Settings::parse_from("rig --nodes 6 --ranges 6 --rate 200".split(' '));
        let mut cluster = Cluster::found(&settings);
        cluster.run_until(settings.end() + Duration::from_secs(5));
        assert_eq!(audit(&cluster), Ok(()));
        let Task::Transfer(transfer) = &cluster.clients.calls[0].task else { unreachable!() };
        let (key, value) = edit(&cluster, transfer);
        let writes = Writes::of(Default::default(), [(Cell::Value(key), value)]);
        for id in &cluster.layout.holders(transfer.legs[0].account)[..replicas] {
            cluster.machines[id.0].disk.store.write(&writes);
        }
        audit(&cluster).expect_err("the audit notices")
    }

    #[test]
    fn a_lost_row_and_a_wrong_balance_fail_the_audit() {
        let lost_row = |cluster: &Cluster, transfer: &Transfer| {
            (cluster.layout.accounts.ledger_key(transfer.legs[0].account, transfer.uuid), None)
        };
        assert!(audit_after(1, lost_row).contains("applied in part"));
        let wrong_balance = |cluster: &Cluster, transfer: &Transfer| {
            (cluster.layout.accounts.balance_key(transfer.legs[0].account), Some(7.into()))
        };
        assert!(audit_after(3, wrong_balance).contains("should have"));
    }
}
