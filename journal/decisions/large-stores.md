# A store that is much larger than its cache

Status: current.

**Problem.** Ten minutes at 150,000 transfers a second may write 5 kB for each, on three replicas together. The journal takes about 1.9 kB of that, and nobody had profiled a store whose balances do not fit its cache.

All figures are from four cores of a host whose load was 50 to 150. **Bytes can be trusted, and times only roughly.** The files always fitted the kernel's cache, so no figure here is of reads that reach a disk.

## Where the time goes

Three nodes took 15,000 Zipf transfers a second for 100 s. They had four million accounts, and 16 MiB each for the cache and the buffer, so about 7% of the balances were cached. The largest node stayed between 329 and 374 MiB.

| for one transfer on three replicas | µs, of 160 in all | bytes written |
|---|--:|--:|
| loads that miss | 23 to 33 | |
| compaction, over each 15 s | 1 to 39 | 0 to 4,622 |
| drains | about 11 | 1,390 |
| the writer | 7 | |
| the journal | 8 | 1,850 |

A miss costs about 10 µs on each replica. The largest parts are the index (11%), the filters (14%) and copying the block (8%), and the rest is flat.
On the way to 20 GB on a node, drains and compaction together took 69 µs against 29 for misses. So compaction is the largest cost, and the only one that grows.

## Level 0 gathers twice as much

Level 0 was compacted at 48 files or at 12 buffers of long keys. Without moves the size came first, at about 28 files. That size was tied to the buffer's, although what limits it is the disk, where as much again is set aside.
It now goes by the disk: a twentieth of it, as before, but up to 24 buffers. Disks under 64 GiB see no change, and those from 128 GiB on get all of it.

    cargo run --release -p tessera-store --example transfers -- --scale 96 --rate 25000 --move-every 0 --seconds 1800

| bytes for a transfer, without the journal; drains are 1,210 of them | to 14 GB | **17 GB, as in ten minutes** | 21 GB | 33 GB |
|---|--:|--:|--:|--:|
| before | 2,271 | 3,432 | 3,546 | 4,329 |
| doubled for long keys and outcomes | 1,953 | 2,554 | 2,345 | 3,028 |
| **doubled for all** | 1,891 | **2,280** | 2,340 | 3,005 |
| 28 buffers, and 64 files | 2,041 | 1,856 | 2,717 | 2,470 |

Each is one run, and depends on whether it ends before or after a compaction. On average compaction writes 47% less, and the background threads took 44 µs in place of 51.
The last line gains a tenth more. But it leaves 32 drains and not 48 before compaction is urgent, gives every miss more filters to ask, and once held 33 GB for 20.

With the journal, ten minutes should thus take about 4.2 kB where they took 5.3. That is arithmetic: no cluster ran so long. **From about 33 GB on a node, the 5 kB are still missed.**
With a move for every 225,000 transfers of a node, the count of files comes first, and the gain was only from 4,598 to 4,027.

Tiers would write each row once until six levels are full. They need our own choice of compactions, another rule for the room that is set aside, and summaries for statements below level 0. They are still not built.

## What did not make a miss cheaper

These had `--scale 32 --rate 25000 --seconds 1800 --move-every 9 --cache-mib 128`, once each.

| for short keys | µs a miss | bytes for a transfer |
|---|--:|--:|
| as it is | 10.3 | 4,598 |
| filters of 16 bits, not 10 | 10.2 | 4,784 |
| and blocks of 2 KiB | 10.4 | 4,694 |
| 16 bits, and level 0 compacted at 16 files | 10.8 | 5,088 |

We had expected the filters to save a fifth, since up to 48 of them are each wrong once in a hundred. They may yet matter where blocks come from a disk.

## Reads now fill the cache

Only writes filled the table of recent values, so that a slow load could never put an old row back. After a restart or a move, a key that was only read thus missed for ever.

One search in eight now keeps its rows (`rows/search.rs`). It does so under the writer's lock, which it only tries, and only if the newest buffer is the one that it began with, that buffer's filter lacks the key, and no span has been removed since.
Each of the three conditions has a test that fails without it. Keeping every search's rows was not built: an audit would push the busy balances out, and transfers would pay for rows that they are about to write.

| after a restart, two alternating runs | thousands of reads a second, before | now | the nodes' µs, before | now |
|---|--:|--:|--:|--:|
| among 1,000 of four million keys | 95, 85 | 154, 133 | 31, 27 | 11, 16 |
| among all of them | 76, 80 | 113, 98 | 37, 29 | 26, 30 |

The second line should not have changed. It shows the noise, and perhaps other changes between the two builds.
