# A burst of writes dropped a parked log

Status: fixed.

`parked-writes-are-deleted-while-the-archive-catches-up.py` left a gap of 83 s when it ran on starved cores, with no node down.

**Cause.** A log parked only above half its budget, so it always had that half on its disk. The budget also shrinks with the disk's room. When the starvation ended, the writers made up their arrears at twice their rate. The journal and the store took more room, and the bucket took the files more slowly than they came. The log passed its limit by a few megabytes, and since it drops only its oldest end, that cost it all 1.4 GB that it had parked.

**Fix.** A log that has parked anything keeps only an eighth of its budget on the disk.

These runs had two cores, and 40 busy loops for 25 s around the moment when the stuck payments end. Six loops showed nothing.

| build | runs | with a gap | in which some log dropped writes |
|---|--:|--:|--:|
| before | 3 | 2 | 3 |
| reading parked files back gives way to parking | 3 | 2 | 3 |
| an eighth of the budget | 3 | 0 | 0 |

Two more runs of the last build came to no verdict, since the payments ended early.

**A wrong guess.** The catching up seemed to starve the parking, so the first fix had each read wait for it. That changed nothing, and was taken out.

**Cost.** Three eighths of a budget more are uploaded and read back, once for each time that a range is stuck for that long. Writers never wait, so an archive that stays slower than the writes still leaves a gap.

**Test.** `a_log_that_has_parked_outlasts_a_moment_in_which_its_disk_has_little_room`, in the change log's tests.
