# A read behind a key in doubt locks its other keys until the outage ends

Status: fixed.

**Found by** a reading of the rules for withdrawing reads, while looking for relatives of [another
bug](a-transfer-in-doubt-freezes-the-accounts-of-its-neighbours-in-a-batch.md). It was shown in the simulator.

**How it showed.** One transaction reads two balances, of which the first is in doubt. Long after its call had failed,
every write to the second was still refused.

**Cause.** A read was withdrawn only for a quiet add that waited behind it. After 2 s the queue counts as jammed and
takes no writer, so none could come to wait there. Exact writers never had a read withdrawn.

**Fix.** A read that has outlived its call is fenced as an overdue scan is, and withdrawn once a quorum has fenced it
(Q6). That costs nothing, since nobody waits for its answer.

**Test.** `a_read_that_waits_for_a_key_in_doubt_lets_go…` in `schedules/reads.rs`.
