#!/usr/bin/env python3
# A range holds some 70 MB of rows under `patients/`, and a backup is started. A consumer whose certificate covers only
# `acct/` follows the feed of `acct/` from a time at which the first base was still being written. It is rightly
# refused with OUT_OF_RANGE, but the refusal quotes a key under `patients/`. Other times give other keys.
#
# What must happen: "a consumer gets only its certificate's keys and ids". The only keys of others that a client may
# learn are those at which ranges start (docs/security.md, What this does not protect against).
#
# Cause: a base is cut into parts at whichever row comes next (`write_part` in crates/node/src/shipping/parts.rs).
# `Archive::bases` (crates/archive/src/read/cut.rs) names the cells that lack a part, `Region`'s `Display` prints their
# keys, and `status_of` (crates/server/src/feed/reader.rs) sends that text to any caller. So does `FeedBatch.obstacle`
# with whatever error it is given. A fix: the server logs the whole text, and tells a consumer no key that it cannot read.
#
# With CONTROL=1 the consumer asks only for times before the backup began, and after the base was whole.
import os
import time

from tessera._wire import admin_pb2 as A
from tls_cluster import (
    ARCHIVES,
    CONTROL,
    FEED,
    addr,
    authority,
    call,
    cert,
    channel,
    encode,
    end,
    follow,
    found,
    must,
    serve_feed,
    write,
)

authority()
found()
cert("read-only", "mirror", "--prefix", "acct/")
admin, keys = (
    channel("alice", addr(1)),
    sorted(b"patients/%s@example.com/diagnosis" % os.urandom(6).hex().encode() for _ in range(700)),
)
for first in range(0, len(keys), 10):
    write(admin, *[(key, os.urandom(100_000)) for key in keys[first : first + 10]])
write(admin, (b"acct/1", b"100"))


def range_starts():
    return {it.start for it in call(admin, "Admin/Routing", A.RoutingRequest())[1].ranges}


starts, began = range_starts(), time.time_ns()
must("backup", "start", "--to", f"{ARCHIVES}/a", timeout=180)
ended = time.time_ns()
serve_feed(f"{ARCHIVES}/a")

consumer, told = channel("mirror", FEED), {}
if follow(consumer, 5, prefixes=[b"patients/"])[1] != "PERMISSION_DENIED":
    end(1, "BUG: the consumer may follow `patients/`")
for since in [began, ended] if CONTROL else range(began, ended, (ended - began) // 40):
    batches, code, text = follow(consumer, 1, prefixes=[b"acct/"], since_unix_ns=since)
    heard = text.encode() + b"".join(map(encode, batches))
    told |= {key: f"{code}: {text}" for key in keys if key in heard}
starts |= range_starts()
print("ranges start at", sorted(starts))
leaked = [key for key in told if key not in starts]
for key in leaked:
    print(told[key])
if leaked:
    end(
        1,
        f"BUG: a consumer of `acct/` was told {len(leaked)} keys under `patients/`, at none of which a range starts",
    )
end(0, "the consumer was told no key of others")
