# Gatherers

Status: current.

**Problem.** On [600 real nodes](../measurements/where-the-time-goes.md) the hottest account committed 2,322 transfers a second at a quarter of the peak, and 982 at the peak. Each of 600 coordinators has three of its
transfers a second, so none fills a [star](stars.md), and its replicas exchange packets with all of them for each transfer. [An earlier trial](hot-keys-among-many-nodes.md) had shown that a few third nodes help.

**Decision.** The map lists up to 32 hot keys, each with a number of gatherers. A node forwards such a key's transfers over two ranges to one of them, chosen by the other range's replica set.
[protocol.md](../../docs/internals/optimisations.md#gatherers) has the rules. No client changes.

## Who knows that a key is hot

A prototype had replicas send hints with their votes, and gatherers pass them on. Each origin then had its own list, its own timers and its own idea of the gatherers, and origins and
gatherers could keep a cold key hot for each other. **In the map, the list is the same everywhere, only replicas write it, and the cluster version guards it.** It costs a few epochs when a load begins or ends.

- A key becomes hot at 300 quiet adds a second across ranges, among 48 nodes or more ([now 24](hot-replicas.md)), and only if packets wait at one of its replicas for 2.5 ms and a quarter of a round.
- It has a gatherer for each 300 a second, up to 16 or a quarter of the nodes. The number doubles while most adds come from coordinators that lag more than the replica.
- It cools after 5 s below 150 a second, whether or not its replicas are busy. They are idle because of the gatherers.

## What it gains

All in the rig, in single runs with clean audits, and with these costs, which imitate machines whose packets go through tunnels:

    tessera-rig --timeout 4000 --packet 0.02 --message 0.0033 --request 0.008 --evaluation 0.007 --turn 0.13 --beat 1 --speeds 2 \
        --far 1.5 --near 1.5 --jitter 1 --clocks 1 --sync 1.5 --nodes 600 --ranges 1800 --duration 2400 --warm-up 1800

| p99 in ms, at 150,000 Zipf transfers a second | before both changes | with [slow flags](slow-nodes.md) alone | and gatherers |
|---|--:|--:|--:|
| 600 nodes, 9 replicas each | 91 | 109 | **42.8** |
| 600 nodes, 6 replicas each | | | 43.6 |
| 120 nodes, 30 replicas each | 124 | 81 | 59 |
| 120 nodes, 9 replicas each | 119 | | 59 |

The busiest of 600 nodes went from 14,900 packets a second to 7,400, and from 94% busy to 79%. The median stayed at 10.3 ms. The rows below are of builds with 500 a second for each gatherer.

| one account, beside uniform transfers | without | with |
|---|--:|--:|
| 60 nodes, a merchant at 3,000 a second | 30 | it gets none; 42 if forced |
| at 4,500 | 42, and a p50 of 25 | 45, and a p50 of 17 |
| at 12,000 | 92 | 51 |
| at 36,000 | 85 | 78 |
| 240 nodes, a merchant at 6,000 | 178 | 44 |
| at 20,000 | 523 | 56 |
| 60 nodes, one payer at 20,000 | 294 | 51 |
| at 36,000, in its third second | 17% failed | 12% failed; in the fourth none, at a p99 of 177 |

**It levels off.** With `--evaluation 0.04`, 240 nodes and a merchant that is offered 12,000 and 30,000 a second, 10,500 and 10,600 were answered without gatherers, and 11,900 and 16,500 with them.
So the rig's merchant does not collapse without them either, and the collapse of the real one has not been reproduced. An origin keeps a window for a hot key, so that the excess is refused
before it is forwarded, and so not in doubt. That window alone gained 3%, and took the p99 at 12,000 from 156 to 113 ms.

**Real processes.** Forty-eight nodes shared eight cores of a busy machine, with a merchant at 2,000 a second. In two alternating pairs the p50 was 45 and 39 ms against 48 and 51 before, and the p99 207 and 326 against
213 and 196. That shows no gain, and no loss beyond the noise. A third run began overloaded and gave up 727 transfers in its first 14 s. Its busiest gatherer was then killed, and the next frozen for 3 s. No further
transfer was given up, and all audits were clean. [Separate machines](crowded-nodes.md) came later.

## What failed

- **As many gatherers as the rate calls for.** With 44 and 60 of them, a merchant at 20,000 and 50,000 a second failed 8 and 32% of all calls, where no gatherers failed none. The hub pays for each star,
  so its load goes by the number of gatherers. Hence the limit of 16. At 50,000 a second that still fails 0.4% in the fourth second, while the windows recover from the start.
- **Counting only what gets through.** Where packets cost four times as much, seven gatherers were full at 500 a second each, which was just what seven were meant for. The merchant stayed at 3,500 a
  second, and more calls failed than without them. With the doubling it has 5,100.
- **Gathering every key over the rate.** With free processors the p99 rose from 6.8 to 10.9 ms. A wait of 1.5, 2.5 or 4 ms as the condition gave 600 nodes 43.5, 43.5 and 44.5 ms, with five, three and two hot keys.
  Only 1.5 also caught the merchant at 3,000 a second.
- **Longer waits for a star.** Two rounds in place of one gave 47.8 ms against 43.7, and 0.6 of a round gained half a millisecond.

## What a forwarded call gives up

It is in doubt, even if its gatherer says that it refused it, since a copy of the message could reach another incarnation. So the origin forwards nothing that it would refuse itself, and nothing with a premise,
whose failure must be told as such. A gatherer's refusal for overload is not taken back, or hundreds of origins would fall on the hub just when it is full. Its client hears that the outcome is unknown.

Forwarded calls wait in a line of their own at the gatherer, under the caller's timeout, and take at most half of its window. The origin checks a deadline, since it is a replica of the first range and the gatherer is not.
A trace shows a forwarded call's time as `no_attempt`.

Transfers over three ranges, and exact adds to the hot key, are not gathered. Letting tallies commute in votes is unsafe, since two debits that miss each other can both pass a guard, and is not built.

Half of all seeds have the feature `gatherers`. In 400 that also had tallies and stars, 66,107 calls were forwarded and 9,716 taken back, and none failed.
