# One odd key had the drain search for every ledger row

Status: current.

**Problem.** [Seals](seals-in-the-store.md) cost under 2 µs a transfer in the store's example. At the benchmark's peak, the thread `store-flush` went from about 10 µs to 20, `store-seal` added 3 to 6, and transfers were given up.

**Cause.** A ledger row is written blindly. The drain searches the tables for the row that it replaces, unless its suffix lies outside the least and greatest of its stretch.
The benchmark notes each batch of accounts that it opens under a long key in every range, such as `acct/00000000.bench/batches/40000000/0/499`. That suffix begins with a digit. The ledger's begin with `f` and fall with time, so **every row to come lay between the note and the older rows.** Deleting the notes did not help, since bounds shrink only when a stretch is cut, at 2 MiB. The example has no such key. Any user's long key beside a ledger could do the same.

**Decision** (`crates/store/src/seals/suffixes.rs`). A stretch keeps up to eight runs of suffixes. One with another first byte begins a new run, and the nearest two are joined when there are too many. Runs only grow, so the drain still searches for every key that may be there, and seals catch what they did. The file of seals has a new format, and one in the old format is seeded again.
We tried four first, and the new test failed: four odd keys had a ledger's run joined with its neighbour.
Renaming the notes would have mended the benchmark alone. Bounds for each length of suffix would still mix an id with a long name.

## Figures

Four real nodes ran on six cores of a busy machine, in memory, with a move a second. One build with counters ran with one run and with four, which the benchmark does not tell from eight unless a stretch has notes of many first digits. These are single runs, and times are CPU. The counts are firm, whereas the time of all threads together varied by a quarter.

| | 8,000 a second, 2 million accounts, buffers of 24 MiB | closed loop, 4 million accounts, buffers of 64 MiB |
|---|--:|--:|
| long keys searched for, before | 516,508 of 845,755 | 1,145,870 of 1,675,718 |
| after | 11,400 of 985,197 | 24,768 of 1,169,672 |
| of those, not found, after | 32 | 2,278 |
| µs to drain a long key, before | 1.53 | 1.48 |
| after | 0.76 | 0.83 |

Those that are found are the notes, as they are deleted. A transfer has six long keys on three replicas, so the change gains **about 4 to 4.5 µs** here. It should gain more where a search passes more tables. The profile had shown RocksDB's `MultiGet`, its filters and its comparisons of keys, which are now gone from it.
The builds before and after, without counters and with eight runs, then took **14.5 and 8.3 µs** a transfer in the draining threads, at 8,000 a second, and 4.9 and 5.9 in `store-seal`.

## What is left

This was the only change. The rest of the profile of upkeep, from the same four runs:

| work | CPU | when |
|---|--:|---|
| seeding a moved range of 67,000 accounts | 60 to 70 ms | each move, so 0.5 µs a transfer at 150,000 a second; it reads the rows three times, twice to check their order |
| cutting newly opened accounts | 4 to 6 ms a MB | once for each account; the last buffers of the opening are cut during the load that follows |
| cutting ledgers and outcomes | 2.4 ms a MB | when a stretch passes 2 MiB; up to about 2 µs a transfer if all ledger rows are read once, as in a young store with hot accounts |

Outcomes were never searched for, since they are met, and balances about 200 times in a run. The bounds were right after seeding and after cuts. Those were our wrong guesses. The 1 to 4 µs more of the protocol's threads were not looked into.

**Limits.** Keys whose last part does not go by time are still searched for. That includes the later legs of `RequestId::leg_row`, which end in `/0001`. So are new ids if an odd suffix shares their first byte and lies ahead of them, or if nine kinds of suffix make runs join across them. A stretch of random suffixes takes up to 300 bytes of the file of seals, where it took 38.

**Tests.** One test has ledger rows beside odd keys, and fails with a single run. Another shows that no suffix is ever denied, and a third writes blindly over keys of twelve first bytes, through drains, cuts and restarts. The random test of the store passed 24 seeds. An audited run with 30 moves, begun on a file of the old format, ended with a clean `tessera check`.

## On a quiet machine

`scripts/benchmark --reuse --seconds 15 peak closed-loop` ran on 32 cores, with six nodes, 600 ranges and 40 million accounts. Each comparison alternated with 0.9.0 three times on a machine
of its own, and each cell has its runs in order. A star marks a run in which the host kept cores back. Every audit was clean.

| | 0.9.0 | before (`0ab5e6c7`) | 0.9.0 | after (`7a1f34c2`) |
|---|--:|--:|--:|--:|
| closed loop, thousands a second | 136\*, 147, 145 | 129\*, 130, 130 | 130\*, 151, 144 | 142, 141, 141 |
| its CPU, µs | 156, 144, 146 | 170, 171, 171 | 162, 140, 148 | 151, 153, 151 |
| peak, p99 in ms | 7,012, 336, 92 | over 10 s in each | 245, 432, 83 | 100, 93, **2,310** |
| given up | 9,849, 0, 0 | 130,924, 107,696, 61,036 | 0, 0, 0 | 0, 0, 0 |
| its CPU, µs | 141, 139, 140 | 160, 158, 153 | 140, 140, 140 | 144, 143, 142 |
| `store-flush`, µs | 11.7, 9.7, 10.0 | 21.1, 20.7, 19.9 | 11.7, 9.3, 9.7 | 11.1, 11.3, 11.3 |
| `store-seal`, µs | | 5.7, 3.8, 3.3 | | 3.4, at most 3.2, 4.1 |

So seals now cost 2 to 4 µs a transfer at the peak, and 3 to 13 in the closed loop against the undisturbed runs, where the aim was 2. The rate is 2 to 6% lower. Other changes lie between the two
builds too, so the gain is not this one's alone for certain. The slow third run at the peak was not explained. None of these runs had an archive, whose marks wait for proofs.
