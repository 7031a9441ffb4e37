# A replica believes a fellow against its own part

This bug is fixed. It made money, and needed a wrong row on one replica.

**Who found it.** The simulator, once other work had changed its schedules. At `1719ece2`, run seed 151 with
`--harsh-wrong-rows --planting forged --without late-fences,wipe,bad-block,disown`.

**How it showed.** A payment of 52 was credited in one range and declined in the payer's.

**Cause.** One of the payer's replicas lacked the balance, and declined. The second applied the payment. The third had
abstained, and later found that the guard held. After a pause, it took the second for absent, and heard the first one's
ruling. That ruling and its own old abstention were a quorum, and its own part was not among those that could contradict.
So it declined too, and the two outvoted the replica that was right.

It had abstained because the payee's range had forgotten the payment, and so could give no part. The bug is as old as W2.

**First fix, which was not enough.** A replica worked out the ruling from its own part and the other ranges' parts, and
believed no lone ruling that differed. That cured the seed, where one unseconded part of the payee's range was at hand.
Two scripts still made the sound replica follow the wrong one: usually it has no such part, and it may hear the ruling
before it has evaluated its share.

**Fix.** Its own part alone refutes a commit that it does not allow, and the failure of a guard of its own that it did
not find. It abstains only once it has that part. It then waits for the third replica, and its part decides between the two.

**Wrong guess.** Waiting for the part before every ruling failed a script in which an operator ends three orphans in one
queue. A bar is therefore still believed without a part.

**What remains.** A fellow's bar, or its failure of an operation, is refuted only with the other ranges' parts. A wrong
outcome or a wrong operand can cause those. No script or seed has shown that case.

**Test.** `two_parts/forgotten.rs`, with the mutants `W2-refuted-ruling` and `W2-ruling-before-part`.

## Half of the fix was taken back

A replica was also made to abstain only once it had a part. With that, `a_rolling_restart_under_load_causes_no_error` failed in half of its runs on real processes, though every script and seed passed.
Attempts on one key waited "for a part that another range has lost" for as long as the third node was away. Why they never got their own part is not known.

So that condition is gone again, and **a replica that has yet to evaluate can still believe the wrong fellow.** The two stories with a restart are expected failures. The cure must have such an attempt evaluated and weighed again, and needs a script for that stall first.
