# What one request may cost

Status: current.

## The problem

The contract bounded a request and its answer, but not what lies between them. An outside check showed three consequences.

- A request of 14 KB that read one 1 MiB value 1,000 times could only fail, yet each replica sent its gigabyte of results. When we ran
  it again, three nodes grew from about 70 MiB to over 1,500, and an unrelated key of the range stalled for 8.7 s.
- An append to 300 large values made an effect of 300 MiB. No frame could carry it, so a replica that had missed it never caught up.
- Writers waited for every earlier scan of their span, and 1,000 wide scans, or one over four million deleted rows, took seconds.

## Reading: one limit, added up in the ruling

A transaction may read 4 MiB of stored values. What it writes is what it read plus what it brought, so this one limit bounds loads,
effects, blocks and the pieces of a copy. We weighed the other options on paper, and built none of them.

| option | why it lost |
|---|---|
| a limit for each range | the verdict would change when a range splits |
| a limit on effects alone | guards on 1,000 large values would still load a gigabyte |
| one total, in no order | it cannot name the operation that went over, and would change the index at which large gets already failed |
| loading a few cells at a time | 1,000 small keys would take hundreds of turns |

So parts carry each operation's cost, and the ruling adds them in order. The store loads a long list of cells only until they exceed the
limit, on threads of their own. Guards have no order across ranges that is cheap to keep, so when they alone go over, the index is 0.

A run of appends to one key grows one buffer, where each used to copy the value.

## Scans: writers go on, and the store waits

A limit on time or on deleted rows passed would make answers depend on compaction, and a scan that stops without an entry gives a client no
place to go on from. So a scan must be allowed to be slow, and must then hold up nobody.

RocksDB has snapshots, but our write buffer in front of it has none. The store already trails the journal, though, and the slots hold what it
lacks. A replica therefore holds later edits back from the store until the scan has ended, and applies the attempt at once. The price is
that the whole node's store waits for its slowest scan. At most 64 may be open, and further ones wait in their queues as all used to.
That price proved too high, and scans [now have snapshots](statements.md).

The scans of one request share 20,000 entries and 4 MiB, walk no stretch of the store twice, and are compared with writers as one sorted
set of spans. The store drains after 131,072 deletions, and compacts a file that holds a long run of them.

**What we guessed wrong.** We expected that to be enough. But a caller's loop runs at the pace of the fastest replica, and just after four
million deletions the transfers' p99 was 1,884 ms against 12. The likely cause, which a script reproduces, is that scans piled up on a replica
that had yet to compact. A coordinator that has results now tells the other replicas to drop theirs, and we have not seen it since.

We also expected 20,000 entries to be cheap. A read-only scan tried four ranges at first, each on three replicas, and the loop of wide scans
took the p99 from 12 to 41 ms, with data in memory. Scans that ask for over 2,000 entries now begin with one range.

## Frames

A letter with rows is now at most about 11 MiB. A replica's summary of what it remembers cannot be cut, and its marks can be as large as the
journal between two checkpoints, which was also the limit on a frame. That limit is now 1 GiB. This was reasoned, and never seen.

## What we measured

Five nodes under `tessera dev` ran `tessera bench transfer --rate 3000 --accounts 50000`, in six pairs of runs of 3 s, without and with one
caller that repeated a request as fast as it was answered. The times are medians of the runs' p99. **The machine was very busy**, with a load
of 36 to 114 on 32 cores, so the usual p99 is many times that of an idle machine, and the ratios there may well be higher.

| the request | its verdict | usual p99, ms | beside it, ms | most that a node grew, MiB |
|---|---|---|---|---|
| 1,000 gets of one large value | failed | 77 | 81 | 88 |
| gets of 1,000 large values | failed | 25 | 51 | 93 |
| guards on them | failed | 19 | 18 | 68 |
| appends to them | failed | 16 | 19 | 73 |
| appends to four of them | committed | 44 | 61 | 177 |
| 1,000 scans of the accounts | committed | 33 | 48 | 56 |
| 1,000 scans of the large values | committed | 23 | 27 | 118 |
| a scan over four million deleted rows | committed | 29 | 42 | 44 |
| 1,000 such scans | committed | 54 | 68 | 72 |

The first scan after the deletions took 1.3 s, and later ones 24 ms. In loops of 40 s of the scans of the accounts, the gets and the
four appends, no node grew by more than 176 MiB. Nothing paces a caller whose requests are each within the limits.

They were taken again at `cdc8a5c`, in two pairs each, with most of the machine idle.

| the request | usual p99, ms | beside it, ms | most that a node grew, MiB |
|---|---|---|---|
| 1,000 gets of one large value | 7, 13 | 11, 10 | 85 |
| gets of 1,000 large values | 10, 6 | 7, 7 | 52 |
| guards on them | 6, 12 | 9, 10 | 35 |
| appends to them | 10, 10 | 10, 12 | 72 |
| appends to four of them | 10, 12 | **29, 37** | 221 |
| 1,000 scans of the accounts | 6, 75 | **13**, 52 | 60 |
| 1,000 scans of the large values | 9, 6 | 13, 9 | 65 |
| a scan over four million deleted rows | 11, 7 | 6, 9 | 15 |
| 1,000 such scans | 7, 11 | 10, 10 | 22 |

The four appends commit, and so rewrite 4 MB about fifty times a second on each replica, all on the one disk that the five journals share. They triple the p99.
