# Shrinking the part of a turn that only one thread can do

Status: current.

## The problem

With [three lanes](lanes.md), six nodes on 32 cores fell behind near 100,000 transfers a second. The core thread was 91% busy and each other lane 40%. An overloaded open loop committed less than the closed loop.

A profile of one node, on crowded cores, put 49% of its protocol threads' time in the lanes. Outside them were the coordinator with 14%, the hand-off with 6.5%, the replicas' work after the join with 5%,
and the heads of letters with 2.5%. Cutting the journal's batch took 5.6%, which we put down to the ring's first pass over fresh pages, since a later profile had 0.3%.

## The options

| Option | Judgement |
|---|---|
| The coordinator in a branch of the fork | Built. It needed the replicas for only three questions, which are now asked between forks. |
| A fork that lasts into the next turn, so that all the rest overlaps it | By arithmetic a tenth better at most. Every use of the replicas, some fifty, would first have had to join. Not built. |
| A smaller lane for the core thread, by fixed weights | It cannot follow skew or a late thread. Not built. |
| More lanes than threads, taken by whichever is free | Built. |
| Admission and grouping in the branch too | They look at replicas and slots for each request. Not built. |
| Held messages kept by peer, to be released in one copy | It would save 1 to 2%, and cost an allocation for each peer and sync in a large cluster. Not built. |

With the coordinator in the fork, its own replicas cannot answer it there. A second fork would pay for waking the threads again, and working on after the join would be serial.
So **a turn forks once, and what its parts say to each other waits for the next turn**. No attempt gets on without a peer, which is at least a turn away.

## The method

Each comparison had a fresh virtual machine with 32 AMD EPYC cores, six nodes, 600 ranges and two million accounts. Each variant had a fresh cluster, and **each row lasted only 4 s**. Every audit was clean.
Cells have every run, in order, with rates in thousands a second. [A patch](serial-part.patch) has the switches, and the clock that divides the busiest core thread's time.

## The coordinator, and the number of threads

All variants are `52815b39` with only these changes.

| | closed loop | when 125,000 are offered | its p99, ms |
|---|---|---|---|
| before | 98, 107, 109 | 97, 95, 94 | over 1% given up |
| the coordinator in the fork, and six lanes on three threads | 118, 113, 121 | 108, 109, 114 | 4,260, 3,752, 2,605 |
| the same without rayon | 121, 113, 118 | 115, 112, 112 | 1,810, 2,982, 3,768 |
| on two threads | 104, 106 | | |
| on four | 110, 122, 126 | 117, 120, 124 | 1,155, 541, 160 |
| on four, with three lanes | 116, 117 | 114, 116 | 3,949, 3,506 |
| on four, with turns at least 1 ms apart | 120, 120 | 123, 117 | 2,376, 1,450 |
| on four, with four times the input in a turn | 128, 129 | 124, 122 | 57, 729 |

**Why the open loop had gained nothing.** A turn began no more requests once it had 64, and a full turn took 2.5 to 4 ms. That allows a node 16,000 to 25,000 a second. A closed loop sends large batches, the last of which
may pass the limit, and an open loop small ones. Larger turns also took the closed loop's p99 from about 90 ms to 56. A node with lanes now takes up to four times the requests and letters.

**A wrong guess: the lanes' extra CPU is not spinning.** Threads that sleep at once took 156 to 168 µs a transfer, as rayon's did. At 75,000 a second a node with lanes makes 1,400 to 1,700 forks a second,
and its thread for peers alone takes twice the time that it takes at 137,000. So a node that keeps up has short turns, and pays for their letters, syncs and wake-ups.
We dropped rayon all the same. On crowded cores, 44% of the samples of its threads were in `sched_yield`, and a core thread that yields at a join loses its place.

**Another: a lane need not stay with its thread.** Three fixed lanes and six that were taken by any thread cost the same 63 µs a transfer. So threads now simply take the fullest lane that is left.

## Larger turns, loads in the lanes, and the fullest lane first

This machine ran all of those, together with cheaper attempts, stars and forecasts. So its figures compare only with each other. The first run waited 10 s for the host.

| | closed loop | when 150,000 are offered | its p99, ms |
|---|---|---|---|
| three threads | 110, 139, 139 | 133, 150, 148 | 1,696, 134, 220 |
| with the old limits on a turn | | 93, 101, 94 | over 1% given up |
| without loads in the lanes | 131, 139, 133 | | |
| without the fullest lane first | 123, 140, 138 | | |
| with threads that spin between forks, for 30 µs more CPU | 132, 137 | | |
| without forecasts | 132, 147, 144 | | |
| with forecasts believed although the turn forked | 131, 142 | 130, 145 | 2,949, 504 |
| **four threads**, now the default | 144, 147, 144 | **150, 150, 150** | 110, 57, 67 |
| with sixteen lanes for eight | 134, 146 | | |

Larger turns gain half under overload. Loads in the lanes took the hand-off to the disk from 6% of the core thread's time to 2%, but neither they nor the order show in the rate.
Forecasts go unused in a turn that forks, and cost 4 to 5% in the two quiet pairs. Believing them showed no gain here, where a round trip is short.
On three threads the p99 was 42 ms at 125,000 a second and 13 ms at 75,000, for 230 µs a transfer. One thread took 138 µs there, with a p99 of 82 ms. Turns 1 ms apart took 199 µs, with 15 ms.

| Each node kept to four cores | one thread | two | three |
|---|---|---|---|
| closed loop | 78, 78 | 110, 112 | 129, 133 |
| its CPU, µs | 115, 116 | 126, 125 | 128, 128 |
| p99 at 75,000, ms | 49 | 12 | |

**A machine of four cores still gets one thread.** On thirty separate servers two of the earlier lanes were worse than one, and these have not run there. Nor have they run while a host took cores away.

## What is left

At 150,000 on four threads, the core thread spends 26% on the coordinator, 22% on lanes, 9% waiting for the last lane and 3% waking threads. The serial rest is 38%: 12% for the end of the turn with its letters and batch,
9% for grouping and preparing the fork, 4% each for admission and the join, and about 2% each for completions, letters' heads, what lanes leave, and the hand-off.
The end of the turn had been 6%. We suspect the dropping of ended calls' timers, which a turn now skips if the next is due at once. That was not timed.

## Mistakes

The first commit met another that had the coordinator change `context.node`. The two merged and compiled, and every node with lanes then ended at its first busy turn. The scripts with lanes show that in seconds, but had not been run after the merge.
The same commit had `timing` change at run time, while branches kept the copy of their first fork. No test showed that.

Loads in the lanes at first ended the node when a row came for a replica that its lane had left for the join. One seed in 400 showed that, and the command test in five runs of 32, before it was merged.
