//! Limiting one caller.

use std::time::{Duration, Instant};

use serde_json::json;
use tessera_client::{Client, Options, Scan, Tls, Transaction};

use crate::harness::{Dev, eventually};

async fn connect(dev: &Dev, holder: &str) -> Client {
    let options = Options { tls: Some(Tls::load(dev.certs(holder)).unwrap()), ..Options::default() };
    Client::connect_with([dev.address()], options).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_quota_counts_the_rows_that_were_listed_binds_only_its_caller_and_outlasts_a_restart() {
    let mut dev = Dev::start("--nodes 3 --ranges 1 --tls");
    ["read-only reports --prefix acct/", "read-write wallet --prefix acct/"]
        .into_iter()
        .for_each(|it| dev.certify(it));
    dev.run_as("reports", "quota set reports --rows 1000000").fails(8, "may not");
    let set = dev.json("quota set reports --rows 1");
    assert_eq!((&set["rows_per_second"], &set["requests_per_second"]), (&json!(1), &json!(null)));
    dev.stop();
    dev.restart();
    assert_eq!(dev.run("quota show").succeeds().trim(), "reports may ask each node for 1 rows a second");

    let (reports, wallet) = (connect(&dev, "reports").await, connect(&dev, "wallet").await);
    let scan = |prefix, seconds| {
        let deadline = Instant::now() + Duration::from_secs(seconds);
        reports.transact(Transaction::new().scan(Scan::prefix(prefix).limit(10_000)).deadline(deadline))
    };
    let rows =
        (0..1000).fold(Transaction::new(), |rows, number| rows.put(format!("acct/full/{number}"), "1"));
    assert!(
        wallet
            .transact(rows.deadline(Instant::now() + Duration::from_secs(120)))
            .await
            .unwrap()
            .is_committed()
    );
    for _ in 0..10 {
        assert!(
            scan("acct/none/", 120).await.unwrap().is_committed(),
            "a limit that was not used costs nothing"
        );
    }
    let mut pages = 0;
    loop {
        match scan("acct/full/", 1).await {
            Ok(_) => pages += 1,
            Err(error) if error.to_string().contains("reports is over its quota of 1 rows a second") => break,
            Err(_) => {}
        }
        assert!(pages <= 3, "each node lets one through");
    }
    dev.run_as("wallet", "scan --prefix acct/").succeeds();
    assert_eq!(dev.run("quota remove reports").succeeds().trim(), "reports has no quota");
    assert_eq!(scan("acct/full/", 120).await.unwrap().results[0].entries.len(), 1000);
    assert_eq!(dev.json("quota show")["quotas"], json!([]));
    let logs = || ["n1", "n2", "n3"].map(|name| dev.log(name)).concat();
    eventually("the change is audited", || logs().contains("quota remove reports").then_some(()));
}

#[test]
fn a_restore_keeps_the_quotas_and_the_limits_that_an_operator_has_set() {
    let (old, folder) = (Dev::start("--nodes 3 --ranges 1"), tempfile::TempDir::new().unwrap());
    let url = format!("file://{}/archive", folder.path().display());
    old.run("quota set 10.0.0.9 --rows 100").succeeds();
    old.run("settings --range-size 1GiB --range-load 10000").succeeds();
    old.run(&format!("backup start --to {url}")).succeeds();
    old.run("backup stop").succeeds();

    let new = Dev::start(&format!("--nodes 3 --restore {url}"));
    assert_eq!(new.run("quota show").succeeds(), old.run("quota show").succeeds());
    let settings = new.json("settings");
    assert_eq!([&settings["range_bytes_auto"], &settings["range_load_auto"]], [false; 2]);
}

#[test]
fn a_quota_that_would_limit_nobody_is_refused() {
    let dev = Dev::start("--nodes 3 --ranges 1");
    dev.run("quota set reports --rows 5").fails(2, "must be an IP address");
    dev.run("quota set 10.0.0.9").fails(2, "--requests");
    dev.run("quota set 10.0.0.9 --rows 0").fails(2, "--rows");
    dev.run("quota remove 10.0.0.9").fails(4, "10.0.0.9 has no quota");
    dev.run("quota set ::ffff:10.0.0.9 --requests 7 --rows 9").succeeds();
    let expected = json!([{"name": "10.0.0.9", "requests_per_second": 7, "rows_per_second": 9}]);
    assert_eq!(dev.json("quota show 10.0.0.9")["quotas"], expected);
    assert_eq!(dev.json("quota show 10.0.0.8")["quotas"], json!([]));
}
