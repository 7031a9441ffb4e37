# Waits in the network count as lag

Status: current.

**Problem.** Six hundred nodes on 75 machines [collapsed](crowded-nodes.md#a-full-network) when their tunnels were full. Nodes already spare a peer that [lags](lag.md), and close their windows. But they measured lag in their inboxes, which were empty.

**Decision.** In a cluster of 64 nodes or more, a node also measures how long its packets waited on their way, and counts that as its lag. While it does, it also [paces](pacing-packets.md) its packets to the other replicas of its ranges,
by a third of their lag. No timer or message is added, and every rule that goes by lag now covers the network too.

- Each packet has its sender's wall clock. Its wait is how much later it came than that peer's quickest, so the clocks need not agree.
- The quickest is forgotten by a millisecond a second, which allows for drift and for a longer route. An echo bounds the wait by its round trip, which repairs a clock that was set back.
- The median of the last sixteen packets counts, so one slow peer or wrong clock does not. It counts only from 20 ms on, since a few milliseconds are usual between virtual machines, and would hold back all background work.

## The rig

With `--link`, each packet occupies its sender's link and then its recipient's, and is lost if it would wait 3 s. These 66 links carry 55,000 packets a second, which is what 4,000 transfers take while nothing shares a packet.

    tessera-rig --nodes 66 --ranges 198 --skew uniform --link 0.6 --rate 8000 --timeout 10000 --resend --duration 9000

It also had the [costs of tunnels](gatherers.md#what-it-gains). Before the change even 4,000 a second collapsed: **450 attempts a second were left after nine seconds, beside 60,000 probes.** Up to 4,400 recoveries began in a second.
Each row is one run of [the build with switches](hot-replicas-switches.patch), in its fifth second and with no audit.

| 8,000 a second | attempts committed | recoveries | wait at the median link, and the worst, ms |
|---|--:|--:|--:|
| before | 785 | 4,476 | 2,999; 3,000 |
| rounds believed up to 1 s, and probes two rounds apart | 2,720 | 359 | 1,012; 2,999 |
| only the wait as lag | 5,116 | under 20 | 119; 281 |
| both of those | 6,985 | under 20 | 73; 212 |
| **the wait as lag, and the replicas' packets paced** | 8,003 | under 20 | 16; 38 |
| all three | 7,924 | under 20 | 17; 46 |

Longer patience alone only slows the collapse, since nothing keeps new calls out. With pacing, the links carry far more transfers than before, because a packet holds more:

| | p50 and p99, ms | packets for a transfer | failed |
|---|--:|--:|--:|
| 16,000 a second | 213; 510 | 3.4 | none |
| 32,000 a second, audited | 821; 3,570 | 1.7 | none |
| 240 nodes, `--link 0.8`, 20,000 a second | 216; 825 | 7.4 | 0.07% had no answer after a second more |
| 8,000 a second under Zipf | 191; endless | 6.8 | 3%, while the hottest account fell to 332 a second |

## Real machines

These are single runs on the 30 servers of [the trial for hot replicas](hot-replicas.md#the-question-for-separate-machines), whose changes both columns had. Every audit was clean.

| | without | with |
|---|--:|--:|
| 240 nodes, 60,000 Zipf a second: committed, and p50 in ms | 42,307; 1,802 | 46,242; 999 |
| 90 nodes, each server capped at 25 Mbit/s, 24,000 uniform a second: committed | **47** | **2,838** |

The first row ran out of cores before it filled a tunnel. A transfer took 11.4 packets without the change and 7.3 with it, and there were 5,450 and 2,260 recoveries a second. **The second is no cure.** By the bytes that a transfer takes at rest, those links could carry about five times as many. The cap seems to drop packets where the rig's links queue them:
a bare round trip had a median of 0.2 s and a p99 of 8 s. So single connections stalled and were given up, and 5,800 recoveries still began in a second, against 13,500. The wait of the median packet says little of that.

Nor can a window go below 64 calls, and 90 of those are far more than such links hold. The next step is a window that closes further on losses, and a link in the rig that counts bytes and drops them.

## Lost on paper

- **The round trips of probes** need no clocks. But nodes probe the peers that are slow, so one such peer would make all its neighbours report a lag.
- **The least wait of the last few seconds** as the baseline, which is how the metrics measure a hop. A standing queue would become the baseline, and then grow again.
- **Every size of cluster.** A few nodes send few probes, and share their packets anyway. It was not measured there.
