# What a thousand nearly idle nodes spend

Status: a record of the builds that it names.

## The problem

1,000 processes on 32 cores should carry 5,000 transfers and five moves a second, which allows 6.4 ms of CPU a transfer. They fell behind.

**Wrong guess: that something grows with the number of nodes.** At five transfers a second for each node, and without moves, the rig counts the same on 100 nodes as on 1,000:
16 letters, 63 turns and 8.5 syncs a transfer. In a profile of 150 processes with five moves a second, no function of ours had over 1.1%, and none that spreads maps was among the first fifty.
A node with so little to do shares nothing, so every step that is put off gets a wake-up of its own, of some 130 µs with cold caches.

With the times that `tessera dev` stretches, a transfer took 35.7 turns:

| the turn was for | turns |
|---|--:|
| a letter or a request | 10.8 |
| **a timer, and did nothing** | **8.5** |
| the end of a sync | 5.5 |
| a load, which a real node mostly does without sleeping | 3.6 |
| a letter, a sync or a write to the store that had been held back | 4.3 |
| the end of a write to the store | 1.1 |

## Dropping stale timers

Most of those timers were for calls that had been answered, or for replicas whose attempts had ended. [A patch](idle-wake-ups.patch) looks at the next timers at the end of each turn, and drops or moves them.
Alone it takes the empty turns from 8.5 to 3.5, and all turns from 35.7 to 31.0.
But the script `waves_of_writers_of_a_hot_key_are_refused_before_they_cost_an_attempt` then answers 4 calls where it must answer 100. Moving the replicas' ticks does that, and it is not known how.
**So only the timers of calls are dropped.** What that half gains alone was not measured.

With the whole patch, one of 3,000 seeds also ended with a wrong outcome row on a replica that had lost power 74 ms after applying it. That seed had no forecasts. Whether the patch caused this or only shifted the timing is not known.

## On 32 quiet cores

`52815b39` took turns with a build that had [forecasts](../decisions/forecasts.md) and that patch. Data was on the machine's one disk, and every audit was clean. Each cell has all three runs. [The commands](scale-of-earlier-builds.md#packets-and-large-clusters) are in the manual.

| | | before | after |
|---|---|---|---|
| 1,000 nodes, 5,000/s | committed a second | 2,655; 2,355; 2,817 | 3,144; 2,435; 4,521 |
| | p99, s | endless; endless; 6.9 | 7.9; endless; 1.5 |
| | given up | 11,404; 26,456; 0 | 0; 24,146; 0 |
| | CPU a transfer, ms | 9.8; 11.0; 9.3 | 8.4; 10.6; 5.9 |
| 120 nodes, 6,000/s | TCP segments | 24.1; 24.3; 23.9 | 21.9; 21.8; 21.4 |
| | letters | 9.5; 9.8; 9.7 | 8.4; 8.2; 8.2 |
| | CPU a transfer, ms | 3.5; 3.5; 2.7 | 3.3; 3.4; 2.5 |

**Both aims are missed.** At 1,000 nodes the machine has two limits, and is at both. The processors are 87% busy, and three fifths of all their time goes to the nodes' core threads.
The one disk does 12,500 to 15,700 syncs a second, each of which then takes about 60 ms.

## What is left

- **New connections.** A transfer opened 1.2 to 1.4 of them, since most across ranges join nodes that have not met. That does grow with the cluster, and each first meeting also costs a sync. At 1,000 nodes a transfer took 49 to 63 segments.
- **Acknowledgements.** At 120 nodes there are still 2.6 segments for each letter. A connection carries letters one way, so probably each is acknowledged by a packet of its own, and the clients take three.
  One connection for both ways would no longer prove where a peer runs (R14).
