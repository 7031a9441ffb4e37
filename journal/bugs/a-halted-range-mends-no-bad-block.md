# A halted range mends no bad block

Status: fixed in part.

This bug is open.

**Found by** harsh seeds 9200334, 9200715 and 9202653 of the simulator, which replay at `26ec1d02`.

**How it showed.** In 9200715 the only right replica had a bad block, and the third was unfilled. The operator kept the right one, and the range stayed down. The operator then kept the wrong one, which undid a confirmed payment. In the other two seeds, bad blocks piled up during the halt until one row was lost on every replica.

**Cause.** No replica gives a patch while a dispute is open, and an outvoted one gives none afterwards.

**Why it stays.** A patch brings its source's remembered effects, and rows that rest on them. In 9200715 the lost rows included the payer's, which the wrong replica had failed to debit, so a patch from it would have made money. A check names no key, so nothing shows which of that replica's other rows are sound. No fix was built.

**Test.** `a_replica_with_a_bad_block_can_be_kept` is expected to fail.
