#!/usr/bin/env python3
"""A wrapper and its caller both pass a payment's id, so `tessera txn` gets the same `--id` twice. The command is then
run again, as after exit code 5.

What must happen: "it runs at most once however often the command is run" (`tessera txn --help`; docs/promises.md, 3),
and the id's outcome is true (4). Refusing the arguments with code 2 would be sound.

What happens: the id is dropped without a word. Each run pays under a fresh id, and `tessera outcome` calls the given
one cancelled.

Cause: `--id` in crates/tessera/src/data.rs is a `Vec`, to which clap appends, and `Command::given_id` takes any length
but two for no id. `action = ArgAction::Set` would refuse the repeat.

CONTROL=1 gives the id once.
"""

from scene import CONTROL, Cluster, end
from tessera import RequestId

cluster, id = Cluster(), ["acct/bob", RequestId.new("acct/bob").uuid]
cluster.tessera("put", "acct/bob", "0")
codes = [
    cluster.run("txn", *["--id", *id] * (1 if CONTROL else 2), "add acct/bob 30").returncode for _ in range(2)
]
paid, outcome = int(cluster.tessera("get", "acct/bob")), cluster.run("outcome", *id).stdout.strip()
story = f"two runs exited with {codes} and paid {paid} of 30, and the id's outcome is {outcome}"
end(0 if (paid, outcome) == (30, "committed") or (paid, codes) == (0, [2, 2]) else 1, story)
