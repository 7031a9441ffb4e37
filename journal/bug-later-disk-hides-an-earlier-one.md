# A disk that was no longer needed hid one that was

**How it showed.** On real processes, the disk of n1 was given up, and so was its second disk, when all ranges but one had passed to that. Those ranges passed on to a third disk. Then n2 died.
The last range needed the first disk, which was still in `set-aside/`. But the alarm gave no label for it, so no command took it back, and the range did not answer. No data was lost.

**Cause.** A node learned only at its start which disk it could take back, and that is the latest one. When the map showed that this one could never come back, the node offered none until it was restarted.

**Fix.** With each new map, the node looks for the latest disk that can still come back, and offers that in the place of one that cannot. It costs one look at the folder for each map, and only while a disk is set aside.

**What remains.** One disk is offered at a time. While the later one still holds a range, the earlier one is not offered.

**Test.** `the_earlier_of_two_disks_that_were_given_up_is_offered_once_the_later_is_spent`, on real processes.
