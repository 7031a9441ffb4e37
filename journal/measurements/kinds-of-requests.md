# Other requests than transfers, through each client

Status: a record of the builds that it names.

**Problem.** Only the transfer had been tuned, and mostly through the Rust client.

[The patch](kinds-of-requests.patch) has a closed loop for each client, and the script that runs them. Three nodes with their data in memory and the client shared four cores of a host whose load was about 100.
Each cell is one run of 2 s, so **differences under a half mean nothing**. Python is its `asyncio` client. Java's first line still includes its compiler, and Rust's statements include the making of [summaries](../decisions/store-summaries.md).

## The worst gap was Python's

Its client took 1,200 to 1,600 µs for a read or a transfer, where the others take 5 to 50. The nodes paid 12 to 40 times as much for it too, since each request came alone and had a turn to itself.

The `asyncio` client now sends the transactions that one round of its loop has for one node as a stream with one message. The first two of a round still go at once, so a lone caller sees no change.
The rules on doubt and resending are untouched, since each transaction is still a sending of its own.

| 256 callers | a second, before | now | the client's µs, before | now | the nodes' µs, before | now |
|---|--:|--:|--:|--:|--:|--:|
| reads | 446 | 2,512 | 1,560 | 344 | 786 | 113 |
| transfers | 618 | 2,270 | 1,222 | 440 | 1,594 | 247 |
| deletes | 1,298 | 3,980 | 913 | 291 | 889 | 153 |

With 32 callers and 20 legs it gained nothing. The blocking client is as it was.

A lasting stream to each node was not built. It takes two threads for each, and rules for opening, ending and replacing it. A batch takes a thread until its last answer, so one stuck range could have held thousands.
A node therefore gets eight batches at most, and further transactions go alone. The conformance suite's few calls would seldom make a batch, so it has a driver that puts every transaction in one.

## What is left

- **A statement costs the nodes 300 to 500 µs**, or twenty reads. A third is the scan, whose profile is flat, and the rest is an attempt of its own and the waking of threads.
- **A put of 1 MiB costs them 30 ms**, at about 110 a second. Copying is a fifth of that, and the rest is spread over drains, peers, the journal and hashes.
- **Twenty or fifty legs cost two to three times as much where every balance misses the cache** ([large-stores.md](../decisions/large-stores.md)).
- Mutual TLS is within the noise for small requests, and adds about half to large reads.

## Go and Java at 50,000 transfers a second

With 4,096 callers beside three nodes on these four cores, Go made 52,800 a second at 21 µs of its own CPU, and Java 61,000 to 74,000 at 11 to 15 once compiled. Every balance matched its receipts.
On a machine of 32 cores, Go held an open loop of 50,000 at a p99 of 19 and 20 ms, and Java at 184 and then 65 while the host took cores away. One run of Go's under such a host reached only 35,600.
Go took 85 µs in those two runs, and 47 in a closed loop of 88,000 a second. We suspect its scheduler and the load's timers on so many cores, but took no profile.

## The table

Each cell has requests a second / p99 in ms / µs of the client's CPU.

### 100,000 accounts

