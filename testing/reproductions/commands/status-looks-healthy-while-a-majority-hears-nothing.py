#!/usr/bin/env python3
# A wrong firewall rule shuts the port for peers on two machines of three. Their own connections outwards still work, as
# under any ordinary firewall. Nothing commits and nothing can be read, but `tessera status` says "3 of 3 nodes serving",
# marks no range, and has no warning and no alarm. The third node's metrics say that no range is degraded or unavailable.
#
# Promise 47: `status`, the health checks, the metrics and the alerts tell the truth. Promise 122.
#
# Cause: a deaf peer goes on sending probes. `Liveness::unanswered_for` rightly takes it for down, but `Member::report`
# (crates/protocol/src/member.rs) gives as its quiet time `now - heard_at`, which stays at about 250 ms. So `is_heard` in
# crates/tessera/src/status/majority.rs, which ignores peers under QUIET_MIN_MS, counts it towards a majority.
#
# A fix: report `Liveness::absence` in place of the time since the last packet.
#
# CONTROL=1 shuts the two off in both directions.
import time

from fleet import BEGAN, CONTROL, cut_off, found, must, not_staged, say, status, tessera, until, verdict

n1, n2, n3 = found("abc", "--ranges", 2)
must("put", "acct/1", 1)
time.sleep(3)


def view():
    seen = status("--probe")
    return (
        sorted(seen),
        [(node["health"], node.get("flag")) for node in seen["nodes"]],
        [sorted(held) for held in seen["ranges"]],
    )


healthy = view()
for node in (n2, n3):
    cut_off(node, both_ways=CONTROL)
codes = [tessera("put", "acct/1", 2)[0], tessera("get", "acct/1")[0], tessera("put", "acct/9", 2)[0]]
if 0 in codes:
    not_staged("a request went through")
until(lambda: time.time() - BEGAN > 30, 30)
print(must("status"))
say(
    "the metrics of n1:",
    [
        line
        for line in n1.page("/metrics")[1].splitlines()
        if line.startswith(("tessera_ranges_", "tessera_quiet_peers"))
    ],
)
is_unchanged = view() == healthy
verdict(
    is_unchanged,
    f"requests exit with {codes}, and status "
    + ("is as it was in health" if is_unchanged else "has changed"),
)
