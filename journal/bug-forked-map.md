# An old disk forked the map, and nothing noticed

**How it showed.** An old disk and a replica that had been down wrote epochs under numbers that were already used. The nodes kept their different maps, nothing could be written or changed, and `status` had no alarm.
`testing/reproductions/old-disks/an-old-disk-forks-the-map.py` plays it.

**Cause.** The old disk [voted beside an absent witness](bug-old-disk-spends-money-twice.md). And a letter named its sender's epoch but not its map, so a delta that did not follow was dropped in silence.

**Fix.** The anchor removes the first cause, but an operator can still trust a disk wrongly. So each letter has its map's hash, and a node remembers the hashes of its last 16,384 epochs (`member/lineage.rs`). The one with the later
epoch finds the fork, and tells the other. Both then read no letters and take no requests, `status` and an alert say so, and the runbook says how to give up one branch. A node goes on eight seconds after the last letter from the other branch,
so that stopping one side is all that the operator has to do.

**Tests.** `forks.rs` in the schedules, with the mutants `map-fork` and `map-fork-told`, and on real processes `a_fork_of_the_map_stops_both_sides_until_one_is_given_up`.

**Cost.** Each letter has about eleven more bytes, and a node keeps up to 256 KiB of hashes.

**What failed.** A first form kept the hashes only in memory. Restarting a node that has stopped is the first thing that an operator tries, and the node that was ahead then no longer knew of the fork. So a checkpoint now has the
hashes of the last 1,024 epochs, which adds up to 13 KB to it and changes its format. The test is `a_fork_is_found_again_after_the_node_that_is_ahead_has_been_restarted`, with the mutant `map-fork-restart`.

**What is left.** A node has no hashes of the epochs that it leapt over, nor after a start of those that its checkpoint left out. A peer that is behind by such an epoch is not checked, and takes the newer map.
`a_fork_is_found_by_a_node_that_has_leapt_over_its_epoch` shows that no alarm is raised, and is expected to fail.
