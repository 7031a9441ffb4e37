# A large read is narrowed, and its page travels as bytes

Status: current.

**The problem.** [Fair shares](fair-shares.md) capped large scans at a tenth of a core for each lane, or 14,000 rows a second, and they still hurt payments. A lone page of 10,000 rows took 600 ms beside
2,000 transfers a second, where release 0.9.0 took 30. At full size it was worse than small runs had shown: a hundred readers beside 50,000 transfers a second had two thirds of those given up.

A page cost three things that no share could cure.

1. **Its span.** A reader asks for everything from its last key on. That conflicts with every write in the rest of a wide range, so it waits for all earlier ones, and all later ones wait for it.
   Each replica also copies the span's unstored rows for it, and the store's writer saves what it overwrites there.
2. **Pages that nobody needs.** A scan of up to 2,000 rows tries four ranges at once. With three replicas each, twelve pages were read for one answer.
3. **Its rows.** Each was a key and a row of 144 bytes, which the protocol's threads encoded, decoded, weighed, compared, moved and dropped one at a time.

## Decisions

**Narrowing** (`flow/narrowing.rs`) cures the first two. When a large read has its turn, its node looks in its own store, outside any order, for the key a sixteenth beyond the limit. It asks only up to there.
If that page says `more`, it is the first page of the whole span too. Otherwise the whole span is read. So a stale or foreign store costs time and nothing else, and no replica knows of it.

**Packed pages** (`model/entries.rs`) cure the third. The store's thread writes the rows as one string of bytes, the protocol compares and copies that whole, and the server's thread encodes the answer from it.

**The cap is gone.** The share is (0.21 ms / wait)² of a core for each lane, and at least 5%. A row is priced at 1 µs and its bytes, where it was 5.

| option | why not |
|---|---|
| a page that simply ends where the guess did | The contract lists the reasons for which a scan stops early. |
| guessing the end from the last page's density | Not built. Ledgers make it differ a thousandfold from one page to the next, and a first page has no last. |
| narrowing in the coordinator | Not built. The simulator would cover it, but every attempt's retry and widening would have to know of it. |
| a new message for packed results | Widening `more` keeps one message, and so one path through the coordinator. |
| packing large values too | **Built, and taken out.** Values of 1 MB were copied as the string grew, and again when the coordinator cut the page. `answers_that_nobody_reads_are_bounded` then failed in two runs of three, and passed twice without. A page with a value over 1 KiB now stays a list. |
| fewer reads under way, 5 ms' worth and not 100 | No gain: a p99 of 9.6 and 19.5 ms against 8.5 and 21.0, with a quarter fewer rows. |
| a low priority for the threads that scan | Not built. They also serve statements, and hold locks that the writer needs. |

## Measurements

Three nodes with three ranges and their load shared four cores of a busy machine, with 100,000 accounts and 2,000 transfers a second. Each cell is one run of 4 s, and gives rows a second and the transfers' p99 in ms.
Without readers that was 6 to 19 ms, so differences under a half mean little. The last three builds lack the shipping profile.

| build | one reader, 1,000 rows | 100 readers, 1,000 rows | 100 readers, 10,000 rows |
|---|--:|--:|--:|
| 0.9.0 | 140,000, 11 | 340,000, 410 | 508,000, 251 |
| capped | 25,000, 10 | 30,000, 15 | 38,000, 41 |
| narrowed and packed, with 0.31 ms in the share | 163,000, 9 | 699,000, 9 | 565,000, 21 |
| the same with 0.16 ms, and 5 ms' worth under way | 188,000, 5 | 254,000, 7 | 274,000, 15 |
| **with 0.21 ms** | 158,000, 9 | 471,000, 9 | 387,000, 18 |

Each change alone, without the cap, beside 4,000 transfers a second on 200,000 accounts. The p99 without readers was 10 to 19 ms. Narrowing gains most for small pages, and packing for large ones.
Where rows stayed a list, the store still packed them and the lane unpacked them, which overstates what packing gains.

