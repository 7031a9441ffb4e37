# One credit before a stop lets copies overwrite both right balances

Status: fixed.

**Found by** a second independent, model-run test of the witnesses.

**How it showed.** One replica has a wrong balance, and another is away through a split. The account takes a quiet credit, and the third replica stops at once, and misses a split too. Both copy the wrong one, and an overdraft commits with no alarm.

**Cause.** The credit puts the row above the resolved time, so W10 does not spare it. The two sums were never compared, since a restart loses them and the generation retires.

**First fix, which was half of one.** A receiver keeps any row that has the source's version. That is unsound where one tally has passed another, since two sound replicas then have one version and two sums. So the journal notes each such key ahead of the effect, and all keys after a replay or a copy (`disorder.rs`).

The script then passed. With a kill in place of the clean stop, it made money in two runs of two. A replica seconds a credit before it has journaled the effect, so the killed one came back with the old row, and the copy had a later one.

**Second fix.** A replica remembers the version and a hash of each row that a write replaces, and sends these preimages ahead of a copy (`preimages.rs`). A receiver whose row cannot have been that one keeps its own, and adds the tallies that followed. Either straggler can then expose the source.

Two other ways were weighed and not built. Checks in every part would still miss a replica that dies between its vote and its part. A straggler's testimony (W9) needs the attempt's generation, which has retired.

**Cost.** Each write that reads its key hashes the key and the old value, and keeps 88 bytes until it is forgotten. A straggler's copy begins with up to 1,024 of them. A key whose tallies pass one another adds one small fact to the journal every 100 ms. A straggler that is wrong itself now keeps its row, where a copy used to mend it by chance, so its range halts if the third replica is dead. Throughput was not measured.

The new facts shifted the timing of `a_copy_ends_though_its_receiver_keeps_restarting`, which then needed more than its 30 restarts. A receiver now saves its place more often, and the test is unchanged.

**Third fix.** Preimages were kept in memory, so the bug remained if the source restarted. A schedule with shifted timing showed that it also remained if the second straggler copied the first. Now the journal has every change to them, and the receiver of a whole copy takes over its source's. A replica drops them when anybody is outvoted, since they may be that one's.

That costs one fact of roughly 80 bytes for each written key that was read, and up to 512 preimages for each holder in every checkpoint and every copy, a learner's too. Throughput was not measured. `a_credit_that_only_a_restarted_wrong_replica_has_applied_makes_no_money`, `preimages_that_are_kept_for_a_straggler_outlast_restarts` and `a_copy_of_a_copy_leaves_a_right_row_too` fail without it.

**Fourth fix.** A source kept only its last 512 preimages, so the bug remained if more writes followed before the credit was forgotten. It now keeps one for every write that it remembers. When it first forgets without a second witness, each straggler's list takes all of them, since that straggler may have seconded any. That list ends at 131,072, because every checkpoint repeats it until the straggler is back.

A higher limit would only have moved the bug. Holding answers back until the list had room would have tied the rate of writes to that of forgetting. Sending the list in pieces of the usual size made three schedules of slow copies fail, and one seed whose source kept restarting, since their pieces are tiny. So a piece now holds up to 512 of each list, as the only one did.

That costs about 90 bytes of memory for each remembered write that read its key, which `record_bytes` does not count. Each checkpoint repeats them, and each copy begins with them, also when it goes on from a bookmark. `a_credit_among_many_more_unchecked_writes_makes_no_money` was an expected failure until then.

The same bug also came [through a copy of a copy](a-copy-of-a-copy-overwrites-the-last-right-balance.md), [a merge](a-merge-drops-the-preimage-of-an-unchecked-credit.md), [credits that pass one another](passing-credits-let-copies-overwrite-both-right-balances.md) and [a credit during the copy](a-write-during-a-copy-overwrites-the-last-right-row.md).

**What is left.** A wrong replica and its copy can go on writing for any time while the third is away. The third's list has only the first 512 of those writes. A full list would need a hash for each key of the range, and so a place in the store. Refusing every write that the list has no room for would end the promise that a range works with one replica down.

An independent, model-run test of the fixes also found that the range halts after both stragglers have kept their right rows. The store decides which rows to keep, and does not tell the replica, so they count as second-hand (W6). An operator's `--keep` mends it.

**Tests.** `fresh_writes.rs` in the schedules, with the mutants `W10-fresh-rows`, `W10-passed`, `W10-preimages` and `W10-missed-preimages`. Its expected failures show what is left. `a_copy_leaves_a_fresh_value_of_the_same_version_unless_tallies_may_have_passed` tests the store. The script of this name passes, and so does its variation `KILL=1`.
