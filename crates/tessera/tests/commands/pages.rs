//! Large reads, which a node narrows to where its own store says that their pages end.

use tessera_client::{Client, Scan, Transaction};

use crate::harness::Dev;

const ROWS: usize = 900;
/// So many at each end come and go together.
const FLEETING: usize = 300;
const LIMIT: usize = 200;

fn key(number: usize) -> String {
    format!("acct/{:08}", number * 100_000)
}

/// A look that has found the rows at an end says nothing of a read that comes after they have gone.
#[tokio::test(flavor = "multi_thread")]
async fn a_page_is_full_although_the_rows_that_were_counted_for_it_have_gone() {
    let dev = Dev::start("--nodes 3 --ranges 2");
    let client = Client::connect([dev.address()]).await.unwrap();
    let all = (0..ROWS).fold(Transaction::new(), |all, number| all.put(key(number), "1"));
    assert!(client.transact(all).await.unwrap().is_committed());

    let read = async |reverse: bool| {
        let scan = Scan::prefix("acct/").limit(LIMIT as u32);
        let request = Transaction::new().scan(if reverse { scan.reverse() } else { scan });
        let page = client.transact(request).await.unwrap().results.remove(0);
        let is_from = |first: usize| {
            let keys = (first..first + LIMIT).map(|it| key(if reverse { ROWS - 1 - it } else { it }));
            page.entries.iter().map(|entry| entry.key.clone()).eq(keys)
        };
        assert!(page.more && (is_from(0) || is_from(FLEETING)), "{page:?}");
    };
    for round in 0..20 {
        let ends = (0..FLEETING).chain(ROWS - FLEETING..ROWS).map(key);
        let change = |all: Transaction, key| if round % 2 == 0 { all.delete(key) } else { all.put(key, "1") };
        let write = client.transact(ends.fold(Transaction::new(), change));
        let reads = async |reverse| {
            for _ in 0..3 {
                read(reverse).await;
            }
        };
        let (written, (), ()) = tokio::join!(write, reads(false), reads(true));
        assert!(written.unwrap().is_committed());
    }
}
