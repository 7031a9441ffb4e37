# Two stragglers copied a wrong outcome over their right ones

Status: fixed.

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** One replica's outcome of a committed payment said CANCELLED. Each of the others was away through a split, and copied it. Every node then said CANCELLED, and there was no alarm.

**Cause.** A copy spared the receiver's own values, but never its outcomes.

**Fix.** The receiver keeps all its outcomes, since none ever changes. That came with [the fix for lost rows](a-copy-takes-a-lost-row-for-deleted.md), whose entry has the cost.

**Test.** `a_copy_leaves_an_outcome_as_it_is`, and the script of this name, which fails without the fix. At first the script often could not plant its row, because it gave up at the first table with the key, and one table has the key without a value. It now tries every table. Its story and verdict are unchanged.