| | callers | Rust | Go | Java | Python | the nodes' µs, for Rust; for Python |
|---|--:|--:|--:|--:|--:|--:|
| a read | 256 | 56,688 / 16 / 5 | 40,184 / 19 / 22 | 28,307 / 22 / 51 | 2,512 / 147 / 344 | 18; 113 |
| a read among 1,000 keys | 256 | 88,188 / 7 / 4 | 49,156 / 15 / 21 | 42,339 / 13 / 27 | 2,165 / 181 / 372 | 17; 120 |
| a read | 1 | 1,956 / 4 / 61 | 1,432 / 5 / 206 | 1,786 / 4 / 140 | 284 / 10 / 1,817 | 473; 952 |
| a transfer | 256 | 16,826 / 42 / 12 | 14,520 / 30 / 34 | 16,390 / 28 / 31 | 2,270 / 173 / 440 | 134; 247 |
| 20 legs | 32 | 2,365 / 24 / 53 | 2,042 / 33 / 174 | 1,634 / 39 / 113 | 551 / 112 / 1,570 | 805; 1,416 |
| 50 legs | 32 | 1,628 / 76 / 77 | 1,514 / 86 / 360 | 616 / 78 / 357 | 442 / 159 / 2,158 | 1,472; 2,124 |
| 50 legs among 500 accounts | 32 | 870 / 62 / 86 | 842 / 64 / 315 | 1,172 / 48 / 243 | 349 / 178 / 2,622 | 2,063; 3,009 |
| a statement of 20 rows | 64 | 4,340 / 34 / 23 | 4,974 / 31 / 76 | 6,180 / 21 / 47 | 1,081 / 97 / 837 | 646; 805 |
| a statement | 1 | 550 / 7 / 109 | 534 / 5 / 375 | 616 / 4 / 219 | 262 / 8 / 1,905 | 1,989; 2,438 |
| a put of 100 kB | 8 | 1,063 / 16 / 155 | 864 / 22 / 510 | 904 / 21 / 288 | 509 / 38 / 1,385 | 2,084; 3,782 |
| a read of 100 kB | 8 | 5,534 / 5 / 66 | 3,112 / 9 / 278 | 4,237 / 6 / 107 | 556 / 38 / 1,420 | 328; 881 |
| a put of 1 MiB | 4 | 96 / 160 / 1,990 | 106 / 71 / 3,223 | 109 / 100 / 2,156 | 116 / 91 / 3,348 | 30,314; 28,884 |
| a read of 1 MiB | 4 | 670 / 15 / 701 | 475 / 21 / 1,916 | 512 / 17 / 1,561 | 437 / 21 / 2,551 | 2,590; 2,128 |
| a delete | 256 | 40,312 / 12 / 7 | 38,342 / 17 / 21 | 48,520 / 12 / 12 | 3,980 / 93 / 291 | 45; 153 |
| 50 deletes | 32 | 2,867 / 22 / 56 | 2,434 / 27 / 164 | 2,822 / 22 / 103 | 693 / 95 / 1,551 | 1,104; 2,056 |

### The same with mutual TLS

| | callers | Rust | Go | Java | Python | the nodes' µs, for Rust; for Python |
|---|--:|--:|--:|--:|--:|--:|
| a read | 256 | 68,486 / 12 / 5 | 37,856 / 23 / 19 | 47,546 / 12 / 51 | 3,633 / 126 / 329 | 20; 120 |
| a read among 1,000 keys | 256 | 110,402 / 4 / 5 | 74,154 / 8 / 22 | 102,612 / 4 / 11 | 4,800 / 79 / 251 | 19; 84 |
| a read | 1 | 2,142 / 1 / 65 | 1,764 / 1 / 224 | 1,496 / 4 / 190 | 269 / 9 / 2,323 | 448; 1,338 |
| a transfer | 256 | 14,903 / 34 / 13 | 14,452 / 32 / 48 | 14,302 / 32 / 55 | 1,924 / 198 / 556 | 154; 333 |
| 20 legs | 32 | 1,662 / 37 / 81 | 1,911 / 31 / 238 | 2,433 / 23 / 113 | 446 / 135 / 2,096 | 1,332; 2,489 |
| 50 legs | 32 | 1,100 / 70 / 105 | 1,398 / 54 / 401 | 1,027 / 58 / 243 | 332 / 160 / 2,941 | 2,051; 3,047 |
| 50 legs among 500 accounts | 32 | 1,430 / 39 / 98 | 1,104 / 51 / 403 | 1,160 / 49 / 190 | 342 / 159 / 2,763 | 1,728; 2,880 |
| a statement of 20 rows | 64 | 4,958 / 29 / 29 | 6,804 / 19 / 85 | 5,803 / 37 / 68 | 971 / 108 / 1,014 | 727; 994 |
| a statement | 1 | 532 / 6 / 150 | 452 / 7 / 420 | 495 / 5 / 343 | 208 / 10 / 2,638 | 2,152; 3,429 |
| a put of 100 kB | 8 | 1,278 / 14 / 199 | 890 / 24 / 595 | 777 / 22 / 663 | 344 / 48 / 2,061 | 2,519; 5,428 |
| a read of 100 kB | 8 | 2,721 / 8 / 125 | 2,318 / 11 / 397 | 3,463 / 4 / 211 | 854 / 19 / 1,558 | 571; 1,078 |
| a put of 1 MiB | 4 | 115 / 96 / 2,000 | 123 / 67 / 3,699 | 74 / 142 / 3,087 | 54 / 199 / 6,389 | 29,913; 37,778 |
| a read of 1 MiB | 4 | 441 / 25 / 1,032 | 383 / 23 / 2,533 | 333 / 23 / 2,417 | 280 / 31 / 4,161 | 3,152; 3,179 |
| a delete | 256 | 37,180 / 14 / 8 | 28,938 / 19 / 25 | 28,674 / 17 / 14 | 2,876 / 140 / 348 | 55; 209 |
| 50 deletes | 32 | 1,429 / 45 / 80 | 1,202 / 51 / 229 | 1,125 / 49 / 164 | 407 / 144 / 2,052 | 1,410; 2,199 |

