# An impossible copy or map ended its receiver

Status: fixed.

**Who found it.** A model-run reading of [what a peer can send](impossible-letters.md), which left a test that was expected to fail.

**How it showed.** Only with forged messages. A chunk whose rows were out of order could not be staged, and the node took that for a failed disk. Rows of another range were noticed only by the install, which the journal had by then.
A map with a hole between two ranges, or a replica that is no member, panicked wherever it was first used.

**Cause.** Copies and maps were checked for their form, and all later code took their sense for granted.

**Fix.** The store checks each row as it stages it: its checksum, its family and its order (`Draft::admit`). Before a copy is sealed, its keys are compared with the range's.
A copy that fails is logged and given up, and another source is preferred.

A peer's map or delta is checked before it is adopted (`crates/map/src/possible.rs`). The ranges must tile the keys, their generations must fit their steps, their holders must be members, and the counters must have room. One that fails counts as lost.
A map that a node has stored is not checked again, so every folder still opens.

**A fix that failed.** A first draft also decoded outcomes in that step, to spare the node's own pass over each chunk. But the store keeps whatever bytes it is given, and four of its tests failed.

**Cost.** Each staged key is compared and copied once more. A whole map is checked in time proportional to its size, and a delta to what it touches. None of this was measured. No format changed.

**Tests.** `rows_that_are_out_of_order_are_found` is no longer expected to fail, and has two neighbours in `copy/chunk.rs`. `schedules/impossible.rs` has `a_copy_with_a_write_of_another_range_is_given_up` and `an_impossible_map_is_not_adopted`.
`a_spoilt_map_or_delta_is_refused_or_harmless` changes random bytes, and plans with whatever passes. Against false refusals, the tests of placement put their deltas through the check, and a seed fails if any copy is refused. No lying peer was played on real processes.

**What is left.** A lie that keeps the rules passes. An impossible delta that a member has committed to the system range is adopted by nobody, so the nodes go on serving, but the map can change no more.
