# A merge dropped the preimage of an unchecked credit

Status: fixed.

**Found by** an independent, model-run test of the fixes.

**How it showed.** A wrong balance took a credit just before the only right replica was killed. The range to the left then took 600 writes, and the two were merged. The right replica's copy overwrote its row, and an overdraft committed with no alarm.

**Cause.** The merged range kept 512 [preimages](one-credit-before-a-stop-lets-copies-overwrite-both-right-balances.md) for the straggler, and those of the left half came first.

**Fix.** A merge keeps both lists whole. A split gives each half only its own, except that those of long keys go to both, since they are kept by their hashes.

**Cost.** A merged range's list can be as long as both were.

**Tests.** `a_merge_keeps_the_preimages_of_both_ranges`, and the script of this name.
