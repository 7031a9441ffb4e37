# `status --if-lost` exited with 0 before losses that stopped payments

Status: fixed.

**Found** by asking it on three processes beside each fault, and then causing the loss and writing. It was right beside
tight and full disks, a refilling node, nodes of 0.9.0, and when asked through a node with a stale map. It was wrong in three cases.

**A disk that is low on room counted as fit.** Such a disk follows its ranges, but counts towards no majority for a put or
an add. With two of three disks low, the command said that all ranges would outlast the third node's loss, while writes
were already refused. One low disk is enough for that once the loss has happened. The manual had the same mistake: it said
that ranges survive one failure fewer from `tight` on. Now only an ample disk counts, except for the system range, which
admission exempts.

**A region was only its relabelled nodes.** While a cluster is given regions node by node, `--if-lost eu` judged the loss of
the one node that had the label so far, and exited with 0. Those are the very clusters whose ranges are not yet spread.
Nodes without a region now count as part of any region that is named, and the zone `a` as the same as `eu/a`. Refusing the
question was the other option, but the worst case often has an answer.

**A link counted as sound unless a node had complained of it.** With packets dropped in one direction, the command exited
with 0 for 3 to 4 s, both idle and under load, since a peer that still talks is given that long to echo. An idle link
is also probed only in its turn, at one peer a second, so the more peers a node has, the longer a broken one can hide.

| option | verdict |
|---|---|
| Say in the manual that the answer may be some seconds old | The command is for the minute in which things go wrong, and the delay grows with the cluster. |
| Have every report probe the peers | Consoles ask every node each second. |
| The command asks for probes, and a peer counts only if it echoes one within a second | **Chosen.** |

Each node polls for the echoes every 50 ms, so a sound cluster answers about that much later, and one with a dead node a
second later. On 120 processes that shared four cores, with 2,000 ranges, five runs took 0.28 to 0.38 s, where plain
`status` took 0.15 s. Nodes of 0.9.0 ignore the request and answer as before.

**Tests.** `if_lost_does_not_count_on_a_disk_that_is_low_on_room`, `if_lost_counts_the_nodes_…` and `if_lost_tries_the_links_…`.
