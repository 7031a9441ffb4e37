# A witness that died just after its answer stopped a majority

Status: fixed.

**How it showed.** One replica restarted, and another died just after it had told the first of its vote for a write of over 1 MiB. No disk had lost anything, and two of three replicas were up, but the range was down until the dead node returned.
The report named nobody, so there was no alarm, and `tessera node trust` did not help.

**Cause.** A starting replica waits for the body of each attempt for which it may have lost a vote. The body had not fitted into the answer, and only the dead node had it.

**Fix.** A disk that [the anchor](old-disk-spends-money-twice.md) proves whole has lost no vote, so it no longer waits for a voter that is down. After a reboot the wait is for safety, and stays. The replica then names the voter, so `status` has the
alarm, and `tessera node trust --rebooted` ends the wait. That needs a word even with `strict-restarts` off. A disk that is a copy needs `tessera node trust NAME`, and the alarm says so.

**Tests.** `dead_witness.rs` in the schedules, with the mutants `R14-body-whole`, `R14-body-doubted` and `R14-body-untold`. The first form of its test cut the replica's power and expected it to go on unasked, which `a_replica_that_has_heard_of_a_vote_waits_for_its_body` shows to be unsafe.
It is now two tests, one for a kill and one for a reboot. The fix costs nothing.

**What failed.** A disk that was a copy, or known to be old, was first reported as merely rebooted while it waited for a body. So the alarm advised `tessera node trust --rebooted`, which does not cover it.
`a_copy_that_waits_for_the_only_voter_of_a_large_write_says_that_it_is_suspect` guards that.
