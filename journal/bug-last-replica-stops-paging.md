# A range that lost its last replica stopped paging

**How it showed.** With two of a range's three nodes dead, TesseraRangesUnavailable paged. When the third died too, the alert ended.

**Cause.** `tessera_ranges_unavailable` counted only the ranges that the node itself held.

**Fix.** A node also counts each range that it does not hold, if the map flags a majority of it as quiet, down or lost. It does not go by its own guesses about
those nodes: it may never talk to them again, so an old guess could page for ever, while a node that returns clears its flag itself.

**Tests.** `a_range_that_has_no_replica_left_counts_as_unavailable_on_other_nodes` in `console/src/metrics.rs`, and
`testing/reproductions/health/a-range-that-loses-its-last-replica-stops-paging.py`.

**Cost.** A scrape walks the ranges of the flagged nodes. Every node now reports such a range, so the alert's count of nodes is larger.

**What is left.** Nodes are flagged only while the autopilot is on and the system range has its majority. Without that majority, the system range's survivors page for it.
With the autopilot off, or with every replica of the system range dead, a range without any replica raises only TesseraNodeDown. `tessera status` names it in either case.
The reproduction shows the first with `PAUSED=1`, and is expected to fail. To flag nodes all the same would have a paused autopilot change the map, and it promises to do nothing.
