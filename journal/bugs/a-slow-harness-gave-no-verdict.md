# The story of the slow machine gave no verdict now and then, which failed CI

Status: fixed in part.

This was a bug in a test. The product's [bug](wide-reads-starve-under-overload.md) is still open.

**Who found it.** CI, in two of its first four runs with the check that nine stories in ten come to a verdict.

**How it showed.** `the-harness-fails-on-a-slow-machine.sh BUSY=6` exited with 2, for "could not stage its fault". Among the nine stories of open bugs, the check allowed no such end.
One of the two runs kept only the stage's name and its 108 s, which fit this story.

**Cause.** A trial of the harness waits for three things side by side: a commit in each range, a payment in each range, and a read of all ranges. It reports whichever wait ends first.
The script knew only the message of the third. On a seventh of a core, 3 of 14 runs ended with one of the other two, and on half a core none of 6 did.

**Fix.** The script takes each of the three waits for its bug. Its load, its time and the check of the verdicts are unchanged.

**Test.** The story itself, in CI's stage `open-bugs`.
