# A removed node could make a starting node hold a gigabyte

Status: fixed.

**How it showed.** A removed node sent one frame of 1 GiB to a node with an empty disk. The frame was [not decoded](small-frame-aborts.md), but the
node's memory rose from 51 to 1,073 MiB, where the budget of its port for peers is 384 MiB. A member that is reading its disk at a start treats frames in the same way.

**Cause.** A known peer's frame is charged 256 MiB at most, so that the largest can arrive. Every node's certificate counted as known, also while there was no map to judge it by.

**Fix.** A frame from a peer who is not heard is charged in full, as a stranger's is, so the connection is closed when it claims more than the budget.

**Test.** `a_removed_node_cannot_make_a_newcomer_hold_a_frame_beyond_its_budget` in `crates/tessera/tests/commands/revocation.rs`.

**Fixes that failed.** None.

**Cost.** None, since such a frame would have been dropped.
