#!/usr/bin/env python3
# An application's certificate covers `acct/`. Over the one connection that it keeps, it asks for a harmless key outside
# that, and then, a second apart, for salaries, to overwrite them, for a trace, and for rows through `Compare`. All are
# denied, but the audit log has only the first, and no count of the rest. That lasts for as long as the connection.
#
# What must happen: "Denied calls are logged too, up to 60 a minute for each name" (docs/security.md, The audit log).
#
# Cause: `Caller::deny` (crates/server/src/caller.rs) logs only while `was_denied` is unset, and nothing resets that. The
# ration by name, which would count what it omits, is never asked. A fix: ask the ration for every denial, or at least
# whenever the connection's last line is some milliseconds old, and add the skipped ones to `omitted`.
#
# With CONTROL=1 each call has a connection of its own.
import time

from tessera._wire import admin_pb2 as A
from tessera._wire import tessera_pb2 as T
from tls_cluster import (
    CONTROL,
    addr,
    audit,
    authority,
    call,
    cert,
    channel,
    end,
    found,
    get,
    new_id,
    not_staged,
    put,
)

authority()
found()
cert("read-write", "wallet", "--prefix", "acct/")
CALLS = [
    ("Store/Transact", get(b"acct")),
    ("Store/Transact", get(b"salaries/1")),
    ("Store/Transact", put((b"salaries/1", b"0"))),
    ("Store/GetOutcome", T.GetOutcomeRequest(id=new_id(b"salaries/2"))),
    ("Admin/Trace", A.TraceRequest(limit=9)),
    ("Admin/Compare", A.CompareRequest(start=b"salaries/", end=b"salaries0")),
    ("Admin/WriteBase", A.WriteBaseRequest(range=1)),
]
kept = channel("wallet", addr(1))
for method, request in CALLS:
    code, text = call(channel("wallet", addr(1)) if CONTROL else kept, method, request)
    if code != "PERMISSION_DENIED":
        not_staged(f"{method} gave {code}: {text}")
    time.sleep(1)
time.sleep(2)
lines = [line for line in audit("n1") if line["who"].startswith("wallet")]
for line in lines:
    print(line)
if len(lines) < len(CALLS):
    end(1, f"BUG: {len(CALLS)} calls were denied, a second apart, and the audit log has {len(lines)}")
end(0, "every denied call is in the audit log")
