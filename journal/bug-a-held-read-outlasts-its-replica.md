# A held read outlasts its replica

This bug is open. No loss or wrong answer is known from it.

**Who found it.** The simulator's monitor, in 1 of 300 seeds: `tessera-sim trace 1101346 --tallies --opted-out` at `681a72b4`.

**Cause.** By the trace and the code, the CPU budget was holding back the read of a copy's chunk. The taker called the copy off and the source left the range, and the read was released all the same. Its result belongs to no copy.

**Fix.** None was tried. Held reads should end with their replica. Those of proofs and bases are held in the same way, and nobody has checked what becomes of their results.
