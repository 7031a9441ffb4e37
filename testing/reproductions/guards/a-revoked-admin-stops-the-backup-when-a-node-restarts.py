#!/usr/bin/env python3
# An admin's certificate is revoked, and every node confirms that. Later a node is restarted in the usual way. The
# revoked admin keeps asking it for `backup stop` over some connections, and the cluster stops its backup. Any other
# change of the map, such as `node disown --force`, takes the same way.
#
# What must happen: a certificate can do "nothing once it is expired or revoked" (docs/promises.md). The limit for a
# node "where its revocation is not known" does not apply: this node has had the revocation on its disk all along.
#
# Cause: the client port is served while the node reads its disk, and `Revocations::of_node`
# (crates/server/src/revocations.rs) takes "no map yet" for "nobody is revoked". So `Caller::showing` admits the
# certificate, and no call checks the list again. `Process::live` publishes the map "before any call is let in", but the
# list follows only in another task, and the connections end only in a third. Calls that are polled before those tasks
# find the map, pass `Caller::may`, and reach `Member::propose`. `Status` gives its secrets away in the same way.
# A fix: `Caller::may` and `admit` consult the node's own map, as they do for removed nodes, and `administer` does so
# again after its wait for the log. Or no call but `Identify` is admitted before the node has read its disk.
#
# With CONTROL=1 the admin sends the same calls, but begins only once the node has read its disk.
from restarts import restarts, revoke_everywhere
from tessera._wire import admin_pb2 as A
from tls_cluster import (
    ARCHIVES,
    addr,
    audit,
    authority,
    call,
    cert,
    channel,
    end,
    found,
    must,
    not_staged,
    tessera,
)

authority()
found()
cert("admin", "mallory")
must("backup", "start", "--to", f"{ARCHIVES}/a")
revoke_everywhere("mallory")
admin = channel("alice", addr(2))


def has_backup():
    code, report = call(admin, "Admin/Report", A.ReportRequest())
    return report.HasField("archive") if code == "OK" else not_staged(report)


if not has_backup():
    not_staged("there is no backup")

for restart in restarts(
    "mallory", "Admin/Change", lambda _: A.ChangeRequest(stop_backup=A.StopBackup()), connections=8, most=30
):
    if not has_backup():
        print("revoked:", must("cert", "revoked"), "\nbackup now:", tessera("backup", "now")[1])
        print(
            "n1's audit log has:",
            sorted({line["message"] for line in audit("n1") if line["who"].startswith("mallory")}),
        )
        end(1, f"BUG: at restart {restart}, an admin who had long been revoked stopped the cluster's backup")
end(0, f"the revoked admin changed nothing in {restart} restarts")
