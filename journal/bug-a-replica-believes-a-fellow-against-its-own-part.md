# A replica believes a fellow against its own part

This bug is fixed. It made money, and needed a wrong row on one replica.

**Who found it.** The simulator, once other work had changed its schedules. At `1719ece2`, run seed 151 with
`--harsh-wrong-rows --planting forged --without late-fences,wipe,bad-block,disown`.

**How it showed.** A payment of 52 was credited in one range and declined in the payer's.

**Cause.** One of the payer's replicas lacked the balance, and declined. The second applied the payment. The third had
abstained, and later found that the guard held. After a pause, it took the second for absent, and heard the first one's
ruling. That ruling and its own old abstention were a quorum, and its own part was not among those that could contradict.
So it declined too, and the two outvoted the replica that was right.

**Fix.** A replica believes no lone ruling that its own part contradicts, as W2 says.

**Test.** The seed is among those of `some_hundred_seeds_pass_such_a_storm_with_a_forged_row`. It needs that very
schedule, and no script has been written for it.
