# A lost write often raised no alarm

Status: fixed.

**How it showed.** After an old disk had lost a write, the range was meant to halt when the witness returned. It did not if the node had died, been drained, lost the range or restarted 33 times, or if the witness had lost power.
`tessera check` then said that all replicas agreed, or discarded the only right one. `testing/reproductions/old-disks/a-lost-write-raises-no-alarm.py` plays all six stories.

**Cause.** Only the node with the old disk can raise the halt, and only while it still has the replica and the boot in question.

**Fix.** The write is no longer lost, since [the old disk waits](old-disk-spends-money-twice.md). Halting stays as a second line for a disk that was trusted wrongly, and is still no guarantee there.

**Test.** The reproduction, and `with_strict_restarts_a_snapshot_waits_for_every_witness`. The cost is the anchor's.
