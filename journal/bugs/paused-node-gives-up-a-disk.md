# A paused node gave up a disk that a majority needed

Status: fixed.

**How it showed.** A node was asked to give up one replica's disk, heard that the other two were fit, and was paused. One of those died. Half a minute later the node woke and made the change, and the range never served again.
`testing/reproductions/lost-rows/a-paused-node-gives-up-a-disk-that-a-majority-needs.py` plays it.

**Cause.** A change's deadline was looked at only after it had been drafted and sent once, and the replicas' answers had no age.

**Fix.** A change that is past its deadline is never drafted. One that was drafted, and waits for the coordinator's admission, needs no rule of its own: a node that wakes takes its peers' letters for piled up,
and then refuses every call that has waited long.

**Tests.** The two scripts that end in `is_not_made_after_a_pause`, with the mutants `R16-old-wish` and `R16-old-call`. It costs nothing.

**A change that is delayed on its way.** The deadline bounds only when a change is sent, and one that has been sent is made however long it is delayed. No deadline can close that, since a change that is made at once, just before the second disk dies, ends the same.
So [a disk that was given up can now come back](wrong-folder-and-one-dead-disk.md), and `a_change_that_is_delayed_on_its_way_gives_up_no_disk_that_has_become_needed` shows that. It takes `tessera node trust NAME --set-aside LABEL`, since the disk may have been condemned for wrong rows.
