# Is the turn the limit?

Status: current.

**On one machine it is not. The processors are.** Nine ways to shorten a turn's waits left the closed loop where it was. Voting in the order of ids more than halved the slow path, and two smaller changes took about 3 µs off the protocol.
The targets of 300,000 transfers a second, 70 µs and a p99 of 15 ms are all missed.

## The problem

[With wide ranges](../measurements/where-the-time-goes.md#six-nodes-with-wide-ranges), a request waited for about 15 turns of a `core` thread that was 83% busy, while a quarter of the cores were idle. We took that for a serial bottleneck.

## The method

[A patch](the-turn-at-its-limit.patch) to `a0fce3b4` has switches that a running node reads from a file, a clock for each phase of a turn, and the script `x.py`. Six nodes with 16 ranges ran on three virtual machines with 32 cores of an AMD EPYC.
A row lasted 4 s, had no move and **no audit**, and shared its cluster with the other rows. The first two machines had 40 million accounts, and the third 4 million. The builds had 8 or 16 units of code generation, where the usual one has one.
On each machine the shared disk was slow at times, with mean syncs of 2 to 70 ms against 0.7. Such rows show the disk, and are left out unless a cell says so. That cost half of the second machine's rows.

## The roofline

| at 150,000 a second | the least, by count | measured on the third machine |
|---|--:|--:|
| wait, ms | 1.7 | 11.6 to 12.2 |
| CPU, µs | about 30 | 136 to 138 |

The least wait is four hops of 0.06 ms, 0.3 ms of work, and one and a half syncs of 0.75 ms. The least CPU is about 10 µs to hash, copy and store a transfer three times, and 20 for the packets and syncs of turns that are 0.5 ms apart.
So we are seven times above the first, and over four times above the second.

**The 32 cores are worth about 18.** A loop that took 1.04 s alone took 1.86 s in each of 32 processes, and already 1.84 in each of 16. They are presumably 16 cores with two threads each.
A quarter of them being idle therefore leaves far less than a quarter to gain, and 300,000 a second would allow about 60 µs of an undisturbed core, the load included.

A turn took about 380 µs, and 28 more for each request that it answered. This is one of the closed loop, with 52 requests, before the changes:

| phase | µs |
|---|--:|
| packets' heads and completions | 57 |
| admission | 79 |
| grouping, and the start of the fork | 112 |
| waking three threads | 158 |
| the coordinator | 473 |
| the lanes that `core` takes | 383 |
| waiting for the last lane | 211 |
| the join | 115 |
| packets and the journal's batch | 181 |
| handing those to other threads | 84 |

The profile is flat. Apart from prefetches, no line has over 1% of the protocol's threads.

## What was built

### A turn's shares get their votes in the order of their ids

A third of the closed loop's attempts took the slow path. A replica took a turn's messages as they had come, and its own coordinator's came first. But those have the *latest* ids, since the others have crossed a link.
So a hot range's bundle was witnessed just before each transfer from elsewhere that touched its keys, and that transfer got a later vote.

A lane now interleaves its senders so that shares go by their ids. Each sender's messages keep their order. That is a schedule which the network could have made, so no rule changes. A node with one lane has no queue, and is as before.

| three clusters | by arrival | by id |
|---|---|---|
| 150,000/s: fast path, % | 70, 77, 77 | 88, 90, 91 |
| p50, ms | 13.8, 12.6, 13.3 | 11.6, 12.2, 11.7 |
| p99, ms | 97.8, 24.2, 25.9 | 30.6, 23.9, 22.9 |
| closed loop: fast path, % | 64, 63, 63 | 90, 83, 84 |
| thousands a second; the first pair had a slow disk | 176, 193, 195 | 160, 196, 207 |
| CPU, µs | 110, 110, 110 | 104, 109, 102 |

The 97.8 was the first row of a fresh cluster. The p99 gains little, since a tenth of the attempts are still slow.

### The ring keeps the journal's own pieces

The core thread copied each fact three times: at the join, into the batch, and into the ring. Now each lane makes one piece, which the ring and the journal's thread share. Finding a fact takes a binary search.
With 50 requests, the end of a turn took 88 to 90 µs, from 171 to 181, and the join 85 to 89, from 110 to 115. `core` took 27 µs a transfer, from 29 to 30, and the lanes about 1 more. Those are two machines of one kind.
The ring's pieces [had been of one size](fresh-pages.md) to spare page faults. We did not look for those again.

### A table for a busy replica's records

Nearly every message looked its record up in a tree. The functions that do so had about 2.1% of all samples, and now 1.2%, which is about 1 µs. No rate could show that.

## Against release 0.9.0

`f5448d2f` and `f959cf09` took turns, three times, as plain release builds. The newer has all other work of its time too, such as early parts, so little of the difference is this entry's.
`peak` and `closed-loop` had 40 million accounts and 8 s. The other rows had 4 million and 4 s, on one cluster, and `one-client` its own. Every audit that ended was clean.

    scripts/benchmark --tessera BUILD --reuse --seconds 8 [--ranges 600] peak closed-loop
    scripts/benchmark --tessera BUILD --reuse --seconds 4 --accounts 4000000 across merchant payer reads statements one-client

**The host was very busy in the first three runs, which reached their time limit.** Their cores waited 2,532, 2,375 and 1,497 s for the host's, and their figures have a star. So **0.9.0 has one whole run, and the newer build two.**
The host fell quiet during the third, probably before its rows with 600 ranges. Times are in milliseconds.

| | | 0.9.0 | `f959cf09` |
|---|---|---|---|
| `peak` | thousands a second | 66\*, 66\*, 146 | 85\*, 150, 150 |
| | given up | 532,828\*, 403,607\*, 0 | 346,091\*, 0, 0 |
| | p50 | 3,326\*, 4,719\*, 39 | 2,343\*, 13.7, 13.5 |
| | p99 | endless\*, endless\*, 440 | endless\*, 30, 27 |
| | p99 of the moving keys | endless\*, endless\*, 457 | endless\*, 27, 26 |
| | fast path, % | 36\*, 38\*, 67 | 64\*, 90, 91 |
| | CPU, µs | 158\*, 156\*, 116 | 142\*, 137, 142 |
| `closed-loop` | thousands a second | 49\*, 108\*, 149 | 62\*, 182, 195 |
| | p99 | 159\*, 93\*, 73 | 123\*, 39, 36 |
| | CPU, µs | 196\*, 150\*, 120 | 164\*, 114, 110 |
| `peak`, 600 ranges | p50 | 18\*, 33 | 27, 25 |
| | p99 | 44\*, 84 | 132, 61 |
| | CPU, µs | 133\*, 141 | 139, 144 |
| `closed-loop`, 600 ranges | thousands a second | 160\*, 146 | 150, 154 |
| | CPU, µs | 124\*, 145 | 144, 141 |
| `across`, 100,000/s | p99 | 186 | 27, 27 |
| | CPU, µs | 182 | 205, 204 |
| `merchant`, 50,000/s | p50; p99 | 9.2; 13.2 | 6.5, 6.5; 11.5, 11.5 |
| `payer`, 50,000/s | p50; p99 | 7.0; 13.7 | 6.5, 6.4; 11.3, 11.2 |
| `reads`, 500,000/s | p99 | 6.4 | 5.9, 6.0 |
| | CPU, µs | 23 | 26, 26 |
| `statements` | transfers' p99 | endless, with 114,748 given up | 27, 28 |
| | statements' p99 | 4,588 | 31, 32 |
| `one-client` | p50 | 1.06 | 1.12, 1.10 |

The 440 ms are far worse than the 49 of [the last comparison](../measurements/wide-ranges-measured.md), and that run's syncs were slow. Against the newer build of that comparison, the peak's p50 and p99 have not moved,
and the closed loop has gone from 172,000 and 178,000 a second to 182,000 and 195,000, on another machine. With 600 ranges these runs cannot tell the builds apart. A read costs about 3 µs more, which we did not trace.

## What lost

Each of these had one row on the second machine, unless it says otherwise. The closed loop committed 170,000 a second there, at 127 µs.

| closed loop | thousands a second | µs | |
|---|--:|--:|---|
| wake the lanes at the start of the turn | 169 | 130 | they spin, and sleep again |
| and have the first wake the others | 168 | 129 | waking costs `core` 14 µs for 121, and it takes more lanes |
| the same just before the fork | 166 | 130 | |
| spin for 500 µs at the join | 169 | 129 | |
| order the lanes by their measured times | 147 | 140 | the host was busier |
| five threads, and six | 159, 148 | 134, 145 | the same |
| lanes that never sleep (first machine, against 161) | 128 | 205 | other threads wait for cores |
| a lane keeps to its thread (first machine) | 164 | 128 | |
| real-time priority for the protocol | 159 | 138 | turns are half as long, and the load starves |
| idle priority for the store | 174 | 128 | |
| five cores for each node | 173, 175 | 119, 116 | separate machines have that anyway |
| prefetching for writing (third machine, against 196 and 207) | 200, 203 | 107, 106 | |
| the program's code on huge pages (third machine, against 207) | 198 | 108 | |

Three more shorten the wait at 150,000 a second, or the slow path. None was kept.

- **Reading packets again just before the fork, with no spacing of syncs.** The p50 was 11.3, 11.5 and 11.0 ms against 11.6, 12.2 and 11.7, and the p99 no better. They were not timed apart.
  The first sets the clock twice in a turn, and the second [protects capped disks](disk-budget.md).
- **Holding each share until its id is 2 ms old,** as Accord's reorder buffer does. The fast path rose to 94 to 95%, but the p50 to 12.7 to 13.4 ms, and the p99 was 23 to 26. Later messages pass a held share, which W4 would have to allow for.
- **Eight ranges.** On the first machine the p99 was 27 ms against 43, and the closed loop 186,000 a second at 108 µs, against 168,000 at 126. The rows with 16 had a move under way, and those with eight had none; without one, 16 gave 161,000 at 131 µs.
  That is the largest gain that we saw. But a node would have four replicas, and a move would shift a quarter of its data. The autopilot's band was left as it is.

## Wrong guesses

- *Idle cores mean that there is processor time to gain.* Whatever one phase of a turn saved, the others took.
- *A sync takes 3 ms.* The disk takes 0.5 to 0.9. The rest is the turn that asks for it, the spacing, and the turn in which it ends.
- *Drains are costly in themselves.* They took 5 to 21 µs a transfer. In the one profile that we read, a third of that was the kernel filling fresh pages of its cache.

## What is left

The rate needs less work for each cell and each attempt, since no wait is left whose removal shows. Transfers across ranges are a fifth of the load and about two thirds of the attempts.
For the p99, the slow path must fall below 1%, or cost no second sync. And background writes to a shared disk doubled or tripled the p99 more often than anything in the protocol did.
