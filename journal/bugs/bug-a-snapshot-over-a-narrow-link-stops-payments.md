# One snapshot that was read over a narrow link stopped payments

Status: fixed.

**Found by** an independent, model-run test of the clients and the limits, before the larger pages were released.

**How it showed.** With 20 Mbit/s between nodes, one reader had 80% of 300 transfers a second given up, on keys that it did not read. It got
3 MiB, for which the nodes sent 160.

**Cause.** Pages had grown from 128 to 512 KiB [for speed](../decisions/cheap-pages.md#snapshots), several are asked for at once, and they share a
connection with the votes. A page that was a second late was asked for again each second, so the queue fed itself.

**Fix.** The reading node has a window for large pages. It has no limit until a page has waited 80 ms on its way. It then shrinks, down to one
page of 101 rows, and grows again with each page that is prompt. A page is asked for again only once a later probe's echo has come without it.
Going back to small pages would have cost a third of a trial balance's speed everywhere, and left the queue to feed itself.

| 15 s, one run each, on three shared cores | transfers given up | their p99, ms | MiB read | MiB between nodes |
|---|--:|--:|--:|--:|
| 20 Mbit/s, with only the rule about asking again | 1,165 | endless | 5 | 97 |
| and with the window | 0 | 130 | 14 | 51 |
| four readers, with only that rule | 4,248 | endless | 6 | 167 |
| and with the window | 0 | 623 | 10 | 77 |
| 100 Mbit/s, with only that rule | 0 | 338 | 71 | 294 |
| and with the window | 0 | 88 | 64 | 271 |
| 10 Gbit/s, with only that rule | 0 | 20 | 1,445 | 2,160 |
| and with the window | 0 | 20 | 1,301 | 1,959 |

**A failed fix.** The rows without the window were meant to have it. It went by how long a packet had waited, and nodes measured that only in
large clusters. They now measure it always, and still count it as their lag only there.

**Cost.** A node that is itself held up for 80 ms also shrinks its window for some hundreds of pages. That was not measured at full size. The first
pages on a narrow link still have their full size.

**Tests.** `a_snapshot_leaves_a_narrow_link_usable` and `a_page_of_a_snapshot_crosses_a_narrow_link_once_from_each_replica`, with their mutants.
