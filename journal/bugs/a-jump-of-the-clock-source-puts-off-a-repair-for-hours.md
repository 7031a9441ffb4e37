# A jump of the clock source put off a repair for hours

Status: fixed.

**Who found it.** Seed 17 of the simulator's runs with suspensions and jumps of clock sources, after another fix had shifted it.

**How it showed.** A replica with a bad block never asked for a copy again, long after the faults had ended.

**Cause.** A voter whose copy is outrun waits for as long as that copy took. Its monotonic clock had jumped by 19 hours meanwhile, and that was counted. A long pause of the process had the same effect.

**Fix.** A copy is timed by the node's uptime, which leaves such gaps out. The other waits that are in proportion to a measured time, after a page of a comparison and after an epoch, have bounds.

**Cost.** None.

**Test.** `a_voter_copies_again_soon_although_its_clock_source_jumped_during_a_copy` in `schedules/copies.rs`, with the mutant `clock-gap-in-a-copy`.
