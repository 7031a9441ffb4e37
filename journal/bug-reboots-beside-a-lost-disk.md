# A replica that reboots just as another disk is given up waits for that disk

This bug is open, and no fix has been tried.

**How it showed.** `tessera-sim trace 540049233` ends in "a request never ends", at `60d58e0` and at `c293bae`.
A range has the replicas n3, n4 and n8. The machine of n4 comes back on an empty disk, and joins as n10. Some milliseconds later the disk of n8 loses its latest writes, and its machine loses power three times.
Then n8 waits for n4 as a witness for good, and the range answers nothing, although n10 has run all along. The simulator's operator does not end the wait. No answer is wrong.

**Cause.** It is not known. An heir that has run all along should be able to vouch that the lost member has not (`replica/restart/doubt.rs`).
It may also be that the wait is needed here, and that the simulator's operator fails to speak.

**Test.** `a_replica_that_reboots_as_another_disk_is_given_up_goes_on` in `testing/sim/tests/open_seeds.rs` runs the seed, and is expected to fail.
