# Tuning RocksDB for transfers

Status: replaced by [What the store writes: levels or tiers, and LZ4](store-bytes.md).

The example has been rewritten since, and takes other arguments. [store-bytes.md](store-bytes.md) has the present settings.

**Problem.** Each replica of a transfer loads two balances and one missing outcome, and writes five
cells. A node must do 90,000 a second, and this is half of its CPU budget.

    cargo run --release -p tessera-store --example transfers -- 90000 30 20000000

Figures are µs for each transfer: CPU of the whole process, then time in `read` and in `write`. They
come from a 32-core Xeon VM that other work shared, four to seven variants at a time, one run each.
Repeats differ by 10% and more, so compare only within a table. All data fitted in the page cache.
Short runs leave compaction undone, and a store of hundreds of gigabytes will cost more.

## First version: system allocator, 64 MiB memtables, levelled, no compression (30 s of load)

| variant | CPU | loading | writing |
|---|---|---|---|
| batches sorted, each cell once (kept) | 44.6, 43.5 | 17.5, 16.9 | 12.2, 11.5 |
| sorted, repeats left in | 46.6 | 17.7 | 12.6 |
| unsorted | 48.7 | 17.9 | 15.5 |
| 16 MiB memtables | 55.0 | 18.7 | 10.0 |
| LRU cache instead of the clock cache | 45.3 | 18.1 | 12.5 |
| LZ4 | 44.0 | 15.7 | 10.9 |
| indexes and filters in the cache | 43.9 | 17.4 | 12.0 |
| the same, partitioned | 52.4 | 22.9 | 13.6 |
| `mmap` reads | 34.8 | 11.3 | 10.3 |

Only the last passed 51,000 transfers/s. A profile showed memory latency in the memtable's skip list,
and the allocator. Hot balances were the wrong guess: being in the memtable does not make them cheap.

## With mimalloc, and a hash table of the small values written last (20 s)

| variant | CPU | loading | writing |
|---|---|---|---|
| without that table (65,600/s) | 37.3 | 13.4 | 11.9 |
| with it (kept; 90,000/s, as all below) | 27.2 | 7.8 | 9.8 |
| compacting level 0 at 8 files, not 4 (kept) | 24.0 | 8.5 | 9.9 |
| `mmap` reads | 26.5 | 5.7 | 10.2 |
| 2 KiB blocks | 27.4 | 7.5 | 10.1 |
| a hash index in each block | 28.5 | 7.9 | 10.0 |
| batched memtable lookups | 27.7 | 8.9 | 9.9 |

`mmap` no longer gains enough to be worth a disk error that arrives as a signal. LZ4 halved the files
at no visible cost, but the saving is likely in the benchmark's balances and their all-zero versions;
ledger values are random. It deserves a trial on real data. Indexes and filters stay outside the
cache, because one that does not fit a small cache would be read again for every load.

## Memtables and compaction, with level 0 at 8 files

| variant | seconds | CPU | loading | writing |
|---|---|---|---|---|
| kept | 30 | 24.4 | 8.1 | 9.8 |
| no memtable bloom filter (78,500/s) | 30 | 27.8 | 11.1 | 9.7 |
| insert hints | 30 | 23.4 | 7.7 | 9.7 |
| 32 MiB memtables, level 0 at 16 files | 30 | 25.2 | 8.7 | 9.1 |
| 14-bit filters, compaction at low priority | 30 | 23.3 | 7.3 | 9.7 |
| eight 8 MiB memtables merged at each flush, not atomic | 30 | 21.3 | 7.6 | 7.3 |
| kept | 80 | 28.0 | 8.2 | 9.9 |
| level 0 at 4 files | 80 | 31.7 | 7.6 | 9.9 |
| universal compaction | 80 | 26.6 | 8.0 | 9.9 |
| large batches split between two threads | 80 | 30.2 | 7.9 | 10.0 |

- Universal compaction gains 5%, but reclaiming one range would rewrite the whole store.
- Low priority gains nothing that stands out from the noise, and lets a full machine starve compaction.
- Merged memtables are the best, but RocksDB does not merge them under atomic flush. Without that the
  files could be ahead of the mark, and a journal that had lost its end would go unnoticed at a start.
- Hash memtables were not tried: each scan and each chunk of a copy would have to sort one.
- Giving RocksDB mimalloc as well (`override`) made no difference: 23.2 against 23.8.
- `bytes_per_sync` of 1 MiB took the p99.9 of a journal's syncs, beside three stores, from 15.2 ms to
  4.4 ms, and its p99 from 0.41 ms to 0.78 ms.

**The limit that remains.** At 90,000/s the one writer is nearly 90% busy, mostly in the skip list, and
a batch can wait 100 to 200 ms to be stored; at 50,000/s the p99 was 7 to 15 ms. With the machine's
load average near 28 the benchmark reached only 77,000/s. Going further means a write buffer of our
own, which [store-buffer.md](store-buffer.md) describes. It replaced the memtable and level 0 settings above.

**Idle.** With `Options::small` and 100 rows, a process has 5 threads, 172 KiB on disk and 8.0 MB of
its own memory, or 3.2 MB with `MIMALLOC_ALLOW_THP=0`.
