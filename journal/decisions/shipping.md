# Shipping to an archive, and the commands around it

Status: current.

## The problem

The archive's library had no user. The protocol says which slices a node ships, and reads rows for a base. That leaves the threads, when to write a base,
how a command learns that a time can be restored, and keeping all of it away from the journal's syncs.

## Decisions

The options in the last column were rejected by arithmetic or by reading, and not built.

| decision | why | instead of |
|---|---|---|
| The threads are detached, behind a link that can be cut | A request to a dead mount never returns. A test puts a pipe in the place of `ARCHIVE`, and the cluster still takes another archive and stops | The store's scoped workers, for which a shutdown waits |
| Objects are built in memory, and a part has 32 MiB | Shipping then writes nothing to the node's disk, and needs no budget for that | Parts of 256 MiB in temporary files, which would be written and freed beside the journal |
| A node joins its own small objects from the archive, by copying their blocks | The log is trimmed after one shipping, and nothing is decoded. Objects of a megabyte stay as they are | Shipping everything twice from the log; or joining in `prune`, which leaves a day of small objects |
| The node deletes the small ones a period later | An hour of them would cost an export 11 minutes at 600 nodes | Leaving that to the operator. Keys that may not delete still work, and `prune` then does it |
| A range's shipper looks in the archive for its base | There is no manifest that could be wrong, and a restart of all nodes takes no new base | Keeping bases in the map or the journal |
| All of a node's slices are weighed against all of its bases | An object stays while any of its ranges needs it | Weighing each range alone. An idle range would then never get a new base, and would keep its neighbours' slices for ever |
| `backup now` goes by the holders' reports | It needs no keys, and its cost goes by the nodes | Reading the archive, which takes every head since the last base |
| `--base` asks another holder than last time, and after a gap two write one | `verify` then compares two replicas, and `prune` can pass the gap | Always the shipper |
| A node of `tessera dev` accepts any URL by the map's `development` setting | Its command line stays one that the previous release can run | A flag `--archives any`, which was written first |
| A node lists the settings' notes every ten seconds, and whenever its spans change | A deceived node steps in for its peers, which changes its spans | A listing before each object, which doubles the requests |
| An import's cluster id is a hash of its rows | Running it again is harmless, and other rows are refused there | A random id |

## Mistakes

- **No second base was ever written unasked.** A node looks in the archive before it writes one. It found its own, and counted the slices since from zero. Reading showed that.
  No test could reach the 512 MiB that it took, so that bound now goes by the copy rate, and a test does.
- **A node and `prune` could have deleted each other's copy.** `prune_repeats` ranked objects by their longest slice, in which a joined object can tie with its sources.
  It could keep the sources, which the node then deletes. It now ranks by the sum as well. Reading showed this before joining first ran.
- **`status` showed too little lag after a restart.** A holder that knew of nothing archived gave the time since its start, and the least of the holders' lags was shown. A test found it.
- **An export took 410 to 460 MiB**, where the library's example took 80. The command has mimalloc, and each of about twenty threads touched huge pages of its own.
  On one archive, turning those off gave 163 MiB for 296, and purging at once gave 261. Only the first is kept.
- A test expected `s3s-fs` to refuse a put to a bucket that does not exist. It makes the bucket.

## Figures

All are from three cores of a host whose load was 50 to 70, with the nodes, the load and the readers on them. [The manual](operating-in-detail.md#figures) has the main ones.
The CPU for a transfer rose by 4 to 10% at 4,000 a second. At 10,000 it was 256, 256 and 260 µs against one run of 233. The p99 was higher in two of three runs and the median
in all three (72, 46 and 45 ms against 29, 35 and 40), but the cores were full and also ran the feed, so that says little about a quiet machine. The feed's lag at p99 was 2.2 to 2.4 s,
and 2.9 to 3.2 s in longer runs that overloaded the cores, or shared them with an unoptimised `s3s-fs`.

The folder was taken away for 300 s at 1,500 transfers a second. No transfer failed, there was no gap, and the feed had caught up when the run ended 20 s later.

**The thread that builds slices** took 2.6, 2.0 and 2.5 s for 220,000 transfers. The guess was compression, which had 5 to 7% of that. Zeroing fresh pages had 32 to 41%, and moving
growing vectors 8%. With the writes in two buffers that are used again, it took 1.8, 1.7 and 2.0 s in alternate runs, which is 8 µs a transfer. Fresh pages still have 14 to 31%,
probably for the log's frames and the object's body. A base of 74 MB took 0.9 CPU-seconds.

## What is open

- Nothing ran at 100,000 transfers a second, or against a distant bucket. There, 8 µs for the slice and 2.5 for the log will be a larger share.
- An export's memory is bounded by design, but still rose from 113 to 199 MiB with twenty times the slices, and that of `verify` from 43 to 119. The allocator is suspected.
- A node that begins to ship a range reads parts' heads from the newest back until it has found that range's. At 12 TB that is up to 400,000 of them.
- `backup now` believes the nodes, and does not see that objects were deleted. `verify` does.
- A deceived node can ship its own spans for ten seconds after a removal is archived. Readers stop where its slices differ from others.
- Bases that come by weight are all written by the shipper, so a wrong row that it has had since the first is not compared with another replica. After a gap that no running holder saw,
  `prune` waits for a move or for `backup now --base`.
- `verify` and `prune` cannot resume, and an import that is run again uploads everything again.
