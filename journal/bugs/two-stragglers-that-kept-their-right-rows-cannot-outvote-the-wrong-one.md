# Two stragglers that had kept their right rows could not outvote the wrong one

Status: fixed.

**Found by** an independent, model-run test of the witnesses.

**How it showed.** Two replicas had each taken a copy and kept the right balance. The range halted for an operator, with all three nodes up.

**Cause.** Only the replica that asked for a comparison counted as a witness of its own rows. In a dispute nobody did.

**Fix.** A check now says whether all the rows that it met were the replica's own. Such a check counts in a dispute if all parties have read the same versions. That replaces the comparer's special case.

**Cost.** The hash of the versions has 32 bits in place of 64, so that a record weighs no more. It only decides whose word counts once the 64-bit hashes have differed.

**Test.** `two_stragglers_keep_their_rows_through_splits_or_merges_and_outvote_the_wrong_replica`, and the script of this name.
