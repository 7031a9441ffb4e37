# A node's own old data kept out its refill

Status: fixed.

**How it showed.** In three ways, each with a script in `testing/reproductions/no-room`. A straggler's disk was full of rows that had since been deleted, and the copy that would replace them did
not fit beside them. A disk that was set aside, or the tables that were kept after a bad manifest, left no room for the refill on a disk that was under half full. With no other node to go to, the range stayed a replica short for good.

**The cause.** A copy is staged beside the old rows, and nothing but an operator deleted the other two.

**The fix** is rule R17 of [the protocol](../../docs/internals/protocol.md), in `member/room.rs`. All three may be what a range needs after one more fault: stale rows can patch another replica's holes, and a disk that was set aside can come back.
So they go only when the node is short of room, and a majority that does not count this node has just said that it has the range in full, keeps up with it, and has reached all that this node had.

- A replica that drops its rows journals that, and is then like one that has missed a generation. It keeps its promises and votes on. It ends the copies that it was giving.
- Old files are not sorted by range, so they wait for every range whose rows the node lacks, and every range that a former member of its name still holds.
- The other replicas speak only for this cluster. A disk that was set aside before the cluster was founded anew may be the only copy of the old one. So each disk now has a file `MEMBER`, and one that names another node or cluster, or nothing, is never deleted for room.

**The tests** are in `testing/sim/tests/schedules/dead_weight.rs`, with the mutants `R17-…`, the storms of `testing/sim/tests/tight_disks.rs`, and `only_the_disks_that_this_node_had_in_this_cluster_are_given_up` in `crates/node`.

**What was rejected.** The replicas' word that they are fit (R16) is not enough: a replica that is far behind is fit. That a source has agreed to give the copy shows only one holder.

**What it cost.** There are two new messages, a new fact in the journal, and the file `MEMBER`. A replica that has dropped its rows can patch nobody until its copy has come, and that includes one that had lost only a few rows.
A straggler drops them even if the copy then still does not fit, since the room may serve the node's other ranges. Damaged files may be gone before an operator has studied them. With three replicas, a node that is short of room is not refilled while either of the others is down or damaged.

## What a second reader found

**The fix could lose rows that would have been kept without it.** A replica with one small hole, on a disk with no room for a copy, dropped all its rows although the copy could not fit in their place either.
It then stayed empty. After the death of a second replica and a bad block on the third, those rows were gone, where the two damaged replicas used to fill each other's holes.
A replica with holes now measures its rows, and drops them only if that frees what the copy lacks. The tests are `rows_with_a_hole_stay…` and `rows_with_a_hole_make_way…`, with the mutants `R17-in-vain` and `R17-hole-stays`.
The cost is that such a replica stays damaged until it has room or is replaced, even where the rows of several would together have made room for one copy.

The comparison of floors had no test, and now has `a_replica_that_does_not_know_that_it_is_behind_counts_as_no_holder`. The storms of `tight_disks.rs` passed 2,500 seeds, with 1,547 drops, before the change above.
These were only read, and no fault was found. Two replicas cannot drop their rows on each other's word, since only a current one answers and only one that is not current drops. A disk's note goes before its files, and its label last,
so a crash leaves nothing that `tessera node trust` would offer. A load that meets the cleared rows is voided by the install, and nothing executes before that.
