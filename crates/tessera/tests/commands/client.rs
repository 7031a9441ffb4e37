//! What the Rust client offers beyond what the data commands use.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use rustix::process::Signal;
use tessera_client::{
    Client, Error, Options, Reads, RequestId, Scan, Transaction, Uuid, Verdict, parse_cluster,
};
use tonic::Code;

use crate::harness::{Dev, Process, eventually};

async fn start() -> (Dev, Client) {
    let dev = Dev::start("--nodes 3 --ranges 4");
    let client = Client::connect([dev.address()]).await.unwrap();
    (dev, client)
}

#[tokio::test]
async fn read_then_write_loses_no_update() {
    let (_dev, client) = start().await;
    let lengthen = || {
        client.read_then_write(|reads| async move {
            let tally = reads.get("tally").await?.unwrap_or_default();
            Ok(Transaction::new().put("tally", [&tally[..], b"|"].concat()))
        })
    };
    assert!(join_all((0..8).map(|_| lengthen())).await.into_iter().all(|done| done.unwrap().is_committed()));
    assert_eq!(client.get("tally").await.unwrap().unwrap().value.len(), 8);

    let declined = client.read_then_write(|reads| async move {
        reads.get("tally").await?;
        Ok(Transaction::new().if_exists("nothing").delete("tally"))
    });
    assert_eq!(declined.await.unwrap().verdict, Verdict::GuardFailed(0));
}

#[tokio::test]
async fn pages_cross_ranges_in_both_directions() {
    let (_dev, client) = start().await;
    let mut keys: Vec<_> = (0..10).map(|digit| format!("acct/{digit}")).collect();
    let puts = keys.iter().fold(Transaction::new().put("acct0", ""), |puts, key| puts.put(key, ""));
    assert!(client.transact(puts).await.unwrap().is_committed());
    for scan in [Scan::prefix("acct/"), Scan::prefix("acct/").reverse()] {
        let (mut pages, mut found) = (client.scan(scan.limit(3)), vec![]);
        while let Some(page) = pages.next().await.unwrap() {
            found.extend(page.into_iter().map(|entry| entry.key));
        }
        assert_eq!(found, keys);
        keys.reverse();
    }
}

#[tokio::test]
async fn an_id_runs_at_most_once() {
    let (_dev, client) = start().await;
    let [used, closed] = ["count"; 2].map(RequestId::new);
    let count = |id: &RequestId| client.transact(Transaction::new().id(id.clone()).add("count", 1));
    assert_eq!(client.peek(&used).await.unwrap(), None);
    assert!(count(&used).await.unwrap().is_committed());
    assert!(count(&used).await.unwrap().replayed);
    assert_eq!(client.outcome(&closed).await.unwrap().verdict, Verdict::Cancelled);
    assert_eq!(count(&closed).await.unwrap().verdict, Verdict::Cancelled);
    assert_eq!(client.get("count").await.unwrap().unwrap().value, "1");
}

async fn number(client: &Client, key: &str) -> i64 {
    client.get(key).await.unwrap().map_or(0, |entry| str::from_utf8(&entry.value).unwrap().parse().unwrap())
}

#[tokio::test]
async fn read_then_write_runs_once_under_a_saved_id() {
    let (_dev, client) = start().await;
    let (client, id, disturbed) = (&client, RequestId::new("payer"), &AtomicBool::new(false));
    client.put("payer", "100").await.unwrap();
    let pay_half = |reads: Reads| async move {
        let balance: i64 = str::from_utf8(&reads.get("payer").await?.unwrap()).unwrap().parse().unwrap();
        if !disturbed.swap(true, Ordering::Relaxed) {
            client.put("payer", "200").await?;
        }
        Ok(Transaction::new().if_at_most("payer", balance).add("payer", -balance / 2))
    };
    assert!(client.read_then_write_as(id.clone(), pay_half).await.unwrap().is_committed());
    assert_eq!(client.outcome(&id).await.unwrap().verdict, Verdict::Committed);

    let decline =
        async |_| Err(Error::Rejected { code: Code::FailedPrecondition, message: "too poor".into() });
    for again in [
        client.read_then_write_as(id.clone(), pay_half).await.unwrap(),
        client.read_then_write_as(id.clone(), decline).await.unwrap(),
    ] {
        assert!(again.is_committed() && again.replayed);
    }
    let unpaid = RequestId::new("payer");
    assert!(matches!(client.read_then_write_as(unpaid.clone(), decline).await, Err(Error::Rejected { .. })));
    assert_eq!(client.read_then_write_as(unpaid, pay_half).await.unwrap().verdict, Verdict::Cancelled);
    assert_eq!(number(client, "payer").await, 100);
}

