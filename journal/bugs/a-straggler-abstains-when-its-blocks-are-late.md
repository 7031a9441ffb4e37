# A straggler abstained when its blocks were late

Status: fixed.

An independent, model-run check found this in `ec2cf762`, on real processes. One replica had a wrong row, the second was replaying, and the third died. A payment that was covered was declined. It could as well have been an overdraft.

## Cause

W7 waits for a replica that is replaying. But a replica counted as replaying only for a second after its last block, and then abstained, so that the survivor was believed alone.
A second failure is just what makes blocks late: it may take their source, and the survivor's disk and thread are busy. A node with many ranges also asks for only 16 to 64 blocks at once. So a timer decided an answer.

## Fix

A replica that is behind, and has its rows, is waited for until it is known to need a copy. That is so once it takes one, once every fellow that is up has said that it lacks the next block, or once its blocks fill the node's memory.

- **It is safe,** since the replica now abstains in some of the states in which it did, and in no other. The second after a block still counts, but can only lengthen the wait.
- **The wait ends,** since a fellow that is up answers each request with a block or a refusal, and lost requests are repeated. A replica without room for blocks, or one that is cut off, is stranded, and abstains as before.

| option | why not |
|---|---|
| A longer timer | A backlog's disk can be slow for any time. |
| A flag that is set when the replay gives up | It also gives up while all fellows merely seem down. A decision that came with the first packet after such a blip would meet the stale flag. So the answer is worked out when it is needed, and takes a refusal by a fellow that is up. |
| Abstaining only while a copy is under way | A node takes four at once, and its other ranges would answer nothing until their turns. |

## Cost

A range with a dead replica now stands still for all of a replay over a narrow link, or from a stalled disk, where it used to go on after a second. [That stall](../decisions/a-second-failure.md) is what the documents have always said.

## What is left

A survivor that restarts may lose its backlog. The straggler then needs a copy and abstains, which is the first limit of promise 12.

## Tests

`a_straggler_whose_blocks_are_late_is_waited_for`, `no_wrong_row_is_read_beside_a_straggler_that_gets_no_answer` and `a_straggler_whose_copy_waits_for_its_turn_abstains`, with the mutants `W7-late-blocks` and `W7-no-blocks`.
The first passed without the fix as it was first written. Holding a block had held all later packets on its link, and the coordinator still took the straggler for dead, so no replica was asked at all. It now asserts that the payment is in doubt.

Eight scripts were restaged, with the same assertions, and a reviewer who had not written the change agreed.

- Five kept a refill slow by losing every request for a block or a copy, for ever. They then expected an answer beside a straggler, which only the timer gave. They now lose only the requests for copies. They are the users of `asks_for_a_copy` in `disowning.rs`, `rejoin_rights.rs` and `two_folders.rs`.
- Three need a replica that abstains, and got one by the timer: the two that show the limit of a lone witness, and `a_sound_replica_is_waited_for_although_the_third_abstains`. Theirs now needs a copy.

A script can also go on passing while it no longer stages its trap. So a probe listed the 17 in which the new condition ever differs from the old, and the mutants that name those, or the eight, were run again.
