# Where the longest waits came from

Status: current.

**Problem.** Three runs of `peak@20000` had stalls of 57, 56 and 56 ms, and the failure rows 58 to 65. The p99 on moving
ranges was missed on nine nodes, and scans beside the transfers raised theirs to 113 ms.

**Method.** A temporary build logged each slow attempt with the times of its stages and the step of its range, and each slow turn
and sync. We laid that beside `perf record -e cpu-clock` and `-e block:block_bio_queue`. The clusters had three to six nodes on seven or eight
cores, at 5,000 to 20,000 transfers a second. Other work shared the machine and its disk, and spoilt many runs, so the evidence
is in the traces. Afterwards, [alternated on a machine of their own](#what-it-gained), the changes together took the stall at 40,000 a second from
76 to 137 ms down to 32 to 41, and the p99 beside scans from 17 to 23 ms down to 8 or 9.
What the protocol itself costs was measured in the simulator: `cargo test --release -p tessera-sim --test pace`.

## In the protocol

These are the longest waits of a hot key in simulated time, in ms. At rest it is 1.3.

| | before | after |
|---|--:|--:|
| a move, with a coordinator that leaves or stays | 1.4 | the same |
| a move, with the newcomer as coordinator, and a copy held up for 0, 15, 30 and 60 ms | 57, 45, 32, 2 | under 2 |
| the coordinator dies, and its connections break | 21 to 40 | 1 to 3 |
| the coordinator is frozen or cut off | 23 to 54 | the same |

**A newcomer counted on its own results too soon.** It lacks what was sent before it was a holder, and takes up to three ticks to ask for
that. If the copy was quicker, the move was joint by then, and a transfer from one of the newcomer's other ranges waited for it
alone. Until the move has left the joint step, its coordinator now takes the results of any voter. Its 57 ms is probably not the
benchmark's, since a client would have asked another node after 30.

**A dead coordinator's attempts waited for the next tick**, though its broken connection had been noticed. They are now nudged at once.
A silent one still costs 20 to 40 ms until the first look, 20 for the probe, and the recovery, which fits the 58 to 65 of the failure
rows. We left that: a quicker verdict would take attempts from nodes that were only busy.

## On the disk

With the cores to ourselves, the worst waits fell where the syncs of *all* nodes took 15 to 55 ms at once. A transfer pays up to twice that.

**Removing a segment of the journal.** One discard of 32 MB stopped all syncs for 33 ms, and another for 23. That happened in three
runs of five, mostly in their first seconds. A job of fixed size once or twice a run is our best explanation of the 56 ms, but it was not caught
on the machine of those runs. Segments now go through [the shredder](freeing.md): in three runs 18 were removed, and no discard was over 4 MB.

**The kernel's bursts of writeback.** Those of 40 to 120 MB, from any program, stopped syncs for 20 to 70 ms. Our one unsynced file is the
backlog, which had 57 MB on each node after 28 s of a peer's absence. It now leaves a megabyte at a time. The trace shows that it does,
but others' bursts hid any gain.

**The core that takes the disk's interrupts.** This disk has one queue, and core 31 completed all of its 167 million requests. That
took 5 to 50% of the core, depending on the other work. In one run most turns of 36 to 80 ms were of a protocol thread on that core,
whose samples were largely of completions. With 16 cores or more, `serve` and `bench` now keep off such a core. Three pairs of runs on eight cores, using
that core and avoiding it, had p99s of 6.8 and 6.1, 24 and 1,941, and 147 and 7.0. The two worst look like other load on those cores, so they show nothing.
Three pairs on 32 cores of their own had p99s of 10.8 and 18.2, 10.9 and 8.4, and 14.3 and 8.5, and stalls of 52 and 32, 39 and 38, and 87 and 41. That is thin, but we kept it.

## Scans

A ready scan waited until the store had its span's last write: a sync, a write to the store, and then the read. The span's
writers waited behind it, and the next scan behind them. Statements follow the accounts' popularity, so the hottest has about 50 a second, and its queue grows without
end once each takes 20 ms, as a store write with an install may. All three replicas did this, though only one's rows were used.

Now only a replica that sends results reads, and it does so at once, giving the store its unstored rows to lay on top. Merging in the
store keeps a page's limits exact, and so the same on all replicas. Three nodes, 8,000 transfers a second, one run each:

| scans a second | p50, before and after | p99 | CPU, µs | of that, scanning |
|--:|---|---|---|---|
| 0 | 2.7, 2.9 | 4.6, 7.4 | 310, 322 | |
| 1,000 | 3.6, 3.0 | 10.3, 6.3 | 432, 349 | 51, 16 |
| 3,000 | 4.4, 3.7 | 8.7, 9.5 | 546, 416 | 117, 43 |

The p99s differ by no more than the noise. This small cluster never showed the 113 ms, so that cause is inferred from the code.

## A merchant

Nothing was changed. At 20,000 a second on three nodes, the fast path's share fell from 99.6% to 60% when one account took half of the credits,
and the p99 rose from 8.6 to 15.9. Each credit is coordinated at its payer's range, so they reach the account out of order. The profile of
the protocol's thread, which was 84% busy, has nothing that grows with the queue.

## Wrong guesses

That the 56 ms was a client's resend, Nagle's algorithm or a connection's backoff: the slow transfers of the traces waited for syncs.
That an install held up transfers: it takes the store's writer 10 to 40 ms, but only scans waited for that. And that moves cost
nothing in the protocol, which the first script seemed to prove, since it never made the newcomer the coordinator.

## What it gained

These are all the runs of two series in which `382cf65` and a later build took turns on nine fresh nodes.
Each cell has three runs, in order. They are shorter than the rows above, and so meet less compaction.

| | `382cf65` | `4fcd546` | the same, not keeping off the disk's core |
|---|---|---|---|
| `--seconds 30 peak@40000`: p99 | 19.2, 12.4, 29.7 | 18.2, 8.4, 8.5 | 10.8, 10.9, 14.3 |
| p99 moving | 110, 12.3, 17.3 | 16.4, 9.5, 8.4 | 10.8, 11.2, 13.6 |
| p99 of those ranges at rest | 15.0, 11.5, 29.6 | 18.8, 8.4, 8.4 | 10.5, 10.6, 13.6 |
| stall | 137, 84, 76 | 32, 38, 41 | 52, 39, 87 |
| `--seconds 30 statements@40000`: p99 | 16.5, 22.7, 21.2 | 9.3, 8.3, 8.6 | |
| stall | 64, 74, 53 | 25, 25, 19 | |

| | `382cf65` | `ffea246` |
|---|---|---|
| the closed loop for 25 s: commits/s | 73,153, 79,597, 72,181 | 78,816, 76,482, 75,731 |
| CPU, µs | 264, 245, 265 | 249, 253, 258 |
| fast path | 66, 68, 70% | 86, 81, 86% |
| `--seconds 15 --accounts 4000000 payer@50000`: p99 | 403, 270, 449 | 16.4, 383, 21.2 |

So the stalls were halved, and so was the p99 beside scans. The capacity is the same, within the noise.
