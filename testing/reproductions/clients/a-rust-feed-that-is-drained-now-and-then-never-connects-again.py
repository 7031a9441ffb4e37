#!/usr/bin/env python3
"""A Rust consumer drains its feed every six seconds: it takes batches until `Feed::next` has none for 150 ms, and then
does other work. The method's documentation allows its future to be dropped. Its feed server is restarted once.

What must happen: the consumer connects again and gets the later payment (promises
35 and 96; docs/guide.md, Follow the changes).

What happens: it gets no batch until its `timeout` has passed, an hour here, though the server works. It is then told,
falsely, that no server answers.

Cause: `Call` in crates/client/src/feed.rs makes progress only while it is polled, but `awaited_since` also counts the
time in which nobody polls. The first poll of a new call ends within `REDIAL_PAUSE`. The next begins to dial, finds that
`SILENCE_MAX` has passed, and drops the call.

CONTROL=1 has the same restart, and drains every two seconds.
"""

import subprocess
import time

from scene import CONTROL, Cluster, end, rust_program, spawn

CONSUMER = """use std::time::{Duration, Instant};
use tessera_client::feed::{Feed, Options};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let period = Duration::from_secs(std::env::args().nth(1).unwrap().parse().unwrap());
    let options = Options { timeout: Duration::from_secs(3600), ..Options::default() };
    let mut feed = Feed::new(["127.0.0.1:8001"], options).unwrap();
    while feed.next().await.unwrap().transactions.is_empty() {}
    println!("following");
    let began = Instant::now();
    while began.elapsed().as_secs() < 45 {
        while let Ok(next) = tokio::time::timeout(Duration::from_millis(150), feed.next()).await {
            match next {
                Ok(batch) if batch.transactions.is_empty() => {}
                Ok(_) => return println!("delivered after {:?}", began.elapsed()),
                Err(error) => println!("{error}"),
            }
        }
        tokio::time::sleep(period).await;
    }
}
"""

program, cluster = rust_program("drainer", CONSUMER), Cluster()
cluster.archive()
cluster.tessera("put", "acct/alice", "100")
server = cluster.feed_server(8001)
consumer = spawn(program, 2 if CONTROL else 6, stdout=subprocess.PIPE, text=True)
consumer.stdout.readline() or end(2, "the consumer got no first batch")
server.terminate()
server.wait()
time.sleep(1)
cluster.feed_server(8001)
cluster.tessera("put", "acct/alice", "70")
told = consumer.stdout.read()
if "delivered" in told:
    end(0, told.strip())
end(1, f"in 45 s the consumer got nothing from a server that works; its errors: {told.splitlines()}")