| 100 readers | 1,000 rows | 10,000 rows |
|---|--:|--:|
| neither | 138,000, 23 | 276,000, 30 |
| packed | 258,000, 11 | 327,000, 16 |
| narrowed | 364,000, 10 | 243,000, 29 |
| both | 393,000, 9 | 297,000, 20 |

Pages of 10,000 rows still about double the p99 there. A row now costs about 2.3 µs in all: 1.0 to read it on three replicas, 0.35 for the look, 0.3 to encode the answer, 0.2 in copies on the protocol's threads,
and the rest in fresh memory. So what remains is the wait for a core behind threads that each read for 3 ms.

On 32 quiet cores, with six nodes, 16 ranges and 40 million accounts, `scripts/benchmark scanners` ran once for each build. The p99 without readers was 11.3 ms.

| 100 readers beside 50,000 transfers/s | committed a second | given up | p99, ms | rows a second | a page's p99, ms |
|---|--:|--:|--:|--:|--:|
| capped | 17,536 | 348,223 | | 58,400 | 3,293 |
| now | 50,000 | 0 | 15.9 | 1,820,000 | 187 |

One page at a time took these medians in ms, for 20, 1,000 and 10,000 rows, on the four cores with 200,000 accounts. The command's include its start. Java was not timed.

| | command | Python | Go |
|---|---|---|---|
| alone, 0.9.0 | 20, 25, 61; 23, 27, 67 | 7, 11, 45; 7, 12, 37 | 3.5, 6.1, 20; 3.1, 5.4, 21 |
| alone, now | 18, 24, 54; 16, 20, 55 | 12, 16, 50; 13, 14, 43 | 3.6, 6.0, 47; 2.8, 5.0, 21 |
| beside 2,000 transfers/s, 0.9.0 | 21, 27, 83; 22, 32, 77 | 9, 13, 57; 9, 11, 48 | 5.0, 8.9, 31; 3.7, 7.0, 24 |
| capped | 21, 65, 587 | 16, 65, 276 | 4.5, 69, 603 |
| now | 29, 25, 64; 21, 26, 58 | 11, 9, 50; 12, 12, 47 | 5.2, 5.3, 25; 4.4, 6.6, 32 |

The story of a hundred scanners, on two cores, passed three times of three: the median p99 rose by 12%, 37% and 15%.

With the second read taken out, 52 of 200 pages came short beside a writer that deleted and restored their rows, and the test in `commands/pages.rs` failed three times of three.

**Limits.** A transaction with other operations beside its scan is not narrowed. Nor is one at a node that lacks the rows, or whose store takes over 100 ms to look.

## Snapshots

At full size a trial balance took 82 s, with the cores mostly idle. We had expected the CPU budget to be the limit. But a node reads ahead by 4 MB for each range, and a wide range has over 100 MB of balances.
So one page of 128 KiB was under way at a time, and the command did not fetch while it printed.

| | 40 million on 32 cores | 3 million on four cores, at rest | the command's CPU for those |
|---|--:|--:|--:|
| before | 82 s | 9.4, 10.2 s | 2.3 s |
| pages of 512 KiB | 55 s | 5.4, 4.8 s | 2.1 s |
| and printing beside the next fetch, with no allocation for a row | | 2.7, 2.6 s | 1.2 s |

Those two runs at full size had 100,000 transfers a second for only their first 25 and 15 s. The p99 was 17.2 against 13.6 ms without, and 20.0 against 20.0. The small runs shared a busy machine.

Several pages of one range at once would need keys to split it at, which the node that is asked may not have. A replica that read the next page unasked would need none. Neither was built.

**One caller could hold all 64 pins of a node.** A snapshot's id now begins with 32 bits of a hash of its caller's name, and a holder gives a caller another pin only while it has fewer than are free. So the first gets 32,
and the next 16. A count at the node that opens them would have let a caller take its share once for each node.