### Four million accounts, a cache of 16 MiB, and restarted nodes

| | callers | Rust | Go | Java | Python | the nodes' µs, for Rust; for Python |
|---|--:|--:|--:|--:|--:|--:|
| a read | 256 | 47,170 / 14 / 5 | 32,208 / 25 / 23 | 31,998 / 19 / 58 | 3,206 / 184 / 309 | 38; 184 |
| a read among 1,000 keys | 256 | 98,018 / 7 / 5 | 73,722 / 9 / 19 | 94,494 / 7 / 14 | 4,030 / 96 / 290 | 20; 118 |
| a read | 1 | 1,523 / 2 / 89 | 1,370 / 2 / 285 | 1,184 / 2 / 262 | 486 / 4 / 1,545 | 712; 1,174 |
| a transfer | 256 | 14,150 / 40 / 14 | 13,616 / 32 / 39 | 14,038 / 29 / 37 | 2,434 / 178 / 427 | 237; 520 |
| 20 legs | 32 | 1,964 / 28 / 61 | 1,600 / 33 / 212 | 1,672 / 32 / 164 | 566 / 92 / 1,733 | 1,683; 3,201 |
| 50 legs | 32 | 816 / 58 / 123 | 876 / 59 / 377 | 798 / 65 / 495 | 330 / 160 / 2,451 | 4,353; 7,156 |
| 50 legs among 500 accounts | 32 | 1,562 / 45 / 90 | 1,316 / 45 / 323 | 1,909 / 36 / 139 | 450 / 136 / 2,036 | 2,093; 5,006 |
| a statement of 20 rows | 64 | 3,928 / 38 / 28 | 6,842 / 26 / 69 | 8,833 / 15 / 50 | 1,314 / 91 / 853 | 966; 986 |
| a statement | 1 | 528 / 5 / 151 | 478 / 5 / 503 | 458 / 5 / 361 | 288 / 6 / 1,913 | 2,233; 2,835 |
| a put of 100 kB | 8 | 1,099 / 17 / 187 | 1,076 / 17 / 507 | 1,078 / 18 / 338 | 593 / 30 / 1,358 | 2,903; 4,106 |
| a read of 100 kB | 8 | 4,490 / 6 / 90 | 3,363 / 8 / 297 | 4,894 / 4 / 145 | 912 / 19 / 1,415 | 618; 1,075 |
| a put of 1 MiB | 4 | 124 / 72 / 1,687 | 112 / 64 / 3,822 | 112 / 70 / 1,928 | 102 / 70 / 4,559 | 27,871; 31,471 |
| a read of 1 MiB | 4 | 638 / 14 / 846 | 556 / 19 / 1,932 | 704 / 11 / 1,322 | 506 / 16 / 2,789 | 4,064; 2,473 |
| a delete | 256 | 55,431 / 9 / 8 | 37,768 / 16 / 24 | 42,594 / 12 / 13 | 3,344 / 114 / 304 | 45; 597 |
| 50 deletes | 32 | 2,728 / 22 / 49 | 2,479 / 26 / 149 | 2,499 / 24 / 94 | 474 / 118 / 2,099 | 1,208; 4,525 |
