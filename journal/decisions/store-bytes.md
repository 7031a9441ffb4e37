# What the store writes: levels or tiers, and LZ4

Status: replaced in part by [Long keys and outcomes are compacted in tiers](store-tiers.md).

**Problem.** At 150,000 transfers and a move a second, a transfer may write 3 kB to the device over a minute, and 4 kB over five. The journal is expected to take
1.3 to 1.7 kB of that. The store took 2.6 and 4.2 kB. A study had recommended tiers, LZ4 and direct reads, but it was made before tables [ended where ranges end](../measurements/moves-on-capped-disks.md).

**Decision.** All families stay in levels. Level 0 is compacted at 48 files and not 24, or at 3 GiB of long keys. The buffer has 256 MiB, so that the rows between two
checkpoints make one drain. Long keys and outcomes are compressed with LZ4, and short keys are not. Compactions read through the page cache.

    cargo run --release -p tessera-store --example transfers                                  # a minute
    cargo run --release -p tessera-store --example transfers -- --seconds 300 --rate 50000    # five minutes
    cargo run --release -p tessera-store --example transfers -- --seconds 1200 --scale 32     # to 30 GB on a node

Figures are for one transfer on three replicas, without the journal, with moves, and counted until compaction is idle. Each is one run, on a machine whose
load was between 10 and 25. Bytes depend on whether the run ends just before or just after a compaction, by up to a quarter. CPU varies as much with the machine's other work.

| | a minute | five minutes | to 30 GB |
|---|--:|--:|--:|
| before, bytes | 2,561 | 4,208 (scaled by 16) | 6,442 |
| **now** | **1,106** | **2,017**; scaled by 8 and 16, 2,100 and 2,493 | **5,381** |
| before, µs of all the store's threads | 54 | | |
| now | 32; 24 in a shorter run on a quieter machine, without LZ4 | 49; 35 when scaled by 8 on a quieter one | |

The first minute has no compaction at all. Six real nodes at 30,000 and at 50,000 transfers a second wrote 1,080 and 1,110 bytes beside their journals, against 1,850 before.

## The options

Five minutes are scaled by 16. All but the first line have [drains as files](store-drains.md). Unless a line says otherwise, long keys have LZ4 and blocks of 8 KiB, and the buffer has 320 MiB.
The runs to 30 GB also compressed short keys.

| | five minutes | to 30 GB |
|---|--:|--:|
| before | 4,208 | 6,442 |
| levels, level 0 at 24 files, a buffer of 192 MiB | 3,168 | |
| levels, 24 files | 2,953 | 5,546 |
| levels, 48 files or 3 GiB, a buffer of 192 MiB | 2,569 | |
| **levels, 48 files or 3 GiB** (to 30 GB: 40 files or 6 GiB) | **2,026** | **5,262** |
| the same without moves | 1,768 | |
| the same without LZ4 | 2,395 | |
| the same with LZ4 for short keys too | 1,738 | |
| the same with blocks of 4 KiB; of 16 KiB | 2,050; 2,103 | |
| the same with a buffer of 640 MiB, and half as many checkpoints | 2,064 | |
| tiers of 16 for long keys and outcomes | 3,016 | 4,083 |
| tiers of 32 (`88135bd`) | 2,499 | 3,991 |

**Tiers write a quarter less once a store is large, and lost all the same.** RocksDB may merge all the runs of a family at once, and deletes nothing until it is done.
So a node would have to [set aside](full-disks.md) as much as it holds, and would refuse writes with its disk half full. Levels need a tenth. Over five minutes tiers also wrote more,
probably because a move adds two runs, and the small merges that follow take large runs with them.

Tiers that are merged one range at a time would have neither fault, because the tables already end there. That needs a choice of compactions of our own, and so
RocksDB's call to compact named files, which the binding has only as a raw pointer behind a feature. It was not built, and it is what to try if large stores must write less.

**A checkpoint ends a drain, whatever the buffer's size.** One comes every 350,000 to 400,000 transfers on a node, whose rows take about 190 MB. A buffer of 192 MiB was thus drained
twice for each, and level 0 counts files. Going further needs rarer checkpoints, for a longer replay and twice the memory, and gained nothing here.

**LZ4 saves a seventh, for about 2 µs.** A faster setting saved 1 µs of that and cost 40 to 90 bytes. For short keys it would save 290 bytes more, but most of the benchmark's balances
are still as they were opened, which flatters it. They are also what loads read, and the budget is met without.

- Rows of 20 kB of random bytes cost no more for the attempt: 1,690 to 1,790 µs for a transfer on three real nodes, against 1,720 to 1,950 before. Their p99 was 3.6 and 8.2 ms
  against 7.8 and 10.8 with a load of 10 on the machine, and 60 against 10 in one pair of runs with a load of 25.
- A range's size is that of its files, so it is now the compressed size. A copy's rows travel plain, and its progress can pass its estimate.
- A [bad block](bad-blocks.md) is replaced by one of the same size with one key. A compressed block can be smaller than any of its keys. Then the table's index is emptied
  too, and all its rows are lost. That takes a block with very few and very regular rows. The index itself is never compressed.

**Direct reads for compactions gained nothing.** The study needed them because its drains left the page cache, and were read back in bursts. Ours stay cached, and a compaction's reads are
paced by the [budget](disk-budget.md). Side by side on the disk, direct reads took 70 µs against 68, and read 1.4 GB where there had been none. Data larger than memory was not tried.

## What failed

**The first run with tiers never ended.** The thread that reclaims cleared spans compacted once for each of them, and in tiers each such compaction takes the whole family.
It should not have begun at all: it counted the rows of ranges that had since come back as cleared. With levels it ran too, and each of its compactions first
merges level 0. A note now has the bytes that its clear left behind, and counts no more than that.

**Compactions searched the ends of all ranges for every row**, under a lock. They now look for the next end once.
