# A replica that was killed just after its repair was damaged again

This bug is open, and no fix has been tried, so it has had no cost.

**How it showed.** `tessera-sim trace 630086159 --opted-out` ends in "a request never ends", at `1036f7d` and at `dc6d3aa`. A range has the replicas n3, n4 and n5, and n3 is behind.
A bad block costs n4 some rows. It takes a copy, reports the range sound, and is killed 6 ms later. Before it is up again, a bad block costs n5 the same rows.
n4 then comes back damaged as before, and the range refuses everything for good. No answer is wrong.

**Cause.** n4 reported the repair as soon as it had appended the copy's record to its journal. That batch was never synced, so the kill undid it. The simulator took that report as leave to damage the last good replica.
An operator who waits for a repair before some risky step would be misled in the same way, for as long as a sync takes. The seed turns `strict-restarts` off, but nothing in the story seems to depend on that.

**What to try.** Count a replica as damaged in its report until the copy's record is synced.

**Test.** The seed is in `testing/sim/tests/open_seeds.rs`, and is expected to fail.
