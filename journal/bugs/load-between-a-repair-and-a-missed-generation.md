# A replica seemed to load rows while it was damaged

Status: fixed.

This was the simulator's mistake.

**How it showed.** Seed 860441837 of `91512ba`, with `--opted-out`, ended with "reads while unfilled". A damaged replica installs a copy, and is paused before it hears that its store has that.
It wakes 1.4 s later, and in one turn takes in several maps, asks its store for rows, and finds that it has missed a generation.

**Cause.** The monitor sees only the reports from before and after a turn. Both said "damaged", since a replica is [reported so](mended-hole-returns.md) until its store has the copy.
A trace from within the turn gives the order. The replica hears that the copy is stored. It then asks for all eight rows, under epochs 25 to 27, while it is filled. Only epoch 28 shows it the missed generation.
From then on it executes nothing, and its next copy voids whatever those loads bring.

**Fix and cost.** The monitor counts a replica as filled at the start of a turn if it reported itself filled but for holes, and its store has no hole in that range. The product is unchanged.

**Test.** The seed has had another schedule since. The script `a_replica_may_load_rows_between_its_repair_and_a_missed_generation` plays its story, and asserts that the monitor has met the case.
