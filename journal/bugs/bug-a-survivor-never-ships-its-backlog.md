# A survivor never ships its backlog once the system range is lost

Status: open.

**Found by** an independent, model-run test of the archive, on real processes.

**How it showed.** The archive was away while 100 transactions committed. Two of three nodes were then lost for good, and the archive returned.
After 25 s it had none of the 200 rows that the survivor had. At version 10, and with release 0.10.0, it had all of them.

**Cause.** From version 11, [a last copy is shipped only once a majority has answered](../decisions/two-logs-for-each-slice.md#the-last-copy), or the map calls its range lost.
Without the system range the map cannot change. With it, `range recover` ships such a backlog whole, both from a survivor and from a former holder.

**Fixes that were weighed.** None was built. A survivor cannot tell dead peers from a partition, in which its log may be false and theirs right.

| option | verdict |
|---|---|
| Ship after a long silence of the majority. | A node that is cut off could again ship a false slice, however long the wait. That trades a wrong answer for a loss. |
| Set the backlog aside as doubted. | It is safe. But `backup doubted --accept` fills only gaps, and these times lie after the archive's last slices. |
| Compare slices while the archive is away, and remember which are borne out. | It is safe, needs no operator, and would lose only the last tick. It needs orders that go on through the log while uploads fail or hang. This is the one to try. |

**Test.** [The script](../../testing/reproductions/backups/a-survivor-never-ships-its-backlog-once-the-system-range-is-lost.py) is an expected failure.
