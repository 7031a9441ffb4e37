# A range that lost its last replica stopped paging

Status: fixed.

**How it showed.** With two of a range's three nodes dead, TesseraRangesUnavailable paged. When the third died too, the alert ended.

**Cause.** `tessera_ranges_unavailable` counted only the ranges that the node itself held.

**Fix.** A node also counts each range that it does not hold, if the map flags a majority of it as quiet, down or lost. It does not go by its own guesses about
those nodes: it may never talk to them again, so an old guess could page for ever, while a node that returns clears its flag itself.

**Tests.** `a_range_that_has_no_replica_left_counts_as_unavailable_on_other_nodes` in `console/src/metrics.rs`, and
`testing/reproductions/health/a-range-that-loses-its-last-replica-stops-paging.py`.

**Cost.** A scrape walks the ranges of the flagged nodes. Every node now reports such a range, so the alert's count of nodes is larger.

## Where nobody can be flagged

**How it showed.** Nodes are flagged only while the autopilot is on and the system range has its majority. So with the autopilot paused, or with every replica of the system range dead, a range without any replica still paged nobody.

**Fix.** Nodes now report their silent neighbours to the system range also while the autopilot is paused. The replica that gets such a report probes the node, and goes on probing while it is silent, but changes nothing in the map.
Its metric counts each range of which it hears no majority. Every node counts the system range in that way, and keeps probing its replicas while it hears no majority of them. So no count rests on an old guess.
To flag nodes all the same was rejected, since a paused autopilot promises to leave the map alone.

**Tests.** The reproduction with `PAUSED=1`, `without_flags_a_node_goes_by_the_peers_that_it_keeps_probing` in `console/src/metrics.rs`, and
`testing/sim/tests/schedules/silence.rs`, with the mutants `bug-paused-watch` and `bug-old-guess`.

**Cost.** A paused autopilot sends the same few reports and probes about a dead node as one that runs. A node that is cut off from the system range now pages, as one does that is cut off from its own ranges.

**False pages.** A second reader looked for them. While the autopilot is paused, a replica of the system range can still hold a node for silent after that has restarted, so restarts of two replicas in quick succession raise the metric although
the range never lost its majority. The planner's probes end that within about 20 s, and the alert waits for a minute. `the_system_range_misses_no_node_that_has_come_back_from_a_restart` guards that it ends.
