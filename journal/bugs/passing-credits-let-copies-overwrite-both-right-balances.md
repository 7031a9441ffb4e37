# Credits that passed one another let copies overwrite both right balances

Status: fixed.

**Found by** an independent, model-run test of the fixes.

**How it showed.** One replica was away, and another had a wrong balance. One quiet credit passed another, and the third replica stopped. Both stragglers took copies, and an overdraft committed with no alarm.

**Cause.** Neither credit met the row of its turn, so neither had a [preimage](one-credit-before-a-stop-lets-copies-overwrite-both-right-balances.md). The replica that had applied both could not spare its row, since it had noted that one might be missing.

**Fix.** The first tally to pass still meets the row that the first in the queue would have met, and notes it under that place. Every tally out of turn also notes its delta, so a receiver that keeps its own row has the right sum. No form has changed.

**Cost.** A tally out of turn now costs a fact in the journal and a preimage in memory, as one in turn did.

**What is left.** Only a straggler that has the row from before those tallies can use this. If the first straggler's row is older, the bug remains. The second has a right sum, but its generation has retired, and neither it nor its source still knows which tallies are in it. Keeping that row unasked would undo a confirmed debit in a sound range.

**Tests.** `a_copy_adds_tallies_that_have_passed_one_another_to_the_receivers_row`, and the script of this name. `a_copy_leaves_a_row_whose_tallies_have_passed_one_another` is expected to fail.
