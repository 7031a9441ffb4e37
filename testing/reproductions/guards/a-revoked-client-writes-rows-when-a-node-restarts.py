#!/usr/bin/env python3
# A read-write certificate is revoked, and every node confirms that. Later a node is restarted in the usual way. The
# revoked client keeps sending it puts over two dozen connections, and some of them commit.
#
# What must happen: a certificate can do "nothing once it is expired or revoked" (docs/promises.md). The node has had the
# revocation on its disk all along, and took none of these requests before it.
#
# Cause: as in a-revoked-admin-stops-the-backup-when-a-node-restarts.py. A node admits any certificate while it reads its
# disk (`Revocations::of_node`, crates/server/src/revocations.rs), and `Caller::admit` never looks at the list again. Busy
# connections put off the task that would cut them until the node has heard from its peers and takes requests.
#
# With CONTROL=1 the client sends the same calls, but begins only once the node has read its disk.
from restarts import restarts, revoke_everywhere
from tessera._wire import tessera_pb2 as T
from tls_cluster import addr, authority, call, cert, channel, end, found, must, not_staged, put

authority()
found()
cert("read-write", "wallet", "--prefix", "acct/")
revoke_everywhere("wallet")
admin, SCAN = (
    channel("alice", addr(2)),
    T.TransactRequest(operations=[T.Operation(scan=T.Scan(limit=10_000))]),
)
for restart in restarts(
    "wallet", "Store/Transact", lambda number: put((b"acct/%d" % number, b"1000000")), connections=24, most=80
):
    code, answer = call(admin, "Store/Transact", SCAN)
    if code == "OK" and (rows := answer.results[0].entries):
        print(
            "revoked:",
            must("cert", "revoked"),
            f"\n{rows[0].key.decode()} is",
            must("get", rows[0].key.decode()),
        )
        end(1, f"BUG: at restart {restart}, a client who had long been revoked wrote {len(rows)} rows")
if code != "OK":
    not_staged(answer)
end(0, f"the revoked client wrote nothing in {restart} restarts")
