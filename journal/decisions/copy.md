# A copy replaces the rows in one step

Status: current.

**Problem.** A range of 20 GB must be copied while it is written to, to a newcomer or to a replica that has
fallen too far behind. The second already holds rows that count towards a majority.

**Options**, weighed on paper.

1. *Overwrite in place, marked dirty until done.* Simple, but for minutes the taker has no usable rows. We found a
   schedule in which two replicas both copy from the third, which is then the only one with an acknowledged write.
2. *Merge row by row, the later version winning.* Deletes need tombstones, and a crash half-way leaves rows from the
   replica's own future, on which it cannot evaluate anything.
3. *Stage beside the store, and switch with one journal entry* (chosen). The old rows stay good until the new are
   durable. The source must have applied everything that the taker has, which it checks before it starts. It takes
   disk space for both for a while.

**No snapshot and no cursor.** A snapshot would pin the source's files for minutes. Sending only the writes behind
the cursor needs the cursor and the store to agree on time. Instead chunks are read whenever, *every* write since the
start goes into a tail, and the tail wins. That sends about twice the tail that is needed: 2.5 MB/s at 5,000 writes a
second, beside 200 MB/s of rows. The copy ends at the instant the last chunk is read, so there is no loop that could
fail to converge. What comes after is the ordinary lag of a replica.

**Splits and merges.** If a range were cut when its split begins, every floor, stream and queue would have to go by key.
Instead it is cut when the split is retired, and joined when a merge begins. All open generations over a key then belong
to one replica on each node, and changing shape is moving records from one table to another.

## Slowing writers

This was later removed: see [no-brake.md](no-brake.md).

**Problem.** With a link of 5 MB/s and 10 MB/s offered, the move took 67 s and outlasted its load, and writers stalled for
2.6 s at a time. Coordinators held all writes while the tail was over its limit, and each release let in seconds' worth.

1. *A rate for each coordinator.* Not built: clients prefer one coordinator, so the rate must be divided by a demand that
   the source cannot see.
2. *A share of the writes* (chosen). All coordinators let in the same share by lot, and refuse the rest at once. What arrives,
   divided by the share, is the demand. The move took 45 s, with a stall of 69 ms.

A write costs the link one and a half times its size. So writers that want under two thirds of the link lose least with all
that the tail carries, a quarter, and others lose least if the copy ends soon. They get a sixteenth.

**A straggler** is helped by the same brake, but late: only when it has lost three eighths of the room that it had in the
backlog, and only in a range that itself fills the backlog. A node that returns and gains ground slows nobody. The brake
alone failed. The straggler replayed 256 MB at a gulp, its sync then took ten seconds, it seemed dead, and it fell off the
backlog. So it replays only while under 16 MB wait for its disk, and leaves the voting to the others meanwhile. The price
is that one slow disk can hold a busy range to its own pace, down to a sixteenth; drain such a node.

**Room.** Each staged piece reports the free space, less a reserve of a twentieth of the disk, at most 2 GiB. The taker
needs the rest of the copy and a quarter of its size. Otherwise it discards the copy, says how much is lacking, and tries
again in five seconds. Turning the move back would only have the planner choose the same node again.

## Quick moves beside a far node

With one node 300 ms late, 37 of 75 moves ended in time. A trace of each step showed:

| what was slow | now |
|---|---|
| The joint step took 590 ms even without that node: the newcomer asked about inherited attempts only when they were overdue | it asks at once, and the step takes 110 ms |
| A newcomer counted as caught up only if no attempt was 40 ms old, which took up to the limit of 10 s | keeping pace with a quorum's floors is enough |
| The late node's own drafts of an epoch were refused as stale, or held up everyone's for 300 to 600 ms | it refers them to a replica of the system range |
| It was chosen as a source, and a newcomer waited for its recollection | near sources go first, and a quorum is enough |
| The benchmark dropped a move when no range was at rest | it makes up for a second's worth; 69 were started without this |

A step still waits for a late holder's report, since going on without it would cost that holder a copy.

## What grew while a node was frozen

Nothing that was kept for it. The journal was trimmed by the weight of its entries, but each sync takes a page, so under a
light load an 8 MiB interval took 134 MiB. Pages now count, and so do installed copies, whose files are kept until a
checkpoint. Memory looked like a leak of 7 kB an epoch, and was mostly huge pages under a small heap, which `--small` now refuses.
