# One budget for a node's processor

Status: current.

**The problem.** On a few cores at 70% of their capacity, a zone's return was worse than its absence. The returned nodes replayed as fast as they could, the survivors' turns grew from 2 ms to 10 or 100, and
transfers were given up. Copies did the same. The disk had a budget, and the processor had only separate pauses: for summaries, for compared pages, and for bases.

**The decision.** All work beside short transactions is charged to one budget in `context/cpu_budget.rs`, inside the state machine, so the simulator runs it. Crowded seeds run it at its floor.

- **The signal is how long a hop waits:** the longer of a packet's wait for the node's thread, and twice the kernel's mean wait for a core. The first shows a full `core` thread, and the second a full machine.
- **The share is (1.25 ms / wait)² of a core,** and at least a tenth. Kinds of work that are under way have equal parts. A node that has seen no write or lookup for 250 ms holds nothing back.
- **Each piece has a longest wait, which is its floor.** A range replays at least 1.5 s of writes a second, blocks are served at four times the writes, and a copy's rows go at twice its tail. Anything else waits at most 500 ms a piece.
  Replay and copies do not wait while too few of their range's other replicas answer.
- **Reads are held on their way to the store,** and charged by what they bring back. To their callers that is a slow disk, which they already had to bear. So copies, proofs and bases needed one line each.
- **A node is full** once the wait has averaged 10 ms for about two seconds, and until it is below 5. The autopilot and `status` go by that.

## What lost

| option | why not |
|---|---|
| the cores' idle time | It was 0 to 5% at 70% of capacity, and the same in a collapse. Turns fill as the load grows, so the cores are never idle. |
| a rate that rises and falls, as the disk's does | Not built. It would stand at its top after a quiet hour, just when a node returns. The wait needs no history. |
| a low priority for threads | Not built. Replay and summaries run on the thread of the transactions, and [it promises no progress](yielding-cores.md). |
| a fixed share as the only floor | Replay at 1.5 times the writes took 0.3 to 0.5 of a core by its estimate, so a tenth would never have ended. |
| pacing summaries by the wait | All are asked for in one turn, before any wait shows. With half a core, 2,664 records left in a millisecond, where a script allows 1,400. They always get the least share. |
| holding staged chunks at the receiver | Not built. A copy's tail must not overtake them, and would be held too. The source is charged for both ends, so a receiver that alone is short of cores is spared only by the copy's window. |
| pacing replay by the node's own thread | A node that replays answers nobody. It goes by the wait for a core alone, and so runs freely on a machine of its own. |

Shipping and compaction keep their own [rests](yielding-cores.md), since their floors depend on the change log and on level 0.

## Measurements

Six nodes and their load shared three cores of a busy host, with a million accounts and Zipf transfers that are given up after 10 s. The capacity is that of 2,048 clients in a closed loop, and moved by a fifth from
one minute to the next. All are single runs, and every audit was clean. *The budget alone* is without the cheaper replay and the passive replicas that came with it.

| ranges, load, absence | build | given up | the return |
|---|---|--:|---|
| 12, 19,000/s of 27,600, 60 s | before | some, for 35 s | the median p99 of each 100 ms was 0.9 to 9.9 s; caught up in 45 s |
| 12, 18,000/s of about 27,000, 40 s | the budget alone | 0 | 336 ms in the first 5 s, then 72 to 151; caught up in 50 s |
| 600, 14,000/s of 20,200, 60 s | before | most | commits fell to 900 a second; not caught up in 50 s |
| 600, 11,000/s of 16,600, 20 s | the budget alone | 2,600 of 605,000 | nearly caught up in 30 s |
| 600, 14,000/s of 22,500, 40 s | with the cheaper replay | **137,479**, or 15% after the return | nearly caught up in 65 s |
| 12, 22,068/s of 31,526, **300 s** | the same | **499,889**, or 7.6% after the return | **not caught up in 300 s** |

So the aim, that nothing is given up, is met only with few ranges and an absence that the backlog covers.

- **Five minutes outlast the backlog of 1 GiB,** so the returned nodes took copies. The sources were charged 0.02 to 0.16 of a core, but each receiver used 0.3 to 0.7, for staging, sealing, compaction and comparing, and none of that but the last asks the budget.
  A copy's floor also grows with the range's writes. Replay is far cheaper, so a larger backlog is the thing to try next.
- **With 600 ranges a passive node takes 0.35 of a core,** of which replay is under half by its estimate. The rest is spread over its 300 replicas' reports, checks and notices. Letting those that rest tick six times less often
  changed nothing: 0.32 to 0.39 of a core, and that run ended in a collapse, in which the survivors fell behind each other as they did before the budget. It was taken out again.

## A burst, wide attempts and `tessera check`: not cured

- **A backlog with long timeouts** keeps new requests at 100 ms or more. Serving it only while the node is prompt would cost the throughput that ends it. Closed loops committed 25,000 and 24,300 a second at a median of 40 ms,
  and 30,000 and 34,100 at 110 ms. Under a load of 22,000 that leaves 2,600 a second for the backlog, and not 10,000, so more of it would be given up. It was not built.
- **A flooded range** has hundreds of coordinators with a window of one each. That needs a lender or a gatherer, and no budget of one node can help.
- **An attempt over thousands of ranges** is [too dear even alone](../bugs/wide-attempts-stop-payments.md), and its cost comes with its decision, when it can no longer wait. Only the reading of large pages goes by the budget.
- **`tessera check` under overload** compared 30,000 rows a second while more than that were added, since each page takes a round of 100 ms. Pages of up to eight times the size, by the node's wait, showed no gain in one run, and
  the load's generator fell 10 s behind in it. That was taken out again. It deserves another try with the load on other cores.

## Wrong guesses

- We first took the collapse with 12 ranges for one of replay. No block had been replayed: `tessera dev` gives nodes that share cores a backlog of 8 MiB, so they took copies. All runs above use `tessera serve`.
- We expected serving blocks to be what fills the survivors. It was 2 to 4% of a core by its estimate. They were short because the returned nodes took their fair share of the same cores.
- A range counts as able to do without a replica if the others answer. But in an overload a survivor can fall behind while the third replica still replays, and its blocks then go only at their floor. That is still so.

## A change that is kept as a patch

A replica that answers but is behind still counts as able to spare another's catching up. [This patch](cpu-budget-beside-a-straggler.patch) ends that. It was left out because one storm stuck for good with it.
That may have been [the stall of a returning replica](../bugs/a-replica-that-returns-replays-the-same-blocks-for-ever.md), which has since been fixed, but the storm was not played again.
