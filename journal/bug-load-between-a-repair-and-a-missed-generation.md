# A replica loads rows while it is reported as damaged

This is open. No wrong answer has been seen, and the fault may be the simulator's.

**How it showed.** Seed 860441837 of `91512ba`, with `--opted-out`, ends with "reads while unfilled". A damaged replica installs a copy, and is paused before its store has made that last.
It wakes 1.4 s later, and in one turn takes in several maps, finds that it has missed a generation, and asks its store for rows of that range.

**Cause, as far as it is known.** A replica executes as soon as its copy is installed, but is [reported as damaged](bug-mended-hole-returns.md) until the store has that copy. The simulator's monitor sees only the reports from before and after a turn,
and both say "damaged", although the rows were whole when the turn began. The replica was not current at any step of execution after it had missed the generation.
It was not established whether the rows were asked for before that moment or after it. With that one check switched off, the seed passes every other, the check of its history included.

**Fix and cost.** Nothing was changed, so there is no cost. If the rows are asked for in time, the monitor should go by whether a replica is filled, and not by what it reports. The monitor was left as strict as it was.

**Test.** `a_replica_that_misses_a_generation_just_after_its_repair_loads_no_row` in `testing/sim/tests/seeds.rs` runs the seed, and is expected to fail. A change of the protocol may give that seed another schedule.
