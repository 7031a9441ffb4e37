# What a transfer waits for while ranges move

Status: current.

**Problem.** [On separate machines](../measurements/moves-on-capped-disks.md), a drain and a repair took the p99 from 10 ms to between 30 and 38, although the disks' budget was in place.

## Finding the cause

The metrics of that repair cleared the disk. Syncs took 0.3 ms on average throughout. The mean wait was 3 ms before the copies began, and 9 to 18 ms while a node sent and received over 200 MiB/s together.

We then built a model on one machine. Four nodes held 4 GB each on loop devices capped at 125 MiB/s and 3,000 IOPS. A small program carried their packets, with one queue of 220 MiB/s
for each node, for both directions, and 0.4 ms each way. **That link is a guess**, fitted to the metrics. The load was 1,000 transfers and 100 statements a second. A throw-away patch logged each slow sync,
load, turn and letter, and we gave each transfer of the worst percent to the kind of step that overlapped it for longest. Other work kept the machine's load at 10 to 40 on 32 cores. Times are in ms.

The model gave a drain a p99 of 38. **Of the 248 worst transfers, 230 waited for a letter**, and 18 for a sync. Each copy kept 1 to 4 MiB on its way, and a node gave and took up to eight at once.
That does no harm while the data waits at the taker's disk. Once the link is the slower, it all waits there, in front of the votes.

The prototype had the same pieces on the same connection. We think that it did better because its disk's rate rose slowly, and so kept the link below its limit; its drains took 61 to 77 s, against 48. It was not run again.

## The link

The taker now confirms a piece when it arrives, and no longer when it is staged. All of a node's copies, in and out, share one window: the rate limit times the quickest round trip.
It has no controller, so noise cannot drive it to a floor. If the round trip doubles, the copies go half as fast. Each figure is one run, and the repairs with 32 KiB and in the last line were stopped after 16 s.

| Pieces | The window holds the round trip and | p99 at rest | p99 in a drain | p99 in a repair |
|---|---|--:|--:|--:|
| 512 KiB | as before | 16.5 | 38.3 | |
| 512 KiB | 1 ms | 7.3 | 26.0 | |
| 128 KiB | 1 ms | 11.1 | 17.0 | |
| 64 KiB | 1 ms | 11.2, 7.6 | 16.1 | 24.8 |
| 32 KiB | 1 ms | 5.1 | | 18.4 |
| 16 KiB | 0.5 ms | 7.8 | | 31.3, in a noisy minute |
| 16 KiB | nothing more | 4.8 | | 8.5 |

A window that keeps the link full costs about a millisecond for each round trip, and a repair has three, since the fast path lacks a vote. We chose **32 KiB and nothing more**, with a round trip counted as 1 ms at least.
Two options were only reasoned about. A connection of their own for pieces would not pass a queue that lies in the network. A rate that falls with the delay would need to learn a noisy host's usual delay.

## The disk

With the link mended, 126 of a repair's 156 worst transfers waited for a sync. The budget's rate stood at 220 to 310 MiB/s on a disk of 125, and the first long write then stalled the journal for 30 to 70 ms, three times in a row.

- **Reads had raised a rate that writes then used.** These caps count the two apart, and most cloud volumes together. Writes now keep to a second rate too, which suits both.
- **Bursts had raised it**, which fit into the bucket of tokens. Only use that has lasted 100 ms now counts.
- The rate rises and falls by half the former steps. By calculation a disk then gives 94% of its limit, and not 87.
- **Syncs were spaced only while the rate was used up**, and so not beside a copy that the link held back. They now are beside any background write.

In single repairs, the three nodes' syncs of over 8 ms took 479 ms in all before these changes, 292 with the second rate, 117 to 363 with the smaller steps, and 148 with all. The noise is as large as most of that.
We also thought of remembering the limit and approaching it slowly, as CUBIC does. That would put up with fewer of a disk's own hiccups, so it was not built.

Halving the steps failed the test of such hiccups, and showed that it had passed by luck: with the old steps, ten of twelve seeds failed. The usual delay is now learnt three times as fast, and all twelve pass.

**The journal's 2,100 to 2,800 requests a second** are two for each sync: a write and a flush. A node votes on three quarters of all transfers and statements, and at this load each vote has a sync to itself.
We measured 1,500 syncs a second under the cap, and stalls of 35 ms in every 100 when 2,000 were offered. Syncs that stall for over 0.5% of the time are now spaced, by up to 2 ms. Only a unit test shows that: our loads stayed below the cap.

**Beside too many statements**, the worst transfers all waited for a load, in the first seconds, while the scans' rate fell from its first value. It now starts at 16 MiB/s. The p99 was 16.4 before, 32.9 when it started at 128 MiB/s, and is 12.9; one run each.

## Before and after

The two builds took turns. A cell has the p99 at rest, the p99 while ranges moved, the longest wait, and the time taken. A repair's time includes some 6 s before its first copy.

| | before | after |
|---|---|---|
| a drain among four nodes | 6.5, **39.7**, 67, 24 s | 5.0, **7.1**, 29, 32 s |
| | 7.0, **40.4**, 92, 26 s | 8.1, **10.8**, 38, 32 s |
| | 9.4, **48.6**, 86, 20 s | 10.8, **13.8**, 46, 26 s |
| a repair | 6.0, **116**, 276, 28 s | 5.1, **21.3**, 61, 39 s |
| | 9.1, **174**, 553, 26 s | 13.5, **19.4**, 94, 32 s |
| | 9.8, **94**, 285, 30 s | 9.2, **14.0**, 46, 35 s |

The drain meets the target of 1.5 times, and takes a third longer. The repair meets it once, and misses it once narrowly and once by far. Its earlier figures are worse than those of the real machines, so the model's link is probably too narrow.

## Left over

- **None of this has run on separate machines.** On a noisy path the window may leave the disks idle. `--copy-rate` scales it.
- **A move on a fast disk is still slower than with `59b58d1`**: 226, 219 and 210 MB/s against 233, 230 and 233, for 1.5 GB. A new budget now starts at 125 MiB/s, which by calculation leaves 0.2 s of that.
- Four ranges to one node came at 72 to 85% of the disk's speed, with the steps of their moves, in runs of 12 to 14 s. These were made before the last change of the window.
- The first tenth of a second of a move sometimes had turns of 7 to 17 ms, and waits of over 100. One profile showed the zeroing of new pages, in a process that had just started. We did not find the cause.

## On separate machines again

[Two drains and a repair](../measurements/earlier-benchmarks.md#on-separate-machines) at `f599afe` had a moving p99 of 17, 19 and 33 ms, where it had been 31 and 38. In each run the same ranges were slower at rest than moving, so the hosts'
noise is now larger than what a move costs, and these machines cannot show whether the target is met.

With 10.3 GiB of rows on disks of 24, neither the drain nor the repair ended. A node with 11.4 GB free copied a third of a range of 591 MiB, found that it lacked 1 MiB, and began again, 36 times.
The store sets aside room for compacting all that is above its last level, and [level 0 had just been doubled](store-bytes.md) to save writes. A write buffer is now at most a 256th of the disk in place of a 128th,
which on such a disk makes level 0 as large as it was when these moves did end. That is reasoning, and was not run. Two faults remain either way: a node that lacks room only because of what it sets aside does not compact to
make room, and a copy learns only as it goes that its rows count twice.
