# One seed never came to rest, since a comparison of one row to a page outlasted it

Status: open.

**Found by** seed 91011487 of the simulator, which ends with "records are not forgotten".

**What the trace shows.** Records are forgotten all along, and those that are left at the end are new. They belong to the scans by which
replicas compare the whole range, which go on for 50 s after a wrong row. The seed's chunks have one byte, so each page has one row.
The cursor gets on through thousands of outcomes, and is not at the end when the simulator's patience is.

**Not done.** Nobody has waited for that pass to end. The simulator's patience was left as it is.

**No test.** The seed was an expected failure until [another fix](bug-votes-above-everything.md) changed its run. It now passes, although
nothing was done about its cause. Release 0.10.0 still shows it.
