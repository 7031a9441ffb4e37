# An old disk forked the map, and nothing noticed

Status: fixed.

**How it showed.** An old disk and a replica that had been down wrote epochs under numbers that were already used. The nodes kept their different maps, nothing could be written or changed, and `status` had no alarm.
`testing/reproductions/old-disks/an-old-disk-forks-the-map.py` plays it.

**Cause.** The old disk [voted beside an absent witness](old-disk-spends-money-twice.md). And a letter named its sender's epoch but not its map, so a delta that did not follow was dropped in silence.

**Fix.** The anchor removes the first cause, but an operator can still trust a disk wrongly. So each letter has its map's hash, and a node remembers the hashes of its last 16,384 epochs (`member/lineage.rs`). The one with the later
epoch finds the fork, and tells the other. Both then read no letters and take no requests, `status` and an alert say so, and the runbook says how to give up one branch. A node goes on eight seconds after the last letter from the other branch,
so that stopping one side is all that the operator has to do.

**Tests.** `forks.rs` in the schedules, with the mutants `map-fork` and `map-fork-told`, and on real processes `a_fork_of_the_map_stops_both_sides_until_one_is_given_up`.

**Cost.** Each letter has about eleven more bytes, and a node keeps up to 256 KiB of hashes.

**What failed.** A first form kept the hashes only in memory. Restarting a node that has stopped is the first thing that an operator tries, and the node that was ahead then no longer knew of the fork. So a checkpoint now has the
hashes of the last 1,024 epochs, which adds up to 13 KB to it and changes its format. The test is `a_fork_is_found_again_after_the_node_that_is_ahead_has_been_restarted`, with the mutant `map-fork-restart`.

**Epochs that a node has never had.** A node had no hashes of the epochs that it leapt over, or that came before it joined. A peer that was behind by such an epoch was not checked, and took the newer map.
Now a whole map comes with the hashes that its taker leaps over, in the same letter. A node that still lacks one of the last 1,024, as a newcomer does, asks a peer in each round of gossip. It takes a list only if the list ends
in a map that it has had itself, and journals the result. The tests are `a_fork_is_found_by_a_node_that_has_leapt_over_its_epoch` and the two after it, with the mutants `map-fork-leap` and `map-fork-joined`.
This adds two messages and one kind of fact, in wire version 7 and folder format 6. A whole map takes about 12 more bytes for each epoch that it leaps, up to 200 KB.

**What was left.** A peer was not checked if it was over 16,384 epochs behind, or over 1,024 once the node that was ahead had restarted, or if it wrote to a newcomer before that had had its answer.
[A later fix](map-without-its-past.md) closed the last, and raised both limits to 65,535.
