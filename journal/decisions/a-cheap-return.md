# A return that is cheaper than the absence

Status: current.

## The problem

On six nodes at 105,000 transfers a second, a node that had been away for 7 s was not current 8 s after its return, in any of nine runs, and the p99 was worst at the end. With few, wide ranges there were four causes.

- **Replay cost a third of live work on the protocol thread.** Each write got a slot, which lived until the store had it, so the table outgrew the cache. A tally was looked up four times, and each effect was parsed eight times.
- **A wide range had one block under way.** The next was asked for only when the last had been applied, after a round trip and a load.
- **A node with few ranges never turned passive.** That took eight block requests at once, and it has eight replicas. So it voted for everything, and then replayed it too.
- **The last second was the dearest.** A replica that had replayed all that was forgotten lacked the bodies of what was not. It fetched those, found every attempt overdue, and called off their delegations: 800 in half a second, against 2 to 15 at rest. Meanwhile it took clients again.

## What changed

| change | counted | before | after |
|---|---|--:|--:|
| One pass for each effect, and no slot for a row that has none. The replica then reads nothing until the store has the block. Up to four blocks share that wait and one load. | protocol thread, µs for a replayed transfer (live: 22 to 25) | 8.3 | 5.0 |
| | the whole node (live: 47 to 62), without the thread that touches fresh pages | 13.0 | 8.3 |
| | seconds for 120,000 transfers | 1.8 | 1.1 |
| A replica is passive while it is over a second behind and blocks are coming. | its votes in 100 ms, in `failovers.rs` | all | 0 |
| It keeps the last requests that it passed over, and votes for them when a peer fails. | a write just after that failure, ms | 412 | 41 |
| It is *rejoining* until a block has brought what it passed over. | bodies fetched after a cut-off, in the simulator | 413 | 0 |
| | delegations called off | 236 | 86 |

The CPU times are single runs of three nodes on three cores of a crowded host, with no load beside the replay. The first change and the reading ahead were not timed apart.
The simulator's two counts are of the first 2 s before, and 1.2 s after. Rejoining lasts about half a second, which is one round of floors. It was cheaper to wait for that than to ask.

## On a quiet machine

Six nodes on 32 cores had 16 ranges, four million accounts and 105,000 Zipf transfers a second. A fault lasted 7 s of 17. The builds took turns, and a run's rows shared a cluster, in this order. Every audit was clean.
`c1e7b227` also has the CPU budget, cheaper riders and the flags for slow nodes, so not all of the difference is this work.

| | | `d20d2209` | `c1e7b227` |
|---|---|---|---|
| kill | p99, ms | 204, 67, 76 | 44, 37, 40 |
| | stall, ms | 112, 32, 32 | 24, 21, 29 |
| | current after, s | never | 5.7, 4.8, 5.1 |
| freeze | p99 | 214, 81, 60 | 51, 51, 38 |
| | stall | 67, 36, 37 | 31, 38, 21 |
| | current after | never | 3.7, 3.7, 4.8 |
| zone loss | p99 | 125, 135, 198 | **endless**, 297, 56 |
| | stall | 57, 57, 65 | **2,300**, 136, 35 |
| | current after | never | never, never, 7.9 |
| cut-off | p99 | not run | **endless, endless**, 244 |
| | stall | | 880, 1,007, 142 |
| stalled disk | p99 | not run | 136, **endless**, 35 |
| | stall | | 69, 1,234, 23 |

*Never* means not within 8 s. A killed node spends 1.2 to 2.5 s of its time on its own journal.

**Four of fifteen returns collapsed, and gave up 24,000 to 192,000 transfers. The older build did not.** Each began two to four seconds after the return, when the first ranges had caught up, and the nodes' CPU fell meanwhile.

## What I had missed

Leaving rows to the store made a replica's execution wait for its store, which it never had. A replay keeps that store as busy as it can be. A replica that had applied its last block therefore counted as current and prompt, and executed nothing.
Its node relied on its parts, it was chosen as a delegate, and it refused votes because its queues were long. Now it goes on rejoining until its store has the block.
The script `a_node_that_returns_is_not_relied_on_while_its_store_lacks_its_last_block` stalls the store at that moment. **That this was the cause of the real collapses is an inference, and [one of 18 later returns still collapsed](../measurements/wide-ranges-measured.md#failures-at-105000-transfers-a-second).**
All six nodes also share one disk there, which a fast replay may simply have filled.

The first form could also stop a range for good, in 6 of 3,000 seeds, although 300 had passed. A replica waited for a block that no second witness would ever bear out, since a fellow was second-hand or was waiting too.
It now stops rejoining a second after the last block [that brought it anything](../bugs/a-replica-that-returns-replays-the-same-blocks-for-ever.md). It also asked nothing while any fellow's packets might lie unread, which for a dead fellow is for ever. That rule had shown no gain, and is gone.

## Two voters

I expected the second round and the backlog to be what makes survivors busier. In a closed loop on three nodes, all servers together took 64 and 70 µs for a transfer with one dead, against 88 and 81 with none. Each survivor took a quarter more, mostly since it coordinates half the requests and not a third.
Making blocks and writing them was about 5% of a survivor. On the quiet machine the protocol thread went from 72 to 79% at the start of the absence to 62 to 81% at its end, which does not include a figure at rest.
What two voters do cost is time: the median went from 8 to 10 ms to 12 to 14, and to 15 to 17 without a zone. [One round is not safe](spilling-at-the-peak.md#not-done) with a dead voter. Naming the two voters in the attempt does not help: if one of them then dies while the third returns, recovery must wait for the dead one. So I changed nothing here.
