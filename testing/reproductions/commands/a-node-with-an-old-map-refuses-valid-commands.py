#!/usr/bin/env python3
"""n1 is cut off from its peers. Through the others, an operator splits a range twice, adds n4 and drains it. Then
the operator merges the new ranges, and removes n4, with all three founders in `--addr`, of which n1 is the first.

What must happen: the commands succeed, or say that they cannot tell (exit code 3 or 5). A node that is cut off may show
an old epoch (promise 8), but exit code 4 means "refused, for the reason given".

What happens: both exit with 4, and say that there is no such range and no such node. A script that takes the second for
"already removed" leaves a member in the cluster.

Cause: `Cluster::open` (crates/tessera/src/cluster.rs) takes the map of the first node to answer, and `Cluster::range`
and `Cluster::node` refuse on it. Only the commands of `backup` call `catch_up` first.

CONTROL=1 does not cut n1 off.
"""

from fleet import CONTROL, Node, address, cut_off, found, must, not_staged, say, status, tessera, verdict

n1, n2, n3 = found("abc", "--ranges", 1)
must("settings", "--autopilot", "paused")
if not CONTROL:
    cut_off(n1)
for key in ("m", "t"):
    must("range", "split", key, via=[n2])
middle = status(via=[n2])["ranges"][1]["id"]
n4 = Node(4, "a")
n4.join = [address(n2.slot, 1)]
if not n4.start().await_ready():
    not_staged("n4 did not join")
must("node", "drain", "n4", via=[n2])

wrong = []
for words in (["range", "merge", middle], ["node", "remove", "n4"]):
    code, text = tessera(*words, via=[n1, n2, n3])
    say(*words, "ends with", code, text)
    if code == 4:
        say("through n2:", must(*words, via=[n2]))
        wrong.append(text)
verdict(wrong, f"{len(wrong)} of 2 valid commands were refused for a false reason")
