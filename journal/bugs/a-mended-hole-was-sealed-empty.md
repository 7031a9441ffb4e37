# A hole that had just been mended failed its proof

Status: fixed.

One run of the command test of a bad block ended with `range mend` unable to read its rows back. The node had logged that exactly the mended hole did not add up,
a moment after it took the rows. That is a false conviction, and no wrong answer: the command said that it was unsure.

## The likely cause

A mend is one batch that clears the hole, writes the rows back, and then forbids seeding until that batch is drained. Between the first edit and the last, the thread that
tends the seals could seal the empty hole. Rows that are written back add nothing to a seal, so the next proof failed. The store now forbids seeding before it applies any edit of such a batch.

This is by reading. The window is microseconds wide, 40 further runs did not meet it again, and so the fix has no test that fails without it.

## What those 40 runs found instead

They shared their cores and disk with other tests, and four failed.

- **Three were a race in the test,** all during one stall of the disk. It asked whether the loser had heard of the operator's choice by trying to keep the loser too. That succeeded,
  each replica outvoted the other, and the range stayed down. The test now waits for the loser's log line, and then demands the refusal at the first try.
  Nobody else has checked that change. An operator who keeps two different replicas within such a moment would stop the range too.
- **One was a race in its staging,** which comes about once in 50 runs. The damaged replica restarted before its fellow had heard of the dispute, and so took a patch from it. That is
  sound, but leaves nothing to mend. The test now sees that by the replica's counter, and stages the fault anew.

Of 120 runs after that, one tried to keep the mended replica before it had halted again after its restart. Both forms of the test now wait for that, and still use no force.
