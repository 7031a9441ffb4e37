# A slow base outlasts the simulator's patience

Status: open.

**Found by** `tessera-sim trace 2113410 --harsh-wrong-rows --without late-fences` on `aaca4ffe`, which ends at 73.8 s with "stuck:
records are not forgotten: m1 has 9". The 9 counts records, and is no balance. Without the second flag the seed passes.

**Story.** The cluster is at version 10, and the wrong row is stored and not forged. Its replica, n4, is outvoted 129 ms after the planting,
and repaired. All replicas are current at 20 s. But m1 has begun two bases of r1, at 3.5 s and 4.0 s, and the seed has chunks of one
byte. So each row is a chunk, and is compared by an attempt of its own (W8), about 41 a second for both together. The cursors move on
steadily and never start over, up to the end of the run. Records are forgotten all the while, but a few are always new.

**Cause.** This looks like a false alarm. `come_to_rest` waits 59 s for a moment without records, and does not allow for a base that is
still under way. It was not shown that the bases end, and the run stops before its audit of the money.

**Its age** is not known, since the variant was not run on `ec2cf762`. Neither the scrubber nor the comparer has changed since.

**A fix** would have the simulator await the bases first, for as long as their cursors move, and then ask for no records as strictly as now.
