# Long keys and outcomes are compacted in tiers

Status: current.

**Problem.** The benchmarks last a minute, and so hide compaction. `examples/steady` grows one store, scaled down, with compaction paid up. In RocksDB's levels a transfer cost 4,300 bytes on the way to 55 GB, and 8,000 on the way to 490. Ledger rows are never overwritten, so nearly all of that only kept them sorted.

**Decision** (`crates/store/src/tables/tiers.rs`). Each level holds one sorted run, and the store names the tables of each compaction. RocksDB adds whatever lies between them and their goal, so a poor choice costs time and never a row.

- A full level 0 becomes a new run. With more than 14, the neighbours with the fewest bytes for the square of the levels that they free are merged. That needs no state, and copes with copies and expiry. With equal gatherings a row is rewritten once up to 14 of them, and about twice up to 120.
- **A merge goes a piece at a time,** and first cuts the tables that reach across the piece's end. A prototype relied on tables ending together at the edges of ranges, which wide ranges do not give.
- While both are due, merging gets three bytes for each that is gathered. Beyond 128 overlapping tables in level 0, each drain waits 100 ms for every further one.
- **Dead rows are found by sampling.** After a gathering, rows of 192 blocks are loaded by their keys. A quarter of the keys of which a third of the bytes is dead is merged through all runs. So is a run of deletions, and what an install has buried.
- **Outcomes expire as before,** by a table's first and last key, so a restart forgets no age. Only that table and what lies beneath it are rewritten. Lifetimes of rows could use the same call, `rewrite_in_tiers`.
- Clears and purges use the same pieces. RocksDB's `compact_range` would rewrite the keys once for each run.
- **Each table's filter says between which suffixes its rows lie,** so a statement passes over the older runs. It guesses how many runs its page needs from the account's rows in level 0.
- Tiers begin once the folder's `FORMAT` is 10. RocksDB's number of levels is fixed while it is open, so until its next start a node has five runs in seven levels, and from then on 40 levels.

## Figures

For a transfer on three replicas, averaged from the start, in single runs on a crowded machine. Bytes repeat, and CPU varies by a quarter. Loads, writing and drains add 12.6 µs at scale 1. Cutting the seals' stretches is left out.

| to | scale | levels: compaction, µs | bytes | tiers: µs | bytes |
|---|--:|--:|--:|--:|--:|
| 54 GB | 32 | 35, 37 | 4,390, 4,324 | 15, 18 | 2,474, 2,556 |
| 55 GB | 192 | 35 | 4,231 | 21 | 2,535 |
| 490 GB; in tiers 560 | 192 | 76 | 8,018 | 36 | 3,588 |
| 500 GB in three wide ranges | 192 | | | 34 | 3,631 |
| 54 GB, accounts like `acct/<uuid>` | 64 | 42 | 4,761 | 16 | 2,511 |
| about 30 GB, deleting each old ledger row | 192 | 124 | 6,497 | 126 | 4,902 |
| 53 GB, never restarted | 192 | | | 30 | 3,253 |
| 305 GB, never restarted | 192 | | | 52 | 4,711 |

So a transfer costs about 31 µs at 55 GB, against a target of 48, and 1.5 times that at ten times the data, against 1.6. **The 2,500 bytes are missed by 2% just after a gathering,** and met just before one. The first figures of the first row, the long keys and the deletions are from builds with twelve runs. Compactions took at most 12 GB of room, and 14 with deletions, where levels took 16.

Statements were timed after every 19th drain, and so at all depths of level 0, from memory.

| to | | blocks, p50 and p99 | kB | µs |
|---|---|--:|--:|--:|
| 55 GB | levels | 5, 20 | 26, 83 | 89, 503 |
| | tiers | 5, 19 | 35, 123 | 98, 512 |
| 490 GB | levels | 6, 22 | 33, 96 | 115, 496 |
| | tiers | 8, 20 | 53, 209 | 181, 689 |

So their p99 is kept in blocks, but **not in bytes, nor in CPU at 490 GB,** since the runs' blocks are larger. Before they passed over runs, the mean at 55 GB was 13 blocks, where it is 8 and levels had 6.

## What lost

| option | why not |
|---|---|
| Only the seven levels, which 0.9.0 opens | Five runs rewrite a row 1.75 times at 55 GB and 3.7 times at 500. It is what a node does until it restarts. |
| Forty levels from the start, with the deep ones unused | RocksDB adopts a copy into the deepest level that it fits, so the way back would be lost. |
| Twelve runs | The second great merge came at 530 GB. Fourteen only put it off to about 700, where the mean rises from two rewrites to three. |
| Lasting fences, at which all tables end | Each gathering would write a thousand tables, and a new fence is clean only after a merge of all runs. |
| Summaries of the runs, as of level 0 | They would take about 7 MB for each GB, and a reading of the whole store after a start. |
| Counting the keys that an iterator skips, to find dead rows | That counts rows and not bytes, and the binding's build may leave out RocksDB's counters. |

## What went wrong

**Pieces of a dozen tables hardly advanced.** A step cut a table of each run, to finish about one. Our first runs had 24 or more tables in a piece and looked right. One with larger tables, meant to measure memory, wrote 18,100 bytes a transfer, more than twice what levels do. Nodes with little memory, and outcomes on small disks, would have had that shape. A piece now has at least 48 tables, and finishes at least half of its bytes. The test of a merge rewrote each row 10.6 times before, and now asserts under 2.8.

## How it is tested

A new store has tiers, so all the store's tests of crashes, damage, copies and expiry run in them and prove their seals. Most have too few rows for a merge. So the two random tests each got a variant in which every few drains make a run, and one of those begins in levels. They passed 24 and 15 further seeds. `scripts/upgrade/tiers.py` takes five real nodes up, back, and into tiers under audited load, with moves and kills. Those seeds ran before the pieces were enlarged, and the script and the store's whole suite after.
With five nodes on two full cores, that script's later stages gave up 48 to 150 of 600 statements. On eight cores none were, but their p99 rose from 20 ms to between 180 and 370. Three nodes without moves had 14 and 30 ms in tiers, and 18 and 16 in levels. The cause was not found.

**Not done.** No cluster ran the peak for ten minutes. Summaries of level 0 still read each table again. Users who delete each ledger row pay as much CPU as before.
