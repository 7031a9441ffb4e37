# A copy replaces the rows in one step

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
