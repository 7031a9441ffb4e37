# An invalid attempt from a jump of all clocks is not forgotten

This bug is open. It loses nothing, and no answer is wrong.

**Who found it.** The simulator, in 1 of 1,500 seeds with new addresses: `tessera-sim trace 6200001496 --renumber` at `e526dff9`.

**How it showed.** Forty seconds after the storm, each of five replicas still had one record. All requests had ended.

**Cause.** All clocks were 28 hours ahead for 51 ms, and a node began a comparison under such an id. The attempt was found
invalid. Later timestamps and floors went by the true time, so no floor covers that id. The record presumably stays until one does.

**Fix.** None was tried.

**Test.** There is none. The seed needs that very schedule, and no script has been written for it.
