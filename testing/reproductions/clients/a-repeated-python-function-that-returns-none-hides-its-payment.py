#!/usr/bin/env python3
"""A Python function returns a payment if the balance covers it, and otherwise falls off its end. Its first call under a
saved id pays, and empties the account. The call is repeated, as after a crash, and raises AttributeError.

What must happen: "If anything has run under the id, the receipt is a replay of that, whatever your function does now"
(docs/guide.md; promises 33 and 34). Go and Java give the replay for nil and null.

Cause: `Tries._try` (clients/python/src/tessera/_tries.py) takes only `Rejected` from `_commit` for a failure of the
function, but `_commit` is also where its result is first looked at.

With CONTROL=1 the function raises an exception instead.
"""

from scene import CONTROL, Cluster, end
from tessera import Client, RequestId, Transaction


def pay(reads):
    if int(reads.get("acct/alice")) >= 100:
        return Transaction().add("acct/alice", -100).add("acct/bob", 100)
    if CONTROL:
        raise ValueError("the balance is too low")
    return None


client, saved = Client(Cluster().addresses), RequestId.new("acct/alice")
client.put("acct/alice", "100")
client.read_then_write(pay, id=saved).committed or end(2, "the first call did not pay")
try:
    receipt = client.read_then_write(pay, id=saved)
except Exception as error:
    end(1, f"the payment was made, and the repeated call raises {error!r}")
end(int(not (receipt.committed and receipt.replayed)), f"the repeated call gets {receipt.verdict.name}")
