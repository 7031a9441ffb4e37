//! What the Rust client offers beyond what the data commands use.

use futures_util::future::join_all;
use tessera_client::{Client, RequestId, Scan, Transaction, Verdict};

use crate::harness::Dev;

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
