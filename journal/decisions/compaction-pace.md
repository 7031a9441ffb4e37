# Compaction goes as fast as it must

Status: replaced by [One budget for a disk's background work](disk-budget.md).

**Superseded** by [one budget for a disk's background work](disk-budget.md). A pace that is set by the debt takes all of a slow disk.

**Problem.** One fill of a range with 30 MB/s of 20 kB rows stalled for 3.3 s, and nobody knew why. We filled one range on three
nodes in the same way, timed each step of the store and the journal, and laid the times beside `/sys/block/*/stat`:

    tessera dev --nodes 3 --ranges 1 -- --log info,tessera_node::slow=debug
    tessera bench transfer --rate 750 --seconds 70 --skew uniform --cross-range 0 --row-bytes 20000

The first run failed alike: a stall of 1.3 s, and 694 transfers given up. After about 45 s, all three stores had a full level 0
and began their first compaction together. The writes rose from 280 MB/s to between 500 and 700, which was all that the disk
gave at the time, and single syncs took up to 1.4 s until the compactions ended. The journals then ran out of spare segments,
and making new ones took 300 to 800 ms each.

RocksDB's limit on writes tunes itself upwards for as long as it is used up ([background-writes.md](background-writes.md)).
A compaction uses up any limit, whether or not it is behind, so the limit rose until the disk was the limit.

**Wrong guesses.** The writer never waited for room in the buffer. Installs took at most 21 ms, and clears 2. Writes of
hundreds of milliseconds were seen only while accounts were being opened.

**Decision.** The binding cannot change the limit once RocksDB is open, but a compaction filter sees every row, and can sleep.
Each store compacts at the pace that pays off RocksDB's estimate of its debt in half a second for each file that level 0 is short
of 96, and at no less than 16 MB/s. A store that falls behind so speeds up by itself, which a fixed limit did not.

**Numbers.** MB/s that the three nodes wrote in their busiest two seconds of compaction, two runs each in turn, on a shared machine.

| fill | without compaction | as it was | paced | compaction's most CPU, as it was | paced |
|---|--:|--:|--:|--:|--:|
| 30 MB/s | 280 | 771, 769 | 458, 434 | 0.53, 0.41 cores | 0.20, 0.18 |
| 45 MB/s | 420 | 997, 968 | 547, 539 | 0.66, 0.67 | 0.22, 0.21 |
| opening 20 million accounts (one run) | | 394 | 157 | 1.31 | 0.75 |

**What this does not show.** The disk is shared, and in all of those runs it gave the 1,000 MB/s that were asked. The p99 was then
no better for the pace: 18 and 17 ms became 25 and 27, and 7 and 10 became 59 and 22, the paced runs having had a busier machine.
On a machine short of CPU, one paced and two unpaced runs at 45 MB/s all gave up transfers. So what is measured is that
the store asks half as much of the disk at once, and not that the stall cannot return.

**Afterwards.** A 5 GB move then stalled for 762 ms, and we suspected the pace of carrying the fill's debt into the move. With its rests taken out, the
fill itself failed, with a stall of 2.6 s. With them, three fills of three have passed. It stays.

**The price.** The filter is 5% of a compaction's CPU. Inputs and outputs lie side by side for half a minute and not for ten
seconds, and level 0 holds more files meanwhile. No run was long enough for compactions into a third level.
