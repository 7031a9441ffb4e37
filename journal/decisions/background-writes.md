# The store's writes and the journal's syncs

Status: replaced by [One budget for a disk's background work](disk-budget.md).

**Superseded** by [one budget for a disk's background work](disk-budget.md). RocksDB's rate limiter is no longer used.

**Problem.** At 30,000 transfers/s on six nodes, the p99 of single tenths of a second jumped from 12 ms to between 30 and
90. We took it for a cost of moves. Logging every slow step (`--log info,tessera_node::slow=debug`) showed something else:
all six journals took 10 to 30 ms for the same sync, whenever stores were flushing. And they flushed together, because
replicas grow alike and checkpoint at the same size.

**Tried**, at 55,000/s with a move a second on eight nodes, one run of 30 s each on a shared machine:

| | p99 | p99.9 | stall |
|---|--:|--:|--:|
| as it was | 64 ms | 131 ms | 215 ms |
| checkpoints at random sizes, background writes held to 128 MiB/s | 51 ms | 91 ms | 125 ms |

The busiest core thread was at 83% in both, which is what remains.

**What that broke.** A fixed limit is a limit on compaction too. With 80 MB/s going into one range, a store grew to 22 GiB for
16 of data and filled its disk; compaction falling behind is the likely cause. The limit now tunes itself upwards from
128 MiB/s for as long as it is used up. That in turn let every compaction take the whole disk: [compaction-pace.md](compaction-pace.md).
