# The archive's library

Status: current.

## The problem

There was no backup, no consistent export and no change feed. All three can rest on one thing: nodes ship their writes (*slices*) and rows (*parts* of a base)
to a folder or a bucket, and everything else only reads that. `crates/archive` is that format and its readers. [shipping.md](shipping.md) says how nodes and commands use it.
It is meant for 600 nodes that each ship an object a second, which is 2 million objects an hour, and for bases of 12 TB, which is 47,000 parts.

## Decisions

The options in the last column were rejected by arithmetic, and not built.

| decision | why | instead of |
|---|---|---|
| No slice crosses the end of a *period* (five minutes), and each period is a folder | Readers hold one period's heads at a time. Names sort by their end, so a follower lists one folder from its cursor on | One listing by end time. Any later object could then reach back to the cursor, and a week has 3 million |
| A part covers a range of *cells*, either values or outcomes | The outcomes of one busy home key can outgrow any part | A span of keys |
| The name has the head's hash and length, the head the tables' checksums, and a table its blocks' | One request reads a head, and any block is checked alone | Tables in the head: 10 GB for a base |
| A slice's digest is the *sum* of its writes' hashes | 300 short slices are compared with a long one from heads alone. Only pieces that a split or a reader's bounds cut are read | Reading everything twice |
| Readers compare every slice that overlaps what they read | The long slice may be the false one | Passing over short slices where long ones tile |
| A cut sorts the slices' writes in temporary files, and streams the base past them | Its memory is fixed | A map of the newest writes |
| `plan` stores what each span's cut reads | Founders list nothing | 600 founders that each read every head |
| `prune` derives the bases itself, and stops at any difference | A wrong base's successor from the same replica *does* follow from it | A stored mark from `verify`, or checking only the newest |
| After a gap, `prune` needs parts of two nodes that agree | Nothing can be derived across a gap | Trusting the first base |
| LZ4 and XXH3 | Both are in the build already. The hashes find damage, and are no defence against someone who can write to the bucket | Zstandard, which is one more C library |
| Calls block, with two threads for requests behind them | The store's work is on plain threads, and decoding is bound by the processor | An asynchronous interface |
| Without keys, opening fails before any request, unless `uses_machine_role` is set | `object_store` would ask the cloud's metadata address | Its default |
| Errors keep only the code of a server's answer | The answer can quote the request, token included, in hexadecimal | Only searching it for the secrets |
| The tests' server is `s3s-fs` | `cargo install` is all it needs (4.5 CPU-minutes, once) | SeaweedFS, which needs a conda client |

Two mistakes were found on the way. A cut looked for gaps before it compared slices, and so called a false slice with another mark a resumption; a test showed that.
And `prune` could delete the last whole cut, when one range's slices had stopped and the others had newer bases; reading showed that. It now never passes the newest restorable time.

The four tests of random histories passed 150 seeds each. Eight rules were then broken one at a time, among them the comparison of slices,
the cursor's version and the second writer after a gap, and a test failed for each.

## Figures

They come from `examples/archive_speed.rs`, in single runs on four cores of a host whose load was above 100. The same run varied by up to a factor of two.
A megabyte is one of keys, ids, values and versions, which take about half that when stored. The small archive has four ranges, a base of 122 MB, and 95 MB of slices;
the large one has ten times both. The S3 server shared the four cores.

| MB/s, and peak MB | folder, small | folder, large | S3, small | S3, large |
|---|--:|--:|--:|--:|
| write a base | 135, 22 | 147, 31 | 82, 25 | 88, 35 |
| write slices of 0.8 MB, one after another | 47, 8 | 56, 8 | 65, 10 | 61, 11 |
| cut of a base alone | 407, 38 | 552, 46 | 184, 37 | 116, 44 |
| cut with all the slices | 102, 83 | 112, 77 | 77, 83 | 70, 84 |
| feed | 240, 23 | 214, 27 | 128, 31 | 115, 36 |
| verify, in stored bytes | 334, 24 | 423, 30 | 66, 49 | 60, 55 |

On S3, writing and the full cut miss 100 MB/s here. The example builds an object and then uploads it; a node should upload one while it builds the next.
`verify` made 44 and 37 MB/s there with requests of 512 KiB, which its figures for a folder also had. It now asks for 2 MiB.

**The slowest reader was the cut.** With 600 ranges and 150,000 transfers a second for 30 s, it reads 1,426 MB of slices and gives 1,044 MB. These runs alternated with the first design.

| sorting | seconds | CPU seconds | peak MB |
|---|--:|--:|--:|
| whole structs, on the caller's thread | 22.4, 22.7, 22.4 | 23 to 24 | 67 to 83 |
| the same on two more threads, with three times the memory | 15.9, 17.6, 16.7 | 24 to 28 | 126 |
| bytes, seven at a time as integers, on those threads (kept) | 13.4, 11.8, 28.8 against 23.1, 24.8, 41.4 | 21, 21, 37 against 28, 29, 43 | 95 |

The guess was that threads would be enough. They were not, since much of the time went into building, moving and comparing the structs, also on the caller's thread.
With four ranges the gain did not show above the host's noise: the first design had made 98 and 116 MB/s earlier. The final merge is still on one thread.

**Memory goes by the number of ranges and by one period's objects.** These runs had 600 ranges, and came before the change above. The feed made 279 MB/s in 126 MB,
which is six times the rate of those transfers, and took 248 MB over long slices; it now fetches half as far ahead there. A full period of 180,000 objects took 145 to 173 MB, and 4 to 6 s for its heads in a folder.

The crate adds `extra_traits` to the target's `libc`, which the build script of `librocksdb-sys` does not depend on. RocksDB is still compiled once.

## A mount that goes during a write

On a crowded machine, the test that takes the feed's folder away gave up waiting after it had put the folder back. The first guess was that
[resting on crowded cores](yielding-cores.md) had starved the shipping. But `backup now` had returned, so the nodes had caught up.

A writer looked for `ARCHIVE` and then stored its object. If the folder went between the two, it was made anew, and the object counted as archived
although the returning mount hid it. That left a lasting gap. Waiting for a core only widens the window.
To reproduce it, the folder of three nodes with a tick of 100 ms was renamed for 2 ms at a time, and for a second whenever something appeared in its place.
Objects landed there in 3 of 299 outages before the resting was built, and in 3 of 106 with it. Both times `backup now` named a time that `export` refused, and the feed waited at the gap.

A writer now looks for `ARCHIVE` again afterwards, and then for its object, since the mount may be back by then. That costs two more lookups for each object in a folder, and nothing in a bucket.
Writing through an open handle of the folder would need no check, but the library that stores objects takes only paths.

## What is open

- Nothing ran against a distant bucket or over a finished TLS handshake. At 20 ms a request, 64 at once read 3,200 heads a second. A follower needs 1,200 requests a second,
  but an hour of short slices would cost a cut 11 minutes. So nodes join theirs a period or two behind.
- `windows`, `verify` and `prune` read every head, and the last two cannot resume. A cut holds the heads of all parts, and `plan` all pieces that it names, at some hundreds of bytes each.
- The feed tells lost slices from late ones only [once later ones exist](../bugs/the-feed-waits-for-ever-at-a-gap.md).
- A cluster of one node never prunes across a gap. Notes, and what a killed upload leaves, are never deleted.
- If `ARCHIVE` is lost, `create` with the same cluster and period writes the same bytes again. `backup start` does that.
