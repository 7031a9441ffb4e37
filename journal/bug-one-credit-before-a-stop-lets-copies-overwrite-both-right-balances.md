# One credit before a stop lets copies overwrite both right balances

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** One replica has a wrong balance, and another is away through a split. The account takes a quiet credit, and the third replica stops at once, and misses a split too. Both copy the wrong one, and an overdraft commits with no alarm.

**Cause.** The credit puts the row above the resolved time, so W10 does not spare it. The two sums were never compared, since a restart loses them and the generation retires.

**Fix.** **This is still open,** and no fix was built. A receiver could keep any row that has the same version as the source's, unless a tally had passed another there. That needs a durable note of such passes, since the passed attempt may be known only in memory. Without it, sound replicas would come to differ.

**Test.** The script of this name, which is expected to fail.
