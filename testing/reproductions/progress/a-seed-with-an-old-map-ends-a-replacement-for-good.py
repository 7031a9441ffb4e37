#!/usr/bin/env python3
"""Zone a is cut off, and n4's machine in it has died. The operator does what the manual says: `tessera node disown n4`, and then starts n4
with an empty folder on a new machine, at a new address. The only seed that it reaches is its neighbour n1, whose map is from before
the `disown`. n1 says that the name is taken, and n4 exits with 77, after which its unit does not start it again. When the zone's link
returns, n4 stays down, although the cluster would have taken it.

What must happen: network faults cost only time, and once they end everything goes on by itself (docs/promises.md, Fault model, and
promise 7). A node on an empty disk is refilled (docs/operations.md, Replace a disk).

Cause: `Member::on_application` (crates/protocol/src/member/planner.rs) refuses by its own map, however old, and the candidate takes the
first refusal as final. A fix: refuse only once the system range has confirmed the map, or have the candidate keep asking.

It needs `nft`. CONTROL=1 disowns n4 before the zone is cut off.
"""

import time

from fleet import CONTROL, found, mend_network, must, nft, not_staged, until, verdict

n1, n2, n3, n4, n5 = found("abcab", "--ranges", 4)
rest = [n2, n3, n5]
n4.kill(), n4.wipe(), n4.lose_anchor()
n4.slot = 9


def drops(near, far):
    return "meta skgid {{ {} }} tcp dport {{ {} }} drop;".format(
        ",".join(str(it.group) for it in near),
        ",".join(str(11001 + 3 * it.slot) for it in far),
    )


if CONTROL:
    must("node", "disown", "n4", via=rest), time.sleep(2)
nft(
    f"table ip story {{ chain out {{ type filter hook output priority 0; {drops([n1, n4], rest)} {drops(rest, [n1, n4])} }}; }}"
)
if not CONTROL:
    must("node", "disown", "n4", via=rest)
n4.start(), time.sleep(5)
mend_network()
until(lambda: not n4.runs or n4.is_ready(), 60)
if not n4.runs:
    print(n4.log(1), end="")
    code = n4.process.poll()
    time.sleep(10)
    if not n4.start().await_ready():
        not_staged("the cluster does not take n4 afterwards either")
    verdict(code == 77, f"n4 exited with {code}, and the same command line was taken once the link was back")
verdict(False, "n4 has joined") if n4.is_ready() else not_staged("n4 runs, but is not ready")
