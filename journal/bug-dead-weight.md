# A node's own old data kept out its refill

**How it showed.** In three ways, each with a script in `testing/reproductions/no-room`. A straggler's disk was full of rows that had since been deleted, and the copy that would replace them did
not fit beside them. A disk that was set aside, or the tables that were kept after a bad manifest, left no room for the refill on a disk that was under half full. With no other node to go to, the range stayed a replica short for good.

**The cause.** A copy is staged beside the old rows, and nothing but an operator deleted the other two.

**The fix** is rule R17 of [the protocol](../docs/protocol.md), in `member/room.rs`. All three may be what a range needs after one more fault: stale rows can patch another replica's holes, and a disk that was set aside can come back.
So they go only when the node is short of room, and a majority that does not count this node has just said that it has the range in full, keeps up with it, and has reached all that this node had.

- A replica that drops its rows journals that, and is then like one that has missed a generation. It keeps its promises and votes on. It ends the copies that it was giving.
- Old files are not sorted by range, so they wait for every range whose rows the node lacks, and every range that a former member of its name still holds.
- The other replicas speak only for this cluster. A disk that was set aside before the cluster was founded anew may be the only copy of the old one. So each disk now has a file `MEMBER`, and one that names another node or cluster, or nothing, is never deleted for room.

**The tests** are in `testing/sim/tests/schedules/dead_weight.rs`, with the mutants `R17-…`, the storms of `testing/sim/tests/tight_disks.rs`, and `only_the_disks_that_this_node_had_in_this_cluster_are_given_up` in `crates/node`.

**What was rejected.** The replicas' word that they are fit (R16) is not enough: a replica that is far behind is fit. That a source has agreed to give the copy shows only one holder.

**What it cost.** There are two new messages, a new fact in the journal, and the file `MEMBER`. A replica that has dropped its rows can patch nobody until its copy has come, and that includes one that had lost only a few rows.
It drops them even if the copy then still does not fit. Damaged files may be gone before an operator has studied them. With three replicas, a node that is short of room is not refilled while either of the others is down or damaged.
