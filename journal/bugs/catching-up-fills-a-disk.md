# A node that caught up filled its disk for good

Status: fixed.

**How it showed.** A node came back to a backlog that was larger than its disk, and replayed it until it was `exhausted`. It then read no letters, so the deletes that would have freed it never came.
Two such nodes ended the range that they shared (`testing/reproductions/no-room/catching-up-fills-a-disk-for-good.sh`).

**The cause.** A copy asked for room, but a replay did not.

**The fix** is in `replica/catch_up/blocks.rs`. A replica neither asks for a block nor replays one while its disk is [tight](one-full-disk-has-a-veto.md), and goes on when there is room. The deletes lie at the far end of the backlog, though.
So after 5 s it turns to a copy. If that finds no room either, it asks the autopilot to replace it, and [gives up its stale rows](dead-weight.md) once a majority elsewhere holds them. In the reproduction that frees the disk, and the node copies the range when the deletes have made it fit.

**The tests** are `a_replica_replays_no_backlog_into_a_tight_disk` and `a_replica_that_stays_without_room_for_the_backlog_turns_to_a_copy`, with the mutants `room-blocks` and `room-copy`.

**What it cost.** Such a replica stays behind, and may need a whole copy where the rest of the backlog would have been less. A replay that cannot end still takes half of the reserve first, and meanwhile the node counts towards no majority for growth.
