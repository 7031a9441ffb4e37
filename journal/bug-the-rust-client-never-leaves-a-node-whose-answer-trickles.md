# The Rust client never left a node whose answer trickled

**Found by** an independent, model-run test of the clients and connectors, before the fault was released.

**How it showed.** One node's link to its clients carried 60 kB a second, and two nodes were healthy. A read of 1 MB failed, and every payment that went to that node meanwhile ended as unknown.

**Cause.** The fix for [scans over a narrow link](bug-a-scan-over-a-narrow-link-is-fetched-thrice-and-never-ends.md) assumed that the narrow link was the client's own. Any arriving byte kept the node trusted, and kept all its calls from other nodes.

**Fix.** Arriving bytes no longer count for the node's health. They hold back only calls that have a get or a scan, and only for half of the time that those had left.

**Cost.** An answer that needs more than half of its call's time now shares a narrow link with a second copy. A small read that was already behind the large one waits too.

**Test.** `an_answer_that_trickles_holds_up_only_reads_and_only_for_half_their_time`, and the script of this name.
