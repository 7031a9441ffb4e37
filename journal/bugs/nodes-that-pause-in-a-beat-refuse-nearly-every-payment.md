# Nodes that pause in a beat refuse nearly every payment

Status: fixed.

**Found by** an independent, model-run test of known bugs and leads. `9552655c` has it too.

**How it showed.** With regular pauses of 100 ms, as under a tight CPU quota, 85 to 99% of the transfers were refused.

**Cause.** After a pause, a node begins no attempt until its peers have echoed a new probe, since their packets may have
piled up. The echo came after the next pause, which had asked for a newer one.

**Fix.** A client's call needs only the echo of a probe that left since it began to wait, and its 250 ms of patience
begin again after a pause. A recovery had the same test, and now needs an echo since it fell due. A change of the map
still waits for the newest echo, on which [another fix](paused-node-gives-up-a-disk.md) relies. All 600 transfers of
the script now commit.

**Cost.** A call that was already waiting when a long pause began may begin before the pile is read. At a node that
keeps pausing, a call may wait for its whole 5 s before it is refused.

**Test.** The script of this name, and `nodes_that_pause_in_a_beat_still_commit` in `schedules/hold_ups.rs`.
