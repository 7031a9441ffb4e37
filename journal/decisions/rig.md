# A rig for 600 nodes in virtual time

Status: current.

**Problem.** Chains on hot accounts, outages that spread and the number of letters all show only on hundreds of nodes at
full load. We cannot have that many machines whenever a rule changes, and on one machine the processes wait for each other's
processors. Two throwaway programs had answered such questions by running the state machine in virtual time. They checked
no answer, and would not have survived the next change of the protocol's types.

**Decision.** `tessera-rig` is a kept tool, apart from the simulator. [docs/testing.md](../../docs/testing.md#many-nodes-in-virtual-time) says how to run it.

- **It is not a mode of the simulator.** That keeps a real journal and a history of every cell, and watches every vote, which suits a few
  nodes and hostile faults. We did not try it on 600. The rig keeps only rows, and takes about 15 s and 0.5 GB for 60,000 transfers.
- **It uses only the public surface of a node.** `messages.rs` has all that it knows of messages, which is how to count them and
  what a greeting is. `disk.rs` and `store.rs` have all that it knows of a disk's work.
- **It ends every fault before the audit.** Auditing during an outage would need a rule for transfers in doubt. Once all replicas are back
  and idle, each transfer is on all of them or on none, and every balance can be computed exactly.
- **Calls that need a struck machine are reported apart**, so that one run shows both whether a fault spreads and how soon its victims recover.

## It measures what the earlier programs did

These are of `59b58d1`, with the rig's `disk.rs` and `store.rs` fitted to that build. All figures here are in virtual time, so they do not depend on
the machine. Each is one run with seed 0, at 150,000 transfers a second on 600 nodes. The two sides draw different random numbers.

| | flags | earlier | the rig |
|---|---|--:|--:|
| p99 at hops of 1 ms | `--far 1 --near 1` | 7.1 ms | 7.10 ms |
| p99 with 1 ms between zones, and the slow path's share | `--far 1` | 6.4 ms; 9% | 6.45 ms; 9.3% |
| the same p99, uniform | `--far 1 --skew uniform` | 2.7 ms | 2.67 ms |
| the same p99, all across ranges | `--far 1 --cross 1` | 6.7 ms | 6.71 ms |
| other transfers refused or late, 1.5 s after one to the hottest account is left in doubt | `--fault silence --victims 300 --doubt 0 --duration 1600 --timeline 200` | 56% | 58% |
| their p99 while the hottest range's coordinator is frozen | `--fault freeze --victims 0 --lasts 100 --timeline 100` | 34 ms | 32.9 ms |
| letters for a transfer, and those between sets | `--skew uniform --ranges 1800 --warm-up 1000 --duration 1400` | 17.4; 8.4 | 17.4; 8.4 |

## Except under load, where the earlier program reordered letters

With costs for the processor the two disagreed. On 120 nodes near their limit, the earlier program had 83 messages a transfer and a p50 that
rose to 177 ms, where the rig has 37 and 66 to 81 ms. When a node was busy, that program put its input back on the agenda behind letters that
had been sent later. So a busy node saw gaps in its links, as it would not over TCP, and paid to repair them. With the order kept,
it had 35 messages and 51 to 65 ms. We did not track down the rest of the difference; its nodes' beats were nearly in step, and the rig's are at random.

This had misled us. In a prototype with fewer letters, a set that was slowed for a second was still behind ten seconds later. With the order kept,
the same run is back to normal two seconds after the fault. Sets did stay behind on real machines, and the present build does recover slowly:

    tessera-rig --nodes 120 --ranges 360 --rate 30000 --skew uniform --near 1 --far 1 --beat 5 --packet 0.05 --message 0.01 \
        --fault slow --victims 30 --strain 2.2 --at 2000 --lasts 1000 --duration 12000 --timeline 1000 --late 200

| second after the fault has ended | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| the set's transfers that failed or took over 200 ms | 99% | 89% | 92% | 74% | 16% | 0.3% |
| the same with `--slowdown 1`, which is no fault | 0% | 0% | 0% | 0% | 0% | 0.4% |

At `--strain 2` it takes two seconds, and at 2.5 the set is over its limit without any fault. So always run that control.

## The five mixes

These and the slowed set are of `9974b70`, before adds could pass one another: 600 nodes, 150,000 transfers a second for 400 ms, and `--far 1 --near 1`.
Every audit was clean. All but the first mix are offered more than their hottest chain can take, so their waits depend on the length of the run.

| Zipf, and | flags | p50 | p99 | over 20 ms or failed | failed | letters for each |
|---|---|--:|--:|--:|--:|--:|
| a fifth across ranges | | 2.3 ms | 7.1 ms | 0% | 0% | 17.2 |
| all across ranges | `--cross 1` | 20 ms | 147 ms | 50% | 0.5% | 68.1 |
| one payer makes half | `--hot payer` | 6.5 ms | 16.5 ms | 0.3% | 0.3% | 14.6 |
| one merchant takes half | `--hot merchant` | 246 ms | failed | 74% | 36% | 24.9 |
| a fee account is in each | `--hot fee` | failed | failed | 99.8% | 84% | 22.7 |

With `--far 1` alone, Zipf's p99 is 6.45 ms, which is 2.4 times uniform's. With `--clocks 0.5` it is 6.47 ms.
