# A statement reads only the tables that have its rows

Status: current.

**Problem.** A statement of 20 ledger rows, about 3 kB, read 191 kB from table files. Three earlier decisions add up to that. [Level 0 is compacted only at 48 files](store-bytes.md), to save writes.
Each of those files reaches across all keys, in the family of balances as in that of ledger rows, and RocksDB's filters of whole keys serve no scan. And [no block is cached](../bugs/bits-that-hide-rows.md), since nothing would check it again.
Where the reads reach the disk they use up [the scans' rate](statements.md), and with data four times the size of memory 4% of statements were given up.

**Decision.** Each table of level 0 gets a summary in memory, and a scan hands RocksDB a list of the tables to pass over (`crates/store/src/tables/summaries.rs`).

- A key's prefixes end with `/`, `:`, `#` or `|`. The summary has a fingerprint and a count of rows for each. That rules out the tables of balances, and nearly all tables for a quiet account.
- A busy account is in every table. So the summary also has the least and the greatest 16 bytes that follow the prefixes of each length. Rows are named by their time, and so a table has one short stretch.
  By the counts, the scan picks a key before which its page will be full, and first goes only that far. If that guess is wrong it goes on, and has sought twice. Rows with random names gain only the first point.
- Drains write blocks of 4 KiB and not 8. Compactions and copies keep 8.
- A thread makes the missing summaries once 256 scans under a prefix have run since a table was added. It reads each table once, within the disk's budget. A node without such scans pays nothing.

No block is cached, and each one that is read is still checked. Every piece of a summary that could deny a key has a sum, and one that fails denies nothing. A table that has a span's tombstone, or a bad block, gets no summary and is always read.
Copies, sizes and loads never use summaries. No format has changed: three nodes went from `83d66be6` to this build, back, and forward again, with transfers, statements, a clean audit and a clean `tessera check` each time.

## Figures

Three nodes and their load shared three cores of a machine whose load was between 60 and 200. **Bytes can be trusted, and times only where they differ many times over.** Each figure is one run.
The first three rows have 10,000 accounts that are all in each of about 20 drains, which is the worst case for summaries.

| | before | now |
|---|--:|--:|
| bytes read from files for a statement | 191 kB | 24 kB |
| 1,000 statements a second, with the tables dropped from the page cache ten times a second for 8 s: MiB/s from the disk | 157, and falling behind | 83 |
| their p99 | 9,044 ms | 134 ms |
| the store alone, Zipf, to 35 GB scaled by 48: a statement's p50 | 1.5 ms | 0.68 ms |
| the store alone, five minutes scaled by 48, no moves or statements: µs for a transfer | 59.7, 61.8 | 61.6, 58.8 |
| its bytes in drains | 1,185 | 1,203 |
| its bytes in all | 2,046, 2,174 | 2,051, 2,057 |

By arithmetic, passing over the balances saves about 70 kB, stopping early 75, and the smaller blocks 22. They were not run apart. The smaller blocks cost the 18 bytes in drains, and double the index of level 0.
Indexes, filters and summaries together went from 1.6% of the tables to 3.0% in a store that was all level 0.

With warm tables the p99 was 92 ms before and 120 after, which on this machine says nothing. Data larger than memory was only imitated, by dropping the cache.
The 83 MiB/s are more than the 54 that seven blocks of two pages each would take, and we did not find out why. In a run that was cold from its first statement, the first six seconds were no better than before (p99 2.8 s against 2.6),
probably because the summaries were then being read from the disk too. The next six had 0.39 s against 3.9.

## Rows that come late

The 24 kB did not repeat: the next run read 60. Its three cores had carried only about 3,900 of the 5,000 transfers a second that filled it, and with the new lines of requests some committed up to 19 s after the time in their names.
Each table's stretch then overlapped all the others, and the first rule counted a table's rows only at its far end. We had assumed that rows are never more than a moment late.

A summary now also has 15 quantiles of its suffixes, and the scan counts by those, with a tenth to spare. They only choose how far it first goes, so they need no sum.

| the fill | counted at the far end | by quantiles |
|---|--:|--:|
| it keeps up | 24, 25 kB | 25 kB |
| it is overloaded, and a hundredth of its rows are 14 to 21 s late | 60, 61 kB | 31, 36, 37 kB |

**So after such an overload a statement can still miss the aim of 32 kB**, ten times its rows. Its newest rows then probably do lie in more tables. Blocks of 2 KiB should give about 21 kB, but would cost transfers
some 35 bytes more and double the index again, so they were not tried. The other figures on this page are from before the quantiles.

## The options

Only the last was built.

| option | why it lost |
|---|---|
| a cache of blocks that checks each hit | it saves a system call and nothing where data is larger than memory, and still seeks in up to 96 tables |
| compact level 0 earlier, always or once scans have paid as much | transfers pay: 24 files in place of 48 wrote 2,953 bytes against 2,026 |
| RocksDB's prefix filters | they take one prefix of each key, do nothing for a busy account, and lie unchecked in memory, where a flip would now hide rows from scans too |
| RocksDB's index of first keys, with a block for each account | the index would have an entry for nearly every row |
| open the tables one by one, as the scan reaches them | RocksDB's iterator cannot take a further table, and each new one reads the lower levels again |
| summaries that drains store in the tables | every transfer pays, older tables lack them, and damage to a table's properties costs the whole table |
| **summaries in memory, made on demand** | chosen. After a start, statements cost what they did until level 0 has been read once |

The binding lacks RocksDB's filter of tables, so scans use its C interface (`tables/iterator.rs`). Lower levels have no summaries, and a statement still reads one block from each, in both families.

## What a transfer writes in a run that compacts

Three nodes took 841,700 Zipf transfers in 100 s, beside 100 statements a second and without moves. Their buffers had 4 MiB, a 64th of the default, so the levels had about the shape of 22 GB on a node.
Files kept their 64 MiB, which may overstate compaction. No debt was left.

| bytes for a transfer, on three replicas | |
|---|--:|
| drains | 1,378 |
| compaction | 3,112 |
| preparing the journal's segments, which should end once they are recycled | 1,092 |
| the rest, mostly the journal, whose syncs are small at this rate | 2,006 |
| **all that reached the device** | **7,588** |

**So the aim of 5 kB is missed once a store is large.** The store alone, with moves, wrote 4.8 kB on its way to 35 GB before this change, and 5.2 kB after it in a slower run that had a third more copies.
Over five minutes it writes 2.1 kB, which leaves room for the journal. What to try is still [tiers that are merged one range at a time](store-bytes.md).

## Other work than transfers

The same three cores, three nodes and 12 ranges, for 3 s each. The figures are µs of all the nodes' CPU for one request of the Rust client.

| | 10,000 accounts | the same with mutual TLS | 2 million accounts |
|---|--:|--:|--:|
| a read, 128 clients | 23 | 27 | 25 |
| a transfer, 128 clients | 206 | 244 | 215 |
| 50 legs, 16 clients | 1,976 | 2,217 | 4,079 |
| two rows of 20 kB, 8 clients | 3,162 | 3,316 | 1,237 |
| a statement, at 1,000 a second | 1,113 | 1,169 | 1,114 |

Through one Python client, a get, put or delete of 1 byte or 60 kB had a p50 of 4 to 11 ms in all three clusters, and 500 puts or deletes 16 to 22 ms. That is mostly waiting for a core. Go and Java were not timed. These gaps are left:

- **A statement is the dearest for its size**, though it is not batched at that rate as the others are. At 2,000 a second, with all rows in the buffer, it took 626 µs: 263 on `core`, 125 in gRPC, 85 in the journal, and 120 in the store.
  So what remains is outside the store. Unlike a read of one cell, a scan is an attempt, with votes and syncs.
- **A scan steps over deleted rows.** Twenty rows behind 50,000 fresh deletions took 18 to 23 ms, against 9 to 11.
- **Fifty legs cost twice as much among many accounts**, probably for the loads.
