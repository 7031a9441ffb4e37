# A full disk ended a node that was setting its disk aside

Status: fixed.

**How it showed.** In round 17 of `tessera-harness run --time 1h --seed 472086088`, a node was found to be old just as its disk became full.
It ended with code 74, "while setting damaged data aside", which breaks promise 9.

**Cause.** Only a failure inside a life was asked whether it was for lack of room. Setting a disk aside and taking one back come between two lives, and claiming
the folder comes before the first. `EDQUOT` was not recognised anywhere.

**The fix.** `Process::waits_out` is the rule for every failed write: with `ENOSPC` or `EDQUOT` the node pauses for a second and tries again, until it is asked to stop.

- A life begins again, as after a crash. That covers making a disk, `USED`, the anchor, founding, joining, the checkpoint at a start, and repairs.
- A change of disks goes on at the step that failed, since its reason is only in memory and a rename cannot be repeated. If the disk to take back
  is deleted meanwhile to make room, the present one stays. A stop leaves the folder as a crash would.
- `tessera serve` likewise repeats the claim of a new folder. It answers on no port until then.
- An operator's word to take a disk back outlasts a life that had no room for its first batch.
- A repair that fails deletes its unfinished copy of a table, which would have kept the disk full.

Pruning, `MEMBER` and the removal of a spent note never ended a node. Lost rows that there is no room to rebuild are still tried again only at the next start.

**A stop during the wait** forgets why the disk had to go, and its anchor is gone by then. The next start is that of a node which has not yet met its witness, and
has no anchor: its disk is never whole, and any doubt that the anchor had raised is in the journal, since an anchor that raised one is removed only after the boot is synced.
A map that condemns the disk is not journaled, and so is heard anew. `an_old_disk_still_waits_after_a_stop…` in `folders.rs` shows it for a disk that was set back in place.

**Cost.** Each start syncs the data folder once more.

**Tests.** The three with `no_room` in their names in `crates/tessera/tests/commands/full_disks.rs`. One of them fails each call once, from the making of a folder to the
taking back of a disk. Also `the_present_disk_stays…` in `node`, and `a_draft_that_does_not_fit…` in `store`.
Both of those were seen to fail with their part of the fix undone: the first when the disk to take back is renamed without a look at whether it is still there, and the second when the draft is not deleted.
