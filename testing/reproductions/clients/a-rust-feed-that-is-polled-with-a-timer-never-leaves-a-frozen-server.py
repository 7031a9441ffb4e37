#!/usr/bin/env python3
"""A Rust consumer has two feed servers, and does other work every two seconds, so it awaits `Feed::next` under
`tokio::time::timeout`, or in a `select!`. The method's documentation allows its future to be dropped. The first server
is frozen when the consumer starts, and the second works.

What must happen: "Given several servers, a client fails over among them" (docs/guide.md, Follow the changes), or it
says that no server answers.

What happens: the consumer dials the frozen server for ever. It gets no batch and no error.

Cause: `Feed::next` in crates/client/src/feed.rs keeps the time of the silence and of the first failure in its future,
and turns to the next address only once that future has waited five seconds. They could be fields of `Feed`.

CONTROL=1 has the same frozen server, and a timer of 20 s.
"""

import signal
import subprocess

from scene import CONTROL, Cluster, end, rust_program

CONSUMER = """use std::time::{Duration, Instant};
use tessera_client::feed::{Feed, Options};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let period = Duration::from_secs(std::env::args().nth(1).unwrap().parse().unwrap());
    let mut feed = Feed::new(["127.0.0.1:8001", "127.0.0.1:8002"], Options::default()).unwrap();
    let began = Instant::now();
    while began.elapsed().as_secs() < 40 {
        match tokio::time::timeout(period, feed.next()).await {
            Ok(Ok(batch)) if !batch.transactions.is_empty() => return println!("delivered after {:?}", began.elapsed()),
            Ok(Err(error)) => println!("{error}"),
            _ => {}
        }
    }
}
"""

program, cluster = rust_program("consumer", CONSUMER), Cluster()
cluster.archive()
cluster.tessera("put", "acct/alice", "100")
cluster.feed_server(8001).send_signal(signal.SIGSTOP)
cluster.feed_server(8002)
told = subprocess.run(
    [program, "20" if CONTROL else "2"], capture_output=True, text=True, check=True, timeout=90
).stdout
if "delivered" in told:
    end(0, told.strip())
end(
    1,
    f"in 40 s the consumer got no transaction and {len(told.splitlines())} errors, though its second server works",
)
