# A row that could not take a delta got an add twice

Status: fixed.

It was found by reading, and played in the simulator. No release had it.

**How it shows.** A balance is 100, and a straggler's row has gone wrong so that it is no integer. U adds 20 and passes T, which adds 7. The straggler replays both, and has 147 where the others have 127.

**Cause.** A replayed delta that met no integer took its sender's sum, since a panic would have come back with every start. The sender's sum for T already had U, which was then added again. So a row that no guard would have accepted became a plausible balance.

**Fix.** The row becomes a hole of one key, which the journal keeps, and the replica takes a copy as for any lost row. If the taker of a half or a patch cannot add its own delta to its source's row, it abandons that copy.

**Cost.** One wrong row costs a copy of its range. A taker whose only source has such a row stays unfilled. A wrong row that is still an integer is not noticed here.

**Test.** `a_row_that_takes_no_delta_counts_no_add_twice`, with and without a restart, and the mutants `Q4-keeps-misfit` and `Q4-forgets-misfit`.
