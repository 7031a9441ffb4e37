# A pause during a copy lost the last right row

Status: fixed.

**Found by** an independent, model-run test of the fix for [a write during a copy](a-write-during-a-copy-overwrites-the-last-right-row.md).

**How it showed.** One replica had a wrong balance, and a second had copied it. The third, which had the right row, was paused for four seconds during its own copy, and the account took one credit. The copy overwrote the right row, and an overdraft was confirmed with no alarm.

**Cause.** The earlier fix assumed that a source remembers every write that no second witness has compared. But the other two are a quorum, and forget while the third is silent. The credit's preimage then moved to the list for that straggler, which the end of a copy did not bring. And the seal checked only the keys of remembered writes.

**Fix.** The end of a copy also brings what the stragglers' lists have gained. At the seal, the store goes through the keys of the staged tail, and checks each that has a preimage. The preimages could not give those keys, since they have only the hash of a long one. The receiver's memory could not either, since a copy outlasts a restart. No form has changed.

The test of a row is the one that chunks already pass. It keeps the receiver's row only if a write has met another, so it changes nothing where no row is wrong.

**What remains.** A source keeps only so many preimages for a straggler. A credit that is forgotten during a copy, after 512 other missed writes, can still go unchecked. That is an [open bug](../../README.md#one-wrong-replica).

**Cost.** A straggler's seal reads back the values of any tail that has gone to the disk, and one old row for each key with a preimage. A learner reads nothing. The time was not measured.

**Tests.** `a_credit_that_is_forgotten_during_a_copy_leaves_the_receivers_row` and the script of this name fail without the fix. `a_tail_leaves_a_row_that_its_preimage_contradicts` covers the real store, with the tail in memory and in a table.
