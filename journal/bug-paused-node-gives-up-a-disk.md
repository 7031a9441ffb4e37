# A paused node gave up a disk that a majority needed

**How it showed.** A node was asked to give up one replica's disk, heard that the other two were fit, and was paused. One of those died. Half a minute later the node woke and made the change, and the range never served again.
`testing/reproductions/lost-rows/a-paused-node-gives-up-a-disk-that-a-majority-needs.py` plays it.

**Cause.** A change's deadline was looked at only after it had been drafted and sent once, and the replicas' answers had no age.

**Fix.** A change that is past its deadline is never drafted. One that was drafted, and waits for the coordinator's admission, needs no rule of its own: a node that wakes takes its peers' letters for piled up,
and then refuses every call that has waited long.

**Tests.** The two scripts that end in `is_not_made_after_a_pause`, with the mutants `R16-old-wish` and `R16-old-call`. It costs nothing.

**What is left.** A replica can still die just after its answer, or while the change is being decided. That needs [a disk that was given up to count again](bug-wrong-folder-and-one-dead-disk.md).
