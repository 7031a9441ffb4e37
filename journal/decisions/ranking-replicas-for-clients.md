# Nodes rank the replicas, and clients find their region

Status: current.

**Problem.** Each of four clients ranked a range's replicas by the same hash, and knew nothing of distance. With regions a
and b 10 ms apart and c 70 ms from both, a Python client in a sent 16 and 31 of 150 payments through c in two runs. Those took up to
296 ms, against 49 ms through the node beside it.

**The ranking moved to the node.** The reply lists each range's replicas in order, and says how many at the end are only
fallbacks. Without a region the order is the one that older clients work out, so old and new clients still meet at one
coordinator. Three clients lost their hash library. A later rule, such as slow nodes last, needs no new client. An older node
gives no order, so a client then starts at the range's id modulo its replicas, which is even but ignores drains.

## Which region is the client's?

| option | verdict |
|---|---|
| That of the first node to answer | The first design. But clients ask their addresses in turn, so one list for all regions would send everybody to its first entry, which is worse than no preference. |
| Ask all addresses at once | It fetches a large map many times, and fails with a single address or a balancer. |
| The node judges by the connection's round trip | A far node cannot tell which region is near, and a balancer hides the client. |
| Treat plain zones as regions if they are far apart | A threshold on measured times. Where it misfires, all coordination falls on a third of the nodes. |
| The reply names two nodes of each region, and the client races them | **Chosen,** beside an option that names a region or a zone. |

The winner is the first to answer three empty questions in a row. With one, a far node whose connection is already open
can beat a near one that needs a handshake. The race ends after a second at most, and is repeated with the next map if
nobody won. A client keeps its region, so one that starts while its own is down settles on the next nearest.

Clusters whose zones are really regions gain nothing until they are relabelled, or their clients are given the option.
With either, 0 of 150 payments were slow, and the slowest took 94 and 100 ms. The relabelled run listed the far node first.

## What it costs

Medians and maxima in ms of 20 calls from Python, before and after, in single runs. All regions pay the hot account.

| call | from a | from c |
|---|---|---|
| one range | 38/151 → 26/33 | 95/112 → 76/147 |
| two ranges | 51/224 → 38/45 | 114/152 → 147/227 |
| two ranges with `if_before` | 59/290 → 49/56 | 124/222 → 222/263 |
| to a hot account | 50/255 → 43/51 | 119/252 → 174/226 |
| get of a hot account | 269/345 → 140/187 | 224/329 → 218/284 |

We expected the hot account to suffer from having a coordinator in each region, and the near regions gained even there. We
did not expect c to lose. A transaction of several round trips pays 70 ms for each at a local coordinator, but only once on
the way to a coordinator in the near pair. So a client in a region that is far from two close ones may do better to name
one of those. The node could rank by that if it knew the distances between regions, which the map does not hold.
