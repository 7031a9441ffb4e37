# A drain stuck with a third of each disk free, and did not say why

Status: fixed.

**How it showed.** Drains stuck once their takers would have passed about 67% full. The command said only that moves were turned back, and the benchmarks called the cause unconfirmed.

**The cause.** A taker keeps its reserve, and room for a compaction that nothing triggers on a quiet node. A copy that lands among other rows counts twice until then.

**The limit stays**, since that room is what keeps a compaction from filling the disk. [The runbook](../../docs/operations.md#drain-and-remove-a-node) now states it. `node drain`, `status` and `explain` say which nodes have no room, why, and what to do.

**The test** is `a_drain_that_does_not_fit_on_the_other_disks_says_so`. The figure was not measured again. The change costs nothing.
