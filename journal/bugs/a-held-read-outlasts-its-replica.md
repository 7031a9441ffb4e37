# A held read outlasts its replica

Status: fixed.

This bug is fixed. No loss or wrong answer is known from it.

**Who found it.** The simulator's monitor, in 1 of 300 seeds: `tessera-sim trace 1101346 --tallies --opted-out` at `681a72b4`.

**Cause.** By the trace and the code, the CPU budget was holding back the read of a copy's chunk. The taker called the copy off and the source left the range, and the read was released all the same. Its result belongs to no copy.

**Fix.** At the end of a turn the node drops the reads of chunks that no copy or base awaits any more. A base whose replica has no sound rows then makes no read.
The queue of held reads needs to know nothing of their owners that way.

**Failed.** Giving up a base as soon as its rows were gone, even with its read under way, let the mutant `C6-other-rows` survive. It also gave up bases over a passing doubt.

**The other results.** A base checks after its read that the rows were there all along, and a proof that nobody awaits convicts nobody. So no late result was ever used. A held proof still runs, which costs at most one piece.

**Test.** Another fix shifted the seed, so its passing shows nothing. `a_read_that_is_held_back_ends_with_its_copy` calls a copy off while its read is held, and the mutant is `cpu-held-read-outlasts`.
