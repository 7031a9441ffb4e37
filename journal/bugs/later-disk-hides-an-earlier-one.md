# A later disk hid an earlier one that was needed

Status: fixed.

**How it showed.** On real processes, the disk of n1 was given up, and so was its second disk, when all ranges but one had passed to that. Those ranges passed on to a third disk. Then n2 died.
The last range needed the first disk, which was still in `set-aside/`. But the alarm gave no label for it, so no command took it back, and the range did not answer. No data was lost.

**Cause.** A node learned only at its start which disk it could take back, and that is the latest one. When the map showed that this one could never come back, the node offered none until it was restarted.

**A fix that fell short.** With each new map, the node looked for the latest disk that could still come back. But while the second disk still held a range, it hid the first.
The alarm then gave the label of the second disk, which the node refused since no range needed that one. So the range stayed down until the second disk's ranges had been copied.

**Fix.** A member knows all the disks that it can take back. It offers the oldest that a range needs, so each gets its turn as they are exchanged, and it obeys the label of any that is needed.
Of several disks of one member only the latest counts. A candidate offers its latest disk, which offers the others once it runs.

**Cost.** A member also watches the peers of its earlier disks' ranges. No format or message has changed.

**Tests.** `the_earlier_of_two_disks_that_were_given_up_is_offered_once_the_later_is_spent` and `the_earlier_of_two_disks_is_offered_while_the_later_still_holds_a_range`, on real processes. The simulator keeps only one such disk for each machine.
