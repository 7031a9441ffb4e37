# Reads never ended while a proof took longer than a range remembers an attempt

Status: fixed.

**Found by** seed 438 of `healthy_replicas_never_differ`, whose proofs take 400 ms. No release has it.

**Cause.** One replica was behind and another second-hand, so each read needed the first to abstain. That waits for its fellows' proofs of the
attempt's rows (W7). They came after the attempt was forgotten, and its retry asked anew. The retries also kept the replica from catching up.

**Fix.** After four late answers in a row, the abstainer asks about the whole range, as it does when too many attempts wait.

**Cost.** That answer holds until the replica is current or a voter leaves or returns, so it misses a row that goes wrong meanwhile.

**Test.** That seed. It has no mutant.
