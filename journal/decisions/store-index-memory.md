# Ledger rows need no filter, and indexes count against a node's memory

Status: current.

**Problem.** Indexes and filters pinned 16 MB for each GB, 7.9 GB at 490 GB, and nothing counted them. Paging them through a cache had collapsed in an earlier trial: 176 of 1,000 transfers a second committed.

**Decision** (`tables/id_filters.rs`, `memory.rs`).

- **A key that shows its request's id stays out of the Bloom filter.** A run has the rows of one stretch of time, so the least and the greatest id of a table do nearly as well. A load of an old ledger row or outcome reads one block at the median, and a new id none. Other keys in the same table keep their filter.
- Drains keep full filters. Requests that are a few seconds late are common, and level 0 is bounded.
- The filter ends in a marker that RocksDB reserves, which release 0.9.0 takes to hold every key. So it needs no cluster version. `scripts/upgrade/tiers.py` goes back to that release over such tables.
- Long keys have blocks of 16 KiB, not 8.
- The indexes get two thirds of the memory that the other budgets leave. Beyond that the cache of small values shrinks to a quarter, and tables with full filters, as an upgrade leaves them, are rewritten. At 80% of the sum the node logs an error, raises `TesseraMemoryShort`, and tells the autopilot. With 8 GiB, by arithmetic, those three points are 1.8, 3.1 and, for the alarm, 2.5 GiB.

## Figures

`examples/steady`, scaled down and multiplied back. Each open table takes a few kB, which a scaled run pays far too often, so the runs with larger tables are nearer the truth.

| store | scale | tables | indexes, GB | a start reads, GB |
|---|--:|--:|--:|--:|
| before, 494 GB | 192 | about 2,000 | 7.9 | |
| 559 GB | 192 | about 4,300 | 3.6 | 5.2 |
| 499 GB | 192 | about 2,600 | 2.6 | 4.1 |
| 492 GB | 128 | about 1,000 | **1.7** | |

The counts are the bytes divided by a table's size. The last three fit 2.6 kB for each table and 2.7 MB for each GB, so a real store of 500 GB, with 8,000 tables, should take 1.4 GB. A start would read those in 11 s at 125 MiB/s. The scaled 4.1 GB would take 32 s, but they multiply all that a start reads once, and each table's end, by 192.

No store of 500 GB was built, and no start was timed on a cold disk.

## What lost

| option | why not |
|---|---|
| No filters for long keys | A cold `accounts/<uuid>`, or an absent key, would read a block of every run. |
| RocksDB's filter of prefixes | It changes what every iterator means, and saves nothing where accounts have a row each. |
| No filter in the last level | In tiers that has a minority of the rows. |
| Partitioned indexes | The repair and the read-back cannot parse them, and they page. |
| Blocks of 16 KiB for outcomes too | We tried it. A bad block then cost four times the outcomes, and three tests of damage failed. The retention bounds their index. |
| Refusing copies in the store | It cannot tell a new range from one of its own that must catch up. |

## Limits

- Keys without ids still take ten bits each, and outcomes about 10 MB of index for each GB. The alarm covers them.
- A node that lacks memory still grows with the ranges that it has. It is the last choice for a repair, and an operator may still move a range to it.
- Rows whose ids are old and come in no order, as in a shuffled backfill, lie within every run's ids. Each then costs the drain a block of every run. That was not measured.
- What counts as an id, a prefix and a suffix is now stored, and may never change. Two tests pin them.
