#!/usr/bin/env python3
"""A Rust service only settles payments: it asks for outcomes, and sends no transactions. Operators drain and remove
three of the six nodes, among them the one whose address the service was given. The other three have been in its map
from the start, and serve every range.

What must happen: a client learns of the other nodes from the first, follows the map, and leaves nodes that are broken
(docs/guide.md, Start; docs/promises.md, 4 and 14). So it gets the outcome, as a Python client beside it does.

What happens: every `outcome` ends as Unknown for ever, if the id's range was on those three nodes.

Cause: `Cluster::outcome` in crates/client/src/cluster.rs asks only the replicas in the map that it has, and the seeds.
Only `Driver::handle` asks for a newer map, and only transactions pass there. `outcome` could refresh the map when a
round has failed.

CONTROL=1 has the service read one key first, which refreshes its map.
"""

from scene import CONTROL, Cluster, end, eventually, rust_program, spawn
from tessera import Client, RequestId, Transaction

SERVICE = """use tessera_client::{Client, RequestId};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let words: Vec<_> = std::env::args().collect();
    let client = Client::connect([&words[1]]).await.unwrap();
    let id = RequestId { home_key: words[2].clone().into(), uuid: words[3].parse().unwrap() };
    while let Ok(Some(Ok(line))) = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await {
        if line == "read" {
            client.get(&id.home_key).await.unwrap();
        }
        println!("{:?}", client.outcome(&id).await.map(|it| it.verdict).map_err(|error| error.to_string()));
    }
}
"""

program, cluster = rust_program("settler", SERVICE), Cluster(nodes=6)
id = RequestId.new("acct/alice")
with Client(cluster.addresses) as payer:
    payer.transact(Transaction(id).add("acct/alice", 1))
    holders = payer._cluster.routing.replicas_of(id.home_key)
python = Client(holders[0])
service = spawn(program, holders[0], "acct/alice", id.uuid, stdin=-1, stdout=-1, text=True)


def ask(word):
    print(word, file=service.stdin, flush=True)
    print("Rust:", answer := service.stdout.readline().strip())
    return answer == "Ok(Committed)"


ask("outcome") or end(2, "the first question failed")
for number in cluster.numbers:
    if cluster.address(number) in holders:
        cluster.tessera("node", "drain", f"n{number}")
        cluster.tessera("node", "remove", f"n{number}")
        eventually(lambda number=number: cluster.processes[number].poll() is not None) or end(
            2, "a removed node runs on"
        )
        print(f"n{number} is drained and removed")
        if sum(process.poll() is None for process in cluster.processes.values()) > 3:
            ask("outcome")
print("Python:", python.outcome(id).verdict)
if any(ask("read" if CONTROL else "outcome") for _ in range(4)):
    end(0, "the Rust client got the outcome")
end(1, "the Rust client got no outcome in four calls, though three nodes of its map serve")
