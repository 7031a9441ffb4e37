# An invalid attempt from a jump of all clocks is not forgotten

Status: fixed.

This bug is fixed. It loses nothing, and no answer is wrong.

**Who found it.** The simulator, in 1 of 1,500 seeds with new addresses: `tessera-sim trace 6200001496 --renumber` at `e526dff9`.

**How it showed.** Forty seconds after the storm, each of five replicas still had one record. All requests had ended.

**Cause.** All clocks were 28 hours ahead for 51 ms, and a node began a comparison under such an id. The attempt was found
invalid. Later timestamps and floors went by the true time, so no floor covers that id. The record presumably stays until one does.

It came back as seed 40 of `--versions last-two`. A fence does go above every id that a replica has heard of. But a node that lags keeps it below its own time,
and an attempt that gets no vote does not move that time. Storms with crowding have every node lag for good.

**Fix.** That limit does not apply to an id that leads the node's time by over 3 s. The first seed's build is gone, so that it had the same cause is a guess.

**Test.** Seed 40 is among those of `seeds_pass_that_finalize_in_the_storm`. It has no script.
