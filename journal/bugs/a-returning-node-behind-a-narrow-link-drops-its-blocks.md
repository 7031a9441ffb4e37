# A returning node behind a narrow link dropped the blocks that it had asked for

Status: fixed.

**Found by** an independent, model-run test of `9552655c`.

**How it showed.** A node had missed 16 MB, and returned behind a link of 10 Mbit/s. After two minutes it had been sent 150 MB, and was still behind.

**Cause.** A request for a block was given up after a second, or as soon as its source seemed quiet, as it does while a large packet is on its way. The block was dropped when it came, and the next request queued behind it.

**Fix,** in `catch_up/blocks.rs`. A request now stays open until its answer is known to be lost: the connection has broken, or a probe that left well after it has been echoed. A quiet source still has another holder asked, but whichever block comes first is taken. The node also notes how long its recent blocks took, and bears twice that much silence before it asks a second source.

**Cost.** Each range may fetch its first block or two from both sources. After slow blocks, a source that freezes holds up a replay for twice their time, at most 30 s. The number of open requests is as it was, so payments to such a node still wait behind its blocks.

**Tests.** `a_node_that_returns_behind_a_narrow_link_is_sent_little_more_than_it_missed` has a narrow link in the simulator, and failed without the fix. In `a-returning-node-behind-a-narrow-link-drops-the-blocks-that-it-asked-for.py` the node was ready after 18 MB.
