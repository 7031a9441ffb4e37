# A copy of a copy overwrote the last right balance

Status: fixed.

**Found by** a schedule of the simulator, once a change had shifted its timing.

**How it showed.** One replica had a wrong balance, which took a credit that nobody compared. A straggler with no current row copied that replica. The third replica then copied the straggler, and lost the last right row, so that money could be made.

**Cause.** A replica had [preimages](one-credit-before-a-stop-lets-copies-overwrite-both-right-balances.md) only of the writes that it had evaluated itself. The straggler had the credit from its copy, and so sent nothing that could contradict the right row.

**Fix.** The receiver of a whole copy takes over its source's preimages, with those that are kept for other stragglers, and journals them. A replica drops them when anybody is outvoted, since they may be that one's.

**Cost.** Every copy carries them, a learner's too.

**Test.** `a_copy_of_a_copy_leaves_a_right_row_too`.