#[tokio::test]
async fn no_call_ignores_an_id() {
    let (_dev, client) = start().await;
    let named = || Transaction::new().id(RequestId::new("count"));
    let read = client.transact(named().get("count")).await;
    let inner = client.read_then_write(async |_| Ok(named().add("count", 1))).await;
    assert!(matches!((read, inner), (Err(Error::Rejected { .. }), Err(Error::Rejected { .. }))));

    let id = RequestId::new("count");
    let nothing = async |reads: Reads| reads.get("count").await.map(|_| Transaction::new());
    assert!(client.read_then_write_as(id.clone(), nothing).await.unwrap().is_committed());
    assert_eq!(client.outcome(&id).await.unwrap().verdict, Verdict::Committed);
    assert_eq!(number(&client, "count").await, 0);
}

#[tokio::test]
async fn no_error_says_that_a_saved_id_was_not_applied() {
    let (dev, client) = start().await;
    let id = RequestId::new("count");
    let count = |id: &RequestId| Transaction::new().id(id.clone()).add("count", 1);
    assert!(client.transact(count(&id)).await.unwrap().is_committed());

    let expired = RequestId { uuid: Uuid::from_u128(7 << 76), ..id.clone() };
    for error in
        [client.outcome(&expired).await.unwrap_err(), client.transact(count(&expired)).await.unwrap_err()]
    {
        assert!(matches!(error, Error::Unknown { cause, .. } if cause.is_lasting()));
    }

    let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
    let client = loop {
        if let Ok(client) = Client::connect_with([&dev.address(), " mistyped:1"], options.clone()).await {
            break client;
        }
    };
    for name in ["n1", "n2", "n3"] {
        dev.signal(name, Signal::KILL);
    }
    dev.wait_for_end("n1");
    dev.wait_for_end("n2");
    let read = async |reads: Reads| reads.get("count").await.map(|_| Transaction::new());
    let errors = tokio::join!(
        async { client.outcome(&id).await.unwrap_err() },
        async { client.peek(&id).await.unwrap_err() },
        async { client.transact(count(&id)).await.unwrap_err() },
        async { client.read_then_write_as(id.clone(), read).await.unwrap_err() },
    );
    for error in <[Error; 4]>::from(errors) {
        assert!(matches!(&error, Error::Unknown { cause, .. } if !cause.is_lasting()), "{error:?}");
    }
}

#[tokio::test]
async fn an_address_that_passes_to_another_cluster_gets_nothing() {
    let (ours, theirs) = (Dev::start("--nodes 3 --ranges 6"), Dev::start("--nodes 3"));
    let (client, address) = (Client::connect([ours.address()]).await.unwrap(), ours.text("n3", "addr"));
    ours.signal("n3", Signal::KILL);
    ours.wait_for_end("n3");
    let (folder, seed) = (theirs.folder().join("stranger"), theirs.text("n1", "peer"));
    let line =
        format!("serve --name stranger --data-dir {} --listen {address} --join {seed}", folder.display());
    let _stranger = Process::start(line.split(' '));
    let run = |line: &str| crate::harness::tessera(&format!("{line} --addr {address}"));
    eventually("the stranger serves", || (run("get a").code == Some(7)).then_some(()));

    let keys: Vec<_> = (0..12).map(|index| format!("acct/{:08}", index * 8_000_000)).collect();
    for key in &keys {
        let receipt = client.transact(Transaction::new().add(key, 1)).await.unwrap();
        assert_eq!(client.outcome(&receipt.id.unwrap()).await.unwrap().verdict, Verdict::Committed);
        assert_eq!(client.refresh().await.unwrap().nodes.len(), 3);
    }
    assert_eq!(ours.run("scan").succeeds().lines().count(), keys.len());
    assert_eq!(theirs.run("scan").succeeds(), "");

    let id = ours.json("status")["cluster"].as_str().unwrap().to_owned();
    assert_eq!(parse_cluster(&id), Ok(client.routing().cluster));
    for line in ["put a 1", "status", "settings --moves-per-node 5"] {
        run(&format!("{line} --cluster {id}")).fails(3, "but the node is in cluster");
    }
}
