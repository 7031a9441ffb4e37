# Hot keys among many nodes

Status: current.

## The problem

[120 servers of four cores](../measurements/peak-on-separate-machines.md) carried 450,000 uniform transfers a second, and gave up a ninth of 300,000 under Zipf. The hottest account committed 4,250 of its 20,000 a second.
Only 463 [stars](stars.md) formed in a second, so we presumed that its replicas were full of single attempts. **That was one of the smaller causes.** The run's own metrics showed the others:

| | the median node | the five that refused most |
|---|--:|--:|
| committed a second | 2,299 | 228 to 1,767 |
| refused a second | 2 | 6,752 to 19,790 |
| calls under way | 280 | 64 to 516 |
| ms until a quorum, in the second round, and for the parts | 44, 21, 43 | about 100, 80 and 95 |
| attempts applied a second | 5,617 | 6,242 to 7,917 |
| turns a second, and their share of the time | 182, 61% | 79 to 164, 70 to 90% |

A transfer goes to a replica of its payer. So the hottest payer's node must coordinate 19,000 a second, which are cheap, since they share bundles. Three limits kept them out, and each was enough alone.

- A turn took 64 requests. It also writes to 119 peers, and took 10 ms, so that was 6,400 a second.
- A window had room for 3,584 calls, and 5,700 were needed.
- A window closed on calls of over 250 ms, and these took about 280 however few there were.

Payments *to* that account are divided among all coordinators, at 26 a second each. A key was busy only from 200.

## The rig

These costs give the hot nodes what the real ones had: 7,900 attempts and 85,000 messages a second.

    tessera-rig --nodes 120 --ranges 1200 --rate 300000 --packet 0.004 --message 0.0033 --request 0.008 --evaluation 0.007 \
        --turn 0.13 --beat 4 --speeds 2 --far 18 --near 18 --jitter 1 --clocks 1 --sync 2 \
        --duration 5000 --warm-up 3500 --grace 1500 --timeout 4000 --late 500

| single runs, audited | p50, ms | p99, ms | failed |
|---|--:|--:|--:|
| `dab16dd6`, 300,000 a second | 114 | endless | 1.8% |
| with changes 1 to 6 and the patiences that go by the round | 109 | 285 | none |
| the same at 400,000 | 119 | 444 | a few, under 0.005% |
| with all eight changes, 300,000 a second | 107 | 277 | none |

## What each change gains

Each row takes one change out of a build that has all seven, at 420,000 a second. To save time, these single runs had only the transfers that touch the two hottest ranges' six nodes, and no audit.
The mean of the round had a weight of an eighth, since the other nodes then see few attempts.

| without | of those, failed | messages a second at the hottest coordinator, and at a fellow |
|---|--:|--:|
| nothing | none; p99 1,611 ms | 81,000; 59,000 |
| 1. A turn takes 64 requests and 128 KiB for every 16 members, up to eight times. | 20.6% | 77,000; 68,000 |
| 2. The largest window grows likewise, up to four times. | 5.5% | 79,000; 61,000 |
| 3. A key is busy at one add in two rounds. While its hub lags, a star needs two spokes and waits up to three rounds. | 2.8% | 95,000; 75,000 |
| 4. A tally in a calm queue counts as holding up nobody, so its peers are not probed at each tick. | 0.7% | 85,000; 62,000 |
| 5. A delegate has twice as long as its decision took, up to eight rounds. | none | no change |
| 6. A star that is applied has twice as long to finish. | none | no change |
| 7. A hub's delegate keeps the word of a spoke that is done early. | a few | 83,000; 60,000 |

Changes 5 and 6 gain nothing here. They stay because on real servers the hot range's round was up to ten times the median node's.

**The seventh was a bug.** A spoke has its ruling as soon as its own part and the hub's are there, but the hub only after the slowest spoke. The word that a quicker spoke had applied was then dropped.
All the star's ranges kept it for a second, and ended it by the direct exchange. [A second reading](../measurements/a-second-reading-of-stars-and-forks.md) had seen this for spokes without a delegate, and thought it rare.
Thirty servers called off 1,500 to 3,000 delegations a second. Six processes with a merchant called off 2,490 in ten seconds before the fix, and under 20 after it.

## Real servers, and an eighth change

With changes 1 to 6, in single runs on 120 servers without audits:

| offered | committed a second | on the hottest account | p50 and p99, ms | given up |
|--:|--:|--:|--:|--:|
| 150,000 | 149,412 | 9,660 | 50; 2,376 | 2,674 |
| 300,000 | 300,109 | 20,030 | 111; 2,023 | 68,493 |
| 450,000 | 448,882 | 26,923 | 193; 3,244 | 18,531 |

Nearly all refusals still came from a few hot nodes. One had 210 calls under way, and refused 30,000 a second. **The round was measured only by attempts that could still take the fast path.**
The hottest nodes had 4 to 16 of those a second, so they presumably went by a round that was stale or zero, and up to half of their stars were made invalid. In the rig those nodes had kept their cold ranges, which hid that.

Now every quorum counts. With one replica dead and hops of 70 ms, the rig failed 69% of 6,000 transfers a second before, and none after. From zero the mean needs some 300 attempts, which took about 6 s there.

## Routing, which is not built

| at 420,000, as above | failed | p99, ms | messages at the coordinator, and at a fellow |
|---|--:|--:|--:|
| as it is | none | 1,611 | 81,000; 59,000 |
| a transfer across ranges goes to a replica of its hotter account | 0.4% | 1,467 | 85,000; 45,000 |
| it goes to one of a few other nodes: six for the hottest account, and fewer for the next fifteen | none | **337** | 53,000; 49,000 |

A spoke costs its coordinator six replies, so sending more to the hot node only moves the load to the busiest of the three. **A few third nodes are the next step.** They fill their stars, and take the hot payer's spokes off its node.
[The trial](hot-keys-among-many-nodes.patch) knew the ranks. Each of four clients would have to estimate a key's share of its requests, and agree with the others on the nodes. Before change 7, half of those stars were called off, and the gain looked small.

## Not built either

- **A whole range as the hub.** On six nodes and 600 ranges at 100,000 a second, a coordinator has some 160 a second for each of its ranges. Four riders would wait 25 ms, which is the whole target.
- **Tallies that do not conflict in votes.** That would spare the hot key its second round, but changes Q3.

## One machine

In `benches/transfers.rs` with a merchant, a transfer takes 200,000 instructions on all six nodes. The coordinator has 33,000, and nothing that could be removed there has over 1,000.
A call's attempt now lies apart from the call, since riders have none. With a simulated cache of 1 MB, a transfer's misses fell from 1,627 to 1,606, and in full bundles from 790 to 756. That was not timed.
**The targets of `merchant`, `payer` and `across` are not reached by any of this.**

## Wrong guesses

- Stars first waited eight times the hub's lag. A node that only spaces its turns by 12 ms has such a lag, so its hottest key waited 90 ms for nothing, and a test of the rig failed. Only the lag beyond 10 ms counts now.
- Change 6 was meant to cure what change 7 did. So was keeping a spoke from sending the decision to its hub, after which more spokes were called off than before.
- The first runs had 6,000 delegates bypassed a second. Those were of nodes that our filter had left too few attempts to measure their round.
