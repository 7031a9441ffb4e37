#!/usr/bin/env python3
"""Alice has 100 in all, which another program moves between her two pockets. A payment's function reads five documents of 900 KB
and both pockets, and raises "too little money" if these hold less than 50 together. They never do. There is no fault.

What must happen: "An exception that it raises is passed on only if all that it read held at one moment" (docs/guide.md, Read).
The call may say that it has read too much, but not that Alice has too little.

What happens: the function's exception is passed on, and the saved id is cancelled. It is the same with STORY=keys, where the
function reads 1,000 absent keys in place of the documents.

Cause: `AsyncReads._confirm` in clients/python/src/tessera/_tries.py takes any verdict for a confirmation, and a rejection too.
But premises on over 4 MiB give OPERATION_FAILED whether they hold or not, and over 1,000 are rejected untested. `confirm` does
the same in Rust, Go and Java. The premises could be tested in several requests, or the call could fail for its size.

CONTROL=1 has the function read only the pockets.
"""

import os

from scene import CONTROL, Cluster, end
from tessera import Client, Error, RequestId, Transaction

CASH, SAVINGS = "acct/alice/cash", "acct/alice/savings"
MANY = os.environ.get("STORY") == "keys"
cluster = Cluster()
client, mover = Client(cluster.addresses, timeout=40), Client(cluster.addresses)
client.put(SAVINGS, "100")
others = [f"acct/alice/documents/{number}" for number in range(0 if CONTROL else 1000 if MANY else 5)]
for key in () if MANY else others:
    client.put(key, bytes(900_000))


def decide(reads):
    for key in others:
        reads.get(key)
    cash = int(reads.get(CASH) or 0)
    # The other program's one transfer falls here.
    mover.transact(Transaction().if_at_least(SAVINGS, 100).add(SAVINGS, -100).add(CASH, 100))
    if (total := cash + int(reads.get(SAVINGS) or 0)) < 50:
        raise ValueError(f"too little money: {total}")
    return Transaction().add("acct/alice/approved", 1)


try:
    ending = client.read_then_write(decide, id=(id := RequestId.new(CASH))).verdict.name
except Error as error:
    ending = repr(error)
except ValueError as error:
    end(1, f"the call says '{error}', its id is {client.outcome(id).verdict.name}, and Alice always had 100")
end(0, f"the call ends with {ending}")
