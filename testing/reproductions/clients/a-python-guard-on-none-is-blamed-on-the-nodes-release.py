#!/usr/bin/env python3
"""A Python application does a compare-and-set on a key that may be absent: `if_equals(key, old)`, where `old` is the
`None` that a read gave. The same goes for `if_version`, `if_at_least` and `if_before`. All nodes run the newest release.

What must happen: a malformed request fails with INVALID_ARGUMENT (proto/tessera.proto, Store), which is `Rejected`: "the
request itself is at fault, so sending it again will not help". Before 493669d7 it did, at once.

What happens: the client shuns every node, resends until its deadline, and says that the node's "release is too old". The
error is `NotApplied`, or under a saved id an `Unknown` that is not `lasting`. Both tell the application to send it again.

Cause: protobuf takes `None` for a field that is not set, so `Transaction._guard` builds a guard without a test. The node
says "is missing; set one", which `Call._failed` now takes for the word of an old node. A fix: refuse `None` in
`Transaction`. That would also stop `put(key, None)` from storing an empty value, and `add(key, None)` from adding 0.

With CONTROL=1 the request is malformed in another way: its key is empty.
"""

import time

from scene import CONTROL, Cluster, end
from tessera import Client, Error, Rejected, RequestId, Transaction

client, errors = Client(Cluster().addresses, timeout=3), []
for id in None, RequestId.new("order"):
    began = time.monotonic()
    try:
        guarded = Transaction(id).if_equals(*(("", "new") if CONTROL else ("order", None)))
        print(client.transact(guarded.put("order", "paid")))
    except (TypeError, Error) as error:
        errors.append(error)
        print(f"after {time.monotonic() - began:.1f} s: {type(error).__name__}: {error}")
wrong = sum(not isinstance(error, Rejected | TypeError) for error in errors)
end(int(wrong > 0), f"{wrong} of 2 malformed requests were not rejected")
