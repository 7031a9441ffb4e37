//! `tessera scan --snapshot`. The clients' snapshots have conformance tests.

use tessera_client::{Client, Transaction};
use tessera_model::RANGES_MAX;

use crate::harness::{Dev, eventually};

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_of_a_snapshot_lists_all_keys_or_those_with_a_suffix() {
    let dev = Dev::start("--nodes 3 --ranges 4");
    let client = Client::connect([dev.address()]).await.unwrap();
    let accounts = Vec::from_iter((0..300).map(|number| format!("acct/{:08}/", number * 300_000)));
    let open = |all: Transaction, account| {
        all.put(format!("{account}balance"), "7").put(format!("{account}1"), "+7")
    };
    let opening = accounts.iter().fold(Transaction::new().put("other/balance", "1"), open);
    assert!(client.transact(opening).await.unwrap().is_committed());

    assert_eq!(dev.run("scan --snapshot").succeeds().lines().count(), 601);
    let balances = Vec::from_iter(accounts.iter().map(|account| format!("{account}balance\t7")));
    assert_eq!(dev.run("scan --snapshot --prefix acct/ --suffix /balance").succeeds(), balances.join("\n"));
    let last = dev.json("scan --snapshot --prefix acct/ --suffix /1 --reverse --limit 1");
    assert_eq!((&last["entries"][0]["key"], &last["more"]), (&"acct/89700000/1".into(), &true.into()));
    assert_eq!(dev.json("scan --snapshot --suffix none")["entries"], serde_json::json!([]));
    dev.run("scan --suffix /balance").fails(2, "--snapshot");
}

#[test]
fn a_snapshot_reaches_more_ranges_than_a_transaction_may() {
    let dev = Dev::start(&format!("--nodes 3 --ranges {}", RANGES_MAX + 1));
    for line in ["put acct/0 1", "put acct/99999999 2"] {
        eventually("a row is written", || (dev.run(line).code == Some(0)).then_some(()));
    }
    let listed =
        eventually("a snapshot is read", || Some(dev.run("scan --snapshot")).filter(|it| it.code == Some(0)));
    assert_eq!(listed.succeeds(), "acct/0\t1\nacct/99999999\t2");
}
