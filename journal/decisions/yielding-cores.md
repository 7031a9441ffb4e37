# Background work gives way for the cores

Status: current.

**Problem.** When an archive came back after five minutes, the nodes shipped 12 to 20 s of writes a second, and [gave up transfers](parking.md#an-archive-that-is-away) on cores that had nothing to spare. The disk had a budget for background work, and the processor had none.

**Decision.** The kernel counts how long a thread was ready and not running. A thread that has waited so has also kept others waiting, and then rests a multiple of that time. On idle cores nothing changes.

| work | rests, for each second that it waited | but |
|---|--:|---|
| catching up with the archive | 50 s | it ships at least two seconds of writes a second, and does not rest while the change log is over half of its budget |
| a base | 50 s | it keeps a quarter of its rate |
| compaction | 6 s | not once it is urgent, at 96 files in level 0 or 48 GiB of debt |

A lower priority was not built. A thread cannot raise it again without privileges, it promises no progress, and it does not spare a container's quota.
These threads also take locks for which flushes and the journal's syncs wait. A fixed cap on the speed would have slowed idle machines too.

All figures are from a host whose load was 90 to 150, with compilers on the same cores. Runs in turn could not be compared at all: one gave up 192,000 transfers, from its first seconds on.
So the two builds ran at the same time, on two cores each. **The CPU figures are clear, and the waits are only suggestive.**

## Shipping

Five nodes took 7,000 transfers a second, and their folder was away for 180 s. The newer build also has the change to compaction, and [a larger level 0](large-stores.md).

| | before | now |
|---|--:|--:|
| shipping's µs for each new transfer, in its busiest 10 s (usually 9) | 92 | 25 |
| caught up after | about 11 s | 80 s |
| median p99 of 100 ms, in each 5 s of the 15 s before the return | 38, 48, 20 | 66, 66, 31 |
| of the 25 s after it | 146, 86, 116, 162, 250 | 45, 45, 30, 34, 30 |
| given up | 0 | 0 |

Later in the same runs both rose to 100 to 300 ms, and the older to 905, while only the newer was still catching up. In another pair, on fuller cores, the older build gave up 12,295 transfers just after the return.
The rest between a base's chunks was not measured.

Three designs failed first.

- **Resting with the next order in hand.** The protocol gives it at once, so it was stale after the rest, and could repeat what others had shipped. The thread now hands it back, and gets a fresh one.
- **Orders of a megabyte**, for short bursts. Shipping then cost about twice as much for each write, the lag fell by 9 s in 40, and every object was small enough to be joined, and so stored twice.
  We took the joined objects for holders that repeated each other. An order now grows until it covers two to four ticks, and one goes in each tick, as in steady running.
- **Dropping to the least size at once.** With requests of a second, the unit test shipped at 1.4 times the writes, and not 2. The size now halves or doubles.

Handing an order back first lost what it said. Only one order tells what a node has shipped of a range that it has given up, so the log never learnt of that,
and the node shipped the same slice for as long as its cores were crowded. A run with faults and moves found four of six nodes doing so, and a gap of 22.7 s at which the feed stood still.
The measurements above had not shown it. The thread now adds the archived regions of that order to the next.

## Compaction

With shipping alone mended, a run still gave up 17,684 transfers after the return. All five nodes had begun to compact just then, and took 108 µs for each transfer, as much as shipping had before.

Three nodes with buffers of 8 MiB took 12,000 transfers a second for 120 s, with no archive. The builds differ only in the rest, and changed cores for the second run.

| | before | now |
|---|--:|--:|
| compaction's µs for a transfer over each 5 s, once it had begun | 0 to 72; 0 to 78 | 13 to 22; 12 to 28 |
| p50, ms | 185; 119 | 86; 151 |
| given up, of 1.4 million | 70,643; 52,172 | 3,059; 31,335 |

Compaction also did about two fifths less work in those runs, so it was falling behind. On cores that stay full it will become urgent, and then runs as it used to, over a level 0 that is twice as deep for reads. No run was that long.
The check of a finished table has no rests, and neither have drains, for which checkpoints wait.
