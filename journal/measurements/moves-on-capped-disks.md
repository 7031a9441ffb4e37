# Moves on capped disks, measured on separate machines

Status: a record of the builds that it names.

**Problem.** The [disk's budget](../decisions/disk-budget.md) and [copies without a brake](../decisions/no-brake.md) had been tried only on one machine, with a gigabyte or two. We ran them with 10 GB on each
node, under the conditions in [the benchmarks](earlier-benchmarks.md#capped-disks). Up to four clusters ran side by side. Times are in ms, and each line is one run.

## The drain among four nodes

| Build | Took | p99 at rest | p99 moving | Given up | Copies abandoned | Most stolen |
|---|--:|--:|--:|--:|--:|--:|
| `59b58d1` | 53 s | 28.6 | 7,817 | 33 | 4 | 13% |
| 1: `98502a1`, with the budget | 227 s | 11.1 | given up | 42,121 | 31 | 6% |
| 2: copies count their compaction, and compactions are smaller | stopped after 119 s | 9.9 | 74.0 | 0 | 2 | 5% |
| 3: tables end at the ends of ranges, and a window that adapts | 46 s | 9.7, 9.0 | 30.1 | 0 | 0 | 10% or more |
| 5: the window allows 10 ms more | 48 s | 20.9, 34.2 | 31.2 | 0 | 0 | 8%; 46% at rest |

Build 4 is 3 with the admission of statements. Build 6 is 5, with what is being freed counted as room. What landed also starts the window wide for a distant node.

**Copies stopped payments by filling the disk.** A copy fitted, was installed above RocksDB's last level, and from then on counted twice, since room is kept for compacting such tables.
A copy now counts twice from the start if any table reaches across it. A compaction takes at most 12 tables, not 25, which keeps 2.3 GB less aside.

**Then urgent compaction delayed them.** It was urgent from a whole reserve before the limit, and ran unpaced with syncs of 8.6 ms. It is now urgent only while writes are refused.

**Copies were written two or three times**, because one table of the last level reached across the gap that they were to fill. Compactions now end their tables where the node's ranges end.
We also weighed cutting that one table when a copy comes. The binding cannot compact single files, and compacting a span begins with all of level 0.
A range that returns to a node soon after it left still lands high up, above its own tombstone.

**What is left is probably the network.** Syncs took 0.2 to 0.8 ms on average throughout. Beside compaction alone the p99 was 9 to 17 on quiet hosts, and beside 130 to 190 MiB/s of copying it was 38 to 71.
We ran the first 14 s of a drain twice with each of these, on hosts with up to 19% stolen and a p99 of 22 at rest:

| Pieces on their way, for each copy | p99 | MiB/s on the busiest node |
|---|--:|--:|
| eight of 512 KiB, as before | 39.5, 41.5 | 115, 101 |
| **two to eight, by their delay** | 30.7, 24.8 | 112, 101 |
| one | 27.7, 35.1 | 90, 107 |
| one of 128 KiB | 28.1, 17.6 | 73, 73 |
| two to eight, and `--copy-rate 32MiB` | 36.5, 24.1 | 50, 50 |

The noise is as large as most of these differences, and the last line does not fit the explanation. An earlier series, with 23% stolen, gave 28 to 46 whatever the window. A window that allowed only
twice the quickest delay slowed one large copy from 95 MiB/s to 67, so it now allows 10 ms more; that run was not repeated. [The cause was found later](../decisions/copies-and-links.md).

## The other runs

| | Build | Outcome | p99 at rest | p99 moving | Longest wait | Most stolen |
|---|--:|---|--:|--:|--:|--:|
| a node added to each zone | 1 | 77 s | 15.8, 29.6 | 31.8 | 109 | 19% |
| | 4 | 83 s | 31.9, 25.8 | 34.1 | 121 | 38% |
| | 6 | 63 s | 26.8, 10.8 | 29.8 | 126 | 24% |
| a drain to one successor | 1 | 90% of the disk's speed | 29.6, 13.1 | 20.4 | 123 | not kept |
| | 4 | 87% | 25.8, 20.8 | 44.6 | 101 | 41% |
| | 6 | 80% | 10.8, 20.6 | 20.0 | 72 | 17% |
| a repair | 5 | 50 s | 14.9, 10.3 | 38.3 | 218 | 1% |
| a range of 13 GB | 1 | 130 s | 16.9, 15.8 | 24.7 | 93 | 14% |
| a range of 15 GB | 4 | 222 s | 30.2, 23.9 | 26.3 | 109 | 47% |
| a link of 1.5 MB/s | 1 | turned back after 105 s | 24.5 | 19.2 | 57 | not kept |
| | 5 | after 57 s | 15.9 | 43.1 | 118 | 13% or more |
| a disk of 2 MiB/s | 1 | after 50 s | not kept | 39.7 | 87 | not kept |
| | 5 | after 50 s | 19.4 | 36.0 | 102 | 11% or more |
| the newcomer loses power | 5 | 124 s | 11.9, 13.8 | 21.8 | 92 | 15% or more |
| | 6 | 60 s | 22.1, 13.0 | 30.6 | 78 | 7% |
| the source loses power | 5 | **turned back for lack of room**; 174 refusals | 13.8 | 61.2 | 693 | 26% |
| | 6 | 66 s | 14.8, 22.1 | 25.2 | 187 | 4% |

- **The slow link lost the word that the copy was too slow**, twice, and the copy began again. The source now answers every later pull with it. Only 0.1 MB/s of rows crossed that link; we did not find out why.
- **After the source's power cut, the remains of the first copy kept out the second.** They were still being freed, and now count as room. The second run had a smaller range, 4 GB against 5.
- With build 1, a fill without caps stood still for 29 s because the disks counted as full at about 15 GB. Its half hour was stopped after 17 minutes, at 14 GB, when two nodes had briefly done so too.
  Its p99 was 25 to 31, and its longest wait 472. The half hour in `earlier-benchmarks.md` is of build 4, and the statements of build 5. At 1,500 and 4,000 statements a second the transfers' p99 was 41.7 and 35.2.
- **`tessera check` compared one page at a time in the whole cluster.** Now every node compares one. It still takes 400 s for 14 GB on a node, and one large range uses only one node, so we split ours first.
- **At rest the journal takes 2,100 to 2,800 of the 3,000 IOPS**, and all of them beside many statements, since syncs are spaced only while there is background work. That probably raises the p99 at rest, and flatters the ratios. It is not changed.
- **A busy taker may refuse a copy that fits.** A table of level 0 that reaches across the gap makes the copy count twice, although RocksDB would let it pass that table
  into the last level. This was found by reading, errs on the safe side, and is not changed.
